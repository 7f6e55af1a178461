package org.nearwatch.feed;

import java.util.LinkedHashMap;
import java.util.Map;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Serves {@link PlanFollower}s: the whole plan once, then each change.
 *
 * <pre>
 *   to the server  the version that the follower has, plus 1 (0 if it has none)
 *   WHOLE          the seal key, the plan
 *   CHANGE         the plan record's tick
 *   SAME           nothing has changed, and this node still hears a leader
 * </pre>
 */
final class PlanServer {
  static final Format SERVICE = new Format("plan", 1);
  private static final long SAME_MILLIS = 300;

  enum Reply {
    WHOLE,
    CHANGE,
    SAME
  }

  private final Env env;
  private final Map<Link, Long> versions = new LinkedHashMap<>();
  private final WireWriter whole = new WireWriter();
  private long wholeVersion = -1;
  private long sameAtMillis;
  private boolean newcomers;

  PlanServer(Env env) {
    this.env = env;
    sameAtMillis = env.loop().nowMillis();
    env.network().serve(SERVICE, _ -> new Follower());
  }

  /** Passes on the plan record that made {@code plan}. */
  void changed(Plan plan, Tick tick) {
    WireWriter change = new WireWriter(tick.length() + 48).u8(Reply.CHANGE.ordinal());
    tick.write(change);
    for (Map.Entry<Link, Long> each : versions.entrySet()) {
      if (each.getValue() == plan.version() - 1 && each.getKey().isWritable()) {
        each.getKey().send(change);
        each.setValue(plan.version());
      }
    }
  }

  /**
   * Called after each entry while this node is caught up, and only then: a node that starts from an
   * old plan might throw away copies that it holds under the present one.
   */
  void confirm(Plan plan, byte[] sealKey) {
    boolean due = env.loop().nowMillis() - sameAtMillis >= SAME_MILLIS;
    if (!due && !newcomers) {
      return;
    }
    newcomers = false;
    WireWriter same = new WireWriter().u8(Reply.SAME.ordinal());
    for (Map.Entry<Link, Long> each : versions.entrySet()) {
      if (!each.getKey().isWritable()) {
        continue;
      }
      if (each.getValue() < plan.version()) {
        each.getKey().send(whole(plan, sealKey));
        each.setValue(plan.version());
      } else if (due) {
        each.getKey().send(same);
      }
    }
    if (due) {
      sameAtMillis = env.loop().nowMillis();
    }
  }

  int followers() {
    return versions.size();
  }

  private WireWriter whole(Plan plan, byte[] sealKey) {
    if (wholeVersion != plan.version()) {
      plan.write(whole.clear().u8(Reply.WHOLE.ordinal()).bytes(sealKey));
      wholeVersion = plan.version();
    }
    return whole;
  }

  private final class Follower implements LinkHandler {
    @Override
    public void onMessage(Link link, WireReader message) {
      versions.put(link, message.varlong() - 1);
      newcomers = true;
    }

    @Override
    public void onClosed(Link link) {
      versions.remove(link);
    }
  }
}
