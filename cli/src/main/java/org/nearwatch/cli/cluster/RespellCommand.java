package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.feed.Write;
import org.nearwatch.log.FeedBackup;
import org.nearwatch.matcher.disk.SavedGroup;
import org.nearwatch.runtime.NodeRuntime;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nearwatch respell}. */
@Command(
    name = "respell",
    sortOptions = false,
    description = {
      "Give the subscriptions of earlier releases today's spellings, after `finalize`.",
      "They keep their ids and results, and the cluster serves meanwhile. It is safe to repeat."
    })
public final class RespellCommand implements Callable<Integer> {
  /** A new spelling draws posts from everywhere for a moment, as a new subscription does. */
  private static final int BATCH = 200;

  private static final long PAUSE_MILLIS = 100;

  @Mixin CopyOptions options = new CopyOptions();

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "Where it keeps a copy of the cluster while it runs (${DEFAULT-VALUE}).")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterSpec cluster = ClusterFile.read(options.clusterFile).toSpec();
    Path folder = Files.createTempDirectory(scratch, "nearwatch-respell-");
    try (var runtime =
        new NodeRuntime(folder, options.keys(cluster), failure::completeExceptionally)) {
      Env env = runtime.start(given -> given);
      requireFinalized(env, cluster);
      respell(env, cluster);
    } finally {
      try (Stream<Path> all = Files.walk(folder)) {
        for (Path each : all.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(each);
        }
      }
    }
    return 0;
  }

  private void requireFinalized(Env env, ClusterSpec cluster) throws IOException {
    Plan plan =
        await(
            env,
            known -> {
              var _ = new PlanFollower(env, cluster.logAddresses(), known::complete);
              env.loop().schedule(options.timeoutMillis(), () -> giveUp(known));
            });
    if (plan.hasStore()) {
      throw new IOException(
          "a cluster with a store is respelled by a restore; take a backup once it is finalized");
    } else if (plan.level() < Records.RESPELL_LEVEL) {
      throw new IOException("nothing was respelled; run `nearwatch finalize` first");
    }
  }

  private static void giveUp(CompletableFuture<?> wait) {
    wait.completeExceptionally(
        new IOException("the log cannot be reached with this cluster file and these keys"));
  }

  private void respell(Env env, ClusterSpec cluster) throws IOException, InterruptedException {
    BackupRun.Result copy =
        await(env, done -> new BackupRun(env, cluster, options.timeoutMillis(), done));
    var _ = copy.feed().finish();
    SortedSet<String> files = new TreeSet<>();
    copy.snapshots().values().forEach(snapshot -> files.addAll(snapshot.files()));
    var lacking =
        new LackingSpellings((after, sink) -> FeedBackup.readTicks(env.disk(), after, sink));
    FeedWriter writer =
        await(env, made -> made.complete(new FeedWriter(env, cluster.logAddresses())));
    long respelled = 0;
    for (SavedGroup group : SavedGroup.all(env.disk(), files)) {
      Stream<Write> writes = lacking.respellsOf(group).stream().map(each -> new Write(each, null));
      for (List<Write> batch : writes.gather(Gatherers.windowFixed(BATCH)).toList()) {
        send(env, writer, batch);
        respelled += batch.size();
      }
    }
    System.out.printf("respelled %d of %d subscriptions%n", respelled, lacking.subscriptions());
    if (lacking.incomplete() > 0) {
      throw new IOException(
          ("%d subscriptions may still lack spellings, since no node can read their keywords or"
                  + " they have no room for more; see `nearwatch status`")
              .formatted(lacking.incomplete()));
    }
  }

  /** A respell may be stored twice. One that is rejected names a subscription that is lost. */
  private void send(Env env, FeedWriter writer, List<Write> batch)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    while (true) {
      Thread.sleep(PAUSE_MILLIS);
      List<Outcome> outcomes =
          await(env, done -> writer.appendAdmitted(batch, null, done::complete));
      List<Outcome> unsure = outcomes.stream().filter(Outcome::stopsLaterWrites).toList();
      if (unsure.isEmpty()) {
        return;
      } else if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began)
          > options.timeoutMillis()) {
        throw new IOException(
            "the log takes no writes; see `nearwatch status`, and run this again");
      }
    }
  }

  /** Begins something on the loop, and waits until that ends or the loop fails. */
  private <T> T await(Env env, Consumer<CompletableFuture<T>> begin) {
    var result = new CompletableFuture<T>();
    env.loop().execute(() -> begin.accept(result));
    CompletableFuture.anyOf(result, failure).join();
    return result.join();
  }
}
