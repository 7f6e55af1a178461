package org.nearwatch.store.index;

import java.io.IOException;

/** A segment cannot be read, or has other bytes than were written. */
public final class DamageException extends IOException {
  final String file;

  /** The read was of so many blocks from this one on. */
  final int firstBlock;

  final int blocks;

  DamageException(String file, int firstBlock, int blocks, Exception cause) {
    super(file + " is damaged: " + cause.getMessage(), cause);
    this.file = file;
    this.firstBlock = firstBlock;
    this.blocks = blocks;
  }
}
