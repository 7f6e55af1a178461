package org.nearwatch.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Joins a {@link PlanFollower} that reaches no log node to one. The messages pass unread, so the
 * follower checks them as it would the log's own.
 */
public final class PlanRelay implements LinkHandler {
  private final Env env;
  private final Address log;
  private @Nullable Link onward;

  private PlanRelay(Env env, Address log) {
    this.env = env;
    this.log = log;
  }

  public static void serve(Env env, List<Address> logs) {
    env.network()
        .serve(
            PlanProtocol.SERVICE,
            _ -> new PlanRelay(env, logs.get(env.loop().random().nextInt(logs.size()))));
  }

  @Override
  public void onMessage(Link follower, WireReader in) {
    if (onward != null) {
      throw new MalformedException("a follower of the plan asks only once");
    }
    WireWriter question = new WireWriter().raw(in.array(), in.offset(), in.remaining());
    Format spoken = PlanProtocol.SERVICE.only(follower.version());
    onward = env.network().connect(log, spoken, new Replies(follower, question));
  }

  @Override
  public void onClosed(Link follower) {
    if (onward != null) {
      onward.close();
    }
  }

  private record Replies(Link follower, WireWriter question) implements LinkHandler {
    @Override
    public void onOpen(Link log) {
      log.send(question);
    }

    @Override
    public void onMessage(Link log, WireReader in) {
      follower.send(in.array(), in.offset(), in.remaining());
    }

    @Override
    public void onClosed(Link log) {
      follower.close();
    }
  }
}
