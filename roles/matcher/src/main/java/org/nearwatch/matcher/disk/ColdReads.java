package org.nearwatch.matcher.disk;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;
import org.nearwatch.replica.DiskWork;

/**
 * Reads bodies from files for those who wait, off the loop. Fetches take turns, a slice each, and
 * several slices are read at once, so a slow read or a long fetch delays little but itself. A fetch
 * that is not patient does not wait for a disk that hangs: a read that is overdue counts as one
 * that found nothing.
 */
final class ColdReads {
  /** Worth a hand-over between threads when cached, and some 10 ms at the disk when not. */
  private static final int SLICE = 16;

  /** Enough to keep a networked disk busy. It leaves some of the loop's disk threads to others. */
  private static final int SLICES_AT_ONCE = 12;

  /** Watchers of one place ask for the same bodies, mostly within a second of each other. */
  private static final int CACHE_BYTES = 2 << 20;

  /** Far above a busy disk's time, and leaves a client's read the time to be served another way. */
  private static final long PATIENCE_MILLIS = 1000;

  private static final class Fetch {
    final long[] positions;
    final byte[] @Nullable [] records;
    final Consumer<byte[] @Nullable []> done;

    /** The files when it began. While they are the store's, what they lack is not to be had. */
    final List<BodySegment> files;

    final boolean patient;

    int next;
    int reading;

    Fetch(
        long[] positions,
        byte[] @Nullable [] records,
        Consumer<byte[] @Nullable []> done,
        List<BodySegment> files,
        boolean patient) {
      this.patient = patient;
      this.positions = positions;
      this.records = records;
      this.done = done;
      this.files = files;
    }
  }

  private final Loop loop;
  private final BodyStore store;
  private final ArrayDeque<Fetch> turns = new ArrayDeque<>();

  /** Patient fetches, while all slices hang. */
  private final List<Fetch> parked = new ArrayList<>();

  private BodyBuffer cache = new BodyBuffer();
  private BodyBuffer olderCache = new BodyBuffer();
  private final DiskWork slices;
  private final DiskWork runs;
  private int reading;

  /** Those of the slices at the disk that have taken too long. */
  private int overdue;

  private long reads;

  ColdReads(Loop loop, BodyStore store) {
    this.loop = loop;
    this.store = store;
    slices = new DiskWork(loop);
    runs = new DiskWork(loop);
  }

  /** How long the slowest read that is under way has taken. */
  long longestMillis() {
    return slices.longestMillis();
  }

  /** See {@link BodyStore#readInBulk}. */
  void readRun(List<BodySource> sources, long[] positions, int bytes, Consumer<List<byte[]>> done) {
    if (runs.longestMillis() >= PATIENCE_MILLIS) {
      loop.execute(() -> done.accept(List.of()));
      return;
    }
    boolean[] late = {false};
    Loop.Timer patience =
        loop.schedule(
            PATIENCE_MILLIS,
            () -> {
              late[0] = true;
              done.accept(List.of());
            });
    Consumer<List<byte[]>> ended =
        records -> {
          patience.cancel();
          if (!late[0]) {
            done.accept(records);
          }
        };
    runs.chore(() -> run(sources, positions, bytes), ended, _ -> ended.accept(List.of()));
  }

  private static List<byte[]> run(List<BodySource> sources, long[] positions, int bytes) {
    sources.removeIf(source -> !source.overlaps(positions[0], positions[positions.length - 1]));
    List<byte[]> records = new ArrayList<>();
    for (int i = 0, room = bytes; i < positions.length && room > 0; i++) {
      byte[] record = BodyStore.search(sources, positions[i]);
      if (record == null) {
        break;
      }
      records.add(record);
      room -= record.length;
    }
    return records;
  }

  /** A record that was read lately. */
  byte @Nullable [] cached(long position) {
    byte[] record = cache.read(position);
    return record != null ? record : olderCache.read(position);
  }

  /** How many bodies have been looked for in files. */
  long reads() {
    return reads;
  }

  void fetch(long[] positions, boolean patient, Consumer<byte[] @Nullable []> done) {
    turns.add(new Fetch(positions, new byte[positions.length][], done, store.segments(), patient));
    takeTurns();
  }

  private void takeTurns() {
    while ((reading < SLICES_AT_ONCE || overdue == SLICES_AT_ONCE) && !turns.isEmpty()) {
      Fetch fetch = turns.removeFirst();
      if (fetch.patient && overdue == SLICES_AT_ONCE) {
        parked.add(fetch);
        continue;
      }
      int[] slice = new int[SLICE];
      int count = 0;
      for (; count < SLICE && fetch.next < fetch.positions.length; fetch.next++) {
        if (!isInMemory(fetch, fetch.next)) {
          slice[count++] = fetch.next;
        }
      }
      if (fetch.next < fetch.positions.length) {
        turns.add(fetch);
      }
      fetch.reading++;
      if (count == 0 || overdue == SLICES_AT_ONCE) {
        loop.execute(() -> onSlice(fetch));
      } else {
        read(fetch, slice, count);
      }
    }
  }

  private boolean isInMemory(Fetch fetch, int i) {
    if (fetch.records[i] == null) {
      fetch.records[i] = store.peek(fetch.positions[i]);
    }
    return fetch.records[i] != null;
  }

  private void read(Fetch fetch, int[] slice, int count) {
    List<BodySegment> files = store.segments();
    reading++;
    reads += count;
    boolean[] late = {false};
    Loop.Timer patience =
        loop.schedule(
            PATIENCE_MILLIS,
            () -> {
              late[0] = true;
              overdue++;
              takeTurns();
              if (!fetch.patient) {
                onSlice(fetch);
              }
            });
    Runnable end = slices.begin();
    loop.offload(
        () -> {
          List<BodySegment> byUse = new ArrayList<>(files);
          byte[] @Nullable [] found = new byte[count][];
          for (int i = 0; i < count; i++) {
            found[i] = BodyStore.search(byUse, fetch.positions[slice[i]]);
          }
          return found;
        },
        found -> {
          end.run();
          patience.cancel();
          reading--;
          overdue -= late[0] ? 1 : 0;
          turns.addAll(parked);
          parked.clear();
          boolean awaited = fetch.patient || !late[0];
          for (int i = 0; i < count; i++) {
            remember(fetch.positions[slice[i]], found[i]);
            if (awaited) {
              fetch.records[slice[i]] = found[i];
            }
          }
          takeTurns();
          if (awaited) {
            onSlice(fetch);
          }
        },
        e -> {
          throw new UncheckedIOException(e);
        });
  }

  void remember(long position, byte @Nullable [] record) {
    if (record != null) {
      cache.put(position, record, 0, record.length);
      if (cache.bytes() > CACHE_BYTES / 2) {
        olderCache = cache;
        cache = new BodyBuffer();
      }
    }
  }

  private void onSlice(Fetch fetch) {
    if (--fetch.reading > 0 || fetch.next < fetch.positions.length) {
      return;
    }
    boolean whole = true;
    for (int i = 0; i < fetch.positions.length; i++) {
      whole &= isInMemory(fetch, i);
    }
    if (whole || fetch.files.equals(store.segments())) {
      fetch.done.accept(fetch.records);
    } else {
      // Compaction may have closed a file under the read, or a new file may have the body.
      turns.add(
          new Fetch(fetch.positions, fetch.records, fetch.done, store.segments(), fetch.patient));
      takeTurns();
    }
  }
}
