package org.nearwatch.matcher.transfer;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.matcher.disk.CopySnapshot;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.replica.Lender;
import org.nearwatch.replica.Message;

/** Answers other matchers. It sends a few snapshots at a time, and tells the rest to come later. */
public final class TransferServer {
  /** The matcher's copies, as its peers may see them. */
  public interface Source extends Lender.Holdings {
    /** The present state of a live copy, or null if there is none at or past the position. */
    @Nullable CopySnapshot snapshot(int group, long leastPosition);

    /** Reads the checkpoint of a group at a position, and gives null if it cannot. */
    void remnant(int group, long position, Consumer<@Nullable CopySnapshot> done);

    /**
     * Reads bodies that a snapshot names, from other nodes if need be. Null is one not to be had.
     */
    void fetch(int group, long[] positions, Consumer<byte[] @Nullable []> done);

    /** Whether this disk is known to be of the log's history, so that its bodies may be lent. */
    boolean isVouchedFor();
  }

  private final Env env;
  private final Storage storage;
  private final Source source;
  private final Lender.Slots slots = new Lender.Slots();

  public TransferServer(Env env, Storage storage, Source source) {
    this.env = env;
    this.storage = storage;
    this.source = source;
    env.network().serve(Message.SERVICE, _ -> new Caller());
  }

  private final class Caller extends Lender {
    private boolean lending;

    Caller() {
      super(slots, source);
    }

    @Override
    protected @Nullable Upload upload(Link link, int group, long leastPosition) {
      CopySnapshot snapshot = source.snapshot(group, leastPosition);
      return snapshot == null ? null : export(link, snapshot);
    }

    @Override
    protected void onOther(Message kind, Link link, WireReader in) {
      if (kind == Message.REMNANT) {
        onRemnant(link, in.varint(), in.varlong());
      } else if (!lending && kind == Message.BORROW) {
        onBorrow(link, in);
      } else {
        super.onOther(kind, link, in);
      }
    }

    private void onRemnant(Link link, int group, long position) {
      if (!takeSlot()) {
        link.send(Message.LATER.start());
        return;
      }
      source.remnant(
          group,
          position,
          snapshot -> {
            if (snapshot == null) {
              link.send(Message.ABSENT.start());
            } else if (hasSlot()) {
              begin(export(link, snapshot));
            }
          });
    }

    private Upload export(Link link, CopySnapshot snapshot) {
      return new SnapshotExport(
          env.loop(),
          link,
          storage,
          snapshot,
          (positions, done) -> source.fetch(snapshot.group(), positions, done));
    }

    private void onBorrow(Link link, WireReader in) {
      long[] positions = new long[in.count(1)];
      if (positions.length > Message.SINGLE_BODIES) {
        throw new MalformedException("too many bodies are asked for at once");
      }
      Arrays.setAll(positions, _ -> in.varlong());
      lending = true;
      if (source.isVouchedFor()) {
        storage.bodies().fetch(positions, records -> lend(link, records));
      } else {
        // An answer would say that it has none of them.
        link.close();
      }
    }

    private void lend(Link link, byte[] @Nullable [] records) {
      lending = false;
      WireWriter answer = Message.LENT.start().i64(storage.provenance().vouched().last());
      for (byte[] record : records) {
        answer.bytes(record == null ? new byte[0] : record);
      }
      link.send(answer);
    }
  }
}
