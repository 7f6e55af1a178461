package org.nearwatch.raft;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.log.Entry;

/**
 * Large entries cross the network, and lie in the Raft log, as Zstandard frames of about half their
 * size. The leader sends each to every follower, so its link is the first limit on the rate of
 * writes. A plain entry begins with the name of its format, and so never looks like a frame. Any
 * thread may call. See journal/log-roofline.md.
 */
final class Packing {
  /**
   * A tick this large is 20 MB a second. Below that no link is short of room, and packing takes
   * more processor time than the bytes would.
   */
  static final int LEAST_BYTES = 400_000;

  /** It nearly halves an entry at 250 MB a second, which one thread needs to keep up. */
  private static final int LEVEL = 1;

  private static final int FRAME_MAGIC = 0xFD2FB528;

  private static final class Packed implements Message {
    private final ByteString stored;
    final byte[] plain;

    Packed(ByteString stored, byte[] plain) {
      this.stored = stored;
      this.plain = plain;
    }

    @Override
    public ByteString getContent() {
      return stored;
    }
  }

  private Packing() {}

  /**
   * Call it at the start: a machine that cannot run the library must not find out under load.
   *
   * @param folder holds the library for a moment; unlike the system's, it is known to have room
   */
  static void load(Path folder) throws IOException {
    try {
      Native.load(folder.toFile());
    } catch (LinkageError e) {
      throw new IOException("cannot run Zstandard from " + folder + "; is it mounted noexec?", e);
    }
  }

  static byte[] pack(byte[] entry) {
    return entry.length < LEAST_BYTES ? entry : Zstd.compress(entry, LEVEL);
  }

  /** What a leader gives Ratis. It keeps a packed entry's bytes, for {@link #entryOf}. */
  static Message proposal(byte[] entry) {
    ByteString stored = UnsafeByteOperations.unsafeWrap(pack(entry));
    return entry.length < LEAST_BYTES ? Message.valueOf(stored) : new Packed(stored, entry);
  }

  /** The followers hear of a commit only after this, so all would wait for the leader to unpack. */
  static byte[] entryOf(TransactionContext committed) {
    RaftClientRequest request = committed.getClientRequest();
    return request != null && request.getMessage() instanceof Packed own
        ? own.plain
        : entryOf(committed.getLogEntry());
  }

  static byte[] entryOf(LogEntryProto stored) {
    return unpack(stored.getStateMachineLogEntry().getLogData().toByteArray());
  }

  /** It needs no library, which a full disk has no room for. Only writes make an entry large. */
  static boolean hasWrites(byte[] stored) {
    return isPacked(stored) || Entry.hasWrites(stored);
  }

  private static boolean isPacked(byte[] stored) {
    return stored.length > Integer.BYTES && Bytes.getInt(stored, 0) == FRAME_MAGIC;
  }

  static byte[] unpack(byte[] stored) {
    return isPacked(stored)
        ? Zstd.decompress(stored, Math.toIntExact(Zstd.getFrameContentSize(stored)))
        : stored;
  }
}
