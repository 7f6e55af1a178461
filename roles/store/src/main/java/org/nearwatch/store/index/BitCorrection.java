package org.nearwatch.store.index;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.nearwatch.core.io.DiskFile;

/**
 * Reads blocks, and turns back a flipped bit, which a block's checksum locates. Two sound blocks
 * differ in at least six bits, so up to four are never taken for one. A block of noise is, once in
 * two million, so this is the last resort, and for only a few blocks of a file.
 */
final class BitCorrection implements BlockInput.Reader {
  private static final int MOST_BLOCKS = 8;

  private final DiskFile file;
  private final Set<Long> tried = new HashSet<>();

  BitCorrection(DiskFile file) {
    this.file = file;
  }

  @Override
  public boolean read(long offset, byte[] into, int length, BooleanSupplier isSound)
      throws IOException {
    file.read(offset, into, 0, length);
    if (isSound.getAsBoolean()) {
      return true;
    }
    if (tried.size() < MOST_BLOCKS) {
      tried.add(offset);
    }
    for (int bit = 0; tried.contains(offset) && bit < Byte.SIZE * length; bit++) {
      into[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      if (isSound.getAsBoolean()) {
        return true;
      }
      into[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    }
    return false;
  }
}
