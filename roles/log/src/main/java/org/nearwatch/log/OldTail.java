package org.nearwatch.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The writes that release 0.1.0 took after its last checkpoint. They have been answered, but their
 * entries name no retry window, and that release stored its setting nowhere.
 *
 * <p>A window decides only what becomes of a write whose key came before, and all keys that 0.1.0
 * remembered are in its files. So if no key of these writes is there or comes twice, every window
 * replays them as they were answered. Otherwise only 0.1.0 knows how, and the folder is refused.
 */
public final class OldTail {
  private static final byte[] FIRST_FORMAT =
      new Format(Entry.FORMAT.name(), 1).write(new WireWriter()).toBytes();

  /** A row of that release's files of keys, which begins with the key. */
  private static final int ROW_BYTES = 22;

  /** What the consensus has on the same disk. */
  public interface Entries {
    /** Reads all that follow an index, committed or not. */
    List<byte[]> after(long index) throws IOException;
  }

  private OldTail() {}

  /**
   * Call it before anything changes a log node's folder. It only reads, and blocks.
   *
   * @throws IOException if the folder must go back to 0.1.0 first
   */
  public static void requireReplayable(Disk disk, Entries entries) throws IOException {
    LogCheckpoint checkpoint;
    try {
      checkpoint = LogCheckpoint.readOwn(disk);
    } catch (Ledger.FlawedException e) {
      // Its state will come from the other nodes.
      return;
    }
    if (checkpoint.version() > 1) {
      return;
    }
    LongArrayList keys = new LongArrayList();
    for (byte[] entry :
        entries.after(checkpoint.readState(Settings.DEFAULTS, 0).applied().index())) {
      addKeys(entry, keys);
    }
    LongSet distinct = new LongOpenHashSet(keys);
    if (distinct.size() < keys.size()
        || (!keys.isEmpty() && mayHaveAny(disk, checkpoint, distinct))) {
      throw new IOException(
          "release 0.1.0 was stopped on this folder just after a write that may be a retry, and"
              + " only it knows what it made of that. Nothing has been changed. Start the cluster"
              + " under 0.1.0 with its old settings, stop all writers, wait 15 s once it is"
              + " healthy, stop it, and upgrade again. If the other log nodes have served under"
              + " this release, start this one on an empty folder instead");
    }
  }

  private static void addKeys(byte[] entry, LongArrayList keys) {
    if (!Arrays.equals(FIRST_FORMAT, Arrays.copyOf(entry, FIRST_FORMAT.length))) {
      return;
    }
    WireReader in = new WireReader(entry);
    in.skip(FIRST_FORMAT.length + Long.BYTES);
    in.varlong();
    while (in.hasMore()) {
      Entry.Item item = in.oneOf(Entry.Item.values());
      if (item == Entry.Item.SEAL_KEY) {
        in.skip(in.varint());
      }
      for (int left = item == Entry.Item.WRITES ? in.varint() : 0; left > 0; left--) {
        keys.add(in.i64());
        in.skip(Long.BYTES);
        in.skip(in.varint());
      }
    }
  }

  /** A lost or damaged file may have had any key. */
  private static boolean mayHaveAny(Disk disk, LogCheckpoint checkpoint, LongSet keys)
      throws IOException {
    LongSet unmet = new LongOpenHashSet(keys);
    for (LogCheckpoint.Listed listed : checkpoint.filesOf(LogCheckpoint.KEYS)) {
      if (!disk.list().contains(listed.name())) {
        return true;
      }
      FrameSegment segment = new FrameSegment(disk, listed.name());
      try {
        segment.load(
            listed.length(),
            (_, _, rows) -> {
              while (rows.hasMore()) {
                unmet.remove(Bytes.getLong(rows.array(), rows.skip(ROW_BYTES)));
              }
            });
      } finally {
        segment.close();
      }
      if (segment.length() < listed.length()) {
        return true;
      }
    }
    return unmet.size() < keys.size();
  }
}
