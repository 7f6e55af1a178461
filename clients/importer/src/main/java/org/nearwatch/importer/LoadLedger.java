package org.nearwatch.importer;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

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
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.nearwatch.core.wire.Format;
import org.nearwatch.runtime.Durably;
import org.nearwatch.runtime.OwnerOnly;

/**
 * A folder with every id that the loads of one export may have left live.
 *
 * <p>A load adds an entry with its ids before its first write. Once its withdrawals are confirmed,
 * it adds them to that entry, with those of the entries that it found, and deletes these. So no id
 * is forgotten, wherever a load stops, nor one that a restore brings back.
 *
 * <pre>
 *   in gzip:  version:4  each id  an empty id
 *             the name of the export's {@link Ending.Mark}  a word  era:8
 *             each withdrawal's id and position:8, the newest first  an empty id
 *             whether older ones were dropped:1
 * </pre>
 *
 * <p>The word is {@code MEMBERS} if the export had several gzip members. Any other says nothing.
 */
final class LoadLedger implements Closeable {
  /** Hears the parts of an entry. */
  interface Visitor {
    /** In the export's order. */
    default void id(String id) throws IOException {}

    /** In that {@link Destination#era}, no post with the id was live that is older than this. */
    default void withdrawal(String id, long position, long era)
        throws IOException, InterruptedException {}
  }

  /** What else an entry has. */
  record Summary(Ending.Mark mark, boolean hasMembers, long era, boolean hasDropped) {}

  static final long NO_ERA = -1;

  /** A backup may be of any age, but disks are not of any size. These take some 100 MB. */
  static final long MOST_WITHDRAWALS = 10_000_000;

  private static final Format FORMAT = new Format("import ledger", 1);
  private static final String PREFIX = "nearwatch-ids-";
  private static final String MEMBERS = "MEMBERS";
  private static final String DRAFT = ".draft";

  private final List<Path> found = new ArrayList<>();
  private final Path folder;
  private final Path entry;
  private final Path draft;
  private final DataOutputStream out;
  private final Map<String, Long> withdrawn = new LinkedHashMap<>();

  /** The folder is never made, so that one that was lost or mistyped is noticed. */
  LoadLedger(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new Refusal(
          "--ledger must name a folder, and %s is none; before the first load, make it with mkdir"
              .formatted(folder));
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, PREFIX + "*")) {
      files.forEach(found::add);
    }
    this.folder = folder;
    entry = folder.resolve(PREFIX + UUID.randomUUID());
    draft = Path.of(entry + DRAFT);
    out = beginDraft();
  }

  private DataOutputStream beginDraft() throws IOException {
    Files.createFile(draft, OwnerOnly.FILE);
    var file =
        new DataOutputStream(
            new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(draft))));
    file.writeInt(FORMAT.version());
    return file;
  }

  /** Those of earlier loads. A load that left only a draft sent nothing. */
  List<Path> entries() {
    return found.stream().filter(file -> !file.toString().endsWith(DRAFT)).sorted().toList();
  }

  static Summary read(Path entry, Visitor visitor) throws IOException, InterruptedException {
    try (InputStream file = Files.newInputStream(entry);
        var in = new DataInputStream(new BufferedInputStream(new GZIPInputStream(file)))) {
      int version = in.readInt();
      if (version != FORMAT.version()) {
        throw new Refusal(entry + ": " + FORMAT.refusal(version).getMessage());
      }
      for (String id = in.readUTF(); !id.isEmpty(); id = in.readUTF()) {
        visitor.id(id);
      }
      var mark = Ending.Mark.valueOf(in.readUTF());
      boolean hasMembers = in.readUTF().equals(MEMBERS);
      long era = in.readLong();
      for (String id = in.readUTF(); !id.isEmpty(); id = in.readUTF()) {
        visitor.withdrawal(id, in.readLong(), era);
      }
      boolean hasDropped = in.readBoolean();
      if (in.read() >= 0) {
        throw new ZipException("more follows the end");
      }
      return new Summary(mark, hasMembers, era, hasDropped);
    } catch (EOFException | ZipException | UTFDataFormatException | IllegalArgumentException _) {
      throw new Refusal(
          entry + " is damaged; delete it, and load the last good export again, whose ids it had");
    }
  }

  void add(String id) throws IOException {
    out.writeUTF(id);
  }

  /** After this, the ids outlast a power cut. */
  void commit(Ending.Mark mark, boolean hasMembers) throws IOException {
    endIds(out, mark, hasMembers, NO_ERA);
    end(out, false);
  }

  private static void endIds(DataOutputStream file, Ending.Mark mark, boolean hasMembers, long era)
      throws IOException {
    file.writeUTF("");
    file.writeUTF(mark.name());
    file.writeUTF(hasMembers ? MEMBERS : "UNKNOWN");
    file.writeLong(era);
  }

  private void end(DataOutputStream file, boolean hasDropped) throws IOException {
    file.writeUTF("");
    file.writeBoolean(hasDropped);
    file.close();
    Durably.sync(draft);
    Files.move(draft, entry, ATOMIC_MOVE);
    Durably.sync(folder);
  }

  /** Any thread may call. */
  synchronized void addWithdrawal(String id, long position) {
    withdrawn.put(id, position);
  }

  /** For a load that has withdrawn all that only they have, or that has come back by this era. */
  synchronized void replaceEarlierLoads(long era, Export today, long mostWithdrawals)
      throws IOException, InterruptedException {
    try (DataOutputStream file = beginDraft()) {
      var copy = new Copy(file, today, mostWithdrawals);
      Visitor ids =
          new Visitor() {
            @Override
            public void id(String id) throws IOException {
              file.writeUTF(id);
            }
          };
      Summary own = read(entry, ids);
      endIds(file, own.mark(), own.hasMembers(), era);
      for (Map.Entry<String, Long> each : withdrawn.entrySet()) {
        copy.write(each.getKey(), each.getValue());
      }
      boolean hasDropped = false;
      for (Path earlier : entries()) {
        hasDropped |= read(earlier, copy).hasDropped();
      }
      end(file, hasDropped || copy.room < 0);
    } catch (NoSuchFileException _) {
      // Another load has ended meanwhile. The next deals with whatever is left.
      return;
    } finally {
      Files.deleteIfExists(draft);
    }
    for (Path file : found) {
      Files.deleteIfExists(file);
    }
  }

  /** Copies the withdrawals of the ids that have not been listed again. */
  private final class Copy implements Visitor {
    private final DataOutputStream file;
    private final Export today;
    long room;

    Copy(DataOutputStream file, Export today, long room) {
      this.file = file;
      this.today = today;
      this.room = room;
    }

    @Override
    public void withdrawal(String id, long position, long era) throws IOException {
      if (!withdrawn.containsKey(id) && today.numberOf(id) == Export.ABSENT) {
        write(id, position);
      }
    }

    void write(String id, long position) throws IOException {
      if (room-- > 0) {
        file.writeUTF(id);
        file.writeLong(position);
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (out) {
      Files.deleteIfExists(draft);
    }
  }
}
