package org.nearwatch.importer;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.client.Receipt;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.json.RecordJson;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Live posts in memory, which it checks and compares as a gateway does, and loads into them. */
final class StandInSite implements Destination {
  final Map<String, ObjectNode> posts = new TreeMap<>();

  /** The ids that the last load stored anew. */
  final List<String> alerts = new ArrayList<>();

  final StringWriter out = new StringWriter();
  final StringWriter err = new StringWriter();
  final List<String> sources = new ArrayList<>();

  /** Without one, every claim succeeds. */
  @Nullable StandInSource gateway;

  /** Whether equal puts leave a trace, which they did not before a cluster was finalized. */
  boolean notesEqualPuts = true;

  @Nullable Instant lifeEnd;
  Instant time = Instant.now();

  /** After so many writes the next takes effect with no answer, and all later ones are lost. */
  long writesLeft = Long.MAX_VALUE;

  Runnable beforeEachWrite = () -> {};
  private final DryRun checks = new DryRun();
  private final Path folder;
  private int files;

  /** Of every post that was ever stored. */
  private final IdentityHashMap<ObjectNode, Long> positions = new IdentityHashMap<>();

  /** Of the first equal puts since the last restore. */
  private final IdentityHashMap<ObjectNode, Long> renewals = new IdentityHashMap<>();

  private long position;
  private long restoredAt;
  private boolean hasNotedEqualPuts;

  /** How often a post has been read. */
  int reads;

  private static final class Arguments {
    @Mixin ImportOptions reading;
    @Mixin LoadOptions load;

    @Option(names = "--dry-run")
    boolean dryRun;

    @Option(names = "--token")
    @Nullable String token;
  }

  StandInSite(Path folder) {
    this.folder = folder;
  }

  /** An apostrophe stands for a double quote. */
  Path save(String export) throws IOException {
    return Files.writeString(folder.resolve("export-" + ++files), export.replace('\'', '"'));
  }

  /** Runs {@code post --replace}, and gives its exit status. */
  int load(Path export, String... options) throws InterruptedException {
    alerts.clear();
    out.getBuffer().setLength(0);
    err.getBuffer().setLength(0);
    List<String> arguments = new ArrayList<>(List.of("--runs=" + folder));
    arguments.addAll(List.of(options));
    var command = new Arguments();
    new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(arguments.toArray(String[]::new));
    try {
      Import job =
          command.reading.replacing(
              command.load,
              command.token,
              command.dryRun ? new DryRun() : this,
              new PrintWriter(out),
              new PrintWriter(err));
      try {
        return job.run(export);
      } finally {
        job.explainResuming();
      }
    } catch (IOException | NearwatchException | IllegalArgumentException e) {
      err.append(e.getMessage());
      return 1;
    }
  }

  @Override
  public CompletableFuture<Receipt> send(WriteKind kind, ObjectNode fields) {
    String id = fields.path("id").asText();
    return write(
        () -> {
          byte[] post = recordOf(fields);
          ObjectNode live = posts.get(id);
          if (live != null && RecordJson.haveSameFields(post, recordOf(live))) {
            if (notesEqualPuts && putAt(live) <= restoredAt) {
              renewals.put(live, ++position);
            }
            return new Receipt(id, positionOf(live), true, 0, false, lifeEnd);
          }
          posts.put(id, fields);
          positions.put(fields, ++position);
          alerts.add(id);
          return new Receipt(id, position, false, live == null ? 0 : 1, false);
        });
  }

  private byte[] recordOf(ObjectNode fields) {
    return requireNonNull(
        requireNonNull(checks.check(WriteKind.PUT, fields).write().draft()).post());
  }

  @Override
  public CompletableFuture<Receipt> withdraw(String id) {
    return write(() -> new Receipt(id, ++position, false, 0, posts.remove(id) != null));
  }

  private synchronized CompletableFuture<Receipt> write(Supplier<Receipt> effect) {
    beforeEachWrite.run();
    try {
      if (writesLeft-- >= 0 && !Thread.currentThread().isInterrupted()) {
        Receipt receipt = effect.get();
        if (writesLeft >= 0) {
          return CompletableFuture.completedFuture(receipt);
        }
      }
      return CompletableFuture.failedFuture(new IOException("the cluster is down"));
    } catch (Problem problem) {
      return CompletableFuture.failedFuture(problem);
    }
  }

  @Override
  public synchronized Optional<Live> livePost(String id) {
    reads++;
    return Optional.ofNullable(posts.get(id)).map(post -> new Live(putAt(post), post));
  }

  void restore(Map<String, ObjectNode> backup) {
    posts.clear();
    posts.putAll(backup);
    renewals.clear();
    restoredAt = ++position;
    hasNotedEqualPuts = notesEqualPuts;
  }

  @Override
  public boolean hasNotedEqualPuts() {
    return hasNotedEqualPuts;
  }

  private long putAt(ObjectNode post) {
    return renewals.getOrDefault(post, positionOf(post));
  }

  private long positionOf(ObjectNode post) {
    return requireNonNull(positions.get(post));
  }

  @Override
  public long era() {
    return restoredAt;
  }

  @Override
  public void claim(String source) throws IOException, InterruptedException {
    if (gateway != null) {
      gateway.claim(source);
    }
    sources.add(source);
  }

  @Override
  public Instant time() {
    return time;
  }
}
