package org.nearwatch.matcher.disk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks for bodies in some files, on one thread. There are hundreds, and those of fetched groups
 * and of stocked posts span nearly all positions. So it reads only their filters, in a loop whose
 * cache misses overlap. A file that has failed a read counts as having nothing.
 */
final class FileFinder {
  private final BodySegment[] files;

  /** The first and last position of each. */
  private final long[] spans;

  private final long[][] filters;

  /** The next body is mostly of the same group, and so in the same file. */
  private int latest;

  FileFinder(List<BodySegment> all) {
    files = all.toArray(BodySegment[]::new);
    spans = new long[2 * files.length];
    filters = new long[files.length][];
    for (int i = 0; i < files.length; i++) {
      spans[2 * i] = files[i].firstPosition();
      spans[2 * i + 1] = files[i].lastPosition();
      filters[i] = files[i].filter().words;
    }
  }

  /** It does not look at the disk. */
  boolean has(long position) {
    return find(position) != null;
  }

  /** The room that a body takes, or 0 if it is not here. */
  int bytesOf(long position) {
    BodyIndex.Cursor body = find(position);
    return body == null ? 0 : body.bytes;
  }

  /** The record, if that needs no wait for the disk. */
  byte @Nullable [] readIfCached(long position) {
    BodyIndex.Cursor body = find(position);
    return body == null ? null : files[latest].readIfCached(body);
  }

  private BodyIndex.@Nullable Cursor find(long position) {
    BodyIndex.Cursor body = findAmong(latest, files.length, position);
    return body != null ? body : findAmong(0, latest, position);
  }

  private BodyIndex.@Nullable Cursor findAmong(int from, int to, long position) {
    long hash = PositionFilter.hash(position);
    for (int i = from; i < to; i++) {
      if (((position - spans[2 * i]) | (spans[2 * i + 1] - position)) >= 0
          && PositionFilter.mayHave(filters[i], hash)
          && !files[i].hasFailed()) {
        BodyIndex.Cursor body = files[i].index().find(position);
        if (body != null) {
          latest = i;
          return body;
        }
      }
    }
    return null;
  }
}
