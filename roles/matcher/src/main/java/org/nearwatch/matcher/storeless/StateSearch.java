package org.nearwatch.matcher.storeless;

import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayDeque;
import java.util.List;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.replica.Message;

/**
 * Asks matchers, one at a time, whether they have state of a group. It fetches a position that no
 * copy can have reached, so the answer is {@code ABSENT} or {@code LATER} and never a snapshot.
 */
final class StateSearch {
  private final Env env;
  private final int group;
  private final ArrayDeque<Address> unasked;
  private final BooleanConsumer done;

  private StateSearch(Env env, int group, List<Address> matchers, BooleanConsumer done) {
    this.env = env;
    this.group = group;
    this.done = done;
    unasked = new ArrayDeque<>(matchers);
  }

  /** Gives true if every one of the matchers says that it has none, and false if any does not. */
  static void isAbsent(Env env, int group, List<Address> matchers, BooleanConsumer done) {
    new StateSearch(env, group, matchers, done).askNext();
  }

  private void askNext() {
    Address matcher = unasked.poll();
    if (matcher == null) {
      done.accept(true);
    } else {
      env.network().connect(matcher, Message.SERVICE, new Question());
    }
  }

  /** A link that stays silent closes by itself. */
  private final class Question implements LinkHandler {
    @Override
    public void onOpen(Link link) {
      link.send(Message.FETCH.start().varint(group).varint(Long.MAX_VALUE));
    }

    @Override
    public void onMessage(Link link, WireReader in) {
      boolean absent = Message.read(in) == Message.ABSENT;
      link.close();
      if (absent) {
        askNext();
      } else {
        done.accept(false);
      }
    }

    @Override
    public void onClosed(Link link) {
      done.accept(false);
    }
  }
}
