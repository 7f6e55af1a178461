package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.nearwatch.sim.Promise.ACKNOWLEDGED_WRITES_SURVIVE;
import static org.nearwatch.sim.Promise.RESULTS_ARE_EXACT;
import static org.nearwatch.sim.Promise.WRITES_ARE_STORED_ONCE;

import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Widen;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;

/**
 * Users who change their searches, at random and at the worst moments: amid a widen, while their
 * group is being rebuilt, and just as they expire. They race each other, and retry on any gateway.
 * It also plays a copy that writes its widens very late.
 */
final class Reviser {
  private final Simulation simulation;
  private final Dice dice;
  private int serial;
  private final Env env;
  private final FeedWriter writer;

  Reviser(Simulation simulation, Dice dice) {
    this.simulation = simulation;
    this.dice = dice;
    Feed feed = simulation.feed;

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
      env.loop().schedule(dice.between(100, 1000), () -> write(widen.toRecord()));
    }
  }

  private void reviseAny() {
    List<Subscription> known = simulation.writers.known();
    if (!known.isEmpty()) {
      revise(Readers.recent(known, dice));
    }
  }

  private void revise(Subscription subscription) {
    Feed feed = simulation.feed;
    for (int left = dice.of(1, 1, 1, 2); left > 0; left--) {
      byte[] search = simulation.writers.traffic().edit(subscription.searchAt(feed.end()).record);
      if (dice.oneIn(8)) {
        int lifeMillis = dice.between(100, 1500);
        search =
            SubscribeFacts.expiring(search, simulation.cluster.world.wallMillis() + lifeMillis);
        env.loop().schedule(lifeMillis + dice.anyScale(1000), () -> revise(subscription));
      }
      new Sent(subscription, search).attempt();
    }
  }

  private void write(byte[] record) {
    var _ = writer.append(List.of(new Write(record, null)), _ -> {});
  }

  private final class Sent {
    private final Subscription subscription;
    private final byte[] search;
    private final Write write;
    private final long shownBefore = simulation.feed.shown();
    private int triesLeft = dice.between(1, 3);
    private long storedAt;

    Sent(Subscription subscription, byte[] search) {
      this.subscription = subscription;
      this.search = search;
      byte[] key = Integer.toString(serial++).getBytes(UTF_8);
      write = Write.draftOfSearch(Revision.of(subscription.key, search), key, search);
    }

    void attempt() {
      simulation.cluster.call(
          dice.any(simulation.cluster.all(Role.GATEWAY)),
          gateway -> {
            if (gateway.view().plan().hasStore()) {
              long before = storedAt;
              var _ = gateway.write(List.of(write), outcomes -> check(outcomes.getFirst(), before));
            }
          });
      if (--triesLeft > 0) {
        env.loop().schedule(dice.anyScale(1000), this::attempt);
      }
    }

    /** An earlier try had been told {@code before}, unless that is 0. */
    private void check(Outcome outcome, long before) {
      Feed feed = simulation.feed;
      simulation.trace.count("revise: " + outcome.status());
      long window = simulation.cluster.spec.settings().get(Setting.RETRY_WINDOW_POSITIONS);
      if (outcome.isInFeed()) {
        long at = outcome.position() - 1;
        ACKNOWLEDGED_WRITES_SURVIVE.require(
            at > shownBefore
                && subscription.versionAt(at) == at
                && Arrays.equals(subscription.searchAt(at).record, search),
            () -> subscription + " has another search than that of " + outcome);
        WRITES_ARE_STORED_ONCE.require(
            storedAt == 0 || storedAt == at || Math.abs(at - storedAt) > window,
            () -> "one key stands at " + storedAt + " and " + at);
        feed.show(at, 0);
        storedAt = at;
      } else if (outcome.status() == Outcome.Status.ENDED) {
        RESULTS_ARE_EXACT.require(
            subscription.hasEndedBy(feed.end()) && (before == 0 || feed.end() - before >= window),
            () -> subscription + " has not ended, or the edit was stored at " + before);
      }
    }
  }
}
