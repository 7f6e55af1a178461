package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.Checkpoint.Listed;
import org.nearwatch.log.FetchServer.Request;

/**
 * One attempt to write segments anew, each frame from the first node that has it sound, this one
 * included. A file is replaced only once its replacement is whole and durable, so the others can
 * mend themselves from it meanwhile.
 */
final class Patchwork {
  /** The replacement that is being written. */
  static final String DRAFT = "segment.tmp";

  /** Gives the sound frames that begin at an offset, or no bytes. */
  private interface Source {
    void frames(String name, long from, long limit, Consumer<byte[]> given);
  }

  private final Env env;
  private final Disk disk;
  private final List<FetchLink> links;
  private final List<Source> sources = new ArrayList<>();
  private final ArrayDeque<Listed> files;
  private final Consumer<@Nullable IOException> done;

  /**
   * @param ownFirst whether this node's frames go before those of {@code peers}, or after them
   * @param done gets null if all the files were replaced
   */
  Patchwork(
      Env env,
      List<Address> peers,
      boolean ownFirst,
      List<Listed> files,
      Consumer<@Nullable IOException> done) {
    this.env = env;
    this.files = new ArrayDeque<>(files);
    this.done = done;
    disk = env.disk();
    links = peers.stream().map(peer -> new FetchLink(env, peer)).toList();
    for (FetchLink link : links) {
      sources.add((name, from, limit, given) -> askPeer(link, name, from, limit, given));
    }
    sources.add(ownFirst ? 0 : sources.size(), this::askOwnDisk);
    nextFile();
  }

  private static void askPeer(
      FetchLink link, String name, long from, long limit, Consumer<byte[]> given) {
    link.ask(
        new WireWriter().u8(Request.FRAMES.ordinal()).string(name).varint(from).varint(limit),
        in -> given.accept(in.bytes()),
        () -> given.accept(new byte[0]));
  }

  private void askOwnDisk(String name, long from, long limit, Consumer<byte[]> given) {
    env.loop()
        .offload(
            () -> Segment.soundFrames(disk, name, from, limit),
            given,
            _ -> given.accept(new byte[0]));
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
            limit -> goOn(file, 0, limit, 0),
            this::fail);
  }

  private void goOn(Listed file, long at, long limit, int source) {
    if (at < limit && source < sources.size()) {
      sources
          .get(source)
          .frames(
              file.name(),
              at,
              limit,
              frames -> {
                if (frames.length == 0) {
                  goOn(file, at, limit, source + 1);
                } else {
                  env.loop()
                      .offload(
                          () -> append(frames), size -> goOn(file, size, limit, 0), this::fail);
                }
              });
    } else if (at < file.length()) {
      fail(
          new IOException(
              "%s is damaged at byte %d, and no other log node has given that part"
                  .formatted(file.name(), at)));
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
    links.forEach(FetchLink::close);
    done.accept(failure);
  }
}
