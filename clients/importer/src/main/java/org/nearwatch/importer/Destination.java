package org.nearwatch.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Claim;
import org.nearwatch.client.Json;
import org.nearwatch.client.Match;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.client.Receipt;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.feed.SourceClaim;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.Line;
import org.nearwatch.gateway.json.WriteParser;

/** Where writes go: to a cluster, or in a dry run only through a gateway's checks. */
public interface Destination {
  CompletableFuture<Receipt> send(WriteKind kind, ObjectNode fields) throws InterruptedException;

  CompletableFuture<Receipt> withdraw(String id) throws InterruptedException;

  /** A live post: where it was stored or last renewed, and its fields as they were spelled. */
  record Live(long position, ObjectNode fields) {}

  /** Any thread may ask. */
  Optional<Live> livePost(String id) throws InterruptedException;

  Instant time() throws InterruptedException;

  /**
   * Makes its puts and withdrawals fail once anybody claims the source again.
   *
   * @throws IOException if a load that began later has claimed it, or the cluster cannot fence
   */
  void claim(String source) throws IOException, InterruptedException;

  /** A number that changes with each restore and forced recovery. */
  long era() throws InterruptedException;

  /** Whether every first equal put of this {@link #era} has left a trace. */
  default boolean hasNotedEqualPuts() throws InterruptedException {
    return false;
  }

  final class Cluster implements Destination {
    private final Nearwatch client;
    private final Instant began;
    private volatile @Nullable Claim claim;

    public Cluster(Nearwatch client) {
      this(client, Instant.ofEpochMilli(ManagementFactory.getRuntimeMXBean().getStartTime()));
    }

    Cluster(Nearwatch client, Instant began) {
      this.client = client;
      this.began = began;
    }

    @Override
    public void claim(String source) throws IOException, InterruptedException {
      try {
        claim = client.claim(source, began);
      } catch (NearwatchException refusal) {
        if (refusal.isFenced()) {
          throw new IOException(
              "a later load has begun, or the cluster was restored, so nothing was sent; load this"
                  + " file again only if it is the newest export, and give different exports each"
                  + " their own --source",
              refusal);
        }
        throw refusal;
      }
    }

    /** Either counts as a claim of every source, so of one that nobody claims too. */
    @Override
    public long era() throws InterruptedException {
      return unclaimed("epoch");
    }

    /** The log dates a leap only if it was finalized by then, as renewals need. */
    @Override
    public boolean hasNotedEqualPuts() throws InterruptedException {
      return unclaimed("age_ms") < SourceClaim.MOST_AGE_MILLIS;
    }

    private long unclaimed(String field) throws InterruptedException {
      return client.call("GET", "/v1/sources/load:none").required(field).asLong();
    }

    @Override
    public CompletableFuture<Receipt> send(WriteKind kind, ObjectNode fields)
        throws InterruptedException {
      return switch (kind) {
        case POST -> client.post(fields);
        case PUT -> claim == null ? client.put(fields) : claim.put(fields);
        case SUBSCRIBE -> client.subscribe(fields);
        case RESUBSCRIBE -> client.resubscribe(fields);
      };
    }

    @Override
    public CompletableFuture<Receipt> withdraw(String id) throws InterruptedException {
      return claim == null ? client.withdraw(id) : claim.withdraw(id, null);
    }

    @Override
    public Optional<Live> livePost(String id) throws InterruptedException {
      // No path can name the ids that are dots.
      return (Ids.canBeStored(id) && !id.matches("\\.\\.?"))
          ? (claim == null ? client.livePost(id) : claim.livePost(id))
              .map(
                  post ->
                      new Live(
                          requireNonNullElse(post.renewedPosition(), post.position()),
                          fieldsOf(post)))
          : Optional.empty();
    }

