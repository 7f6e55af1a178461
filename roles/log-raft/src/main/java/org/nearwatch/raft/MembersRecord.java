package org.nearwatch.raft;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The last configuration entry that was applied. Ratis's file of it has no checksum, so a copy with
 * one is kept beside it, from which that file is written again at each start. Every call blocks,
 * and the caller syncs the folder.
 */
final class MembersRecord {
  private static final Format FORMAT = new Format("raft-members", 1);

  private final Path plain;
  private final Path sealed;

  MembersRecord(Path folder) {
    plain = folder.resolve("raft-meta.conf");
    sealed = folder.resolve("members");
  }

  /** What Ratis's own file says, or null if there is none. */
  @Nullable LogEntryProto readPlain() throws IOException {
    return Files.exists(plain) ? LogEntryProto.parseFrom(Files.readAllBytes(plain)) : null;
  }

  /** What the copy says, or null if it is missing, damaged or unreadable. */
  @Nullable LogEntryProto readSealed() {
    try {
      byte[] data = Files.readAllBytes(sealed);
      int length = data.length - Integer.BYTES;
      if (length < 0 || Bytes.checksum(data, 0, length) != Bytes.getInt(data, length)) {
        return null;
      }
      WireReader in = new WireReader(data, 0, length);
      FORMAT.expect(in);
      return LogEntryProto.parseFrom(in.bytes());
    } catch (IOException e) {
      return null;
    }
  }

  /** Whether Ratis's own file can be read, and says this. */
  boolean plainSays(LogEntryProto entry) {
    try {
      return entry.equals(readPlain());
    } catch (IOException e) {
      return false;
    }
  }

  void seal(LogEntryProto entry) throws IOException {
    WireWriter out = FORMAT.write(new WireWriter()).bytes(entry.toByteArray());
    replace(sealed, out.i32(Bytes.checksum(out.array(), 0, out.size())).toBytes());
  }

  /** Writes both files. Not while Ratis runs. */
  void renew(LogEntryProto entry) throws IOException {
    seal(entry);
    replace(plain, entry.toByteArray());
  }

  private static void replace(Path file, byte[] data) throws IOException {
    try (OutputStream out = new AtomicFileOutputStream(file.toFile())) {
      out.write(data);
    }
  }
}
