package org.nearwatch.matcher.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;

/**
 * Writes those of a snapshot's bodies that are in no file, as after the store has shed some. The
 * files are not part of the store until the checkpoint is. No round of compaction may run
 * meanwhile.
 */
public final class BodyGathering {
  /** Asked for at once. With the longest bodies, they add a megabyte to the file being made. */
  private static final int BATCH = 64;

  /** Bodies come from other nodes, which may be slow or restarting. */
  private static final long PATIENCE_MILLIS = 10_000;

  private static final long RETRY_MILLIS = 50;

  /** Gets bodies from wherever they are, and calls back later. Null is one not found so far. */
  public interface Source {
    void fetch(long[] positions, Consumer<byte[] @Nullable []> done);
  }

  private final Loop loop;
  private final BodyStore store;
  private final Source source;
  private final Consumer<List<BodySegment>> done;
  private final Runnable failed;
  private final List<BodySegment> files = new ArrayList<>();
  private BodyBuffer buffer = new BodyBuffer();
  private long[] absent = new long[0];
  private int gathered;
  private long advancedAtMillis;

  BodyGathering(
      Loop loop,
      BodyStore store,
      Source source,
      Consumer<List<BodySegment>> done,
      Runnable failed) {
    this.loop = loop;
    this.store = store;
    this.source = source;
    this.done = done;
    this.failed = failed;
  }

  /** Bodies up to {@code after} are those of an older checkpoint, so none of them was shed. */
  void start(CopySnapshot snapshot, long after) {
    List<BodySegment> segments = store.segments();
    loop.offloadChore(
        () -> Census.take(segments, List.of(), new Claims(List.of(), snapshot.bodies())).absent(),
        found -> {
          absent = Arrays.stream(found.toArray()).filter(position -> position > after).toArray();
          advance();
        },
        _ -> fail());
  }

  private void advance() {
    advancedAtMillis = loop.nowMillis();
    if (!buffer.isEmpty() && (gathered == absent.length || store.fillsAFile(buffer))) {
      store.write(
          buffer,
          /* replacing= */ true,
          file -> {
            files.add(file);
            buffer = new BodyBuffer();
            advance();
          },
          _ -> fail());
    } else if (gathered == absent.length) {
      done.accept(files);
    } else {
      fetch();
    }
  }

  private void fetch() {
    int to = Math.min(absent.length, gathered + BATCH);
    source.fetch(Arrays.copyOfRange(absent, gathered, to), this::onRecords);
  }

  private void onRecords(byte[] @Nullable [] records) {
    int taken = 0;
    for (; taken < records.length && !store.fillsAFile(buffer); taken++) {
      byte[] record = records[taken];
      if (record == null) {
        break;
      }
      buffer.put(absent[gathered++], record, 0, record.length);
    }
    if (taken > 0) {
      advance();
    } else if (loop.nowMillis() - advancedAtMillis < PATIENCE_MILLIS) {
      loop.schedule(RETRY_MILLIS, this::fetch);
    } else {
      fail();
    }
  }

  private void fail() {
    store.discard(files);
    failed.run();
  }
}
