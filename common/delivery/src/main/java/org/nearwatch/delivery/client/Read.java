package org.nearwatch.delivery.client;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;

/** One read, from its start until it is answered or runs out of time. */
final class Read extends Interest {
  private final long floor;
  private final ClientTally tally;
  private final Consumer<ReadOutcome> callback;
  private final Loop.Timer deadline;

  /** The copy that was asked has said that the result is short. */
  private boolean isHeld;

  Read(
      SubscriptionKey key,
      long minPosition,
      long timeoutMillis,
      Loop loop,
      ClientTally tally,
      Consumer<ReadOutcome> callback) {
    super(key);
    this.floor = Math.max(minPosition, key.position());
    this.tally = tally;
    this.callback = callback;
    tally.reads++;
    deadline = loop.schedule(timeoutMillis, this::expire);
  }

  @Override
  void ask(RemoteCopy copy) {
    isHeld = false;
    copy.link.read(this, copy, floor);
  }

  @Override
  void held(Cut cut) {
    isHeld = true;
  }

  @Override
  void interrupted(long sentThrough) {}

  /** Whether a copy could answer at once. */
  boolean isWithinReachOf(RemoteCopy copy) {
    return copy.position() >= floor && copy.canAnswer();
  }

  @Override
  void result(Cut cut, byte @Nullable [] subscribe, Whole version) {
    List<SharedPost> matches = Arrays.stream(version.posts).filter(Objects::nonNull).toList();
    if (subscribe == null || matches.size() < version.order.length) {
      throw new MalformedException("the answer to a read lacks bodies");
    }
    if (source != null) {
      source.answered();
    }
    finish(new ReadOutcome.Found(cut.position(), subscribe, matches));
  }

  @Override
  void gone(Cut cut) {
    finish(lostAt > 0 ? new ReadOutcome.Lost(lostAt) : new ReadOutcome.Gone(cut.position()));
  }

  @Override
  void refused(String reason) {
    finish(new ReadOutcome.Unavailable(reason));
  }

  private void expire() {
    RemoteCopy copy = asked;
    if (copy == null) {
      refused("no matcher has a copy of this subscription's group just now");
    } else if (copy.position() < floor) {
      refused("position %d was wanted, but matching is at %d".formatted(floor, reached()));
    } else if (isHeld) {
      refused("this result waits for the store to name its nearest posts");
    } else {
      refused("matcher %s did not answer in time".formatted(copy.link.name));
    }
  }

  private long reached() {
    RemoteCopy ahead = source == null ? null : source.ahead();
    return ahead == null ? 0 : ahead.position();
  }

  private void finish(ReadOutcome outcome) {
    deadline.cancel();
    detach();
    tally.reads--;
    callback.accept(outcome);
  }
}
