package org.nearwatch.matcher.copy;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.matcher.disk.CopySnapshot;
import org.nearwatch.matcher.disk.FeedMark;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.PositionList;

/** What this matcher has of one group, which the plan may or may not still give to it. */
public final class Copy {
  public enum State {
    /** On disk only. */
    STORED,

    /** Being read from the disk, or made from its parents, on another thread. */
    FORMING,

    /** One parent of a merge has retired, and the engine is that parent's. */
    HALF,

    /** A half whose other parent is not here. It waits for that, or for the whole group. */
    STRANDED,
    /** It follows the feed. */
    RUNNING,

    /** It is out of service. Its files stay until another copy replaces them. */
    BROKEN
  }

  /** Why a broken copy is out of service, if that may pass. See {@code Revival}. */
  public enum Setback {
    /** The disk failed to read its checkpoint. */
    UNREADABLE,
    /** A router has no feed that goes on from its position. */
    REFUSED,
    /** Nor has any log node that is up, from its checkpoint's. */
    OUTDATED,
    /** Every log node has a hole where it stood. */
    HOLE
  }

  /** An engine's bytes, the places in its results, and its {@link Engine#wakingBytes}. */
  public record Weight(long bytes, long places, long waking) {
    public static final Weight NOTHING = new Weight(0, 0, 0);

    public static Weight of(Engine engine) {
      return new Weight(engine.bytes(), engine.mostReferences(), engine.wakingBytes());
    }

    public Weight plus(Weight other) {
      return new Weight(bytes + other.bytes, places + other.places, waking + other.waking);
    }

    Weight dividedBy(int parts) {
      return new Weight(bytes / parts, places / parts, waking / parts);
    }
  }

  public final int group;
  public State state;
  public @Nullable Engine engine;

  /** The parent whose engine it has, while it is half of a merge. */
  public int firstParent;

  public @Nullable Setback setback;

  /** It has applied the feed through here. */
  public long position;

  /** The last step that it, its parent or its source took, or else where its route began. */
  public FeedMark.@Nullable Point lastStep;

  /** A step at or soon after its basis, which tells whether that is of the log's history. */
  public FeedMark.@Nullable Point witness;

  /** Its results may lack posts until it is here, since it was fed from a later summary. */
  public long exactAt;

  /**
   * The checkpoints from which a restart would rebuild it: its own, or else its ancestors'. There
   * are none while it, or its ancestors, were made from the feed alone.
   */
  public List<GroupCheckpoint> basis;

  /**
   * By file, those of them that a full disk could not replace, less the bodies that the copy has
   * dropped since. A replay drops those again before it is served, and reads none.
   */
  final Map<String, GroupCheckpoint> narrowed = new HashMap<>();

  /** The position from which such a restart would replay. */
  public long durablePosition;

  /** How many bytes of bodies the matcher had stored when this copy last stood at its basis. */
  public long storedAtBasis;

  /** Whether its basis is a checkpoint of this very copy. */
  public boolean hasOwnCheckpoint;

  /** Whether gateways are being offered it. */
  public boolean offered;

  /** It has caught up with the feed once, or all its parents had. It stays so if it lags later. */
  public boolean caughtUp;

  /** As a stranded half, it has found that the merge cannot be completed. */
  public boolean hopeless;

  /** When its route was opened, or was last seen caught up. */
  public long currentAtMillis;

  /** When its route was opened, or it last took a step or could take none. */
  public long steppedAtMillis;

  /** While it is made from its parents it has no engine to count, and weighs what they did. */
  Weight inherited = Weight.NOTHING;

  /** If it was unloaded for want of heap, how much it needed then. */
  public long unloadedBytes;

  public long unloadedAtMillis;

  /** A snapshot of it would not fit in the heap. */
  public boolean tooLargeToSave;

  private Copy(int group, State state, long position, List<GroupCheckpoint> basis, long durable) {
    this.group = group;
    this.state = state;
    this.position = position;
    this.basis = basis;
    this.durablePosition = durable;
  }

