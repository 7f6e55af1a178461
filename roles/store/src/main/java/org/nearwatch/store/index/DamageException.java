package org.nearwatch.store.index;

import java.io.IOException;

/** A segment cannot be read, or has other bytes than were written. */
public final class DamageException extends IOException {
  DamageException(String file, Exception cause) {
    super(file + " is damaged: " + cause.getMessage(), cause);
  }
}
