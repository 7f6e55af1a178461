package org.nearwatch.matcher.disk;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;
import org.nearwatch.replica.DiskWork;

/**
 * Reads bodies from files for those who wait, off the loop. Fetches take turns, a slice each, and
 * several trips to the disk are under way at once, so a slow read or a long fetch delays little but
 * itself. A fetch that is not patient does not wait for a disk that hangs: a read that is overdue
 * counts as one that found nothing.
 *
 * <p>Only the loop begins a trip, and a busy loop seldom gets to that. So the more fetches wait,
 * the more slices a trip takes.
 */
final class ColdReads {
  /** Worth a hand-over between threads when cached, and some 10 ms at the disk when not. */
  private static final int SLICE = 16;

  /** Enough to keep a networked disk busy. It leaves some of the loop's disk threads to others. */
  private static final int TRIPS_AT_ONCE = 12;

  /** A trip takes one in so many of the waiting fetches, so that all trips leave next to none. */
  private static final int TRIP_PART = 4;

  /** After this long a trip begins no more slices, and leaves them to the next. */
  private static final long TRIP_NANOS = 10_000_000;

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

  /** Some of a fetch's positions, by their rising indexes. */
  private record Slice(Fetch fetch, int[] indexes) {}

  private final Loop loop;
  private final BodyStore store;
  private final ArrayDeque<Fetch> turns = new ArrayDeque<>();

  /** Patient fetches, while all trips hang. */
  private final List<Fetch> parked = new ArrayList<>();

  private BodyBuffer cache = new BodyBuffer();
  private BodyBuffer olderCache = new BodyBuffer();
  private final DiskWork trips;
  private final DiskWork runs;
  private int reading;

  /** Those of the trips to the disk that have taken too long. */
  private int overdue;

  private long reads;

  ColdReads(Loop loop, BodyStore store) {
    this.loop = loop;
    this.store = store;
    trips = new DiskWork(loop);
    runs = new DiskWork(loop);
  }

  /** How long the slowest read that is under way has taken. */
  long longestMillis() {
    return trips.longestMillis();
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
    while ((reading < TRIPS_AT_ONCE || overdue == TRIPS_AT_ONCE) && !turns.isEmpty()) {
      List<Slice> trip = new ArrayList<>();
      for (int left = Math.ceilDiv(turns.size(), TRIP_PART); left > 0; left--) {
        takeTurn(turns.removeFirst(), trip);
      }
      if (!trip.isEmpty()) {
        read(trip);
      }
    }
  }

  private void takeTurn(Fetch fetch, List<Slice> trip) {
    if (fetch.patient && overdue == TRIPS_AT_ONCE) {
      parked.add(fetch);
      return;
    }
    int[] indexes = new int[SLICE];
    int count = 0;
    for (; count < SLICE && fetch.next < fetch.positions.length; fetch.next++) {
      if (!isInMemory(fetch, fetch.next)) {
        indexes[count++] = fetch.next;
      }
    }
    if (fetch.next < fetch.positions.length) {
      turns.add(fetch);
    }
    fetch.reading++;
    if (count == 0 || overdue == TRIPS_AT_ONCE) {
      loop.execute(() -> onSlice(fetch));
    } else {
      trip.add(new Slice(fetch, Arrays.copyOf(indexes, count)));
    }
  }

  private boolean isInMemory(Fetch fetch, int i) {
    if (fetch.records[i] == null) {
      fetch.records[i] = store.peek(fetch.positions[i]);
    }
    return fetch.records[i] != null;
  }

  private void read(List<Slice> trip) {
    List<BodySegment> files = store.segments();
    reading++;
    boolean[] late = {false};
    Loop.Timer patience =
        loop.schedule(
            PATIENCE_MILLIS,
            () -> {
              late[0] = true;
              overdue++;
              takeTurns();
              trip.stream().map(Slice::fetch).filter(each -> !each.patient).forEach(this::onSlice);
            });
    Runnable end = trips.begin();
    loop.offload(
        () -> search(new ArrayList<>(files), trip),
        found -> {
          end.run();
          patience.cancel();
          reading--;
          overdue -= late[0] ? 1 : 0;
          turns.addAll(parked);
          parked.clear();
          onTrip(trip, found, late[0]);
        },
        e -> {
          throw new UncheckedIOException(e);
        });
  }

  /** Off the loop: the records of a trip's first slices, of which there is at least one. */
  private List<byte[] @Nullable []> search(List<BodySource> byUse, List<Slice> trip) {
    List<byte[] @Nullable []> found = new ArrayList<>();
    long deadline = loop.nowNanos() + TRIP_NANOS;
    do {
      Slice slice = trip.get(found.size());
      byte[] @Nullable [] records = new byte[slice.indexes.length][];
      for (int i = 0; i < records.length; i++) {
        records[i] = BodyStore.search(byUse, slice.fetch.positions[slice.indexes[i]]);
      }
      found.add(records);
    } while (found.size() < trip.size() && loop.nowNanos() < deadline);
    return found;
  }

  private void onTrip(List<Slice> trip, List<byte[] @Nullable []> found, boolean late) {
    List<Fetch> awaiting = new ArrayList<>();
    for (int i = trip.size() - 1; i >= 0; i--) {
      Slice slice = trip.get(i);
      boolean awaited = slice.fetch.patient || !late;
      if (i < found.size()) {
        take(slice, found.get(i), awaited);
      } else if (awaited) {
        putBack(slice);
      }
      if (awaited) {
        awaiting.add(slice.fetch);
      }
    }
    takeTurns();
    awaiting.reversed().forEach(this::onSlice);
  }

  private void take(Slice slice, byte[] @Nullable [] records, boolean awaited) {
    reads += records.length;
    for (int i = 0; i < records.length; i++) {
      remember(slice.fetch.positions[slice.indexes[i]], records[i]);
      if (awaited && records[i] != null) {
        slice.fetch.records[slice.indexes[i]] = records[i];
      }
    }
  }

  private void putBack(Slice unread) {
    Fetch fetch = unread.fetch;
    if (fetch.next == fetch.positions.length) {
      turns.addFirst(fetch);
    }
    fetch.next = Math.min(fetch.next, unread.indexes[0]);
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
