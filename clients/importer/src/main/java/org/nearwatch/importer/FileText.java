package org.nearwatch.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** A file's text, which is the same each time that it is read, or else fails to be read. */
final class FileText implements Closeable {
  /** Unicode never assigns it, whereas a sound file may hold the usual replacement character. */
  private static final String UNDECODABLE = "\uFFFF";

  /** Whether it came from a pipe, which also ends if its writer dies. */
  final boolean mayBeCut;

  /** Programs write in multiples of this, so a writer that dies leaves whole blocks. */
  private static final int WRITERS_BLOCK_BYTES = 4096;

  /** What a file's name stood for when it was opened. */
  private record Origin(Path path, BasicFileAttributes then) {
    Origin(Path path) throws IOException {
      this(path, Files.readAttributes(path, BasicFileAttributes.class));
    }

    /** A file that was renamed, or that another was renamed over, is still the same. */
    boolean hasChanged() throws IOException {
      try {
        BasicFileAttributes now = new Origin(path).then;
        return Objects.equals(now.fileKey(), then.fileKey())
            && (now.size() != then.size()
                || !now.lastModifiedTime().equals(then.lastModifiedTime()));
      } catch (NoSuchFileException _) {
        return false;
      }
    }
  }

  private final FileChannel file;
  private final FixedBytes bytes;
  private @Nullable Origin origin;

  private FileText(FileChannel file, boolean mayBeCut) throws IOException {
    this.file = file;
    this.mayBeCut = mayBeCut;
    bytes = new FixedBytes(file);
  }

  static FileText of(Path file) throws IOException {
    var origin = new Origin(file);
    var text = new FileText(FileChannel.open(file), false);
    text.origin = origin;
    return text;
  }

  /** A copy in {@code folder}, so the file itself may be written anew while its rows are sent. */
  static FileText copyOf(Path file, Path folder) throws IOException {
    var origin = new Origin(file);
    try (InputStream bytes = Files.newInputStream(file)) {
      FileText text = spooled(bytes, false, folder);
      text.origin = origin;
      return text;
    }
  }

  /** Copies the input to a file that has no name, so that no crash leaves it behind. */
  static FileText spooled(InputStream bytes, boolean mayBeCut, Path folder) throws IOException {
    try {
      if (!Files.isDirectory(folder)) {
        Files.createDirectories(folder);
      }
      Path name = Files.createTempFile(folder, "nearwatch-input-", "");
      FileChannel file = FileChannel.open(name, READ, WRITE, DELETE_ON_CLOSE);
      try {
        bytes.transferTo(Channels.newOutputStream(file));
        return new FileText(file, mayBeCut);
      } catch (IOException e) {
        file.close();
        throw e;
      }
    } catch (IOException e) {
      throw new IOException(
          ("cannot keep the input in %s while it is checked (%s); name another folder with --runs"
                  + " or NEARWATCH_RUNS")
              .formatted(folder, e),
          e);
    }
  }

  /** Unpacks gzip, and decodes UTF-8 or what a byte-order mark names. */
  static BufferedReader decoded(InputStream bytes) throws IOException {
    return decoded(bytes, CodingErrorAction.REPORT);
  }

  private static BufferedReader decoded(InputStream bytes, CodingErrorAction onError)
      throws IOException {
    BOMInputStream in =
        BOMInputStream.builder()
            .setInputStream(WholeGzip.unpacked(bytes))
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset charset = in.hasBOM() ? Charset.forName(in.getBOMCharsetName()) : UTF_8;
    return new BufferedReader(
        new InputStreamReader(
            in, charset.newDecoder().onMalformedInput(onError).replaceWith(UNDECODABLE)));
  }

  /** Refuses a file that has been written to since it was opened. */
  void requireAtRest() throws IOException {
    if (origin != null && origin.hasChanged()) {
      throw new Refusal(
          origin.path() + " is still being written; run this again once its writer has ended");
    }
  }

  boolean endsWithABlock() {
    return bytes.size % WRITERS_BLOCK_BYTES == 0;
  }

  boolean hasGzipMembers() throws IOException {
    return WholeGzip.hasSeveralMembers(bytes.open());
  }

  /** Reads from the start. */
  BufferedReader open() throws IOException {
    return decoded(bytes.open());
  }

  /** A decoder reads ahead, so its own failure does not tell the line. */
  long firstUndecodableLine() throws IOException {
    try (BufferedReader in = decoded(bytes.open(), CodingErrorAction.REPLACE)) {
      return in.lines().takeWhile(line -> !line.contains(UNDECODABLE)).count() + 1;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
