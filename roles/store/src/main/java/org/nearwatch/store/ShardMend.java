package org.nearwatch.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.feed.History;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Excerpt;
import org.nearwatch.store.index.Image;
import org.nearwatch.store.index.Patch;
import org.nearwatch.store.index.Scar;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.store.index.Wreck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One try to make a damaged copy whole, when no node has a sound one to fetch. It writes each
 * damaged segment of the checkpoint anew, from what is left of it, the other copies and the feed.
 * One that it cannot complete stays, with a {@link Scar} and what it has borrowed. The copy then
 * follows the feed again from that checkpoint. See journal/store-mending.md.
 */
final class ShardMend {
  private static final Logger LOG = LoggerFactory.getLogger(ShardMend.class);

  /** A lender whose checkpoint is too early makes another, so it is asked again. */
  private static final int ROUNDS = 5;

  private static final long ROUND_MILLIS = 500;

  /** A lender may have to read the largest segment. */
  private static final long PATIENCE_MILLIS = 30_000;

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
  private final Wreck wreck;
  private final List<Address> lenders;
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

  /** Whether the log has said that it lacks all that the present patch does. */
  private boolean feedLacksIt;

  /** It takes the place of the node's one merge, and as much heap. */
  ShardMend(
      Workshop shop,
      ShardCopy copy,
      ShardCheckpoint from,
      Losses losses,
      List<Address> lenders,
      FeedLoan.Source feed,
      Consumer<Result> done) {
    this.shop = shop;
    this.copy = copy;
    this.from = from;
    this.losses = losses;
    this.lenders = new ArrayList<>(lenders);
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
    if (part == from.image().parts().size()) {
      finish();
      return;
    }
    chore(
        () -> wreck.endIfSound(part, coveredThrough),
        end -> {
          Image.Part old = from.image().parts().get(part);
          if (end.isPresent()) {
            coveredThrough = end.getAsLong();
            parts.add(old);
            examineNext();
          } else {
            damaged.add(old.file());
            chore(() -> wreck.patch(part, coveredThrough), this::askFeed);
          }
        });
  }

  private void askFeed(Patch patch) {
    new FeedLoan(
            feed,
            from.ancestry().runs(),
            patch,
            answered -> {
              feedLacksIt = answered && patch.namesAll();
              vainAsks = 0;
              complete(patch);
            })
        .start();
  }

  private void complete(Patch patch) {
    if (patch.lacking().isEmpty()) {
      coveredThrough = Math.max(coveredThrough, patch.last());
      write(patch);
    } else if (patch.wanted().isEmpty()) {
      LOG.warn(
          "cannot mend shard {} yet: no store node that is up can read positions {}",
          copy.shard,
          patch.lacking());
      chore(() -> wreck.endIfOpens(nextPart - 1, coveredThrough), last -> leave(patch, last));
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
    if (grafted.grafts().size() == old.grafts().size()) {
      damaged.removeLast();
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
    if (patch.takeRecords(
        loan.excerpt().live(), at -> shared.has(from.ancestry().runs().at(at), at))) {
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
          write(patch);
        });
  }

  private void finish() {
    if (damaged.isEmpty()) {
      copy.noteScars(scars, beganMillis);
      end();
      return;
    }
    Image image = new Image(0, 0, from.image().superseded(), List.copyOf(parts), 0);
    chore(
        () -> Contents.open(copy.shard, image, shop.env.disk()),
        contents -> {
          if (copy.takeMended(from.with(image), contents, damaged, trusted)) {
            LOG.info("mended {} segments of shard {}", damaged.size(), copy.shard);
            shop.mends++;
          } else {
            contents.close();
          }
          end();
        });
  }

  private <T> void chore(Loop.Work<T> work, Consumer<T> then) {
    loop.offloadChore(
        work,
        then,
        cause -> {
          LOG.warn("cannot mend shard {}: {}", copy.shard, cause.toString());
          giveUp();
        });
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
