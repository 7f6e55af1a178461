package org.nearwatch.runtime;

import java.util.LinkedHashSet;
import java.util.Set;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Which cluster a process belongs to. A log node knows that from its feed. Any other takes it from
 * the first log node that vouches for one, and so before it has heard anything of that feed. Safe
 * on any thread.
 */
final class ClusterMembership {
  static final long UNKNOWN = 0;

  enum Kind {
    OTHER,
    /** Its disk may yet turn out to be another cluster's. */
    LOG_AT_GATE,
    LOG
  }

  /** What each end of a link says of itself. */
  record Badge(long cluster, Kind kind) {
    static final int BYTES = Long.BYTES + 1;

    boolean isStrangerTo(Badge other) {
      return cluster != UNKNOWN && other.cluster != UNKNOWN && cluster != other.cluster;
    }

    WireWriter write(WireWriter out) {
      return out.i64(cluster).u8(kind.ordinal());
    }

    static Badge read(WireReader in) {
      return new Badge(in.i64(), in.oneOf(Kind.values()));
    }
  }

  private final FormatLevel level;
  private final Set<Address> strangeLogs = new LinkedHashSet<>();
  private volatile Badge own = new Badge(UNKNOWN, Kind.OTHER);
  private volatile String logName = "";
  private volatile int logNodes = 3;
  private volatile boolean heardOfFinalize;

  ClusterMembership(FormatLevel level) {
    this.level = level;
  }

  FormatLevel level() {
    return level;
  }

  /** Notes the format level of a node that this one has dialled. */
  void hearOf(int theirs) {
    if (theirs > FormatLevel.FIRST) {
      heardOfFinalize = true;
    }
  }

  /**
   * Whether the cluster is known to have left the first format level. Until then, a node of an
   * earlier release may be of 0.4.0, beside which this one cannot run.
   */
  boolean wasFinalized() {
    return heardOfFinalize || level.isPastFirst();
  }

  void expectLogNodes(int count) {
    logNodes = count;
  }

  /** Empty unless this is a log node. */
  String logName() {
    return logName;
  }

  void answerAs(String name) {
    logName = name;
  }

  Badge own() {
    return own;
  }

  synchronized void keepLogOf(long cluster, boolean vouched) {
    own =
        cluster == UNKNOWN
            ? new Badge(own.cluster(), Kind.LOG_AT_GATE)
            : new Badge(cluster, vouched ? Kind.LOG : Kind.LOG_AT_GATE);
  }

  /**
   * Takes the badge of a node that this one has dialled, and says whether to go on with it. One
   * that has not learnt its cluster may turn out to be a stranger. Only a log node at the gate
   * cannot wait for that, since it needs every other one's answer before any can vouch.
   *
   * @throws IllegalStateException if most log nodes are of another cluster, which stops this node
   */
  synchronized boolean meets(Address address, Badge other) {
    if (own.cluster() == UNKNOWN && other.kind() == Kind.LOG) {
      own = new Badge(other.cluster(), own.kind());
    }
    if (other.cluster() == UNKNOWN) {
      return own.cluster() == UNKNOWN || own.kind() == Kind.LOG_AT_GATE;
    }
    boolean stranger = own.isStrangerTo(other);
    if (!stranger) {
      strangeLogs.remove(address);
    } else if (other.kind() != Kind.OTHER
        && strangeLogs.add(address)
        && 2 * strangeLogs.size() > logNodes) {
      throw new IllegalStateException(
          ("the log nodes at %s keep another cluster's feed than this node has; a restored cluster"
                  + " is another one too. Give each node its own folder, or an empty one")
              .formatted(strangeLogs));
    }
    return !stranger;
  }
}
