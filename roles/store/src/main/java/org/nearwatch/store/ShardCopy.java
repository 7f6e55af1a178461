package org.nearwatch.store;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ShardState;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Runs;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Foresight;
import org.nearwatch.store.index.Scar;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.store.index.Stretches;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of one shard, in any {@link CopyPhase}.
 *
 * <p>A damaged copy goes on, since no read of it can be wrong, until a fetched or mended one takes
 * its place.
 *
 * <p>It crosses a leap by itself, with all that it has seen, and follows the feed on. But it is
 * live again only once the plan has settled on its {@link LeapTrail}. If another is chosen, it is
 * fetched, unless this one is on {@link Hold}. Only its {@link Custody} may let it end.
 */
final class ShardCopy {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCopy.class);

  /** Files that could not be read are tried again so often, in case no other copy is left. */
  private static final long RELOAD_MILLIS = 10_000;

  private static final long SAVE_POLL_MILLIS = 25;

  /** What they read fits into the processor's own cache. */
  private static final int FORESEEN_CHANGES = 256;

  /** Reads the contents. */
  interface Reading {
    void read(Contents contents) throws IOException;

    /** Says what it is about to read. */
    default void announce(Foresight foresight) {}
  }

  private record Open(Contents contents, Upkeep upkeep) {}

  final int shard;
  final Shelf shelf;
  final Custody custody;

  /** A mend needs the feed from the checkpoint that it began with. */
  boolean isBeingMended;

  /** It needs replacing, nobody has offered a sound one, and the feed was not whole. */
  boolean isSourceless;

  /** It needs replacing, and the last one that was offered would not fit beside it. */
  boolean hasNoRoomToFetch;

  private final Workshop shop;
  private final FeedFollowers followers;
  private CopyPhase phase = CopyPhase.CLOSED;
  private @Nullable Open open;
  private long position;
  private int checksum;
  private LeapTrail trail = LeapTrail.NONE;
  private Ancestry ancestry = new Ancestry();
  private Plan plan;
  private Comparison comparison = new Comparison();

  /** Other copies' states that a mended copy must pass through before it is right. */
  private final Queue<ShardCheckpoint> unproven =
      new PriorityQueue<>(Comparator.comparingLong(ShardCheckpoint::position));

  /** The gap that it last found itself in. */
  private Losses.@Nullable Gap met;

  /** The end of the gap that it stands in, until a tick has taken it across; otherwise 0. */
  private long landing;

  /** It has no live subscribe in any gap up to here. */
  private long shedThrough;

  private long reloadAtMillis = Long.MIN_VALUE;

  /** Counts the changes of contents, so that a load which has been overtaken is dropped. */
  private int generation;

  /** A copy before this position is of no use, since the feed does not lead on from it. */
  private long leastPosition;

  /**
   * The log may trim this far on its word, even after it has reported damage. So no earlier
   * checkpoint may take the place of its own, whose damage may pass.
   */
  private long promisedPosition;

  /** Why it has no contents, for operators. */
  private String lack = "it is not on this disk";

  ShardCopy(int shard, Plan plan, Workshop shop, Shelf shelf, FeedFollowers followers) {
    this.shard = shard;
    this.plan = plan;
    this.shop = shop;
    this.shelf = shelf;
    this.followers = followers;
    custody = new Custody(this, shop.env.loop());
  }

  CopyPhase phase() {
    return phase;
  }

  long position() {
    return position;
  }

  /** Where its reading of the feed begins. */
  long readsAfter() {
    return Math.max(position, landing);
  }

  long leastPosition() {
    return Math.max(leastPosition, promisedPosition);
  }

  boolean isLive() {
    return phase == CopyPhase.LIVE;
  }

  /**
   * Whether those runs have its position from a leader that it has never heard of. It is then of a
   * history that the log has lost, which it may not know for want of reaching the log.
   */
  boolean hasMissedOneOf(Runs runs) {
    return ancestry.runs().endOf(runs.at(position)) < 0;
  }

  /** Whether the node has anything of the shard, in its heap or on its disk. */
  boolean exists() {
    return phase.isLoading() || open != null || shelf.hasCheckpoint();
  }

  Comparison comparison() {
    return comparison;
  }

  /** Whether it should be fetched. */
  boolean needsReplacing() {
    return hold() == null && (open == null ? phase.isStuck() : (isUnsound(open) || isPassedOver()));
  }

  /** Whether it is, or may soon be, of use to another node. */
  boolean isFit() {
    return hold() == null && !needsReplacing();
  }

  @Nullable Hold hold() {
    return custody.hold();
  }

  /** Whether nothing but the plan's choice keeps it from answering, and from being fetched. */
  boolean couldServe() {
    return open != null
        && phase.hasCaughtUp()
        && unproven.isEmpty()
        && !isUnsound(open)
        && open.upkeep().hasBeenRead()
        && open.upkeep().hasCheckpoint(trail);
  }

  /** The feed that its contents have followed, and the one that its files have. */
  Stream<History> histories() {
    return Stream.concat(
        Stream.ofNullable(open).map(_ -> new Seen(position, trail).history(ancestry)),
        Stream.ofNullable(shelf.durable())
            .filter(durable -> open == null || durable.position() > position)
            .map(ShardCheckpoint::history));
  }

  /** What its contents have seen, or its files while those are further, as during a mend. */
  Seen seen() {
    ShardCheckpoint durable = checkpoint();
    return durable != null && durable.position() > position
        ? durable.seen()
        : new Seen(position, trail);
  }

  /** The one on its disk, if that has been read and is of this store. */
  @Nullable ShardCheckpoint checkpoint() {
    ShardCheckpoint durable = shelf.durable();
    return durable == null || durable.isOfAnotherFounding(plan.losses()) ? null : durable;
  }

  /** That, if damage is all that is wrong with the copy. */
  @Nullable ShardCheckpoint mendable() {
    ShardCheckpoint durable = checkpoint();
    boolean damaged = open == null ? phase.hasFailed() : open.upkeep().isDamaged() || hasBlanks();
    return damaged && durable != null && leastPosition <= durable.position() ? durable : null;
  }

  /**
   * Begins with mended contents, unless it has no more need of them, and says which.
   *
   * @param later the contents lack what was removed before these, and are right from the last on
   */
  boolean takeMended(
      ShardCheckpoint mended,
      Contents contents,
      List<SegmentFile> replaced,
      List<ShardCheckpoint> later) {
    ShardCheckpoint durable = shelf.durable();
    if (durable == null
        || (Collections.disjoint(durable.image().files(), replaced)
            && !(durable.image().blanks().areAny() && mendable() != null))
        || !custody.losesNothingTo(mended)) {
      return false;
    }
    long furthest =
        later.stream().mapToLong(ShardCheckpoint::position).reduce(durable.position(), Math::max);
    begin(mended, contents, Math.max(promisedPosition, furthest));
    unproven.addAll(later);
    if (furthest > mended.position() && !later.isEmpty()) {
      contents.formerSearches().distrustThrough(furthest, level());
    }
    return true;
  }

  private boolean isUnsound(Open contents) {
    return contents.upkeep().isDamaged() || leastPosition > position || hasBlanks();
  }

  /** Its checkpoint counts too, since that is what others would be given. */
  boolean hasBlanks() {
    ShardCheckpoint durable = shelf.durable();
    return open != null
        && (open.contents().blanks().areAny()
            || (durable != null
                && open.upkeep().hasCheckpoint(trail)
                && durable.image().blanks().areAny()));
  }

  /** Whether it cannot follow the feed, or erase, for as long as its damage stays as it is. */
  boolean isHeldUpByDamage() {
    return phase.hasFailed() || has(contents -> contents.keepsGoneDocs(shop::isOld));
  }

  /** Whether it has crossed a leap otherwise than the chosen copy did. */
  boolean isPassedOver() {
    return position >= plan.losses().leaptToBy(choice().at()) && !trail.follows(choice());
  }

  int level() {
    return plan.level();
  }

  Losses losses() {
    return plan.losses();
  }

  Shard.Choice choice() {
    return plan.shards().get(shard).choice();
  }

  boolean isSettled() {
    return plan.shards().get(shard).isSettled(plan.losses());
  }

  /**
   * What it has for the planner to choose from. Once the shard is settled, only its lost writes.
   */
  ShardState.Claim claim() {
    if (phase == CopyPhase.LOADING || (phase == CopyPhase.CLOSED && !shelf.isIdle())) {
      return ShardState.Claim.UNKNOWN;
    }
    long lostWrites = custody.lostWrites();
    ShardState.Claim unusable = ShardState.Claim.unusable(plan.position(), lostWrites);
    if (isSettled() || open == null || phase == CopyPhase.PARTED) {
      return unusable;
    } else if (position < plan.losses().leaptTo() || !open.upkeep().hasCheckpoint(trail)) {
      return leastPosition > position || shop.isFailing() ? unusable : ShardState.Claim.UNKNOWN;
    }
    return new ShardState.Claim(
        plan.position(),
        trail.nameBy(plan.position()),
        !isUnsound(open),
        // Until the first leap is settled, no answer has rested on any choice.
        trail.follows(choice()) || plan.losses().gaps().size() == 1,
        lostWrites);
  }

  /** Why it should. */
  String lack() {
    if (open == null) {
      return lack;
    }
    if (open.contents().blanks().areAny()) {
      return "no node can read the records at positions %s, or tell enough of them to answer"
          .formatted(open.contents().blanks().all());
    }
    if (!scars().isEmpty()) {
      return "no node can read the records at positions "
          + scars().stream()
              .map(scar -> scar.positions().toString())
              .distinct()
              .collect(joining(", "));
    }
    return isPassedOver()
        ? "another copy was chosen after a forced recovery; a second recovery would choose anew"
        : open.upkeep().isDamaged() ? "it is damaged" : "the feed has a hole";
  }

  /** Its checkpoint, if that is known to be sound and of the log's history. */
  @Nullable ShardCheckpoint soundCheckpoint() {
    return open != null && open.upkeep().hasCheckpoint(trail) && phase.isVouched() && isFit()
        ? shelf.durable()
        : null;
  }

  /** That, or else one whose only flaws are its {@link #scars}. */
  @Nullable ShardCheckpoint bestCheckpoint() {
    return hasBlanks() ? null : checkpointToGoOnFrom();
  }

  /** That, though it may have blanks. */
  private @Nullable ShardCheckpoint checkpointToGoOnFrom() {
    return open != null
            && (open.upkeep().isDamaged() ? !scars().isEmpty() : hasBlanks())
            && open.upkeep().hasCheckpoint(trail)
            && phase.isVouched()
            && isOfTheChoice()
            && leastPosition <= position
        ? shelf.durable()
        : soundCheckpoint();
  }

  List<Scar> scars() {
    return open == null ? List.of() : open.upkeep().scars();
  }

  /** Finds out whether it is sure to have no record at these positions that could mend a scar. */
  void checkLacksAll(Stretches positions, Consumer<Boolean> then, Consumer<IOException> failed) {
    ShardCheckpoint own = shelf.durable();
    if (own == null || positions.meets(own.position() + 1, position)) {
      then.accept(false);
      return;
    }
    List<SegmentFile> files = own.image().files();
    shelf.hold(files);
    shop.work.chore(
        () -> own.wreck(shop.env.disk()).corrected().lacksAll(positions),
        then.andThen(_ -> shelf.release(files)),
        failed.andThen(_ -> shelf.release(files)));
  }

  /** Whether it has scars, and could serve but for the records that those name. */
  boolean isOnlyScarred() {
    return open != null
        && !scars().isEmpty()
        && scars().stream().allMatch(Scar::lacksOnlyRecords)
        && open.upkeep().scarsAreUpToDate()
        && bestCheckpoint() != null;
  }

  void noteScars(List<Scar> found, long asOfMillis) {
    if (open != null) {
      open.upkeep().noteScars(found, asOfMillis);
    }
  }

  /**
   * Through where the log may trim the feed, for all this copy needs. What it has set aside comes
   * back only by an old folder, which needs the feed.
   */
  long promise() {
    ShardCheckpoint best = shelf.hasSetAside() ? soundCheckpoint() : checkpointToGoOnFrom();
    promisedPosition = (best == null || isBeingMended) ? promisedPosition : best.position();
    return best == null ? 0 : promisedPosition;
  }

  /** Whether it has a checkpoint that it cannot read, and does not know where the feed ends. */
  boolean hasUnknownPromise() {
    return shelf.isUnread() && promisedPosition == 0;
  }

  private boolean isUnsaved() {
    ShardCheckpoint durable = shelf.durable();
    return position > (durable == null ? 0 : durable.position());
  }

  /** Makes a checkpoint soon, if that would be at or past a position. */
  void saveIfAt(long wanted) {
    if (open != null && position >= wanted) {
      open.upkeep().saveSoon();
    }
  }

  boolean waitsForDisk() {
    return open != null
        && open.contents().unwrittenBytes() >= StoreSizes.WAITING_TAILS * shop.tailBytes();
  }

  /**
   * Loads the checkpoint if that is due, starts upkeep, and judges whether the copy is live.
   *
   * @param end where the feed lately ended
   * @param oldEnd where it ended a few seconds ago
   */
  void review(long end, long oldEnd) {
    meetLeaps();
    if (phase.hasFailed() && hasUnknownPromise() && end < Long.MAX_VALUE) {
      promisedPosition = end;
    }
    if (phase.isVouched()) {
      phase = pace(end, oldEnd);
    }
    if (open != null && (phase.isVouched() || isUnsaved())) {
      open.upkeep().run(position, checksum, trail, ancestry);
    }
    if (shelf.hasSetAside() && !isBeingMended && soundCheckpoint() != null && couldServe()) {
      shelf.deleteSetAside();
    }
    label();
    loadIfDue();
  }

  private CopyPhase pace(long end, long oldEnd) {
    if (position >= (isLive() ? oldEnd : end) && mayAnswer()) {
      return CopyPhase.LIVE;
    }
    return position >= (phase.hasCaughtUp() ? oldEnd : end) ? CopyPhase.CURRENT : CopyPhase.VOUCHED;
  }

  private void label() {
    Hold hold = hold();
    if (hold == Hold.PARTED || hold == Hold.ODD) {
      shelf.label.set(CopyLabel.HELD);
    } else if (!exists()) {
      shelf.label.set(0);
    } else if (soundCheckpoint() != null && mayAnswer()) {
      shelf.label.set(plan.losses().leaptTo());
    }
  }

  private void stopAnswering() {
    phase = isLive() ? CopyPhase.CURRENT : phase;
  }

  void onPlan(Plan latest) {
    if (latest.losses().leaptTo() != plan.losses().leaptTo()) {
      reloadSoon();
      if (phase == CopyPhase.PARTED) {
        // The log may have been forced on from a disk that has this copy's feed.
        phase = CopyPhase.OPEN;
        met = null;
        followers.add(this);
      }
    }
    plan = latest;
    if (!mayAnswer()) {
      stopAnswering();
    }
    meetLeaps();
    // A checkpoint is loaded before anything is fetched in its place.
    loadIfDue();
  }

  void onHistory(Ancestry.Told latest) {
    custody.onHistory(latest.log());
    ancestry.onHistory(latest);
    if (!mayAnswer()) {
      stopAnswering();
    }
  }

  private boolean mayAnswer() {
    return isOfTheChoice() && !hasBlanks();
  }

  private boolean isOfTheChoice() {
    return isSettled()
        && unproven.isEmpty()
        && trail.name() == choice().trail()
        && hold() == null
        && !ancestry.isContradicted();
  }

  private void meetLeaps() {
    if (open == null) {
      return;
    }
    open.contents().hideLostSubscribes(plan.losses());
    for (Losses.Gap gap : plan.losses().gaps()) {
      if (gap.covers(position) && !gap.equals(met)) {
        followers.remove(this);
        if (custody.log().gaps().contains(gap)) {
          meet(gap);
        }
      }
    }
  }

  /** It must not leap over writes that a log which was rolled back took before the gap. */
  private void meet(Losses.Gap gap) {
    met = gap;
    int began = generation;
    followers.seekChange(
        ancestry,
        ancestry.sharedWith(custody.log()),
        gap,
        found -> {
          if (began != generation || !gap.equals(met)) {
            return;
          }
          if (found) {
            part();
          } else {
            keepAndCross(gap, began);
          }
        });
  }

  /** All that it has seen goes into the kept files first, in case the recovery is taken back. */
  private void keepAndCross(Losses.Gap gap, int began) {
    BooleanSupplier isDue = () -> began == generation && gap.equals(met);
    LongConsumer retryIn =
        millis -> shop.env.loop().schedule(millis, () -> keepAndCross(gap, began));
    if (!isDue.getAsBoolean()) {
      return;
    } else if (open != null && open.upkeep().maySave(position) && isUnsaved()) {
      saveIfAt(position);
      retryIn.accept(SAVE_POLL_MILLIS);
      return;
    }
    shelf.keepIn(
        shop.folders,
        () -> {
          if (isDue.getAsBoolean()) {
            cross(gap);
          }
        },
        cause -> {
          LOG.warn("cannot keep shard {} as it was before the leap: {}", shard, cause.toString());
          shop.noteWrite(false);
          retryIn.accept(RELOAD_MILLIS);
        });
  }

  private void cross(Losses.Gap gap) {
    landing = gap.before() - 1;
    phase = phase == CopyPhase.PARTED ? CopyPhase.OPEN : phase;
    followers.add(this);
  }

  private void loadIfDue() {
    if (open == null
        && !phase.isLoading()
        && shelf.hasCheckpoint()
        && shelf.isIdle()
        && shop.env.loop().nowMillis() >= reloadAtMillis) {
      load();
    }
  }

  private void load() {
    int began = generation;
    phase = phase.hasFailed() ? CopyPhase.RELOADING : CopyPhase.LOADING;
    Consumer<IOException> failed =
        cause -> {
          if (began == generation) {
            LOG.error("cannot load shard {}: {}", shard, cause.getMessage());
            shop.damages += phase.hasFailed() ? 0 : 1;
            closeAsDamaged();
          }
        };
    shelf.load(
        checkpoint -> {
          if (began != generation) {
            return;
          } else if (checkpoint.isOfAnotherFounding(plan.losses())) {
            strand("it was restored from another backup than the log nodes were", 0);
            return;
          }
          promisedPosition = checkpoint.position();
          List<SegmentFile> files = checkpoint.image().files();
          shelf.hold(files);
          shop.env
              .loop()
              .offloadChore(
                  () -> Contents.open(shard, checkpoint.image(), shop.env.disk()),
                  contents -> {
                    shelf.release(files);
                    if (began == generation) {
                      begin(checkpoint, contents);
                    } else {
                      contents.close();
                    }
                  },
                  failed.andThen(_ -> shelf.release(files)));
        },
        failed);
  }

  /** Takes these contents in place of any that it has, and follows the feed from them. */
  void begin(ShardCheckpoint from, Contents contents) {
    begin(from, contents, promisedPosition);
  }

  private void begin(ShardCheckpoint from, Contents contents, long leastSaved) {
    close();
    open = new Open(contents, new Upkeep(shop, shelf, from, contents, leastSaved));
    phase = CopyPhase.OPEN;
    position = from.position();
    contents.keepPastFrom(position, shop.sizes.pastBytes());
    leastPosition = 0;
    checksum = from.checksum();
    trail = from.trail();
    ancestry = from.ancestry().copy();
    comparison = new Comparison();
    followers.add(this);
    meetLeaps();
  }

  /** Gives up its contents. The files stay, and are not loaded again unless that is asked for. */
  void close() {
    generation++;
    followers.remove(this);
    if (open != null) {
      open.upkeep().close();
    }
    open = null;
    unproven.clear();
    phase = CopyPhase.CLOSED;
    position = 0;
    landing = 0;
    met = null;
    shedThrough = 0;
    trail = LeapTrail.NONE;
    reloadAtMillis = Long.MAX_VALUE;
  }

  /** Lets the next review load whatever checkpoint the disk then has. */
  void reloadSoon() {
    reloadAtMillis = Long.MIN_VALUE;
  }

  /** Its reader has ended. If a leap has passed over it, the plan will say where it goes on. */
  void onTrimmed(long oldestPosition) {
    if (oldestPosition > readsAfter()) {
      if (open != null && isUnsaved()) {
        // The log may have lost what only this heap has.
        open.upkeep().saveSoon();
        open.upkeep().run(position, checksum, trail, ancestry);
      }
      strand("the log no longer has the feed that follows its checkpoint", oldestPosition);
    } else {
      followers.remove(this);
      phase = CopyPhase.OPEN;
    }
  }

  /** The feed does not lead on from its position. It may from its checkpoint. */
  private void strand(String why, long oldestPosition) {
    LOG.warn("shard {} cannot go on from position {}: {}", shard, position, why);
    ShardCheckpoint durable = shelf.durable();
    boolean mayGoBack =
        open != null
            && (phase.isVouched() || position == 0)
            && durable != null
            && durable.position() != position;
    close();
    lack = why;
    leastPosition = oldestPosition;
    if (mayGoBack) {
      reloadSoon();
    }
  }

  /** It keeps all that it has seen, and saves it. */
  private void part() {
    LOG.error("at position {}, {}", position, Hold.PARTED.words("shard " + shard));
    followers.remove(this);
    phase = CopyPhase.PARTED;
    saveIfAt(position);
  }

  /** It waits for the hole to be mended, and meanwhile for a copy that is past it. */
  void onHole() {
    leastPosition = readsAfter() + 1;
  }

  /** Whether the tick, which its follower has read, continues this copy's history. */
  boolean accepts(Tick tick) {
    boolean comparable = position > 0 && landing == 0;
    if (tick.startPosition() < position || (comparable && tick.checksumBefore() != checksum)) {
      part();
      return false;
    }
    ShardCheckpoint durable = shelf.durable();
    if (durable != null
        && new Losses.Gap(position, tick.startPosition()).covers(durable.position())) {
      // It was being made again, and its old files have seen more than it now can.
      strand("the log has lost the feed that leads to its checkpoint", 0);
      return false;
    }
    if (tick.startPosition() > position) {
      shop.folders.leapt(tick.startPosition() + 1);
      apply(contents -> contents.keepPastFrom(tick.startPosition(), shop.sizes.pastBytes()));
      trail =
          trail.with(
              new LeapTrail.Skip(checksum, new Losses.Gap(position, tick.startPosition() + 1)));
      stopAnswering();
    }
    ancestry.onTick(tick);
    landing = 0;
    phase = phase.isVouched() ? phase : CopyPhase.VOUCHED;
    leastPosition = 0;
    return true;
  }

  /** Applies a tick's records that belong to this shard. */
  void apply(List<Reading> changes) {
    for (int from = 0; from < changes.size() && open != null; from += FORESEEN_CHANGES) {
      List<Reading> some = changes.subList(from, Math.min(changes.size(), from + FORESEEN_CHANGES));
      Foresight foresight = open.contents().foresight();
      some.forEach(change -> change.announce(foresight));
      foresight.fetch();
      some.forEach(this::apply);
    }
  }

  /** If it cannot, it must be fetched or mended. */
  private void apply(Reading change) {
    if (open != null && !read(change)) {
      closeAsDamaged();
    }
  }

  private void closeAsDamaged() {
    close();
    lack = "its files are damaged";
    phase = CopyPhase.FAILED;
    reloadAtMillis = shop.env.loop().nowMillis() + RELOAD_MILLIS;
  }

  void endTick(Tick tick) {
    if (open != null) {
      position = tick.endPosition();
      checksum = tick.checksumAfter();
      while (!unproven.isEmpty() && unproven.element().position() <= position) {
        if (!unproven.remove().isAt(new Seen(position, trail), checksum)) {
          closeAsDamaged();
          return;
        }
      }
      if (unproven.isEmpty() && shedLostSubscribes() && !open.contents().blanks().areAny()) {
        comparison.note(
            new Comparison.Mark(position, checksum, trail.name(), open.contents().digest()),
            tick.wallMillis());
      }
      if (hasBlanks() && !open.contents().blanks().areAny()) {
        open.upkeep().saveSoon();
      }
      open.upkeep().run(position, checksum, trail, ancestry);
    }
  }

  /**
   * Removes those in the gaps that it has crossed, which its kept files still have. Copies do so at
   * different positions, so they compare no digests until this says that none is left.
   */
  private boolean shedLostSubscribes() {
    long leaptTo = losses().leaptToBy(position);
    // A node of 0.4.0 counts on the live files to take a recovery back.
    if (shedThrough != leaptTo && level() > FormatLevel.FIRST) {
      var _ =
          read(
              contents -> {
                for (Losses.Gap gap : losses().gaps()) {
                  if (gap.before() <= leaptTo) {
                    contents.removeSubscribesIn(gap);
                  }
                }
                shedThrough = leaptTo;
              });
    }
    // The feed may tell of a leap before the plan does.
    return shedThrough == leaptTo && trail.nameBy(losses().leaptTo()) == trail.name();
  }

  boolean has(Predicate<Contents> test) {
    return open != null && test.test(open.contents());
  }

  /** Gives false if it has no contents, or the reading met damage. */
  boolean read(Reading reading) {
    try {
      if (open != null) {
        reading.read(open.contents());
      }
      return open != null;
    } catch (IOException e) {
      onDamage(e);
      return false;
    }
  }

  void onDamage(IOException cause) {
    if (open != null) {
      open.upkeep().onDamage(cause);
    }
  }
}
