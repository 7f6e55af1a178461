package org.nearwatch.log;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Asks one {@link FetchServer} one thing at a time, until it first fails to answer. */
final class FetchLink implements LinkHandler {
  /** A source whose disk hangs keeps its links alive. */
  private static final long PATIENCE_MILLIS = 30_000;

  private record Question(
      WireWriter request, Consumer<WireReader> answered, Runnable failed, Loop.Timer deadline) {}

  private final Env env;
  private final Address source;
  private @Nullable Link link;
  private @Nullable Question asked;
  private boolean reached;
  private boolean closed;

  FetchLink(Env env, Address source) {
    this.env = env;
    this.source = source;
  }

  /** If {@code answered} finds the answer malformed, {@code failed} follows. */
  void ask(WireWriter request, Consumer<WireReader> answered, Runnable failed) {
    if (closed) {
      env.loop().execute(failed);
      return;
    }
    asked =
        new Question(request, answered, failed, env.loop().schedule(PATIENCE_MILLIS, this::giveUp));
    if (link == null) {
      link = env.network().connect(source, FetchServer.SERVICE, this);
    } else {
      link.send(request);
    }
  }

  /** Whether the source was up, whatever it then answered. */
  boolean wasReached() {
    return reached;
  }

  void close() {
    closed = true;
    if (link != null) {
      link.close();
    }
  }

  @Override
  public void onOpen(Link opened) {
    reached = true;
    if (asked != null) {
      opened.send(asked.request());
    }
  }

  @Override
  public void onMessage(Link from, WireReader in) {
    Question question = takeQuestion();
    if (question == null) {
      throw new MalformedException("an answer came that was not asked for");
    }
    try {
      question.answered().accept(in);
    } catch (MalformedException e) {
      close();
      question.failed().run();
    }
  }

  @Override
  public void onClosed(Link from) {
    giveUp();
  }

  private void giveUp() {
    close();
    Question question = takeQuestion();
    if (question != null) {
      question.failed().run();
    }
  }

  private @Nullable Question takeQuestion() {
    Question question = asked;
    asked = null;
    if (question != null) {
      question.deadline().cancel();
    }
    return question;
  }
}
