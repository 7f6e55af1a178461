package org.nearwatch.delivery.client;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.delivery.DeliveryProtocol;
import org.nearwatch.delivery.EventSink.Ending;
import org.nearwatch.delivery.SharedPost;

/**
 * One subscription on one stream: what its reader has, and what a copy has said since.
 *
 * <pre>
 * ASKING  → CURRENT  a copy answers
 * CURRENT → ASKING   the copy holds a change back, or is left for another
 * either  → ASLEEP   its unsent versions are dropped, for want of memory
 * ASLEEP  → ASKING   its stream can go on
 * either  → ENDED    a copy says that it is gone, or its id was never issued
 * </pre>
 *
 * <p>Only while it is CURRENT does its copy's position count for it. A new version overwrites the
 * {@link #due} one. But while the stream stands at a cut, versions from beyond that cut overwrite
 * {@link #later} instead. If further cuts are lined up, one more version is kept beyond each. A
 * {@link Gain} waits only behind other gains.
 */
final class WatchState extends Interest {
  enum State {
    ASKING,
    CURRENT,
    ASLEEP,
    ENDED
  }

  /** The stream, as its watches see it. */
  interface Owner {
    boolean isDelta();

    boolean isCompact();

    boolean isOnTrial();

    int width();

    /** No event may be before this position. */
    long position();

    /** Whether a version must wait until the stream leaves the cut that it stands at. */
    boolean isBeyondCut(Version version);

    /** A watch has a {@link #due} version, and had none. */
    void hasDue(WatchState watch);

    /** The tick of the last cut that a version lies beyond, or else of the first. */
    long cutBefore(Version version);

    /** A watch has a version beyond a cut, and had none there. */
    void hasLater(WatchState watch, Version version);

    /** A watch that is exact through a position begins (1) or ceases (-1) to be ASKING. */
    void asks(long exactThrough, int change);

    /** Something has changed; {@code answered} says that a watch has ceased to be ASKING. */
    void changed(boolean answered);

    void uses(Source source, int change);

    void refuse(String reason);
  }

  final int index;
  @Nullable Version due;
  @Nullable Version later;

  private final Owner owner;
  private final ClientTally tally;
  private State state = State.ASLEEP;

  /** The reader has the result as of this position, or 0 if it has none. */
  private long known;

  /**
   * The order that the reader was last sent on this stream. A compact one needs none for a gain.
   */
  private long @Nullable [] shown;

  /** The newest version, sent or not, is exact at least this far; 0 until a copy has answered. */
  private long exactThrough;

  /** Without deltas, the last version that the reader got, while there is room for its bodies. */
  private @Nullable Whole kept;

  /** There was no such room, so the matcher sends every body each time. */
  private boolean keepsNone;

  private boolean answered;

  /** It starts asleep. {@code known} is 0 unless the reader has the result as of there. */
  WatchState(Owner owner, ClientTally tally, int index, SubscriptionKey key, long known) {
    super(key);
    this.owner = owner;
    this.tally = tally;
    this.index = index;
    this.known = known;
  }

  State state() {
    return state;
  }

  @Override
  public long touch() {
    return id + exactThrough + (kept == null ? 0 : 1);
  }

  /** The same for what it refers to, and the next result will need. */
  long touchFurther() {
    Version unsent = later != null ? later : due;
    return owner.position() + (unsent == null ? 0 : unsent.touch());
  }

  /** The same for what {@link #take} will need. */
  long touchDue() {
    return (due == null ? 0 : due.touch()) + (shown == null ? 0 : shown.length);
  }

  /** The last position at which the reader's result is known to be exact, or 0 if it has none. */
  long servedThrough() {
    Version unsent = due != null ? due : later;
    return unsent != null ? unsent.before : newestThrough();
  }

  /** The last position at which the {@link #due} version is known to be exact. */
  long dueThrough() {
    return later != null ? later.before : newestThrough();
  }

  void wake(Directory directory) {
    become(State.ASKING, exactThrough);
    directory.attach(this);
  }

  /**
   * Unless ENDED: drops the {@link #later} version, and the {@link #due} one too if {@code all}.
   */
  void sleep(boolean all) {
    long through = all ? servedThrough() : dueThrough();
    releaseLater();
    due = all ? release(due) : due;
    detach();
    become(State.ASLEEP, through);
  }

