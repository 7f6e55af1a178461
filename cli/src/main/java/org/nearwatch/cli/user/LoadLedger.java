package org.nearwatch.cli.user;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UTFDataFormatException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.nearwatch.core.wire.Format;
import org.nearwatch.runtime.Durably;

/**
 * A folder with every id that the loads of one export may have left live.
 *
 * <p>A load adds an entry with its ids before its first write. Once its withdrawals are confirmed,
 * it deletes the entries that it found. So no id is forgotten, wherever a load stops.
 *
 * <pre>
 *   in gzip:  version:4  each id  an empty id  the name of the export's {@link Ending.Mark}
 * </pre>
 */
final class LoadLedger implements Closeable {
  private static final Format FORMAT = new Format("import ledger", 1);
  private static final String PREFIX = "nearwatch-ids-";
  private static final String DRAFT = ".draft";

  private final List<Path> found;
  private final Path folder;
  private final Path entry;
  private final Path draft;
  private final DataOutputStream out;

  /** The folder is never made, so that one that was lost or mistyped is noticed. */
  LoadLedger(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new Refusal(
          "--ledger must name a folder, and %s is none; before the first load, make it with mkdir"
              .formatted(folder));
    }
    found = filesIn(folder);
    this.folder = folder;
    entry = folder.resolve(PREFIX + UUID.randomUUID());
    draft = Path.of(entry + DRAFT);
    out =
        new DataOutputStream(
            new BufferedOutputStream(
                new GZIPOutputStream(Files.newOutputStream(draft, CREATE_NEW))));
    out.writeInt(FORMAT.version());
  }

  /** The entries and drafts, or none if there is no such folder. */
  static List<Path> filesIn(Path folder) throws IOException {
    List<Path> found = new ArrayList<>();
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, PREFIX + "*")) {
        files.forEach(found::add);
      }
    }
    return found;
  }

  /** Whether a load has begun since the folder had these files. */
  static boolean hasNewLoad(Path folder, List<Path> before) throws IOException {
    return filesIn(folder).stream()
        .anyMatch(file -> !before.contains(file) && !before.contains(Path.of(file + DRAFT)));
  }

  /** Those of earlier loads. A load that left only a draft sent nothing. */
  List<Path> entries() {
    return found.stream().filter(file -> !file.toString().endsWith(DRAFT)).sorted().toList();
  }

  /** Gives an entry's ids in their export's order, and returns how that export ended. */
  static Ending.Mark read(Path entry, Consumer<String> ids) throws IOException {
    try (InputStream file = Files.newInputStream(entry);
        var in = new DataInputStream(new BufferedInputStream(new GZIPInputStream(file)))) {
      int version = in.readInt();
      if (version != FORMAT.version()) {
        throw new Refusal(entry + ": " + FORMAT.refusal(version).getMessage());
      }
      for (String id = in.readUTF(); !id.isEmpty(); id = in.readUTF()) {
        ids.accept(id);
      }
      Ending.Mark mark = Ending.Mark.valueOf(in.readUTF());
      if (in.read() >= 0) {
        throw new ZipException("more follows the end");
      }
      return mark;
    } catch (EOFException | ZipException | UTFDataFormatException | IllegalArgumentException _) {
      throw new Refusal(
          entry + " is damaged; delete it, and give the export of its load as --previous, once");
    }
  }

  void add(String id) throws IOException {
    out.writeUTF(id);
  }

  /** After this, the ids outlast a power cut. */
  void commit(Ending.Mark mark) throws IOException {
    out.writeUTF("");
    out.writeUTF(mark.name());
    out.close();
    Durably.sync(draft);
    Files.move(draft, entry, ATOMIC_MOVE);
    Durably.sync(folder);
  }

  /** For a load that has withdrawn all that only they have. */
  void forgetEarlierLoads() throws IOException {
    for (Path file : found) {
      Files.deleteIfExists(file);
    }
  }

  @Override
  public void close() throws IOException {
    try (out) {
      Files.deleteIfExists(draft);
    }
  }
}
