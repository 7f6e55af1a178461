package org.nearwatch.engine;

import org.nearwatch.core.wire.Bytes;

/**
 * The blocks that the index is made of. A run holds {@link Balls} in columns, each with the address
 * of what it stands for: a subscription or, in a <em>directory</em>, another run.
 *
 * <pre>
 *  0 count: int    4 capacity: int    8 word length: u16    10 is directory    11 widest
 * 12 word, padded to 4 bytes
 *    x[capacity]  y[capacity]  z[capacity]  target[capacity]          ints
 *    fence[capacity]                                                  longs, directories only
 * </pre>
 *
 * <p>Only the first run of a term has a word, so a term with one subscription is a single block of
 * some 36 bytes. A method that returns an address may have moved the run there.
 */
final class Runs {
  private static final int COUNT = 0;
  private static final int CAPACITY = 4;
  private static final int WORD_LENGTH = 8;
  private static final int IS_DIRECTORY = 10;
  private static final int WIDEST = 11;
  static final int WORD = 12;

  static final int X = 0;
  static final int Y = 1;
  static final int Z = 2;
  static final int TARGET = 3;
  private static final int FENCE = 4;

  final Arena arena = new Arena();

  static int count(byte[] page, int at) {
    return Bytes.getInt(page, at + COUNT);
  }

  /** The bytes from one column to the next. */
  static int stride(byte[] page, int at) {
    return 4 * Bytes.getInt(page, at + CAPACITY);
  }

  static int wordLength(byte[] page, int at) {
    return Bytes.getU16(page, at + WORD_LENGTH);
  }

  /** Where the column of x's starts. */
  static int columns(byte[] page, int at) {
    return at + headerBytes(wordLength(page, at));
  }

  static boolean isDirectory(byte[] page, int at) {
    return page[at + IS_DIRECTORY] != 0;
  }

  int count(int run) {
    return count(arena.page(run), Arena.at(run));
  }

  boolean isDirectory(int run) {
    return isDirectory(arena.page(run), Arena.at(run));
  }

  /** The code of the widest ball when the term's box was last worked out. */
  int widest(int run) {
    return arena.page(run)[Arena.at(run) + WIDEST] & Balls.CODE_MASK;
  }

  void setWidest(int run, int code) {
    arena.page(run)[Arena.at(run) + WIDEST] = (byte) code;
  }

  int get(int run, int column, int index) {
    byte[] page = arena.page(run);
    return Bytes.getInt(page, cell(page, Arena.at(run), column) + 4 * index);
  }

  void set(int run, int column, int index, int value) {
    byte[] page = arena.page(run);
    Bytes.setInt(page, cell(page, Arena.at(run), column) + 4 * index, value);
  }

  /** The index of the entry with the widest ball. */
  int widestEntry(int run) {
    byte[] page = arena.page(run);
    int zs = cell(page, Arena.at(run), Z);
    int best = 0;
    for (int i = count(run) - 1; i >= 0; i--) {
      best = Math.max(best, Balls.code(page[zs + 4 * i]) << 23 | i);
    }
    return best & ((1 << 23) - 1);
  }

  /** The address of one cell of a run that is no directory. */
  int cell(int run, int column, int index) {
    return Arena.within(run, cell(arena.page(run), Arena.at(run), column) + 4 * index);
  }

  void setFence(int directory, int index, long fence) {
    byte[] page = arena.page(directory);
    Bytes.setLong(page, cell(page, Arena.at(directory), FENCE) + 8 * index, fence);
  }

  /** The last entry whose fence is at most the key. The first entry's fence counts as the least. */
  int search(int directory, long key) {
    byte[] page = arena.page(directory);
    int fences = cell(page, Arena.at(directory), FENCE);
    int found = 0;
    for (int left = count(directory); left > 1; left -= left / 2) {
      int probe = found + left / 2;
      found = Bytes.getLong(page, fences + 8 * probe) <= key ? probe : found;
    }
    return found;
  }