  /**
   * The stream has gone on to this cut, so versions before it take the place of any that is due.
   */
  void promote(long cutTick) {
    for (Version first = later; first != null && first.cutTick < cutTick; first = later) {
      later = first.next;
      first.next = null;
      putDue(first);
    }
  }

  /**
   * Takes the due version, gives its order, and adds to {@code matches} the bodies that the reader
   * needs. It gives null if the reader has just that result, as when a post has come and gone.
   */
  long @Nullable [] take(List<SharedPost> matches) {
    Version version = Objects.requireNonNull(due, "a due version");
    due = release(version);
    long[] last = shown;
    long lastKnown = known;
    known = version.from;
    if (version instanceof Gain gain) {
      gain.addPosts(matches);
      shown = owner.isCompact() ? null : gain.applyTo(shownOrder());
      return shown == null ? gain.newRanks(tally.blankOrders) : shown;
    }
    Whole whole = (Whole) version;
    if (last != null && whole.edition != null && whole.edition.version() > lastKnown) {
      // What the reader holds is of another search, and its distances may be from another pin.
      whole.addPostsSince(Whole.NO_POSTS, owner.isCompact(), matches);
      last = null;
    } else if (owner.isDelta() && whole.isDated && last != null) {
      whole.addPostsSince(last, owner.isCompact(), matches);
    } else {
      // A dated version that is the first on its stream has just the bodies that are news.
      whole.addPostsAfter(owner.isDelta() && !whole.isDated ? lastKnown : 0, matches);
    }
    shown = whole.order;
    if (!owner.isDelta() && !keepsNone) {
      keep(whole);
    }
    return whole.isDated && Arrays.equals(last, whole.order) ? null : whole.order;
  }

  void close() {
    due = release(due);
    releaseLater();
    tally.keptBytes -= kept == null ? 0 : kept.bytes;
    kept = null;
    detach();
  }

  @Override
  void ask(RemoteCopy copy) {
    Version newest = newestUnsent();
    int flags = answered ? DeliveryProtocol.RESUMES : 0;
    flags |= copy.source.lacksACopy() ? DeliveryProtocol.STANDS_IN : 0;
    flags |= owner.isCompact() ? DeliveryProtocol.RESENDS : 0;
    flags |= owner.isOnTrial() ? DeliveryProtocol.ON_TRIAL : 0;
    flags |= known > 0 && shown == null ? DeliveryProtocol.UNSEEN : 0;
    if (keepsNone) {
      flags |= DeliveryProtocol.ALL_BODIES | DeliveryProtocol.KEEPS_NO_BODIES;
    } else if (!owner.isDelta() && newest == null && kept == null) {
      flags |= DeliveryProtocol.ALL_BODIES;
    }
    long floor = Math.max(Math.max(key.position(), exactThrough), owner.position());
    long held = known == 0 ? 0 : Math.max(known, exactThrough);
    copy.link.watch(this, copy, floor, newest == null ? held : newest.from, flags, owner.width());
  }

  @Override
  void interrupted(long sentThrough) {
    if (state == State.CURRENT) {
      become(State.ASKING, Math.max(exactThrough, sentThrough));
    }
  }

  @Override
  void held(Cut cut) {
    interrupted(cut.before());
  }

  @Override
  void same(Cut cut) {
    if (known == 0 && due == null && later == null) {
      put(Whole.empty(key.position(), cut.tick()), cut);
    }
    heard(cut, State.CURRENT);
  }

  @Override
  void result(Cut cut, byte @Nullable [] subscribe, Whole version) {
    Version unsent = newestUnsent();
    if (due instanceof Gain gain) {
      gain.lendTo(version);
    }
    for (Version each = later; each instanceof Gain gain; each = each.next) {
      gain.lendTo(version);
    }
    if (shown == null && owner.isDelta() && !owner.isCompact() && unsent instanceof Whole first) {
      version.omitHeld(first);
    }
    Whole base = unsent instanceof Whole whole ? whole : kept;
    if (version.from <= (unsent == null ? known : unsent.from)
        || !version.inherit(base, owner.isDelta() ? known : 0)) {
      owner.refuse("a result does not follow from the last, so this stream must begin again");
      return;
    }
    put(version, cut);
    heard(cut, State.CURRENT);
  }

