package org.nearwatch.core.cluster;

/**
 * The heap by which a role sizes its buffers and its room: all of it, or in a single server part.
 */
public final class RoleHeap {
  private static volatile boolean isShared;

  private RoleHeap() {}

  /** Says that this process runs every role. Call it before any of them starts. */
  public static void share() {
    isShared = true;
  }

  public static boolean isShared() {
    return isShared;
  }

  public static long bytes(Role role) {
    long all = Runtime.getRuntime().maxMemory();
    return isShared ? all / 100 * percent(role) : all;
  }

  /** So that the matcher and the store run out of room for searches at about the same time. */
  private static int percent(Role role) {
    return switch (role) {
      case MATCHER -> 45;
      case STORE -> 30;
      case GATEWAY -> 11;
      case LOG -> 8;
      case ROUTER -> 5;
      case PLANNER -> 1;
    };
  }
}
