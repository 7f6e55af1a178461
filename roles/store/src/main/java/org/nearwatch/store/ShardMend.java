package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.feed.History;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.Blanks;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.DamagedSegments;
import org.nearwatch.store.index.Excerpt;
import org.nearwatch.store.index.FirstSearches;
import org.nearwatch.store.index.Image;
import org.nearwatch.store.index.Patch;
import org.nearwatch.store.index.Scar;
import org.nearwatch.store.index.SegmentFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One try to make a damaged copy whole, when no sound one can be fetched. It writes each damaged
 * segment of the checkpoint anew, from what is left of it, the other copies and the feed. One that
 * it cannot complete stays, with a {@link Scar} and what it has borrowed. If not even that lets the
 * copy go on, it is written without what it lacks, which become {@link Blanks}. The copy then
 * follows the feed again from that checkpoint. See journal/store-mending.md.
 */
final class ShardMend {
  private static final Logger LOG = LoggerFactory.getLogger(ShardMend.class);

  /** A lender whose checkpoint is too early makes another, so it is asked again. */
  private static final int ROUNDS = 5;

  private static final long ROUND_MILLIS = 500;

  /** A lender may have to read the largest segment. */
  private static final long PATIENCE_MILLIS = 30_000;

  /** An earlier release would let the log trim what an old folder needs to replace such a file. */
  private static final int ASIDE_LEVEL = 4;

  /**
   * How a try has ended.
   *
   * @param heard the lenders that answered whenever they were asked
   */
  record Result(boolean gaveUp, List<Address> heard) {}

  private final Workshop shop;
  private final Loop loop;
  private final ShardCopy copy;
  private final ShardCheckpoint from;
  private final Losses losses;
  private final DamagedSegments wreck;
  private final List<Address> lenders;

  /** One that is down may have a sound copy, so nothing is set aside until it is back. */
  private final boolean holdersAreUp;

  private final FeedLoan.Source feed;
  private final Consumer<Result> done;
  private final long beganMillis;

  private final List<Image.Part> parts = new ArrayList<>();
  private final List<SegmentFile> damaged = new ArrayList<>();
  private final List<Scar> scars = new ArrayList<>();
  private final List<String> newNames = new ArrayList<>();

  /** The later checkpoints on whose word it has left docs out. */
  private final List<ShardCheckpoint> trusted = new ArrayList<>();

  private int nextPart;
  private long coveredThrough;
  private int vainAsks;
  private boolean gaveUp;
  private long writtenBytes;

  /** Whether a damaged segment is left for the next try, which has the room of those replaced. */
  private boolean hasPutOff;

  /** Those of the segments so far. */
  private Blanks blanks = Blanks.NONE;

  /** The renewals and revisions that have come back from blanks. */
  private final List<Stored> notes = new ArrayList<>();

  private boolean hasFilledBlanks;

  /** Whether the present patch is only for blanks, and so need replace no segment. */
  private boolean isForBlanks;

  /** Whether the log has said that it lacks all that the present patch can name. */
  private boolean feedLacksIt;

  /** It takes the place of the node's one merge, and as much heap. */
  ShardMend(
      Workshop shop,
      ShardCopy copy,
      ShardCheckpoint from,
      Losses losses,
      List<Address> lenders,
      boolean holdersAreUp,
      FeedLoan.Source feed,
      Consumer<Result> done) {
    this.shop = shop;
    this.copy = copy;
    this.from = from;
    this.losses = losses;
    this.lenders = new ArrayList<>(lenders);
    this.holdersAreUp = holdersAreUp;
    this.feed = feed;
    this.done = done;
    loop = shop.env.loop();
    beganMillis = loop.nowMillis();
    wreck = from.wreck(shop.env.disk());
    Collections.shuffle(this.lenders, loop.random());
  }

  void start() {
    shop.merging = true;
    copy.isBeingMended = true;
    copy.shelf.hold(from.image().files());
    examineNext();
  }

