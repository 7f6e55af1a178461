package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import java.util.List;
import java.util.function.LongSupplier;
import org.nearwatch.faults.check.Promises;
import org.nearwatch.faults.check.Verdict;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.RunHistory;
import org.nearwatch.faults.record.RandomGateways;
import org.nearwatch.faults.record.Recorder;

/** Clients that use a cluster while a test harms it, and are judged at the end. */
final class Load implements AutoCloseable {
  private static final int POSTS_PER_SECOND = 200;
  private static final int EDITS_PER_SECOND = 100;
  private static final int SURGE = 400;
  private static final int PARTS = 3;
  private static final long SEED = 1;

  final Recorder recorder;
  final RandomGateways gateways;
  final RunHistory history;

  /** How far every part of all changes has come. */
  final LongSupplier changesProgress;

  private final List<Promises> promises;

  Load(Cluster cluster) throws Exception {
    this(cluster, POSTS_PER_SECOND, SURGE);
  }

  /** A reader of all changes would keep every subscription awake. */
  static Load lettingSleep(Cluster cluster) throws Exception {
    return new Load(cluster, POSTS_PER_SECOND, SURGE, 0);
  }

  Load(Cluster cluster, int postsPerSecond, int surge) throws Exception {
    this(cluster, postsPerSecond, surge, PARTS);
  }

  private Load(Cluster cluster, int postsPerSecond, int surge, int parts) throws Exception {
    promises =
        Promises.ALWAYS.stream()
            .filter(each -> parts > 0 || each != Promises.ALL_CHANGES_MISS_NOTHING)
            .toList();
    gateways = cluster.connect();
    recorder = new Recorder(gateways, SEED);
    history = recorder.history();
    changesProgress = recorder.followChanges(parts, 0);
    recorder.start(postsPerSecond, surge);
  }

  /** Waits until writes and default reads that began from now on have been served. */
  void awaitService() throws Exception {
    long now = System.nanoTime();
    await(
        "writes to be taken",
        () -> history.acks.stream().filter(ack -> ack.sentNanos() > now).count() >= 200);
    await(
        "reads to be answered",
        () ->
            history.reads.stream()
                    .filter(
                        read -> read.sentNanos() > now && read.floor() == RunHistory.DEFAULT_FLOOR)
                    .count()
                >= 10);
  }

  /** Adds the clients that need a store. */
  void trade() {
    recorder.trade(EDITS_PER_SECOND);
  }

  /** Waits until edits and reads that began from now on have been served. */
  void awaitTrade() throws Exception {
    long now = System.nanoTime();
    awaitService();
    await(
        "posts to be put",
        () ->
            history.acks.stream()
                    .filter(ack -> ack.sentNanos() > now && ack.write() instanceof ClientWrite.Put)
                    .count()
                >= 4 * EDITS_PER_SECOND);
  }

  /** A failure names only the times, since the streams themselves are too large to print. */
  void assertNoStreamBroke() {
    assertThat(history.streams).isNotEmpty();
    assertThat(
            history.streams.stream()
                .filter(RunHistory.Stream::broken)
                .map(stream -> stream.gateway() + " at " + history.timeOfDay(stream.closedNanos())))
        .as("broken streams, of which %d fell silent", history.silences.size())
        .isEmpty();
  }

  void assertPromisesKept() throws Exception {
    await(
        "a resume that has news",
        () ->
            history.streams.stream()
                .filter(stream -> stream.knownAt() > 0)
                .flatMap(stream -> stream.events().stream())
                .anyMatch(Event.Result.class::isInstance));
    List<Verdict> verdicts = Promises.judge(recorder.finish(Programs.PATIENCE), promises);
    System.out.println(Promises.summary(history));
    verdicts.forEach(System.out::println);
    assertThat(verdicts).noneMatch(Verdict::broken).allMatch(verdict -> verdict.checked() > 0);
  }

  @Override
  public void close() {
    recorder.close();
    gateways.close();
  }
}
