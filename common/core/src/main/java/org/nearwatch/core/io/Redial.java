package org.nearwatch.core.io;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Keeps a link up: dials again whenever it closes, with a short jittered back-off. */
public final class Redial {
  /** About a tick, so that a link that was merely reset is hardly missed. */
  private static final int FIRST_WAIT_MILLIS = 20;

  /** A peer that returns is found well within the 2 s by which results may be behind. */
  private static final int LONGEST_WAIT_MILLIS = 400;

  private final Env env;
  private final Supplier<Address> target;
  private final Supplier<Format> service;
  private final LinkHandler handler;
  private @Nullable Link link;
  private Loop.@Nullable Timer retry;
  private int waitMillis = FIRST_WAIT_MILLIS;

  /** Starts dialling. {@code target} is asked before each try, so it may take turns. */
  public Redial(Env env, Supplier<Address> target, Format service, LinkHandler handler) {
    this(env, target, () -> service, handler);
  }

  /** The same, and {@code service} is asked after each {@code target}. */
  public Redial(Env env, Supplier<Address> target, Supplier<Format> service, LinkHandler handler) {
    this.env = env;
    this.target = target;
    this.service = service;
    this.handler = handler;
    retry = env.loop().schedule(0, this::dial);
  }

  public boolean isOpen() {
    return link != null && link.isOpen();
  }

  public boolean isWritable() {
    return link != null && link.isWritable();
  }

  /** See {@link Link#version}. A link must be open. */
  public int version() {
    return Objects.requireNonNull(link).version();
  }

  /** Sends on the current link. The message is dropped if none is open. */
  public void send(WireWriter message) {
    if (link != null) {
      link.send(message);
    }
  }

  /** Gives up the current link, without {@code onClosed}, and dials again at once. */
  public void redial() {
    close();
    dial();
  }

  /** Stops for good. */
  public void close() {
    if (retry != null) {
      retry.cancel();
    }
    if (link != null) {
      link.close();
      link = null;
    }
  }

  private void dial() {
    link = env.network().connect(target.get(), service.get(), new Relay());
  }

  private final class Relay implements LinkHandler {
    @Override
    public void onOpen(Link opened) {
      handler.onOpen(opened);
    }

    @Override
    public void onMessage(Link from, WireReader message) {
      waitMillis = FIRST_WAIT_MILLIS;
      handler.onMessage(from, message);
    }

    @Override
    public void onWritable(Link drained) {
      handler.onWritable(drained);
    }

    @Override
    public void onClosed(Link closed) {
      link = null;
      int wait = waitMillis / 2 + env.loop().random().nextInt(waitMillis);
      waitMillis = Math.min(2 * waitMillis, LONGEST_WAIT_MILLIS);
      retry = env.loop().schedule(wait, Redial.this::dial);
      handler.onClosed(closed);
    }
  }
}
