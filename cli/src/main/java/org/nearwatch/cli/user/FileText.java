package org.nearwatch.cli.user;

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
import java.nio.file.Path;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/** A file's text, which can be read again. What is appended meanwhile is no part of it. */
final class FileText implements Closeable {
  /** Unicode never assigns it, whereas a sound file may hold the usual replacement character. */
  private static final String UNDECODABLE = "\uFFFF";

  /** Whether it came from a pipe, which also ends if its writer dies. */
  final boolean mayBeCut;

  private final FileChannel file;
  private final long size;

  private FileText(FileChannel file, boolean mayBeCut) throws IOException {
    this.file = file;
    this.mayBeCut = mayBeCut;
    size = file.size();
  }

  static FileText of(Path file) throws IOException {
    return new FileText(FileChannel.open(file), false);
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
          ("cannot keep the input in %s while it is checked (%s); give a file in place of the pipe,"
                  + " or name another folder with --runs or NEARWATCH_RUNS")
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

  /** Reads from the start. An earlier reader must no longer be used. */
  BufferedReader open() throws IOException {
    return decoded(bytes());
  }

  /** A decoder reads ahead, so its own failure does not tell the line. */
  long firstUndecodableLine() throws IOException {
    try (BufferedReader in = decoded(bytes(), CodingErrorAction.REPLACE)) {
      return in.lines().takeWhile(line -> !line.contains(UNDECODABLE)).count() + 1;
    }
  }

  private InputStream bytes() throws IOException {
    return BoundedInputStream.builder()
        .setInputStream(Channels.newInputStream(file.position(0)))
        .setMaxCount(size)
        .setPropagateClose(false)
        .get();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
