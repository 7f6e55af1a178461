package org.nearwatch.sim;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.Widen;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;

/**
 * Gives subscriptions quite other searches, at random and at the worst moments: amid a widen, and
 * while their group is being rebuilt. It also plays a copy that writes its widens very late.
 */
final class Reviser {
  private final Simulation simulation;
  private final Dice dice;
  private final Traffic traffic;
  private final Env env;
  private final FeedWriter writer;

  Reviser(Simulation simulation, Dice dice) {
    this.simulation = simulation;
    this.dice = dice;
    Feed feed = simulation.feed;
    traffic = new Traffic(dice.split(), Offering.STORE, feed::wallMillis);
    env = simulation.world.node(new Address("reviser", 7000)).boot();
    writer = new FeedWriter(env, simulation.cluster.spec.logAddresses());
    feed.onStep(
        step -> {
          if (step instanceof Step.Rebuild) {
            feed.standing().stream()
                .filter(_ -> dice.oneIn(2))
                .forEach(each -> env.loop().schedule(dice.anyScale(300), () -> revise(each)));
          }
        });
    feed.onWiden(this::widened);
    env.loop().every(250, this::reviseAny);
  }

  private void widened(Widen widen) {
    if (dice.oneIn(8)) {
      Subscription subscription =
          simulation.feed.subscription(dice.any(widen.entries()).subscription());
      env.loop().execute(() -> revise(subscription));
      env.loop().schedule(dice.between(100, 1000), () -> write(List.of(widen.toRecord())));
    }
  }

  private void reviseAny() {
    List<Subscription> known = simulation.writers.known();
    if (!known.isEmpty()) {
      revise(Readers.recent(known, dice));
    }
  }

  /** Two that have the same basis race each other. */
  private void revise(Subscription subscription) {
    long basis = dice.oneIn(2) ? Revision.ANY_BASIS : subscription.versionAt(simulation.feed.end());
    List<byte[]> records = new ArrayList<>();
    for (int left = dice.of(1, 1, 1, 2); left > 0; left--) {
      byte[] search = traffic.subscribeAt(subscription.key.latE7(), subscription.key.lonE7());
      records.add(Revision.of(subscription.key, basis, search));
    }
    write(records);
  }

  private void write(List<byte[]> records) {
    var _ = writer.append(records.stream().map(each -> new Write(each, null)).toList(), _ -> {});
  }
}
