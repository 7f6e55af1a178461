package org.nearwatch.log;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Fingerprint;

/**
 * The fingerprints of the newest records, found by key. Records are numbered by ordinal: their
 * position, had the feed never leapt.
 */
final class RetryKeys {
  /*
   * The rows form a ring, so the oldest is forgotten by being passed. Each bucket names its newest
   * row, and each row the distance to the one before it in the bucket. A search walks back in time
   * and stops at the edge of the window, so nothing is ever deleted, and the answer depends on
   * ordinals alone. A bucket keeps 32 bits of an ordinal. One that is left alone for 2^32 records
   * leads into some other chain, where no key can match.
   *
   *   row   key:8 check:8 anchor:4 lane:2 digest:4, as on disk, then distance:4
   *
   * That is 30 bytes a record and 4 a bucket: 544 MB for 16 million. The rows come as needed.
   */

  static final long ABSENT = 0;

  /** Its keys would take 7 GB of heap, so a larger window is a mistake. */
  static final int LARGEST_WINDOW = 1 << 28;

  /** So many keys are fetched at once. Their cache lines fit into the first-level cache. */
  static final int BATCH = 128;

  private static final int CHECK = 8;
  private static final int ANCHOR = 16;
  private static final int LANE = 20;
  private static final int DIGEST = 22;
  private static final int DISTANCE = 26;
  private static final int ROW_BYTES = 30;

  /** With a digest, and without. */
  static final List<Integer> STORED_ROW_BYTES = List.of(DISTANCE, DIGEST);

  /**
   * Just under 8 MiB, which G1 puts into whole regions of its own. It would copy smaller chunks out
   * of the young generation, in pauses of half a second when a node starts.
   */
  private static final int CHUNK_ROWS = 279_000;

  /**
   * Past this the table takes its full size at once. Growing in steps stalled all nodes together.
   */
  private static final int SMALL_BUCKETS = 1 << 15;

  private final long salt;
  private final long[] fetching = new long[BATCH];
  private final long[] expected = new long[BATCH];
  private final long[] foreseen = new long[BATCH];
  private int foreseenCount;
  private int window;

  /** By number, modulo a power of two. */
  private byte[] @Nullable [] chunks;

  private int[] buckets = new int[SMALL_BUCKETS];
  private long floor = 1;
  private long first;
  private long last;

  /** The sum of the hashes of the rows from {@link #summedFrom} on. */
  private long sum;

  private long summedFrom;

  /** The salt keeps users from choosing keys that share a bucket. It changes no answer. */
  RetryKeys(int window, long salt) {
    this.window = window;
    this.salt = salt;
    chunks = new byte[2 * Integer.highestOneBit(chunksInUse())][];
  }

  /** Changes the window. A wider one brings back no key that was forgotten. */
  void resize(int changed) {
    if (changed == window) {
      return;
    }
    forgetBefore(oldest());
    byte[] @Nullable [] before = chunks;
    window = changed;
    forgetInSum();
    chunks = new byte[2 * Integer.highestOneBit(chunksInUse())][];
    for (long chunk = oldest() / CHUNK_ROWS; chunk <= last / CHUNK_ROWS; chunk++) {
      chunks[slot(chunk)] = before[(int) chunk & (before.length - 1)];
    }
    if (buckets.length > Math.max(SMALL_BUCKETS, 2 * window)) {
      relink();
    }
  }

  /** No key before this ordinal is found, even if it is added later from a file. */
  void forgetBefore(long ordinal) {
    floor = Math.max(floor, ordinal);
  }

  /** The first ordinal that is still remembered. It never falls. */
  long oldest() {
    return Math.max(Math.max(first, floor), last - window + 1);
  }

  /** Says that the {@code at}th key of a batch is about to be looked for. See {@link #fetch}. */
  void expect(int at, long key) {
    expected[at] = key;
  }