  private void examineNext() {
    int part = nextPart++;
    int count = from.image().parts().size();
    if (part == count && blanksThrough(from.position()).areAny()) {
      isForBlanks = true;
      askFeed(wreck.lastPatch(coveredThrough));
      return;
    } else if (part >= count) {
      finish();
      return;
    }
    chore(
        () -> wreck.endIfSound(part, coveredThrough),
        end -> {
          isForBlanks = end.isPresent();
          if (end.isPresent() && !blanksThrough(end.getAsLong()).areAny()) {
            keep(part, end.getAsLong());
          } else if (mustWaitForRoom(part)) {
            chore(() -> wreck.endIfOpens(part, coveredThrough), last -> putOff(part, last));
          } else {
            chore(() -> patch(part), this::askFeed);
          }
        });
  }

  private void keep(int part, long last) {
    coveredThrough = last;
    parts.add(from.image().parts().get(part));
    examineNext();
  }

  private boolean mustWaitForRoom(int part) {
    return writtenBytes > 0
        && !blanks.and(from.image().blanks()).areAny()
        && !shop.hasRoomFor(writtenBytes + from.image().parts().get(part).file().diskBytes());
  }

  /** No copy can begin with a segment that does not open. */
  private void putOff(int part, OptionalLong last) {
    if (last.isPresent()) {
      hasPutOff = true;
      keep(part, last.getAsLong());
    } else {
      chore(() -> patch(part), this::askFeed);
    }
  }

  private Patch patch(int part) throws IOException {
    if (blanks.areAny() && wreck.isReachedBy(part, blanks)) {
      throw new IOException("a segment could not be read when its neighbour was");
    }
    return wreck.patch(part, coveredThrough);
  }

  /** Those of the checkpoint that no part so far covers. */
  private Blanks blanksThrough(long position) {
    return from.image().blanks().within(coveredThrough + 1, position);
  }

  /** Null once all have been examined. */
  private Image.@Nullable Part presentPart() {
    return nextPart > from.image().parts().size() ? null : from.image().parts().get(nextPart - 1);
  }

  private void askFeed(Patch patch) {
    new FeedLoan(
            feed,
            from.ancestry().runs(),
            patch,
            answered -> {
              feedLacksIt = answered;
              vainAsks = 0;
              complete(patch);
            })
        .start();
  }

  private void complete(Patch patch) {
    if (patch.lacking().isEmpty()) {
      replaceBy(patch);
    } else if (patch.wanted().isEmpty()) {
      LOG.warn(
          "cannot mend shard {} yet: no store node that is up can read positions {}",
          copy.shard,
          patch.lacking());
      if (presentPart() == null) {
        replaceBy(patch);
      } else {
        chore(() -> wreck.endIfOpens(nextPart - 1, coveredThrough), last -> judge(patch, last));
      }
    } else if (vainAsks >= ROUNDS * lenders.size()) {
      chore(() -> wreck.corrected().excerpt(patch.wanted()), own -> takeCorrected(patch, own));
    } else {
      boolean rests = vainAsks > 0 && vainAsks % lenders.size() == 0;
      loop.schedule(rests ? ROUND_MILLIS : 0, () -> new Ask(patch).start());
    }
  }

  private void takeCorrected(Patch patch, Excerpt own) {
    if (patch.takeRecords(own.live(), _ -> true) || patch.takeWord(own)) {
      vainAsks = Math.max(0, vainAsks - lenders.size());
    } else {
      patch.passOver();
      vainAsks = 0;
    }
    complete(patch);
  }

