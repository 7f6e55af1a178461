package org.nearwatch.client;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Sends a queue's batches so that no try is stored twice, or after a later write. Confined to the
 * queue's sender.
 *
 * <p>Each try is <em>dated</em> by a position that the feed had reached before any try could have
 * stored one of its writes. So it gets 412 long before the log forgets that write's key.
 *
 * <p>Each try also names a <em>source</em> that is the client's alone. After a write to a post or a
 * resubscribe is given up in doubt, its source is claimed before the next is sent, which fences the
 * old tries.
 */
final class WriteGuard {
  /** A quarter of the time for which a date is good at 65,000 writes a second. */
  private static final Duration FRESH = Duration.ofSeconds(30);

  /** A gateway refuses a line with any other. */
  private static final Pattern FENCE = Pattern.compile(Claiming.SOURCE + "@(0|[1-9]\\d{0,15})");

  private final Gateways gateways;
  private final String source = "client:" + UUID.randomUUID();
  private long epoch;

  /** The fences, as NAME@P, under which writes were given up and may still be stored. */
  private final Set<String> open = new LinkedHashSet<>();

  /** A position that the feed has reached. */
  private long seen;

  private boolean hasSeen;
  private long seenNanos;

  WriteGuard(Gateways gateways) {
    this.gateways = gateways;
  }

  /** One try, which gives the body of a 2xx answer. */
  String send(int gateway, List<PendingWrite> batch) throws InterruptedException {
    try {
      if (!open.isEmpty() && batch.stream().anyMatch(write -> write.target != null)) {
        for (String fence : List.copyOf(open)) {
          close(gateway, fence);
        }
      }
      if (!hasSeen || Patience.isOver(FRESH, seenNanos)) {
        refresh(gateway);
      }
    } catch (NearwatchException failure) {
      throw failure.beforeSending();
    }
    var body = new ByteArrayOutputStream();
    for (PendingWrite write : batch) {
      body.writeBytes(write.json);
      body.write('\n');
    }
    try {
      return post(gateway, body.toByteArray(), dateOf(batch));
    } catch (NearwatchException failure) {
      if (failure.isInDoubt()) {
        batch.forEach(this::doubt);
      }
      throw failure;
    }
  }

  /** A source that others use too is claimed only if none of them has, so no successor loses it. */
  private void close(int gateway, String fence) throws InterruptedException {
    String[] parts = fence.split("@", -1);
    boolean isOwn = parts[0].equals(source);
    try {
      String body = isOwn ? "{}" : "{\"since\":" + parts[1] + "}";
      long claimed = Claiming.tryClaim(gateways, gateway, parts[0], body);
      epoch = isOwn ? claimed : epoch;
      open.remove(fence);
    } catch (NearwatchException failure) {
      // A token that may not claim it gets that answer for each post, and its other writes go on.
      boolean mayNotPost = failure.status() == 403 && failure.isFromGateway();
      boolean isNoFence = failure.status() == 400 && failure.isFromGateway() && !isOwn;
      if (failure.isFenced() || isNoFence) {
        open.remove(fence);
      } else if (!mayNotPost) {
        throw failure.adding("a write that was given up must first be fenced");
      }
    }
  }

  /** An old date would get 412, and if that answer were lost, the write could not be sent again. */
  private void refresh(int gateway) throws InterruptedException {
    try {
      post(gateway, new byte[0], 0);
      saw(seen);
    } catch (NearwatchException failure) {
      if (failure.isLate()) {
        saw(failure.position());
      } else if (failure.isPassing()) {
        throw failure;
      }
    }
  }

  private String post(int gateway, byte[] lines, long date) throws InterruptedException {
    return Gateways.bodyOf(
        gateways.ask(
            gateway,
            "POST",
            "/v1/batch",
            lines,
            "Nearwatch-Seen",
            Long.toString(date),
            "Nearwatch-Fence",
            Claiming.fence(source, epoch)));
  }

  private long dateOf(List<PendingWrite> batch) {
    return batch.stream().mapToLong(write -> write.latestDate).reduce(seen, Math::min);
  }

  void saw(long position) {
    seen = position;
    hasSeen = true;
    seenNanos = System.nanoTime();
  }

  void doubt(PendingWrite write) {
    write.doubt(seen);
  }

  /** Takes a batch's 412. The writes that could have no later date are given up. */
  void wasLate(List<PendingWrite> batch, NearwatchException refusal) {
    long refused = dateOf(batch);
    batch.stream()
        .filter(write -> write.latestDate == refused)
        .forEach(write -> giveUp(write, NearwatchException.forgotten()));
    saw(refusal.position());
  }

  /** A restore, a forgotten claim or a late one has fenced the source, which nobody else uses. */
  void wasFenced(NearwatchException refusal) {
    epoch = refusal.position();
  }

  /** Fails a write, for a cause that says nothing of its earlier tries. */
  void giveUp(PendingWrite write, NearwatchException cause) {
    if (write.inDoubt && write.target != null) {
      String fence = write.fence == null ? Claiming.fence(source, epoch) : write.fence;
      if (FENCE.matcher(fence).matches()) {
        open.add(fence);
      }
      if (write.claim != null) {
        write.claim.isSpent = true;
      }
    }
    write.outcome.completeExceptionally(write.inDoubt ? cause.afterDoubt() : cause);
  }
}
