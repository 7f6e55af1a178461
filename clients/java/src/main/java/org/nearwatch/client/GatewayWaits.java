package org.nearwatch.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells which gateways are much slower than the rest, by how long they take to answer {@code
 * /readyz}. The client uses it by itself; it is public for programs that speak HTTP on their own.
 * Safe for any number of threads.
 *
 * <p>A write's own wait would not do, since it is mostly the log's or the caller's share's, and the
 * same anywhere. That answer passes only the link and the gateway's threads. Gateways are judged
 * against each other, so a slow link or a pause of this process blames none.
 */
public final class GatewayWaits {
  /** How long an answer counts. A gateway that was left gets callers again after this. */
  private static final long MEMORY_NANOS = 3_000_000_000L;

  /** A smaller wait is not worth a move. */
  static final long SLOW_NANOS = 50_000_000;

  /** A stream costs its new gateway all its results, so it moves only for this. */
  private static final long BEHIND_NANOS = 500_000_000;

  /** Longer than a try and its pause, so that a retry is not sent back to where it has failed. */
  private static final long FAILURE_NANOS = 30_000_000_000L;

  private static final int TIMES_USUAL = 3;

  private record Answer(long atNanos, long tookNanos, boolean isReady) {}

  private static final class Probes {
    final ArrayDeque<Answer> answers = new ArrayDeque<>();
    boolean isAsked;
    long askedNanos;
    boolean hasFailed;
    long failedNanos;

    /** Of the answers. */
    long longest;

    long secondLongest;

    void review(long nowNanos) {
      answers.removeIf(each -> nowNanos - each.atNanos() >= MEMORY_NANOS);
      hasFailed &= nowNanos - failedNanos < FAILURE_NANOS;
      longest = 0;
      secondLongest = 0;
      for (Answer each : answers) {
        secondLongest = Math.max(secondLongest, Math.min(longest, each.tookNanos()));
        longest = Math.max(longest, each.tookNanos());
      }
    }

    long open(long nowNanos) {
      return isAsked ? nowNanos - askedNanos : 0;
    }

    /** One pause, or one handshake, is forgiven as soon as it is over. */
    long present(long nowNanos) {
      return Math.max(secondLongest, open(nowNanos));
    }

    long repeated(long nowNanos) {
      return Math.max(secondLongest, Math.min(longest, open(nowNanos)));
    }

    boolean isReady() {
      return !hasFailed && answers.size() > 1 && answers.getLast().isReady();
    }

    boolean declines() {
      return !answers.isEmpty() && !answers.getLast().isReady();
    }
  }

  private final LongSupplier clock;
  private final List<Probes> all;

  /** For gateways that are numbered from 0, with a clock such as {@code System::nanoTime}. */
  public GatewayWaits(int gateways, LongSupplier nanos) {
    clock = nanos;
    all = Stream.generate(Probes::new).limit(gateways).toList();
  }

  /** Notes that a gateway is being asked. It must be asked once at a time. */
  public synchronized void asked(int gateway) {
    all.get(gateway).isAsked = true;
    all.get(gateway).askedNanos = clock.getAsLong();
  }

  /** Notes the end of that, which is a 200 or anything else. */
  public synchronized void answered(int gateway, boolean isReady) {
    long now = clock.getAsLong();
    Probes probes = all.get(gateway);
    probes.answers.add(new Answer(now, probes.open(now), isReady));
    probes.isAsked = false;
    probes.review(now);
  }

  /**
   * Notes that a call or a stream has failed there. It may still be quick to say that it is ready,
   * but for a while nobody leaves another gateway for it.
   */
  public synchronized void failed(int gateway) {
    all.get(gateway).hasFailed = true;
    all.get(gateway).failedNanos = clock.getAsLong();
  }

  /** The first gateway from this one on, in a ring, that is fit for calls and new streams. */
  public synchronized int fitFrom(int gateway) {
    long now = clock.getAsLong();
    if (!isInDoubt(gateway)) {
      return gateway;
    }
    long usual = usual(now);
    return IntStream.range(0, all.size())
        .map(step -> (gateway + step) % all.size())
        .filter(each -> each == gateway ? !all.get(each).declines() : all.get(each).isReady())
        .filter(each -> !exceeds(all.get(each).present(now), SLOW_NANOS, usual))
        .findFirst()
        .orElse(gateway);
  }

  /** Whether a gateway is so slow, time after time, that its open streams should leave it. */
  public synchronized boolean isBehind(int gateway) {
    long now = clock.getAsLong();
    return isInDoubt(gateway) && exceeds(all.get(gateway).repeated(now), BEHIND_NANOS, usual(now));
  }

  /** Whether it would be left, if the others were quick. */
  synchronized boolean isInDoubt(int gateway) {
    long now = clock.getAsLong();
    Probes probes = all.get(gateway);
    probes.review(now);
    return probes.declines() || probes.present(now) > SLOW_NANOS;
  }

  /** The lower median of those that are ready, so the quicker half is never left for its waits. */
  private long usual(long now) {
    all.forEach(each -> each.review(now));
    long[] waits =
        all.stream()
            .filter(Probes::isReady)
            .mapToLong(each -> each.present(now))
            .sorted()
            .toArray();
    return waits.length == 0 ? Long.MAX_VALUE : waits[(waits.length - 1) / 2];
  }

  private static boolean exceeds(long wait, long least, long usual) {
    return (wait - least) / TIMES_USUAL > usual;
  }
}