  /** A copy with blanks answers nothing, so they are the last resort. */
  private void judge(Patch patch, OptionalLong last) {
    int part = nextPart - 1;
    boolean hadBlanks = blanksThrough(patch.last()).areAny();
    boolean canScar = last.isPresent() && patch.namesAll() && !hadBlanks;
    boolean mayBlank =
        (feedLacksIt || isForBlanks)
            && shop.env.level().current() >= Blanks.LEVEL
            && (canScar ? copy.phase().hasFailed() : hadBlanks || copy.isHeldUpByDamage());
    chore(
        () ->
            mayBlank
                && wreck.canLeaveBlanks(part, patch)
                && (!canScar || wreck.hasLostAKey(part, patch)),
        leavesBlanks -> {
          if (leavesBlanks) {
            replaceBy(patch);
          } else if (mayBlank && last.isEmpty() && maySetAside()) {
            setAsideIfBeyondReading(part, patch);
          } else {
            leave(patch, canScar ? last : OptionalLong.empty());
          }
        });
  }

  private boolean maySetAside() {
    return holdersAreUp && shop.env.level().current() >= ASIDE_LEVEL;
  }

  /**
   * Its file may be the only one with live records, so that stays, but stops no other's erasing.
   */
  private void setAsideIfBeyondReading(int part, Patch patch) {
    chore(
        () -> wreck.isBeyondReading(part),
        isBeyond -> {
          if (isBeyond) {
            SegmentFile file = from.image().parts().get(part).file();
            copy.shelf.setAside(file, () -> replaceBy(patch), this::onFailure);
          } else {
            leave(patch, OptionalLong.empty());
          }
        });
  }

  /**
   * Puts what a patch has in the place of the present segment, unless that would change nothing.
   */
  private void replaceBy(Patch patch) {
    Blanks old = blanksThrough(patch.last());
    Blanks left = patch.blanks();
    Image.Part part = presentPart();
    blanks = blanks.and(left);
    coveredThrough = Math.max(coveredThrough, patch.last());
    if (isForBlanks
        && left.named().size() == old.named().size()
        && left.doubted().size() == old.doubted().size()) {
      Optional.ofNullable(part).ifPresent(parts::add);
      examineNext();
      return;
    }
    hasFilledBlanks |= isForBlanks;
    notes.addAll(patch.notesAt(old));
    Optional.ofNullable(part).map(Image.Part::file).ifPresent(damaged::add);
    write(patch);
  }

  private void leave(Patch patch, OptionalLong last) {
    Image.Part old = from.image().parts().get(nextPart - 1);
    Image.Part grafted = wreck.grafted(nextPart - 1, patch);
    parts.add(grafted);
    // A copy that would keep more than a tail's worth on the heap is fetched instead.
    long graftedBytes = parts.stream().mapToLong(part -> part.grafts().bytes()).sum();
    if (!feedLacksIt || last.isEmpty() || graftedBytes > shop.sizes.tailBytes()) {
      giveUp();
      return;
    }
    if (grafted.grafts().size() > old.grafts().size()) {
      damaged.add(old.file());
    }
    coveredThrough = last.getAsLong();
    chore(
        () -> Scar.of(old.file(), patch.lacking(), shop.env.disk()),
        scar -> {
          scars.add(scar);
          if (copy.phase().hasFailed()) {
            reindex(grafted, scar);
          } else {
            examineNext();
          }
        });
  }

  /** A copy that runs would do this itself, but a bad table may keep it from running. */
  private void reindex(Image.Part old, Scar scar) {
    String name = copy.shelf.newName();
    long salt = loop.random().nextLong();
    int level = shop.env.level().current();
    newNames.add(name);
    chore(
        () -> Optional.ofNullable(wreck.reindexed(old, scar, name, salt, loop.wallMillis(), level)),
        written -> {
          if (written.isPresent()) {
            parts.set(parts.size() - 1, written.get());
            damaged.add(old.file());
          }
          examineNext();
        });
  }

