package org.nearwatch.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Json;

/** What all of an export's rows say of each id. Ids are numbered as they first appear. */
final class Export {
  static final int ABSENT = -1;

  private final Destination destination;
  private final Instant began = Instant.now().truncatedTo(ChronoUnit.SECONDS);
  private @Nullable Instant agreedTime;

  /** By the hash of each id. */
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();

  /** For each id that is running, a hash of its first row that has not expired. */
  private final IntList contents = new IntArrayList();

  private final BitSet running = new BitSet();
  private final BitSet rejected = new BitSet();
  private final BitSet repeated = new BitSet();

  Export(Destination destination) {
    this.destination = destination;
    numbers.defaultReturnValue(ABSENT);
  }

  void add(String id, Rows.Row row) throws InterruptedException {
    int number = enter(id);
    if (!running.get(number) && !hasExpired(row)) {
      running.set(number);
      contents.set(number, contentOf(row));
    }
  }

  void addRejected(String id) {
    rejected.set(enter(id));
  }

  private int enter(String id) {
    int known = numbers.putIfAbsent(hash(id), size());
    if (known != ABSENT) {
      repeated.set(known);
      return known;
    }
    contents.add(0);
    return size() - 1;
  }

  /** How many ids it has. */
  int size() {
    return contents.size();
  }

  int numberOf(String id) {
    return numbers.get(hash(id));
  }

  boolean isRepeated(int number) {
    return repeated.get(number);
  }

  /** Whether every row with this id, which it has, has expired. */
  boolean isOver(String id) {
    int number = numberOf(id);
    return !running.get(number) && !rejected.get(number);
  }

  /** Whether a row that has not expired equals the first such with its id. */
  boolean isFirstRunning(String id, Rows.Row row) {
    return contents.getInt(numberOf(id)) == contentOf(row);
  }

  /** It has only if this machine and the cluster agree, so that no one clock withdraws a post. */
  boolean hasExpired(Rows.Row row) throws InterruptedException {
    JsonNode given = row.fields().get("expires_at");
    Instant expiry = given == null ? Instant.MAX : OffsetDateTime.parse(given.asText()).toInstant();
    return expiry.isBefore(began) && expiry.isBefore(agreedTime());
  }

  Instant agreedTime() throws InterruptedException {
    if (agreedTime == null) {
      Instant there = destination.time().truncatedTo(ChronoUnit.SECONDS);
      agreedTime = there.isBefore(began) ? there : began;
    }
    return agreedTime;
  }

  private static int contentOf(Rows.Row row) {
    return (int) hash(Json.line(row.fields()));
  }

  private static long hash(String text) {
    UUID hash = UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }
}