  /**
   * Whether any key of the batch may be remembered. False is certain. One search waits for memory
   * twice in a row, and guesses wrong where its chain ends. These loops have no branch that depends
   * on memory, so the processor waits for many keys at once, and leaves their rows in the cache.
   */
  boolean fetch(int count) {
    long[] ordinals = fetching;
    for (int i = 0; i < count; i++) {
      ordinals[i] = newestIn(bucket(expected[i]));
    }
    long equal = 0;
    for (int left = keepRemembered(count); left > 0; left = keepRemembered(left)) {
      for (int i = 0; i < left; i++) {
        byte[] rows = chunk(ordinals[i]);
        int at = offset(ordinals[i]);
        long difference = Bytes.getLong(rows, at) ^ expected[i];
        // The top bit is set only for a difference of zero.
        equal |= (difference - 1) & ~difference;
        ordinals[i] -= Bytes.getInt(rows, at + DISTANCE);
      }
    }
    return equal < 0;
  }

  /**
   * Says that a key will soon be added, or be looked for among the newest rows. Either needs only
   * its bucket, and {@link #fetchForeseen} waits for many of those at once. It changes no answer.
   */
  void foresee(long key) {
    foreseen[foreseenCount++] = key;
    if (foreseenCount == BATCH) {
      fetchForeseen();
    }
  }

  void fetchForeseen() {
    for (int i = 0; i < foreseenCount; i++) {
      foreseen[i] = buckets[bucket(foreseen[i])];
    }
    foreseenCount = 0;
  }

