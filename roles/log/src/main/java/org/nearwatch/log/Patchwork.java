package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.log.FrameSearch.Wanted;
import org.nearwatch.log.LogCheckpoint.Listed;

/**
 * One attempt to write segments anew, each frame from the first node that has it sound, this one
 * included. A file is replaced only once its replacement is whole and durable, so the others can
 * mend themselves from it meanwhile.
 */
final class Patchwork {
  /** The replacement that is being written. */
  static final String DRAFT = "segment.tmp";

  private final Env env;
  private final Disk disk;
  private final FrameSources sources;
  private final ArrayDeque<Listed> files;
  private final Consumer<@Nullable IOException> done;

  /** {@code done} gets null if all the files were replaced. */
  Patchwork(
      Env env, FrameSources sources, List<Listed> files, Consumer<@Nullable IOException> done) {
    this.env = env;
    this.sources = sources;
    this.files = new ArrayDeque<>(files);
    this.done = done;
    disk = env.disk();
    nextFile();
  }

  private void nextFile() {
    Listed file = files.poll();
    if (file == null) {
      end(null);
      return;
    }
    env.loop()
        .offload(
            () -> {
              disk.delete(DRAFT);
              // The disk's own checkpoint may list more of the file.
              try (DiskFile old = disk.open(file.name())) {
                return Math.max(file.length(), old.size());
              }
            },
            limit -> goOn(file, new Wanted(file.name(), 0, limit, file.start())),
            this::fail);
  }

  private void goOn(Listed file, Wanted wanted) {
    if (wanted.offset() >= wanted.limit()) {
      endFile(file, wanted.offset());
      return;
    }
    sources.ask(
        wanted,
        frames -> {
          if (frames.length == 0) {
            endFile(file, wanted.offset());
          } else {
            env.loop()
                .offload(() -> append(frames), _ -> goOn(file, wanted.past(frames)), this::fail);
          }
        });
  }

  private void endFile(Listed file, long at) {
    if (at < file.length()) {
      String remedy =
          file.name().startsWith(LogCheckpoint.KEYS)
              ? "; %ssee `nearwatch recover --drop-damaged-keys`"
                  .formatted(sources.hasPeers() ? "if all are up, " : "")
              : "";
      fail(new IOException(FrameSources.lack(file.name(), at, sources.hasPeers()) + remedy));
    } else {
      env.loop().offload(() -> putInPlace(file), _ -> nextFile(), this::fail);
    }
  }

  private long append(byte[] frames) throws IOException {
    try (DiskFile draft = disk.open(DRAFT)) {
      draft.append(frames, 0, frames.length);
      draft.sync();
      return draft.size();
    }
  }

  private Listed putInPlace(Listed file) throws IOException {
    disk.rename(DRAFT, file.name());
    disk.syncNames();
    return file;
  }

  private void fail(IOException cause) {
    env.loop()
        .offload(
            () -> {
              disk.delete(DRAFT);
              return cause;
            },
            this::end,
            _ -> end(cause));
  }

  private void end(@Nullable IOException failure) {
    sources.close();
    done.accept(failure);
  }
}