  /** Says whether the loan was of any use. */
  private boolean take(Patch patch, ExcerptLender.Loan loan) {
    ShardCheckpoint theirs = loan.from();
    History shared = theirs.history();
    LongPredicate isShared = at -> shared.has(from.ancestry().runs().at(at), at);
    // A stub is true only from its revision on, and that may be as late as the lender's checkpoint.
    boolean takesStubs = theirs.position() <= from.position() && isShared.test(theirs.position());
    List<Stored> records =
        loan.excerpt().live().stream()
            .filter(each -> takesStubs || !FirstSearches.isStub(each.record()))
            .toList();
    if (patch.takeRecords(records, isShared)) {
      return true;
    }
    boolean tookWord = from.mayLeadTo(theirs, losses) && patch.takeWord(loan.excerpt());
    if (tookWord && theirs.position() > from.position()) {
      trusted.add(theirs);
    }
    return tookWord;
  }

  private void write(Patch patch) {
    if (!patch.hasMore()) {
      examineNext();
      return;
    }
    String name = copy.shelf.newName();
    long salt = loop.random().nextLong();
    long heapBytes = shop.sizes.largestSegmentBytes() / 10;
    int level = shop.env.level().current();
    newNames.add(name);
    chore(
        () -> patch.writeSome(shop.env.disk(), name, salt, loop.wallMillis(), heapBytes, level),
        part -> {
          parts.add(part);
          writtenBytes += part.file().diskBytes();
          write(patch);
        });
  }

  private void finish() {
    if (damaged.isEmpty() && !hasFilledBlanks) {
      copy.noteScars(scars, beganMillis);
      end();
      return;
    }
    Image image =
        new Image(
            0,
            0,
            from.image().superseded(),
            List.copyOf(parts),
            0,
            blanks,
            from.image().formerSearches(),
            from.image().expired());
    chore(
        () -> open(image),
        contents -> {
          if (copy.takeMended(from.with(image), contents, damaged, trusted)) {
            LOG.info("mended {} segments of shard {}", damaged.size(), copy.shard);
            shop.mends++;
            if (hasPutOff) {
              copy.onDamage(new IOException("some of its segments have waited for room"));
            }
          } else {
            contents.close();
          }
          end();
        });
  }

  private Contents open(Image image) throws IOException {
    Contents contents = Contents.open(copy.shard, image, shop.env.disk());
    try {
      for (Stored note : notes) {
        contents.settle(note.record());
      }
    } catch (IOException e) {
      contents.close();
      throw e;
    }
    return contents;
  }

  private <T> void chore(Loop.Work<T> work, Consumer<T> then) {
    loop.offloadChore(work, then, this::onFailure);
  }

  private void onFailure(IOException cause) {
    LOG.warn("cannot mend shard {}: {}", copy.shard, cause.toString());
    giveUp();
  }

  private void giveUp() {
    gaveUp = true;
    copy.noteScars(List.of(), beganMillis);
    end();
  }

  private void end() {
    shop.merging = false;
    copy.isBeingMended = false;
    copy.shelf.release(from.image().files());
    newNames.forEach(copy.shelf::release);
    done.accept(new Result(gaveUp, List.copyOf(lenders)));
  }

  /**
   * One request to the first lender. One that is of no use goes last, and a silent one is dropped.
   */
  private final class Ask implements LinkHandler {
    private final Patch patch;
    private boolean over;

    Ask(Patch patch) {
      this.patch = patch;
    }

    void start() {
      Link link = shop.env.network().connect(lenders.getFirst(), ExcerptLender.SERVICE, this);
      loop.schedule(PATIENCE_MILLIS, () -> onClosed(link));
    }

    @Override
    public void onOpen(Link link) {
      link.send(ExcerptLender.request(from, patch.wanted()));
    }

    @Override
    public void onMessage(Link link, WireReader in) {
      ExcerptLender.Loan loan = ExcerptLender.readAnswer(copy.shard, in);
      over = true;
      link.close();
      vainAsks = loan != null && take(patch, loan) ? 0 : vainAsks + 1;
      Collections.rotate(lenders, vainAsks > 0 ? -1 : 0);
      complete(patch);
    }

    @Override
    public void onClosed(Link link) {
      if (!over) {
        over = true;
        link.close();
        lenders.removeFirst();
        complete(patch);
      }
    }
  }
}
