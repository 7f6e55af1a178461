package org.nearwatch.matcher.disk;

import java.io.IOException;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;

/**
 * A file that only holds space, to be deleted when another program has filled the disk. With no
 * free byte nothing else can be freed, since a checkpoint or a file of bodies is replaced before it
 * goes. Nobody reads it, so it has no format and is never synced. Confined to the loop.
 */
public final class Ballast {
  private static final String NAME = "ballast";

  /** Random bytes, repeated. File systems that compress do so in blocks no larger than this. */
  private static final int BLOCK_BYTES = 128 << 10;

  private final Env env;
  private long bytes;
  private boolean busy;

  /** Blocks. A matcher starts without it, as its disk may be full. */
  Ballast(Env env) throws IOException {
    this.env = env;
    if (env.disk().list().contains(NAME)) {
      env.disk().delete(NAME);
    }
  }

  public long bytes() {
    return bytes;
  }

  /** Grows the file, unless that would leave less than as much again free. */
  public void growTo(long wanted) {
    if (busy || wanted <= bytes) {
      return;
    }
    busy = true;
    byte[] block = new byte[(int) Math.min(BLOCK_BYTES, wanted - bytes)];
    env.loop().random().nextBytes(block);
    env.loop().offloadChore(() -> fill(wanted, block), this::resized, _ -> delete());
  }

  private long fill(long wanted, byte[] block) throws IOException {
    try (DiskFile file = env.disk().open(NAME)) {
      while (file.size() < wanted && env.disk().freeBytes() >= 2 * wanted - file.size()) {
        file.append(block, 0, (int) Math.min(block.length, wanted - file.size()));
      }
      return file.size();
    }
  }

  public void drop() {
    if (!busy && bytes > 0) {
      busy = true;
      delete();
    }
  }

  private void delete() {
    env.loop()
        .offload(
            () -> {
              env.disk().delete(NAME);
              return 0L;
            },
            this::resized,
            _ -> resized(bytes));
  }

  private void resized(long size) {
    bytes = size;
    busy = false;
  }
}
