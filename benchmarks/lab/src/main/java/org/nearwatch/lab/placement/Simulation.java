package org.nearwatch.lab.placement;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.nearwatch.core.plan.Admission;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.lab.placement.RecordTraffic.Write;
import org.nearwatch.placement.meter.LoadReport;
import org.nearwatch.workload.Schedule;

/** Plays the log's part: loads the workload into a cluster from nothing, and then runs it. */
final class Simulation {
  private final RecordTraffic traffic;
  private final SimCluster cluster;
  private final Placement placement;
  private final int tickMillis;
  private final int seconds;
  private final Admission admission = new Admission();
  private final Phrases phrases = new Phrases();
  private final RecordBatch batch = new RecordBatch(phrases);

  /** The keys of the subscriptions that will leave during the run, by number. */
  private final Long2ObjectOpenHashMap<SubscriptionKey> leaving = new Long2ObjectOpenHashMap<>();

  private final long churned;
  private long posts;
  private long dealt;

  Simulation(
      RecordTraffic traffic, SimCluster cluster, Placement placement, int tickMillis, int seconds) {
    this.cluster = cluster;
    this.placement = placement;
    this.tickMillis = tickMillis;
    this.seconds = seconds;
    this.traffic = traffic;
    admission.liftAllowance();
    churned = traffic.newcomersBefore(seconds);
  }

  /** Runs to the end. Time 0 is the end of loading. */
  void run(Consumer<Recording.Moment> eachSecond) {
    CompletableFuture<List<Write>> next = generate(cluster.nowMillis());
    while (cluster.nowMillis() < 1000L * seconds) {
      long end = cluster.nowMillis() + tickMillis;
      List<Write> writes = next.join();
      next = generate(end);
      batch.clear();
      admission.beginTick(end);
      writes.forEach(this::learnPhrases);
      writes.forEach(this::append);
      cluster.tick(batch, end);
      if (end % 1000 != 0) {
        placement.afterTick(List.of());
        continue;
      }
      LoadReport[] reports = new LoadReport[cluster.matchers.size()];
      Arrays.setAll(reports, i -> cluster.matchers.get(i).closeSecond());
      eachSecond.accept(
          new Recording.Moment(
              (int) (end / 1000),
              cluster.matchers.stream().map(SimMatcher::lastSecond).toList(),
              posts,
              dealt,
              cluster.boxes(),
              cluster.routerLoad.busySeconds(),
              cluster.routerLoad.delayMillis(),
              cluster.groupCount(),
              placement.activity()));
      posts = 0;
      placement.afterTick(List.of(reports));
    }
  }

  private CompletableFuture<List<Write>> generate(long fromMillis) {
    return CompletableFuture.supplyAsync(
        () -> traffic.between(fromMillis, fromMillis + tickMillis));
  }

  /** A router may find a phrase in any post of the tick that first subscribes to it. */
  private void learnPhrases(Write write) {
    byte[] record = write.record();
    if (record.length > 0 && RecordKind.SUBSCRIBE.isAt(record, 0)) {
      int last = Records.wordsTo(record, 0);
      for (int from = Records.wordsFrom(record, 0), to; from < last; from = to + 1) {
        to = Terms.fieldEnd(record, from, last);
        if (Phrases.isPhrase(record, from, to)) {
          phrases.add(Arrays.copyOfRange(record, from, to));
        }
      }
    }
  }

  private void append(Write write) {
    long position = cluster.nextPosition();
    byte[] record = write.record();
    if (record.length > 0 && RecordKind.POST.isAt(record, 0)) {
      admission.observePost(position, record, 0);
      batch.add(position, record);
      batch.vectors();
      posts++;
      return;
    }
    SubscriptionKey key;
    if (record.length == 0) {
      key = leaving.remove(write.number());
      record = Records.unsubscribe(key);
    } else {
      key = admission.admit(placement.plan(), position, record, 0);
      dealt += key.lane() > 0 ? 1 : 0;
      if (write.number() < churned || write.number() >= Schedule.FIRST_SURGE_SUBSCRIPTION) {
        leaving.put(write.number(), key);
      }
    }
    int group = placement.groupOf(key);
    if (cluster.has(group)) {
      Records.stamp(record, 0, key.anchor(), key.lane(), group);
      batch.add(position, record);
      batch.vectors();
    }
  }
}
