package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.FileAge;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The entries of a {@link SoleConsensus}, on its disk. Every call blocks, and they are made one at
 * a time.
 *
 * <pre>
 *   entries-INDEX  frames, from that entry on
 *   frame          length:4, the body's checksum:4, a checksum of those and the frame's offset:4, body
 *   body           format, then a list of: term, index, entry
 *   synced-INDEX   empty; the entries through that one were synced
 *   dropped-entries-INDEX  a file that an operator has given up, until it must be erased
 * </pre>
 */
final class EntryFiles {
  /*
   * A frame is synced before the next is begun, and a file is never appended to after a restart or
   * a failure. So a power cut can tear only a file's last frame, which nobody has heard of. Reading
   * steps over whatever is unsound or unreadable. Damage to an entry that counts shows as a gap
   * before the next, or before the mark. That is renamed and synced after each frame, and before
   * anybody hears of it. One sync for both would not tell a damaged frame from a torn one.
   *
   * A file counts only up to the first entry of the next. Anything beyond was never acknowledged.
   */

  static final String PREFIX = "entries-";

  private static final String MARK = "synced-";
  private static final String DROPPED = "dropped-";
  private static final Format FORMAT = new Format("sole-entries", 1);
  private static final int HEAD_BYTES = 12;

  /** A start reads each whole. */
  private static final long FILE_BYTES = 8 << 20;

  record Kept(LogPoint point, byte[] entry) {}

  private final Disk disk;

  /** The last entry of each file, by its first. */
  private final NavigableMap<Long, Long> files = new TreeMap<>();

  private @Nullable DiskFile open;
  private @Nullable String mark;

  EntryFiles(Disk disk) {
    this.disk = disk;
  }

  /** The entry that each file begins with, in order. */
  List<Long> starts() throws IOException {
    return numbered(PREFIX);
  }

  /** An entry that is known to have been durable, or -1. */
  long readMark() throws IOException {
    long synced = -1;
    for (long each : numbered(MARK)) {
      deleteMark();
      mark = name(MARK, each);
      synced = each;
    }
    return synced;
  }

  private void deleteMark() throws IOException {
    if (mark != null) {
      disk.delete(mark);
      mark = null;
    }
  }

  private void moveMark(long index) throws IOException {
    String old = mark;
    // After a failure it is made anew.
    mark = null;
    if (old == null) {
      disk.open(name(MARK, index)).close();
    } else {
      disk.rename(old, name(MARK, index));
    }
    mark = name(MARK, index);
    disk.syncNames();
  }

  private List<Long> numbered(String prefix) throws IOException {
    return disk.list().stream()
        .filter(name -> name.matches(prefix + "\\d{19}"))
        .map(name -> Long.parseLong(name.substring(prefix.length())))
        .toList();
  }

  /** The sound entries past an index. A crash may have left some unsynced, so it syncs them. */
  List<Kept> readAfter(long index) throws IOException {
    List<Kept> found = new ArrayList<>();
    List<Long> starts = starts();
    for (int i = 0; i < starts.size(); i++) {
      long start = starts.get(i);
      long through = i + 1 < starts.size() ? starts.get(i + 1) - 1 : Long.MAX_VALUE;
      files.put(start, through <= index ? through : start - 1);
      for (Kept each : through <= index ? List.<Kept>of() : entriesIn(read(name(start)))) {
        if (each.point().index() <= through) {
          files.put(start, each.point().index());
          if (each.point().index() > index) {
            found.add(each);
          }
        }
      }
    }
    disk.syncNames();
    return found;
  }

