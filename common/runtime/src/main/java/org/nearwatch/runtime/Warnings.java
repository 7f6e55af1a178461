package org.nearwatch.runtime;

import java.util.HashSet;
import java.util.Set;
import org.nearwatch.core.io.Loop;

/** Keeps a peer that redials many times a second from filling the log. Confined to the loop. */
final class Warnings {
  /** A lasting fault is still seen at the end of the log, at six lines a minute. */
  private static final long PERIOD_MILLIS = 10_000;

  /** Peers choose the causes, so this bounds both the log and the set. */
  private static final int MOST_A_PERIOD = 20;

  private final Set<String> given = new HashSet<>();

  Warnings(Loop loop) {
    loop.every(PERIOD_MILLIS, given::clear);
  }

  /** Whether to warn of this cause: once a period, and of only so many different ones. */
  boolean isNews(String cause) {
    return given.size() < MOST_A_PERIOD && given.add(cause);
  }
}
