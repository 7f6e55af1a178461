package org.nearwatch.replica;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
public final class MarkFile {
  private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);

  /** Nothing waits for a mark that has been refused, so a full disk is not pressed. */
  private static final long RETRY_MILLIS = 5000;

  private final Env env;
  private final String name;
  private final Format format;
  private final List<Runnable> waiting = new ArrayList<>();
  private @Nullable WireWriter unwritten;
  private boolean refused;

  public MarkFile(Env env, String name, Format format) {
    this.env = env;
    this.name = name;
    this.format = format;
  }

  /** Null if the file is missing or damaged. It blocks. */
  public <T> @Nullable T read(Function<WireReader, T> decode) throws IOException {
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
    } catch (IOException e) {
      throw new IOException(name + " cannot be read: " + e.getMessage(), e);
    }
  }

  public static WireWriter frame(Format format, WireWriter fields) {
    WireWriter content = format.write(new WireWriter()).raw(fields.array(), 0, fields.size());
    WireWriter frame = new WireWriter();
    Frames.write(frame, content.array(), 0, content.size());
    return frame;
  }

  public void write(WireWriter fields) {
    boolean idle = unwritten == null;
    unwritten = frame(format, fields);
    if (idle) {
      flush();
    }
  }

  public void afterWriting(Runnable task) {
    waiting.add(task);
    release();
  }

  private void release() {
    if (unwritten == null || refused) {
      List<Runnable> due = List.copyOf(waiting);
      waiting.clear();
      due.forEach(Runnable::run);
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
              refused = false;
              flush();
              release();
            },
            _ -> {
              refused = true;
              env.loop().schedule(RETRY_MILLIS, this::flush);
              release();
            });
  }
}
