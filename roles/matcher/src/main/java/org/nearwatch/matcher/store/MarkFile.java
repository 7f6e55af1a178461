package org.nearwatch.matcher.store;

import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of one small frame, whose latest content is written until the disk takes it. */
final class MarkFile {
  private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);

  /** Nothing waits for a mark, so a full disk is not pressed. */
  private static final long RETRY_MILLIS = 5000;

  private final Env env;
  private final String name;
  private final Format format;
  private @Nullable WireWriter unwritten;

  MarkFile(Env env, String name, Format format) {
    this.env = env;
    this.name = name;
    this.format = format;
  }

  /** Null if the file is missing or damaged. It blocks. */
  <T> @Nullable T read(Function<WireReader, T> decode) throws IOException {
    if (!env.disk().list().contains(name)) {
      return null;
    }
    try (DiskFile file = env.disk().open(name)) {
      WireReader in = Frames.read(file, 0);
      var _ = format.expectSince(1, in);
      return decode.apply(in);
    } catch (MalformedException e) {
      LOG.warn("{} is damaged, and will be written again: {}", name, e.getMessage());
      return null;
    }
  }

  static WireWriter frame(Format format, WireWriter fields) {
    WireWriter content = format.write(new WireWriter()).raw(fields.array(), 0, fields.size());
    WireWriter frame = new WireWriter();
    Frames.write(frame, content.array(), 0, content.size());
    return frame;
  }

  void write(WireWriter fields) {
    boolean idle = unwritten == null;
    unwritten = frame(format, fields);
    if (idle) {
      flush();
    }
  }

  private void flush() {
    WireWriter frame = unwritten;
    if (frame == null) {
      return;
    }
    env.loop()
        .offload(
            () -> {
              Space.write(
                  env.disk(), name, new byte[0], frame.array(), frame.size(), Space.Margin.NONE);
              return name;
            },
            _ -> {
              unwritten = frame.equals(unwritten) ? null : unwritten;
              flush();
            },
            _ -> env.loop().schedule(RETRY_MILLIS, this::flush));
  }
}