    private static ObjectNode fieldsOf(Match post) {
      ObjectNode fields =
          Json.MAPPER
              .createObjectNode()
              .put("id", post.id())
              .put("lat", BigDecimal.valueOf(post.lat()))
              .put("lon", BigDecimal.valueOf(post.lon()));
      fields.put("text", post.text()).put("expires_at", post.expiresAt()).removeNulls();
      post.keywords().forEach(keyword -> fields.withArrayProperty("keywords").add(keyword));
      if (post.attributesJson() != null) {
        fields.putRawValue("attributes", new RawValue(post.attributesJson()));
      }
      if (post.dataJson() != null) {
        fields.putRawValue("data", new RawValue(post.dataJson()));
      }
      return fields;
    }

    @Override
    public Instant time() throws InterruptedException {
      return client.time();
    }
  }

  /** It needs no cluster, and its receipts say nothing. */
  final class DryRun implements Destination {
    /** A table that doubles takes up to 64 bytes for each, and gets at most half of the heap. */
    private static final int HEAP_BYTES_A_NAME = 128;

    private final Seal seal = new Seal(new byte[32]);
    private final WriteParser parser =
        new WriteParser(new SplittableRandom(), () -> seal, () -> Keeping.STORE);

    /** For each id or key, the digest of its first write. */
    private final Long2LongOpenHashMap digests = new Long2LongOpenHashMap();

    private final long mostNames;

    public DryRun() {
      this(Runtime.getRuntime().maxMemory() / HEAP_BYTES_A_NAME);
    }

    DryRun(long mostNames) {
      this.mostNames = mostNames;
    }

    @Override
    public void claim(String source) {}

    @Override
    public CompletableFuture<Receipt> send(WriteKind kind, ObjectNode fields) {
      return send(kind, fields, false);
    }

    @Override
    public CompletableFuture<Receipt> withdraw(String id) {
      return CompletableFuture.completedFuture(new Receipt(id, 0, false, 0, true));
    }

    @Override
    public long era() {
      return LoadLedger.NO_ERA;
    }

    @Override
    public Optional<Live> livePost(String id) {
      return Optional.empty();
    }

    @Override
    public Instant time() {
      return Instant.now();
    }

    /** With {@code mayRepeat}, it is answered as the log answers a name that it has had before. */
    CompletableFuture<Receipt> send(WriteKind kind, ObjectNode fields, boolean mayRepeat) {
      try {
        Write write = check(kind, fields).write();
        boolean repeats = mayRepeat && digests.containsKey(write.key());
        if (repeats && digests.get(write.key()) != write.digest()) {
          return CompletableFuture.failedFuture(
              new IllegalArgumentException(
                  "an earlier row has the %s %s, with other content"
                      .formatted(kind.retryField(), fields.get(kind.retryField()))));
        } else if (mayRepeat && !repeats && digests.size() == mostNames) {
          return CompletableFuture.failedFuture(
              new IOException(
                  "a dry run has room to look for repeats among %,d rows; give it more heap, as with NEARWATCH_JAVA_OPTS=-Xmx8g"
                      .formatted(mostNames)));
        } else if (mayRepeat) {
          digests.put(write.key(), write.digest());
        }
        return CompletableFuture.completedFuture(new Receipt("", 0, repeats));
      } catch (Problem problem) {
        return CompletableFuture.failedFuture(
            new IllegalArgumentException(problem.getMessage(), problem));
      }
    }

    /** Throws the {@link Problem} with which a gateway would answer. */
    Line.Good check(WriteKind kind, ObjectNode fields) {
      ObjectNode write = Json.MAPPER.createObjectNode().put("op", kind.op());
      write.setAll(fields);
      if (kind == WriteKind.RESUBSCRIBE && fields.hasNonNull("id")) {
        // Only its cluster can open an id, so each gets another that this parser can.
        long position = 1 + (Records.idHash(fields.get("id").asText().getBytes(UTF_8)) >>> 12);
        write.put("id", seal.idOf(new SubscriptionKey(position, 0, 0, 0, 0)));
      }
      byte[] line = Json.line(write).getBytes(UTF_8);
      return parser.parse(null, line, 0, line.length);
    }
  }
}
