package org.nearwatch.raft;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.ratis.util.PureJavaCrc32C;

/**
 * The checksum that Ratis writes after each entry, from the processor's own instruction. Ratis's
 * tables took 6 ms a second at 66,000 posts. It has only the calls that Ratis's writer makes.
 */
final class FastChecksum extends PureJavaCrc32C {
  private final CRC32C sum = new CRC32C();

  /** Ratis's writer resets before each entry, which it then gives whole. */
  @Override
  public void update(ByteBuffer entry) {
    sum.reset();
    sum.update(entry);
  }

  @Override
  public long getValue() {
    return sum.getValue();
  }
}
