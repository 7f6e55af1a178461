package org.nearwatch.log;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.slf4j.LoggerFactory;

/**
 * A log node's state after one entry: the state machine's bytes, and which segments, at what
 * lengths, go with them. It is the same on disk and on the way to another node.
 */
record LogCheckpoint(int version, List<Listed> files, byte[] state) {
  static final String FILE = "feed.checkpoint";
  static final String TICKS = "ticks-";
  static final String KEYS = "keys-";

  /** In version 1, the state has no rules and no checksums. Before 3, no retry key has a digest. */
  private static final Format FORMAT = new Format("feed-checkpoint", 3);

  private static final Pattern SEGMENT = Pattern.compile("(" + TICKS + "|" + KEYS + ")\\d{16}");

  /** Far past any segment, which closes with the frame that takes it over 32 MiB. */
  private static final long LONGEST_BYTES = 128 << 20;

  record Listed(String name, long length) {
    /** The position or the ordinal after which the segment begins. */
    long start() {
      return startOf(name);
    }
  }

  LogCheckpoint(List<Listed> files, byte[] state) {
    this(FORMAT.version(), files, state);
  }

  /** The state machine, without its retry keys. The settings count for version 1 only. */
  FeedState readState(Settings settings, long salt) {
    return FeedState.read(
        new WireReader(state), version == 1 ? Rules.unnamed(settings) : null, salt);
  }

  /** The files of one series. */
  List<Listed> filesOf(String prefix) {
    return files.stream().filter(file -> file.name().startsWith(prefix)).toList();
  }

  /** The number with which a file's name ends. */
  static long startOf(String name) {
    return Long.parseLong(name.substring(name.lastIndexOf('-') + 1));
  }

  /** A number as part of a name, so that names sort by it. */
  static String digits(long number) {
    String digits = Long.toString(number);
    return "0".repeat(16 - digits.length()) + digits;
  }

  static boolean isSegment(String name) {
    return SEGMENT.matcher(name).matches();
  }

  byte[] encode() {
    WireWriter out = new WireWriter(state.length + 32 * files.size() + 64);
    new Format(FORMAT.name(), version).write(out);
    out.list(files, (file, _) -> out.string(file.name()).varint(file.length())).bytes(state);
    return out.i32(Bytes.checksum(out.array(), 0, out.size())).toBytes();
  }

  /** Whether the disk has one, sound or not. Blocks. */
  static boolean exists(Disk disk) throws IOException {
    List<String> names = disk.list();
    return names.contains(FILE) || names.contains(SecondCopies.CHECKPOINT);
  }

  /** The disk's checkpoint, from its second copy if need be. Blocks. */
  static LogCheckpoint readOwn(Disk disk) throws Ledger.FlawedException {
    try {
      return read(disk, FILE);
    } catch (Ledger.FlawedException first) {
      try {
        LogCheckpoint second = read(disk, SecondCopies.CHECKPOINT);
        LoggerFactory.getLogger(LogCheckpoint.class)
            .warn("{}; going on from its second copy", first.getMessage());
        return second;
      } catch (Ledger.FlawedException _) {
        throw first;
      }
    }
  }

  private static LogCheckpoint read(Disk disk, String name) throws Ledger.FlawedException {
    try {
      List<String> names = disk.list();
      if (!names.contains(name)) {
        throw new NoSuchFileException(name, null, "it is missing");
      }
      return Leftovers.unlist(decode(disk.readAll(name)), names);
    } catch (IOException | MalformedException e) {
      throw new Ledger.FlawedException(name + " is damaged: " + e.getMessage(), List.of());
    }
  }

  /** Whether a file has this checkpoint. Blocks. */
  static boolean isIn(Disk disk, String name, byte[] encoded) {
    try {
      return Arrays.equals(read(disk, name).encode(), encoded);
    } catch (Ledger.FlawedException e) {
      return false;
    }
  }

  /** The state in the disk's checkpoint, if that can be read. Blocks. */
  static @Nullable FeedState ownState(Disk disk) {
    try {
      return readOwn(disk).readState(Settings.DEFAULTS, 0);
    } catch (Ledger.FlawedException | MalformedException e) {
      return null;
    }
  }

  static LogCheckpoint decode(byte[] data) {
    int length = data.length - Integer.BYTES;
    if (length < 0 || Bytes.checksum(data, 0, length) != Bytes.getInt(data, length)) {
      throw new MalformedException("a checkpoint fails its checksum");
    }
    WireReader in = new WireReader(data, 0, length);
    int version = FORMAT.expectSince(1, in);
    List<Listed> files = in.list(_ -> new Listed(in.string(), in.varlong()));
    if (!files.stream()
        .allMatch(
            file ->
                isSegment(file.name()) && file.length() > 0 && file.length() <= LONGEST_BYTES)) {
      throw new MalformedException("a checkpoint lists something that is no segment");
    }
    return new LogCheckpoint(version, files, in.bytes());
  }
}