  @Override
  void gained(Cut cut, Gain gain) {
    Version unsent = newestUnsent();
    boolean hasBase = unsent != null || (owner.isCompact() ? known > 0 : shown != null);
    if (!hasBase || gain.from <= (unsent == null ? known : unsent.from)) {
      throw new MalformedException("a gain follows no result, or has no post that is new");
    }
    if (unsent instanceof Whole whole) {
      result(cut, null, gain.whole(whole.order));
    } else if (!owner.isDelta()) {
      result(cut, null, gain.whole(shownOrder()));
    } else {
      put(gain, cut);
      heard(cut, State.CURRENT);
    }
  }

  private long[] shownOrder() {
    return Objects.requireNonNull(shown, "the order that a gain follows");
  }

  @Override
  void gone(Cut cut) {
    end(cut, lostAt > 0 ? Ending.LOST : Ending.UNSUBSCRIBED);
  }

  @Override
  void expired(Cut cut) {
    end(cut, Ending.EXPIRED);
  }

  void end(Cut cut, Ending ending) {
    put(Whole.end(ending, cut.tick(), cut.position()), cut);
    heard(cut, State.ENDED);
    detach();
  }

  @Override
  void refused(String reason) {
    owner.refuse(reason);
  }

  @Override
  void joined(Source joined) {
    owner.uses(joined, 1);
  }

  @Override
  void left(Source left) {
    owner.uses(left, -1);
  }

  private long newestThrough() {
    if (state == State.ENDED) {
      return Long.MAX_VALUE;
    }
    RemoteCopy copy = asked;
    return state == State.CURRENT && copy != null
        ? Math.max(exactThrough, copy.front.sentThrough)
        : exactThrough;
  }

  private void put(Version version, Cut cut) {
    version.before = state == State.CURRENT ? Math.max(exactThrough, cut.before()) : exactThrough;
    tally.unsentBytes += version.bytes;
    if (later == null && !owner.isBeyondCut(version)) {
      putDue(version);
      return;
    }
    version.cutTick = owner.cutBefore(version);
    Version ahead = null;
    Version overwritten = later;
    while (overwritten != null
        && (overwritten.next != null || overwritten.cutTick < version.cutTick)) {
      ahead = overwritten;
      overwritten = overwritten.next;
    }
    if (ahead == null) {
      later = version;
    } else {
      ahead.next = version;
    }
    if (overwritten == null) {
      owner.hasLater(this, version);
    } else {
      version.cutTick = overwritten.cutTick;
      overwrite(overwritten, version);
    }
  }

  private @Nullable Version newestUnsent() {
    Version newest = due;
    for (Version each = later; each != null; each = each.next) {
      newest = each;
    }
    return newest;
  }

  private void releaseLater() {
    for (; later != null; later = later.next) {
      release(later);
    }
  }

  private void putDue(Version version) {
    Version overwritten = due;
    due = version;
    if (overwritten == null) {
      owner.hasDue(this);
    } else {
      overwrite(overwritten, version);
    }
  }

  private void overwrite(Version old, Version version) {
    version.before = old.before;
    release(old);
    if (version instanceof Gain gain) {
      release(gain);
      gain.absorb((Gain) old);
      tally.unsentBytes += gain.bytes;
    }
  }

  private void heard(Cut cut, State next) {
    if (state == State.ASKING && source != null) {
      source.answered();
    }
    answered = true;
    // It has outlived any loss of its group so far.
    lostAt = 0;
    become(next, cut.position());
  }

  private void become(State next, long through) {
    boolean wasAsking = state == State.ASKING;
    if (wasAsking) {
      owner.asks(exactThrough, -1);
    }
    state = next;
    exactThrough = through;
    if (next == State.ASKING) {
      owner.asks(through, 1);
    }
    owner.changed(wasAsking);
  }

  private void keep(Whole version) {
    tally.keptBytes -= kept == null ? 0 : kept.bytes;
    keepsNone = tally.keptBytes + version.bytes > tally.limits.keptBytes();
    kept = keepsNone ? null : version;
    tally.keptBytes += keepsNone ? 0 : version.bytes;
    RemoteCopy copy = asked;
    if (keepsNone && copy != null) {
      recall();
      ask(copy);
    }
  }

  private @Nullable Version release(@Nullable Version version) {
    tally.unsentBytes -= version == null ? 0 : version.bytes;
    return null;
  }
}
