package org.nearwatch.log;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.PlanProtocol;

/** Many matchers as the log sees them: a large plan, reports, and links that follow the plan. */
public record Crowd(int matchers, int groups) {
  public PlanChange firstPlan() {
    List<Step> steps = new ArrayList<>();
    IntStream.range(0, matchers)
        .forEach(i -> steps.add(new Step.PutMember(new Member(matcher(i), false))));
    List<List<String>> holders =
        IntStream.rangeClosed(1, groups)
            .mapToObj(id -> List.of(matcher(id).name(), matcher(id + 1).name()))
            .toList();
    steps.add(new Step.AddLane(tree(1, groups), holders));
    return new PlanChange(0, steps);
  }

  /** Each reports its groups, and as many figures of about the same size as a real one. */
  public void startReporting(Env env, ClusterSpec cluster) {
    for (int i = 0; i < matchers; i++) {
      int index = i;
      int[] live =
          IntStream.rangeClosed(1, groups)
              .filter(id -> id % matchers == index || (id + 1) % matchers == index)
              .toArray();
      int[] bytes = IntStream.of(live).map(id -> (1 + id % 20) * 1_000_000).toArray();
      Runnable start =
          () ->
              PresenceReporter.start(
                  env,
                  cluster,
                  matcher(index),
                  status -> {
                    long now = env.loop().nowMillis();
                    status.ready(true).position(now).durablePosition(1L << 32);
                    status.liveGroups(live, bytes, bytes);
                    for (int n = 10; n < 48; n++) {
                      status.figure("figure_" + n + "_total", n < 17 ? now / 7.0 : now << (n % 12));
                    }
                  });
      env.loop().schedule(i % 500, start);
    }
  }

  /** Starts followers that keep no plan, each claiming this version, or -1 for none. */
  public List<Redial> follow(Env env, List<Address> logs, int count, long version) {
    LinkHandler deaf =
        new LinkHandler() {
          @Override
          public void onOpen(Link link) {
            link.send(new WireWriter().varint(version + 1));
          }

          @Override
          public void onMessage(Link link, WireReader message) {}
        };
    return IntStream.range(0, count)
        .mapToObj(i -> new Redial(env, () -> logs.get(i % logs.size()), PlanProtocol.SERVICE, deaf))
        .toList();
  }

  private NodeSpec matcher(int number) {
    int i = number % matchers;
    Address address = new Address("192.0.2." + i / 4, 7900 + i % 4);
    return new NodeSpec("matcher-" + i, Role.MATCHER, "host-" + i / 4, address, 0);
  }

  private static Branch tree(int first, int last) {
    int middle = (first + last) / 2;
    return first == last
        ? new Branch.Leaf(first)
        : new Branch.Fork(new Split.Latitude(middle), tree(first, middle), tree(middle + 1, last));
  }
}
