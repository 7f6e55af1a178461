package org.nearwatch.core.cluster;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rank of a node that has taken its name over. Log nodes forget it when they restart, and the
 * process that was replaced may still wake. No node fails for the want of this file.
 *
 * <pre>
 *   format, name, address, value, CRC-32C
 * </pre>
 */
final class RankFile {
  private static final Logger LOG = LoggerFactory.getLogger(RankFile.class);
  private static final String FILE = "name-rank";
  private static final Format FORMAT = new Format("name-rank", 1);

  private RankFile() {}

  /** Gives null unless this node, at this address, has a sound one. */
  static void read(Env env, NodeSpec self, Consumer<@Nullable NameRank> done) {
    env.loop()
        .offload(
            () -> env.disk().list().contains(FILE) ? env.disk().readAll(FILE) : new byte[0],
            data -> done.accept(decode(data, self)),
            _ -> done.accept(null));
  }

  static void write(Env env, NodeSpec self, NameRank rank) {
    WireWriter out = FORMAT.write(new WireWriter()).string(self.name());
    self.address().write(out);
    out.varint(rank.value());
    out.i32(Bytes.checksum(out.array(), 0, out.size()));
    env.loop()
        .offload(
            () -> {
              env.disk().writeAtomically(FILE, out.array(), out.size());
              return FILE;
            },
            _ -> {},
            e -> LOG.warn("cannot write {}: {}", FILE, e.toString()));
  }

  private static @Nullable NameRank decode(byte[] data, NodeSpec self) {
    int length = data.length - Integer.BYTES;
    if (length <= 0 || Bytes.checksum(data, 0, length) != Bytes.getInt(data, length)) {
      return null;
    }
    WireReader in = new WireReader(data, 0, length);
    FORMAT.expect(in);
    return in.string().equals(self.name()) && Address.read(in).equals(self.address())
        ? new NameRank(in.varlong(), self.address(), 0)
        : null;
  }
}
