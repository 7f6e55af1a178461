package org.nearwatch.log;

import java.util.List;
import java.util.function.Consumer;
import org.nearwatch.core.cluster.NodeStatus;

/**
 * Puts opaque entries into one durable order on all log nodes. Calls in both directions are made on
 * the loop, and neither side calls back from inside a call.
 */
public interface Consensus {
  /** Starts the consensus of one log node. */
  interface Factory {
    Consensus start(Replica replica);
  }

  /** The state that the entries build on one node. */
  interface Replica {
    /**
     * Applies a committed entry. Entries come in order and without omission, from just past the
     * last index given to {@link #reach}. One that the state already includes is ignored.
     *
     * @return false if it cannot be applied just now, and must be offered again
     */
    boolean apply(LogPoint point, byte[] entry);

    /**
     * Brings the state to {@code index} or past it, by copying another node's if need be, and gives
     * the point at which it is durable. Entries may be offered meanwhile. The first call vouches
     * for the disk: nothing is served from it before.
     */
    void reach(long index, Consumer<LogPoint> done);

    /**
     * Deletes of the disk's feed what the other nodes have trimmed, though it is not vouched for.
     * It needs no room, and may be called again and again.
     */
    void makeRoom();

    /** Forgets all state, durably. Calls to {@link #reach} that are unanswered stay so. */
    void reset(Runnable done);

    /**
     * Whether its state has gone back to before entries that it had taken. It then takes none until
     * the next call to {@link #reach}, with which the consensus starts over.
     */
    boolean hasGoneBack();

    /** This node has gained or lost the lead, or some of its proposals may have been dropped. */
    void leadershipChanged();

    /** The entry that must come next when the log is forced on, and entries may have been lost. */
    byte[] leapEntry();

    /** Which positions the state has given out; {@link FeedSpan#NONE} while it is not open. */
    FeedSpan span();

    /**
     * Keeps the disk as it is, and serves nothing more from it until the next call to {@link
     * #reach}. Calls that are unanswered stay so.
     */
    void withhold();

    /**
     * Gives the span that the disk's feed would have after these entries, or {@link FeedSpan#NONE}
     * if that cannot be found out. It stores nothing of them. The disk must be withheld.
     */
    void rehearse(FeedRehearsal.Entries entries, Consumer<FeedSpan> done);

    /** Whether an operator wants the log node of this name not to lead. */
    boolean isDraining(String node);

    /** The fewest log nodes that the cluster file of any running node lists. */
    int logNodesKnownToAll();

    /** Whether this node's disk is nearly full, so that another had better lead. */
    boolean isShortOfRoom();

    /** The log nodes that may do better than this leader, if it is late; otherwise none. */
    List<String> heirs();
  }

  /** The term in which this node leads, or 0. It may have been deposed without knowing. */
  long leadingTerm();

  /** Offers an entry of less than 4 MiB. Those that are committed keep their order. */
  void propose(byte[] entry);

  /** Another node has applied the entries through this point, so they are committed. */
  void noteCommitted(LogPoint point);

  /** The replica is durable through this point, so entries up to it may be dropped. */
  void release(LogPoint point);

  /** Whether this node is a full member, and has applied all that was committed when it started. */
  boolean hasJoined();

  /** Whether this node is the log's only member, as after an operator has forced the log on. */
  boolean isAlone();

  /** False if this node has yet to join, or to rejoin a log that was forced on without it. */
  boolean hasMember(String node);

  /** Whether another node is known to have applied a good deal more. */
  boolean isBehind();

  /** Whether this node follows, and its own disk has kept an entry waiting for long. */
  boolean isSlow();

  void report(NodeStatus.Builder status);
}
