package org.nearwatch.cli.cluster;

import java.util.Collections;
import java.util.List;
import org.nearwatch.core.cluster.Role;

/** Divides a machine among the nodes that share it. */
record MachineShares(List<Role> sharers, long memoryMib, int cores) {
  /** The rest is for the JVMs themselves, for sockets, and for the page cache that holds bodies. */
  private static final double HEAPS = 0.7;

  /** Even a small share must hold a node's fixed buffers. It is only a limit. */
  private static final long LEAST_HEAP_MIB = 512;

  long heapMib(Role role) {
    double all = sharers.stream().mapToInt(MachineShares::weight).sum();
    return Math.max(LEAST_HEAP_MIB, (long) (memoryMib * HEAPS * weight(role) / all));
  }

  /**
   * What a node sizes its threads by: twice its even share, since nodes are seldom busy together. A
   * gateway gets two loops and its own, as it must take on a lost gateway's clients at once. A
   * surge falls on the gateways' loops, so together they count on a third of the machine, or on
   * half where a store makes their writes and results dearer.
   */
  int cores(Role role) {
    int all = cores / (sharers.contains(Role.STORE) ? 2 : 3);
    int least = role == Role.GATEWAY ? Math.max(3, all / Collections.frequency(sharers, role)) : 1;
    return Math.min(cores, Math.max(least, 2 * cores / sharers.size()));
  }

  /**
   * From seven nodes to two cores, the optimizing compilers are not done for many minutes, and
   * writes time out meanwhile. These roles have much code and no hot spot, so they gain least. See
   * journal/bug-sender-spins.md.
   */
  boolean forgoesOptimizing(Role role) {
    return 2 * sharers.size() >= 7 * cores
        && (role == Role.LOG || role == Role.PLANNER || role == Role.GATEWAY);
  }

  /**
   * In the proportion of what each needs for 40 million subscriptions on eight machines: 2.5 GB for
   * a matcher, 2 for a router's table or a gateway's watches, and 1.5 for the log's retry window.
   */
  private static int weight(Role role) {
    return switch (role) {
      case MATCHER -> 5;
      case ROUTER, GATEWAY, STORE -> 4;
      case LOG -> 3;
      case PLANNER -> 1;
    };
  }
}