  private byte[] read(String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      file.sync();
      return file.readOrZeros(0, Math.toIntExact(file.size()));
    } catch (IOException e) {
      throw new IOException(name + ": " + e.getMessage(), e);
    }
  }

  /** The file that should have this entry. */
  String nameOfFileWith(long index) {
    Long start = files.floorKey(index);
    return name(start == null ? index : start);
  }

  private static List<Kept> entriesIn(byte[] file) {
    List<Kept> entries = new ArrayList<>();
    for (long next = 0; next + HEAD_BYTES <= file.length; ) {
      int at = (int) next;
      int length = Bytes.getInt(file, at);
      if (length <= 0 || Bytes.getInt(file, at + 8) != headChecksum(file, at, at)) {
        next++;
        continue;
      }
      next += HEAD_BYTES + (long) length;
      if (next <= file.length
          && Bytes.getInt(file, at + 4) == Bytes.checksum(file, at + HEAD_BYTES, length)) {
        WireReader body = new WireReader(file, at + HEAD_BYTES, length);
        FORMAT.expect(body);
        entries.addAll(body.list(in -> new Kept(LogPoint.read(in), in.bytes())));
      }
    }
    return entries;
  }

  private static int headChecksum(byte[] data, int at, long offset) {
    return Bytes.checksum(data, at, 8) ^ (int) offset;
  }

  /** Begins the file for the entries from this one on, of which none may have been kept yet. */
  DiskFile begin(long index) throws IOException {
    closeFile();
    DiskFile file = disk.open(name(index));
    files.put(index, index - 1);
    try {
      file.truncate(0);
      disk.syncNames();
    } catch (IOException e) {
      file.close();
      throw e;
    }
    open = file;
    return file;
  }

  /** Makes entries durable. After a failure, give the same ones again, with any that follow. */
  void append(List<Kept> entries) throws IOException {
    DiskFile file = open;
    if (file == null || file.size() >= FILE_BYTES) {
      file = begin(entries.getFirst().point().index());
    }
    WireWriter frame = new WireWriter();
    frame.reserve(HEAD_BYTES);
    FORMAT
        .write(frame)
        .list(
            entries,
            (each, out) -> {
              each.point().write(out);
              out.bytes(each.entry());
            });
    byte[] data = frame.array();
    int length = frame.size() - HEAD_BYTES;
    Bytes.setInt(data, 0, length);
    Bytes.setInt(data, 4, Bytes.checksum(data, HEAD_BYTES, length));
    Bytes.setInt(data, 8, headChecksum(data, 0, file.size()));
    try {
      file.append(data, 0, frame.size());
      file.sync();
      moveMark(entries.getLast().point().index());
    } catch (IOException e) {
      closeFile();
      throw e;
    }
    files.put(files.lastKey(), entries.getLast().point().index());
  }

  /**
   * Deletes the files that have nothing past an index, and ends one that has something before it,
   * so that its turn comes too. One file always stays: it tells this log from a restored one.
   *
   * @param next the first entry that has not been appended
   */
  void dropThrough(long index, long next) throws IOException {
    long newest = files.lastKey();
    if (newest <= index && files.getOrDefault(newest, newest) >= newest) {
      var _ = begin(next);
    }
    while (files.size() > 1 && files.firstEntry().getValue() <= index) {
      disk.delete(name(files.firstKey()));
      files.pollFirstEntry();
    }
  }

  /**
   * Gives up the entries from this one on, and begins again at it. The replica must be durable up
   * to it. A file that may have any is kept under another name, since the damage may pass.
   *
   * @param reached the last entry that is known to have been written
   */
  void startOver(long next, long reached) throws IOException {
    if (reached >= next) {
      Long first = files.floorKey(next);
      var dropped = files.tailMap(first == null ? next : first, true);
      for (long start : dropped.keySet()) {
        disk.rename(name(start), DROPPED + name(start));
      }
      dropped.clear();
    }
    deleteMark();
    var _ = begin(next);
  }

  /** Makes the files that were given up so much older, and deletes them at an age. */
  static void ageDropped(Disk disk, long millis, long mostMillis) throws IOException {
    List<String> dropped =
        disk.list().stream().filter(name -> name.startsWith(DROPPED + PREFIX)).toList();
    if (!dropped.isEmpty() && FileAge.add(disk, DROPPED, millis) >= mostMillis) {
      for (String name : dropped) {
        disk.delete(name);
      }
      FileAge.forget(disk, DROPPED);
    }
  }

  private void closeFile() throws IOException {
    DiskFile file = open;
    open = null;
    if (file != null) {
      file.close();
    }
  }

  private static String name(long index) {
    return name(PREFIX, index);
  }

  private static String name(String prefix, long index) {
    return String.format(Locale.ROOT, "%s%019d", prefix, index);
  }
}
