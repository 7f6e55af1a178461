package org.nearwatch.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Json;
import org.nearwatch.client.Receipt;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.Problem;

/**
 * Sends rows, and names those that have no id or key.
 *
 * <p>Each row goes into the {@link RunRecord} before it is sent, and its index there gives the
 * name. On resuming, a row that is in the record gets the name that it had. Any other row could be
 * a stored one that was edited, so it is sent only once the whole record has been found in the
 * file. See journal/resuming-by-record.md.
 */
final class RowNames implements Closeable {
  /** The log's default retry window. A longer run cannot be resumed, so it needs no record. */
  private static final int MOST_ROWS = 16_000_000;

  private static final int LINES_SHOWN = 10;
  private static final int NONE = -1;

  /** The UUID version of a run's name. Earlier releases gave 4, and named rows by their number. */
  private static final int VERSION = 8;

  private final Destination destination;
  private final Destination.DryRun checks = new Destination.DryRun();
  private final WriteKind kind;
  private final UUID run;
  private final Path file;
  private final boolean resumes;
  private final Runnable onRecorded;

  /** It waits for the disk, while the reader gathers the rows for the next sync. */
  private final ExecutorService sender =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

  /** The indexes of the recorded rows that the file has not shown yet. */
  private final BitSet missing = new BitSet();

  /** For each content the first such index, and for each index the next with its content. */
  private final Long2IntOpenHashMap first = new Long2IntOpenHashMap();

  private int[] next = new int[0];

  /** How many of the missing rows had no id. Their contents are the odd ones. */
  private int missingUnnamed;

  private boolean isUnwritable;
  private volatile @Nullable RunRecord record;
  private volatile boolean isTooLong;

  /** {@code onRecorded} is called before the first recorded row is sent. */
  RowNames(
      Destination destination,
      WriteKind kind,
      Path folder,
      UUID run,
      boolean resumes,
      Runnable onRecorded)
      throws IOException {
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
    this.onRecorded = onRecorded;
    file = RunRecord.fileOf(folder, run);
    first.defaultReturnValue(NONE);
    if (resumes && Files.exists(file)) {
      record = RunRecord.open(file);
      next = new int[record.rows()];
      for (int index = next.length - 1; index >= 0; index--) {
        next[index] = first.put(record.contents.getLong(index), index);
        missingUnnamed += (int) (record.contents.getLong(index) & 1);
      }
      missing.set(0, next.length);
    }
  }

  static UUID newRun() {
    UUID random = UUID.randomUUID();
    long high = (random.getMostSignificantBits() & ~0xf000L) | (VERSION << 12);
    return new UUID(high, random.getLeastSignificantBits());
  }

  /** Empty if the row is not in the record, and must wait until it {@link #mayBeNew}. */
  Optional<CompletableFuture<Receipt>> send(Rows.Row row) throws IOException {
    boolean hasName = hasName(row);
    ObjectNode checked = hasName ? row.fields() : named(row.fields(), run);
    if (destination instanceof Destination.DryRun dry) {
      return Optional.of(
          CompletableFuture.supplyAsync(() -> dry.send(kind, checked, hasName), sender)
              .thenCompose(sent -> sent));
    }
    long content;
    try {
      Write write = checks.check(kind, checked).write();
      content = hasName ? write.key() & ~1 : contentOf(write, row) | 1;
    } catch (Problem problem) {
      // A bad row stays out of the record, so it may be mended or deleted.
      return Optional.of(CompletableFuture.failedFuture(problem));
    }
    int index = first.get(content);
    if (index == NONE && !mayBeNew(row)) {
      return Optional.empty();
    } else if (index == NONE) {
      index = hasName ? addIfPossible(content, row.line()) : add(content, row.line());
    } else if (hasName) {
      // Of the rows with one id only the first was stored, so the others may be mended.
      for (int same = index; same != NONE && missing.get(same); same = next[same]) {
        missing.clear(same);
      }
    } else {
      first.put(content, next[index]);
      missing.clear(index);
      missingUnnamed--;
    }
    ObjectNode fields =
        hasName
            ? checked
            : named(checked, index == NONE ? UUID.randomUUID() : hash(run + " row " + index));
    return Optional.of(inTurn(fields, index));
  }

  /** Whether it cannot be an edit of a missing row. Two rows with different ids are never one. */
  boolean mayBeNew(Rows.Row row) {
    return hasName(row) ? missingUnnamed == 0 : missing.isEmpty();
  }

  private boolean hasName(Rows.Row row) {
    return row.fields().has(kind.retryField());
  }

  /** Says which rows have not been found, by the lines on which they stood. */
  String describeMissing() {
    RunRecord read = requireNonNull(record);
    int count = missing.cardinality();
    String lines =
        missing.stream()
            .limit(LINES_SHOWN)
            .mapToObj(index -> String.valueOf(read.lines.getLong(index)))
            .collect(Collectors.joining(", "));
    return count == 1
        ? "the row that this run sent from line %s has been changed or removed".formatted(lines)
        : "%,d rows that this run sent have been changed or removed, from lines %s%s"
            .formatted(count, lines, count > LINES_SHOWN ? " and more" : "");
  }

  /** Any thread may ask. */
  String howToRepeat() {
    if (isTooLong) {
      return "the run is longer than the log remembers retries, so it cannot be resumed";
    } else if (record == null) {
      return "each row that this run sent has its own %s, which keeps it from being stored twice"
          .formatted(kind.retryField());
    }
    return "to run the file again and store no row twice, add --resume " + run;
  }

  @Override
  public void close() throws IOException {
    sender.shutdownNow();
    if (record != null) {
      record.close();
    }
  }

  /** A file whose rows all have ids is safe to repeat without a record. */
  private int addIfPossible(long content, long line) throws IOException {
    try {
      return record == null && (resumes || isUnwritable) ? NONE : add(content, line);
    } catch (IOException e) {
      if (record != null) {
        throw e;
      }
      isUnwritable = true;
      return NONE;
    }
  }

  private int add(long content, long line) throws IOException {
    if (record == null && resumes) {
      throw new IOException(
          ("line %d has no %s, and there is no %s to say whether the run has stored it; resume on"
                  + " the machine that began the run, with the same --runs and --column")
              .formatted(line, kind.retryField(), file));
    } else if (record == null) {
      record = RunRecord.create(file);
      onRecorded.run();
    }
    if (record.rows() < MOST_ROWS) {
      return record.add(content, line);
    }
    if (!isTooLong) {
      record.delete();
      isTooLong = true;
    }
    return NONE;
  }

  /**
   * What the log compares in a retry, and a subscription's other columns. Those are not sent, but
   * may be all that tells one user's row from another's.
   */
  private static long contentOf(Write write, Rows.Row row) {
    long sent = write.digest();
    List<String> others = row.others().valueStream().map(JsonNode::toString).sorted().toList();
    return others.isEmpty() ? sent : sent ^ hash(others.toString()).getMostSignificantBits();
  }

  private CompletableFuture<Receipt> inTurn(ObjectNode fields, int index) {
    RunRecord holder = record;
    return CompletableFuture.supplyAsync(
            () -> {
              try {
                if (holder != null) {
                  holder.sync(index);
                }
                return destination.send(kind, fields);
              } catch (IOException | InterruptedException e) {
                throw new CompletionException(e);
              }
            },
            sender)
        .thenCompose(sent -> sent);
  }

  private ObjectNode named(ObjectNode fields, UUID name) {
    ObjectNode sent = Json.MAPPER.createObjectNode().setAll(fields);
    return sent.put(kind.retryField(), name.toString());
  }

  private static UUID hash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
  }
}
