package org.nearwatch.feed;

import java.io.IOException;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;

/** Reads the cluster's seal key from a log node's disk, without opening the feed. */
public final class StoredSealKey {
  private StoredSealKey() {}

  /** Empty if the disk has no sound checkpoint, or one from before the first entry. It blocks. */
  public static byte[] read(Disk disk) throws IOException {
    if (!disk.list().contains(Checkpoint.FILE)) {
      return new byte[0];
    }
    try {
      byte[] state = Checkpoint.decode(disk.readAll(Checkpoint.FILE)).state();
      return FeedState.read(new WireReader(state), new RetryKeys(1, 0)).sealKey();
    } catch (MalformedException damaged) {
      return new byte[0];
    }
  }
}
