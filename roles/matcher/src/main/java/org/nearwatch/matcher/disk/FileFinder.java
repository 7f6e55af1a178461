package org.nearwatch.matcher.disk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks for bodies in some files, on the loop. There are hundreds, so their spans lie in one array.
 */
final class FileFinder {
  private final BodySegment[] files;

  /** The first and last position of each. */
  private final long[] spans;

  /** The files of fetched groups all span the same positions, but a result's bodies share one. */
  private int latest;

  FileFinder(List<BodySegment> all) {
    files = all.toArray(BodySegment[]::new);
    spans = new long[2 * files.length];
    for (int i = 0; i < files.length; i++) {
      spans[2 * i] = files[i].firstPosition();
      spans[2 * i + 1] = files[i].lastPosition();
    }
  }

  /** Whether a file that has yet to fail a read has the body. It does not look at the disk. */
  boolean has(long position) {
    return find(position) != null;
  }

  /** The record, if such a file has it and that needs no wait for the disk. */
  byte @Nullable [] readIfCached(long position) {
    BodyIndex.Cursor body = find(position);
    return body == null ? null : files[latest].readIfCached(body);
  }

  private BodyIndex.@Nullable Cursor find(long position) {
    BodyIndex.Cursor body = findAmong(latest, files.length, position);
    return body != null ? body : findAmong(0, latest, position);
  }

  private BodyIndex.@Nullable Cursor findAmong(int from, int to, long position) {
    for (int i = from; i < to; i++) {
      if (spans[2 * i] <= position && position <= spans[2 * i + 1]) {
        BodyIndex.Cursor body = files[i].findIfTrusted(position);
        if (body != null) {
          latest = i;
          return body;
        }
      }
    }
    return null;
  }
}