  public static Copy stored(GroupCheckpoint checkpoint) {
    long position = checkpoint.position();
    Copy copy = new Copy(checkpoint.group(), State.STORED, position, List.of(checkpoint), position);
    if (checkpoint.isUnknown()) {
      // Like a retired group, it is kept until all that may descend from it is safe: see Forebears.
      copy.state = State.BROKEN;
      copy.setback = Setback.UNREADABLE;
    }
    copy.hasOwnCheckpoint = true;
    copy.exactAt = checkpoint.exactAt();
    copy.lastStep = checkpoint.point();
    return copy;
  }

  /**
   * A copy made from the feed after {@code origin}. It keeps the files of a broken copy or a half
   * that it replaces, until it has a checkpoint itself.
   */
  public static Copy newborn(int group, long position, long origin, @Nullable Copy replaced) {
    List<GroupCheckpoint> kept = replaced == null ? List.of() : replaced.basis;
    return new Copy(group, State.FORMING, position, kept, origin);
  }

  /** It only keeps a checkpoint, until all that might need it is safe: see {@link Forebears}. */
  static Copy keeping(int number, GroupCheckpoint checkpoint) {
    return new Copy(number, State.BROKEN, 0, List.of(checkpoint), 0);
  }

  /** A group made from this one at the position of its retirement. */
  Copy heir(int child, State initial) {
    Copy heir = new Copy(child, initial, position, basis, durablePosition);
    heir.caughtUp = caughtUp;
    heir.lastStep = lastStep;
    heir.witness = witness;
    heir.narrowed.putAll(narrowed);

    heir.storedAtBasis = storedAtBasis;
    return heir;
  }

  public void narrowBasis(CopySnapshot snapshot) {
    PositionList named = PositionList.of(snapshot.bodies());
    basis.forEach(each -> narrowed.put(each.file(), each.narrowedTo(named)));
  }

  public Engine engine() {
    return requireNonNull(engine);
  }

  public Weight weight() {
    if (engine != null) {
      return Weight.of(engine);
    }
    return state == State.FORMING ? inherited : Weight.NOTHING;
  }

  public boolean isExact() {
    return position >= exactAt;
  }

  public boolean isRunning() {
    return state == State.RUNNING;
  }

  /** True also for the moment in which it is being made from live parents. */
  public boolean isLive() {
    return caughtUp && isUsable();
  }

  /** Whether it is, or will become, up to date with no help from another matcher. */
  public boolean isUsable() {
    return state != State.BROKEN && state != State.STRANDED;
  }

  public boolean isHalf() {
    return state == State.HALF || state == State.STRANDED;
  }

  public boolean isStranded() {
    return state == State.STRANDED;
  }

  /** Whether it may name bodies that its basis does not. The tick of a merge has none. */
  public boolean isAheadOfBasis() {
    return !isBroken() && position - (isHalf() ? 1 : 0) > durablePosition;
  }

  /** Whether it is a stranded half that a restart would find as it is, but for the merge's tick. */
  public boolean isSavedHalf() {
    return isStranded() && durablePosition == position - 1;
  }

  /** Whether the log must keep the feed after its durable position. */
  public boolean needsFeed() {
    return isBroken() ? mayReturn() : !(hopeless && isSavedHalf());
  }

  /** Whether it is broken, but its checkpoints are not known to be useless. */
  public boolean mayReturn() {
    return setback == Setback.UNREADABLE || setback == Setback.REFUSED;
  }

  public boolean isBroken() {
    return state == State.BROKEN;
  }

  /** Holds the loop for one pass over the subscriptions. The snapshot lives in {@code out}. */
  public CopySnapshot snapshot(WireWriter out, FormatLevel level) {
    long[] bodies = engine().write(out.clear(), level.current());
    // A merge is a tick of its own, so a half is its parent as of the position before. Whoever
    // follows the feed from there meets the merge, and the parent cannot outlive it.
    return isHalf()
        ? new CopySnapshot(firstParent, position - 1, 0, lastStep, out.array(), out.size(), bodies)
        : new CopySnapshot(
            group, position, isExact() ? 0 : exactAt, lastStep, out.array(), out.size(), bodies);
  }
}