  /** An empty run with room for {@code count} entries and a copy of the word. */
  int create(int count, boolean directory, byte[] word, int from, int length) {
    int capacity = capacityFor(count);
    int run = arena.allocate(bytes(capacity, directory, length));
    byte[] page = arena.page(run);
    int at = Arena.at(run);
    Bytes.setInt(page, at + COUNT, 0);
    Bytes.setInt(page, at + CAPACITY, capacity);
    Bytes.setU16(page, at + WORD_LENGTH, length);
    page[at + IS_DIRECTORY] = (byte) (directory ? 1 : 0);
    page[at + WIDEST] = (byte) Balls.EVERYWHERE;
    System.arraycopy(word, from, page, at + WORD, length);
    return run;
  }

  /** An empty run to take the place of {@code model}, with its word. */
  int createLike(int model, int count, boolean directory) {
    byte[] page = arena.page(model);
    int at = Arena.at(model);
    int run = create(count, directory, page, at + WORD, wordLength(page, at));
    setWidest(run, widest(model));
    return run;
  }

  /** An empty run to stand under a directory. */
  int createLeaf(int count) {
    return create(count, false, arena.page(Arena.NONE), 0, 0);
  }

  void free(int run) {
    byte[] page = arena.page(run);
    int at = Arena.at(run);
    arena.free(run, bytes(stride(page, at) / 4, isDirectory(page, at), wordLength(page, at)));
  }

  /** Adds an entry at the end, and returns the run's address. */
  int append(int run, int x, int y, int z, int target) {
    int count = count(run);
    if (4 * count == stride(arena.page(run), Arena.at(run))) {
      run = resize(run, count + 1);
    }
    byte[] page = arena.page(run);
    int at = Arena.at(run);
    int cell = columns(page, at) + 4 * count;
    int stride = stride(page, at);
    Bytes.setInt(page, cell, x);
    Bytes.setInt(page, cell + Y * stride, y);
    Bytes.setInt(page, cell + Z * stride, z);
    Bytes.setInt(page, cell + TARGET * stride, target);
    Bytes.setInt(page, at + COUNT, count + 1);
    return run;
  }

  /** Adds another run's entry at the end, and returns this run's address. */
  int appendFrom(int run, int source, int index) {
    return append(
        run,
        get(source, X, index),
        get(source, Y, index),
        get(source, Z, index),
        get(source, TARGET, index));
  }

  /** Makes room for an entry at {@code index}, to be filled in, and returns the run's address. */
  int insert(int run, int index) {
    int later = count(run) - index;
    run = append(run, 0, 0, 0, Arena.NONE);
    copy(run, index, run, index + 1, later);
    return run;
  }

  /** Takes an entry out, keeping the order of the others, and returns the run's address. */
  int remove(int run, int index) {
    int count = count(run) - 1;
    copy(run, index + 1, run, index, count - index);
    Bytes.setInt(arena.page(run), Arena.at(run) + COUNT, count);
    boolean roomy = 4 * capacityFor(count + 2) < stride(arena.page(run), Arena.at(run));
    return roomy ? resize(run, count) : run;
  }

  private int resize(int run, int room) {
    int count = count(run);
    int resized = createLike(run, room, isDirectory(run));
    copy(run, 0, resized, 0, count);
    Bytes.setInt(arena.page(resized), Arena.at(resized) + COUNT, count);
    free(run);
    return resized;
  }

  private void copy(int source, int from, int target, int to, int count) {
    byte[] sourcePage = arena.page(source);
    byte[] targetPage = arena.page(target);
    int last = isDirectory(source) ? FENCE : TARGET;
    for (int column = X; column <= last; column++) {
      int width = column == FENCE ? 8 : 4;
      System.arraycopy(
          sourcePage,
          cell(sourcePage, Arena.at(source), column) + width * from,
          targetPage,
          cell(targetPage, Arena.at(target), column) + width * to,
          width * count);
    }
  }

  /** One, two, multiples of four up to 32, and from there four sizes to each doubling. */
  private static int capacityFor(int count) {
    int step = count <= 2 ? 1 : Math.max(4, Integer.highestOneBit(count) / 4);
    return Math.ceilDiv(count, step) * step;
  }

  private static int cell(byte[] page, int at, int column) {
    return columns(page, at) + column * stride(page, at);
  }

  private static int headerBytes(int wordLength) {
    return WORD + (wordLength + 3 & ~3);
  }

  private static int bytes(int capacity, boolean directory, int wordLength) {
    return headerBytes(wordLength) + capacity * (directory ? 24 : 16);
  }
}
