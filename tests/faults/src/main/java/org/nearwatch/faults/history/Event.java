package org.nearwatch.faults.history;

import java.util.List;

/** One server-sent event, with the time at which it arrived. */
public sealed interface Event {
  long atNanos();

  long position();

  /** A post as a result showed it. */
  record Match(ClientWrite.Post post, long position, double meters) {}

  record Result(long atNanos, long position, String id, List<Match> matches) implements Event {}

  record Delta(long atNanos, long position, String id, List<Long> order, List<Match> added)
      implements Event {}

  record Progress(long atNanos, long position) implements Event {}

  record End(long atNanos, long position, String id, String reason) implements Event {}
}
