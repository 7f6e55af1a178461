package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.nearwatch.client.Json;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.client.Receipt;

/**
 * Sends the rows that have no id or key, under names that survive edits to the file.
 *
 * <p>A run has numbered seats at each place, and a row is named after the first free one. On
 * resuming, a seat is passed only once a row of the file has been answered for it, so a row is
 * stored only when all that were stored at its place are accounted for. A row that meets other
 * content in its seat is {@link Displaced}. See journal/resuming-by-place.md.
 */
final class RowNames {
  /** The row was stored with other content, or its seat belongs to a row further down. */
  static final class Displaced extends RuntimeException {
    private final long place;
    private final int seat;

    private Displaced(long place, int seat) {
      super(
          "this run stored another row at this place, or this one before it was changed; if this"
              + " one is new, send it without --resume",
          null,
          false,
          false);
      this.place = place;
      this.seat = seat;
    }
  }

  /** Each seat costs a round trip on resuming. Further rows at a place are named by content. */
  private static final int SEATS = 50;

  /** About ten metres, so that a spreadsheet's rounding moves no row. */
  private static final double PLACES_A_DEGREE = 1e4;

  /** Past the log's default retry window nothing can be resumed, so an endless pipe starts anew. */
  private static final int MOST_COUNTS = 1 << 24;

  /** The UUID version of a run's name. Earlier releases gave 4, and named rows by their number. */
  private static final int VERSION = 8;

  private final Destination destination;
  private final Destination checks = new Destination.DryRun();
  private final WriteKind kind;
  private final UUID run;
  private final boolean resumes;

  /** How many seats are taken at a place, or how often a content has come. Guarded by this. */
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();

  private int restarts;

  /** For each place, the last row whose seat is not settled. */
  private final Map<Long, CompletableFuture<?>> queues = new ConcurrentHashMap<>();

  RowNames(Destination destination, WriteKind kind, UUID run, boolean resumes) {
    if (run.version() != VERSION) {
      throw new IllegalArgumentException(
          ("the run %s was not begun by this release, which names rows in another way; resume it"
                  + " with the command that began it")
              .formatted(run));
    }
    this.destination = destination;
    this.kind = kind;
    this.run = run;
    this.resumes = resumes;
  }

  static UUID newRun() {
    UUID random = UUID.randomUUID();
    long high = (random.getMostSignificantBits() & ~0xf000L) | (VERSION << 12);
    return new UUID(high, random.getLeastSignificantBits());
  }

  CompletableFuture<Receipt> send(Rows.Row row) throws InterruptedException {
    ObjectNode fields = row.fields();
    // A bad row must take no seat, or deleting it would move the rows behind it.
    CompletableFuture<Receipt> checked = checks.send(kind, named(fields, run));
    if (checked.isCompletedExceptionally() || destination instanceof Destination.DryRun) {
      return checked;
    }
    long place = placeOf(fields) ^ ownerOf(row);
    if (!resumes) {
      int seat = count(place, 1);
      return seat < SEATS ? sendAs(seatName(place, seat), fields) : sendByContent(place, fields);
    }
    CompletableFuture<?> ahead = queues.getOrDefault(place, CompletableFuture.completedFuture(0));
    CompletableFuture<CompletableFuture<Receipt>> seated =
        ahead.handleAsync((_, _) -> trySeat(place, fields), Thread::startVirtualThread);
    queues.put(place, seated);
    return seated.whenComplete((_, _) -> queues.remove(place, seated)).thenCompose(sent -> sent);
  }

  /** Whether another row has turned out to own the seat, so that this one may try the next. */
  boolean isOwned(Displaced row) {
    return count(row.place, 0) > row.seat;
  }

  /** Returns once it is known whether the row takes the seat. */
  private CompletableFuture<Receipt> trySeat(long place, ObjectNode fields) {
    int seat = count(place, 0);
    try {
      if (seat >= SEATS) {
        return sendByContent(place, fields);
      }
      Receipt receipt = sendAs(seatName(place, seat), fields).join();
      count(place, 1);
      return CompletableFuture.completedFuture(receipt);
    } catch (InterruptedException e) {
      throw new CompletionException(e);
    } catch (CompletionException e) {
      boolean isTaken =
          e.getCause() instanceof NearwatchException refusal && refusal.status() == 409;
      throw isTaken ? new Displaced(place, seat) : e;
    }
  }

  private CompletableFuture<Receipt> sendByContent(long place, ObjectNode fields)
      throws InterruptedException {
    ObjectNode rest = Json.MAPPER.createObjectNode().setAll(fields);
    rest.put("lat", Math.round(fields.path("lat").asDouble() * 1e7));
    rest.put("lon", Math.round(fields.path("lon").asDouble() * 1e7));
    UUID content = hash(place + Json.escape(rest.toString(), Typed.UNPRINTABLE));
    return sendAs(seatName(content, count(content.getMostSignificantBits(), 1)), fields);
  }

  /** Swapping the columns moves no row either. */
  private static long placeOf(ObjectNode fields) {
    long lat = Math.round(fields.path("lat").asDouble() * PLACES_A_DEGREE);
    long lon = Math.round(fields.path("lon").asDouble() * PLACES_A_DEGREE);
    return (Math.min(lat, lon) << Integer.SIZE) + Math.max(lat, lon);
  }

  /**
   * A subscription's other columns are not sent, and may be all that tells one user's row from
   * another's. Rows that differ in them must not answer for each other's seats.
   */
  private static long ownerOf(Rows.Row row) {
    List<String> values = row.others().valueStream().map(JsonNode::toString).sorted().toList();
    return values.isEmpty() ? 0 : hash(values.toString()).getMostSignificantBits();
  }

  /** Adds to a count, and returns what it was. */
  private synchronized int count(long key, int more) {
    if (counts.size() == MOST_COUNTS && !counts.containsKey(key)) {
      counts.clear();
      restarts++;
    }
    return counts.addTo(key, more);
  }

  private synchronized String seatName(Object where, int seat) {
    return restarts + " " + where + " " + seat;
  }

  private CompletableFuture<Receipt> sendAs(String name, ObjectNode fields)
      throws InterruptedException {
    return destination.send(kind, named(fields, hash(run + " " + name)));
  }

  private ObjectNode named(ObjectNode fields, UUID name) {
    ObjectNode sent = Json.MAPPER.createObjectNode().setAll(fields);
    return sent.put(kind.retryField(), name.toString());
  }

  private static UUID hash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
  }
}
