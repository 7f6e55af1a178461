package org.nearwatch.replica;

import java.io.IOException;
import java.util.function.Consumer;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One try to take a copy from one node. It grants a credit for each chunk that it has room for. */
public abstract class Download implements LinkHandler {
  private static final Logger LOG = LoggerFactory.getLogger(Download.class);

  /** Longer than a source's ordinary pauses, and short beside a repair. */
  private static final long PATIENCE_MILLIS = 3000;

  /** How a try ended: with a {@link Failure}, or with what the subclass has made of the copy. */
  public interface Outcome {}

  /** Why a try gave no copy. */
  public enum Failure implements Outcome {
    ABSENT,
    LATER,
    UNREACHABLE,
    OWN_DISK
  }

  private final Loop loop;
  private final String subject;
  private final WireWriter request;
  private final Consumer<Outcome> done;
  private final Link link;
  private final Loop.Timer watchdog;
  private int creditsOwed;
  private long heardAtMillis;
  private boolean over;

  /** The subject names the copy in log messages. */
  @SuppressWarnings("this-escape") // Links and timers call back only in a later turn of the loop.
  protected Download(
      Env env, Address source, String subject, WireWriter request, Consumer<Outcome> done) {
    this.subject = subject;
    this.request = request;
    this.done = done;
    loop = env.loop();
    heardAtMillis = loop.nowMillis();
    link = env.network().connect(source, Message.SERVICE, this);
    watchdog = loop.every(PATIENCE_MILLIS / 4, this::checkPatience);
  }

  /** Takes a part of the copy. A {@link MalformedException} ends the try. */
  protected abstract void receive(Message kind, WireReader in);

  /** While this is false the source gets no credit. Call {@link #payCredits} when it changes. */
  protected abstract boolean hasRoomForChunk();

  /** Removes what the try has left on the disk so far. */
  protected abstract void discard();

  /** Stops, and leaves nothing on the disk. The callback hears no more. */
  public final void cancel() {
    over = true;
    hangUp();
    discard();
  }

  @Override
  public final void onOpen(Link opened) {
    opened.send(request);
  }

  @Override
  public final void onMessage(Link from, WireReader in) {
    heardAtMillis = loop.nowMillis();
    try {
      Message kind = Message.read(in);
      switch (kind) {
        case ABSENT -> fail(Failure.ABSENT);
        case LATER -> fail(Failure.LATER);
        default -> receive(kind, in);
      }
    } catch (MalformedException e) {
      onUnusable(e);
    }
  }

  @Override
  public final void onClosed(Link closed) {
    fail(Failure.UNREACHABLE);
  }

  protected final boolean isOver() {
    return over;
  }

  protected final void onChunk() {
    creditsOwed++;
    payCredits();
  }

  protected final void payCredits() {
    for (; creditsOwed > 0 && hasRoomForChunk(); creditsOwed--) {
      heardAtMillis = loop.nowMillis();
      link.send(Message.MORE.start());
    }
  }

  protected final void succeed(Outcome outcome) {
    over = true;
    done.accept(outcome);
  }

  protected final void onDiskFailure(IOException cause) {
    LOG.warn("cannot store a copy of {}: {}", subject, cause.toString());
    fail(Failure.OWN_DISK);
  }

  protected final void onUnusable(Exception cause) {
    LOG.warn("a snapshot of {} is unusable: {}", subject, cause.getMessage());
    fail(Failure.UNREACHABLE);
  }

  protected final void fail(Failure failure) {
    if (!over) {
      cancel();
      done.accept(failure);
    }
  }

  /** Expects nothing more from the source. */
  protected final void hangUp() {
    watchdog.cancel();
    link.close();
  }

  protected static void require(boolean rule, String otherwise) {
    if (!rule) {
      throw new MalformedException(otherwise);
    }
  }

  private void checkPatience() {
    if (creditsOwed == 0 && loop.nowMillis() - heardAtMillis > PATIENCE_MILLIS) {
      fail(Failure.UNREACHABLE);
    }
  }
}
