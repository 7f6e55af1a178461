package org.nearwatch.store.index;

import java.io.IOException;
import java.util.Arrays;
import org.nearwatch.core.io.Disk;

/** Gives posts and subscribes other words, while no cluster runs on them. All methods block. */
public interface Rewording {
  Rewording NONE = (_, record) -> record;

  /** The record with other words, or an equal one. It may be a renewal. */
  byte[] apply(long position, byte[] record) throws IOException;

  /** Whether it changes a live doc that can be read. */
  default boolean changes(Disk disk, Image.Part part) throws IOException {
    if (equals(NONE)) {
      return false;
    }
    try (Remains remains = new Remains(disk, part, /* corrects= */ false)) {
      for (int doc : remains.liveDocs(_ -> true)) {
        var old = remains.doc(doc);
        if (old.record().length > 0
            && !Arrays.equals(old.record(), apply(old.position(), old.record()))) {
          return true;
        }
      }
    }
    return false;
  }
}