  private int keepRemembered(int count) {
    long forgotten = oldest() - 1;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      long ordinal = fetching[i];
      fetching[kept] = ordinal;
      expected[kept] = expected[i];
      kept += (int) ((forgotten - ordinal) >>> 63);
    }
    return kept;
  }

  /** The ordinal of the record with this key among the last {@code window}, or {@link #ABSENT}. */
  long find(long key, long check) {
    return find(key, check, ABSENT);
  }

  /** The same, among the records past the ordinal {@code after}. */
  long find(long key, long check, long after) {
    long oldest = Math.max(oldest(), after + 1);
    long ordinal = newestIn(bucket(key));
    while (ordinal >= oldest) {
      byte[] rows = chunk(ordinal);
      int at = offset(ordinal);
      if (Fingerprint.sameKeyBits(Bytes.getLong(rows, at + CHECK), check)
          && Bytes.getLong(rows, at) == key) {
        return ordinal;
      }
      ordinal -= Bytes.getInt(rows, at + DISTANCE);
    }
    return ABSENT;
  }

  /** Whether a write with the key of this record also has its content. */
  boolean isRepeatedBy(long ordinal, long check, long digest) {
    int kept = Bytes.getInt(chunk(ordinal), offset(ordinal) + DIGEST);
    return kept == 0
        ? Fingerprint.sameContent(check(ordinal), check)
        : kept == (int) digest
            && Fingerprint.sameContent(check(ordinal), Fingerprint.kept(check, digest));
  }

  long check(long ordinal) {
    return Bytes.getLong(chunk(ordinal), offset(ordinal) + CHECK);
  }

  int anchor(long ordinal) {
    return Bytes.getInt(chunk(ordinal), offset(ordinal) + ANCHOR);
  }

  int lane(long ordinal) {
    return Bytes.getU16(chunk(ordinal), offset(ordinal) + LANE);
  }

  /** Remembers the next record. */
  void add(long ordinal, long key, long check, int anchor, int lane, int digest) {
    if (last == 0) {
      first = ordinal;
      summedFrom = ordinal;
    } else if (ordinal != last + 1) {
      throw new IllegalStateException("retry key " + ordinal + " follows " + last);
    }
    if (last - first >= buckets.length && buckets.length < Math.min(window, LogHeap.MOST_BUCKETS)) {
      relink();
    }
    int at = offset(ordinal);
    byte[] rows = chunks[slot(ordinal / CHUNK_ROWS)];
    if (rows == null || rows.length <= at) {
      rows = makeRoom(ordinal / CHUNK_ROWS, rows, at);
    }
    Bytes.setLong(rows, at, key);
    Bytes.setLong(rows, at + CHECK, check);
    Bytes.setInt(rows, at + ANCHOR, anchor);
    Bytes.setU16(rows, at + LANE, lane);
    Bytes.setInt(rows, at + DIGEST, digest);
    link(ordinal, key, rows, at);
    sum += hash(rows, at);
    forgetInSum();
  }

  /** Equal on two nodes that remember the same rows. */
  long digest() {
    forgetInSum();
    return sum;
  }

  private void forgetInSum() {
    for (long kept = Math.min(oldest(), last + 1); last > 0 && summedFrom < kept; summedFrom++) {
      sum -= hash(chunk(summedFrom), offset(summedFrom));
    }
  }

  private static long hash(byte[] rows, int at) {
    long rest = Bytes.getLong(rows, at + ANCHOR) + 31L * Bytes.getInt(rows, at + DIGEST);
    return Terms.mix(Bytes.getLong(rows, at) + 31 * (Bytes.getLong(rows, at + CHECK) + 31 * rest));
  }

  /** A feed's very first chunk grows by steps. A later one is one that has been passed, or new. */
  private byte[] makeRoom(long chunk, byte @Nullable [] present, int at) {
    int passed = slot(chunk - chunksInUse());
    byte[] rows = present != null ? present : chunks[passed];
    chunks[passed] = null;
    int wanted = CHUNK_ROWS * ROW_BYTES;
    wanted = chunk == 0 ? Math.min(wanted, 4 * (at + ROW_BYTES)) : wanted;
    if (rows == null || rows.length < wanted) {
      rows = rows == null ? new byte[wanted] : Arrays.copyOf(rows, wanted);
    }
    chunks[slot(chunk)] = rows;
    return rows;
  }

  /** Writes the newest row as it is kept on disk. Entries without digests give shorter rows. */
  void writeNewest(WireWriter out, boolean withDigest) {
    out.raw(chunk(last), offset(last), withDigest ? DISTANCE : DIGEST);
  }

  /** Adds the rows that follow the ordinal {@code after}, through {@code end}. */
  void read(long after, long end, WireReader in) {
    if (after < 0 || end <= after || (last != 0 && after != last)) {
      throw new MalformedException("the retry keys after " + after + " do not follow " + last);
    }
    int width = in.remaining() / (end - after) == DIGEST ? DIGEST : DISTANCE;
    for (long done = after; done < end; done += BATCH) {
      int count = (int) Math.min(BATCH, end - done);
      readBatch(done + 1, count, in.array(), in.skip(count * width), width);
    }
  }

  private void readBatch(long ordinal, int count, byte[] data, int from, int width) {
    for (int i = 0; i < count; i++) {
      fetching[i] = buckets[bucket(Bytes.getLong(data, from + i * width))];
    }
    for (int i = 0, at = from; i < count; i++, at += width) {
      add(
          ordinal + i,
          Bytes.getLong(data, at),
          Bytes.getLong(data, at + CHECK),
          Bytes.getInt(data, at + ANCHOR),
          Bytes.getU16(data, at + LANE),
          width == DIGEST ? 0 : Bytes.getInt(data, at + DIGEST));
    }
  }

  private void link(long ordinal, long key, byte[] rows, int at) {
    int bucket = bucket(key);
    last = ordinal - 1;
    Bytes.setInt(
        rows, at + DISTANCE, (int) Math.min(ordinal - newestIn(bucket), Integer.MAX_VALUE));
    buckets[bucket] = (int) ordinal;
    last = ordinal;
  }

  /** In one early step: relinking a million rows would stop all log nodes at the same entry. */
  private void relink() {
    buckets = new int[Math.min(2 * Integer.highestOneBit(window), LogHeap.MOST_BUCKETS)];
    for (long ordinal = oldest(), end = last; ordinal <= end; ordinal++) {
      byte[] rows = chunk(ordinal);
      link(ordinal, Bytes.getLong(rows, offset(ordinal)), rows, offset(ordinal));
    }
  }

  private long newestIn(int bucket) {
    return last - Integer.toUnsignedLong((int) last - buckets[bucket]);
  }

  private int bucket(long key) {
    return (int) Terms.mix(key ^ salt) & (buckets.length - 1);
  }

  /** The most that a window can reach into. */
  private int chunksInUse() {
    return window / CHUNK_ROWS + 2;
  }

  private byte[] chunk(long ordinal) {
    return Objects.requireNonNull(chunks[slot(ordinal / CHUNK_ROWS)]);
  }

  private int slot(long chunk) {
    return (int) chunk & (chunks.length - 1);
  }

  private static int offset(long ordinal) {
    return (int) (ordinal % CHUNK_ROWS) * ROW_BYTES;
  }
}
