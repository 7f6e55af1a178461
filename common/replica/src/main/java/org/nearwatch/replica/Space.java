package org.nearwatch.replica;

import java.io.IOException;
import org.nearwatch.core.io.Disk;

/**
 * Every file of a matcher, and every small one of a store node, is written through here, so none is
 * begun that would not fit. Each kind leaves the space that a more urgent kind needs: new copies
 * leave it to new bodies, those to the bodies of a checkpoint that frees space, and those to
 * compaction and checkpoints.
 */
public final class Space {
  /** The matcher cannot go on without the file that did not fit. Admission is to prevent this. */
  public static final class ExhaustedException extends IOException {
    ExhaustedException(long leftBytes, long marginBytes) {
      super(
          "the file would leave %d bytes free, and %d are kept".formatted(leftBytes, marginBytes));
    }
  }

  /** A file that can wait did not fit. That says nothing against the disk. */
  public static final class PutOffException extends IOException {
    PutOffException() {
      super("the disk is nearly full");
    }
  }

  /**
   * What a write must leave free.
   *
   * @param canWait the matcher's copies go on without the file, as with a fetch or a compaction
   */
  public record Margin(long bytes, boolean canWait) {
    public static final Margin NONE = ofNeeded(0);

    public static Margin ofNeeded(long bytes) {
      return new Margin(bytes, false);
    }

    public static Margin ofOptional(long bytes) {
      return new Margin(bytes, true);
    }
  }

  private Space() {}

  /** Blocks. Writes a file whole, or throws rather than leave less than the margin. */
  public static void write(
      Disk disk, String name, byte[] head, byte[] data, int length, Margin margin)
      throws IOException {
    write(disk, name, head, data, length, new byte[0], margin);
  }

  /** The same, for a file that has a tail after its data. */
  public static void write(
      Disk disk, String name, byte[] head, byte[] data, int length, byte[] tail, Margin margin)
      throws IOException {
    long left = disk.freeBytes() - head.length - length - tail.length;
    if (left < margin.bytes()) {
      throw margin.canWait() ? new PutOffException() : new ExhaustedException(left, margin.bytes());
    }
    disk.writeAtomically(name, head, data, length, tail);
  }
}
