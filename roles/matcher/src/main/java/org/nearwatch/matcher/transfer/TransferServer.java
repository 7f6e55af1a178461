package org.nearwatch.matcher.transfer;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.matcher.store.BodyStore;
import org.nearwatch.matcher.store.Snapshot;

/** Answers other matchers. It sends a few snapshots at a time, and tells the rest to come later. */
public final class TransferServer {
  /** Each holds a whole snapshot in the heap, and takes time from the feed. */
  private static final int MAX_EXPORTS = 3;

  /** The matcher's copies, as its peers may see them. */
  public interface Source {
    /** Whether there is state here that is, or may soon become, a copy of the group. */
    boolean mayHave(int group);

    /** The present state of a live copy, or null if there is none at or past the position. */
    @Nullable Snapshot snapshot(int group, long leastPosition);

    /** Reads the checkpoint of a group at a position, and gives null if it cannot. */
    void remnant(int group, long position, Consumer<@Nullable Snapshot> done);

    /**
     * Reads bodies that a snapshot names, from other nodes if need be. Null is one not to be had.
     */
    void fetch(int group, long[] positions, Consumer<byte[] @Nullable []> done);

    /** Whether this disk is known to be of the log's history, so that its bodies may be lent. */
    boolean isVouchedFor();

    /** Hears that a matcher has a spare copy, and says whether it may drop it. */
    boolean onOffer(int group, NodeSpec from, long planVersion);
  }

  private final Env env;
  private final BodyStore bodies;
  private final Source source;
  private int exports;

  public TransferServer(Env env, BodyStore bodies, Source source) {
    this.env = env;
    this.bodies = bodies;
    this.source = source;
    env.network().serve(Message.SERVICE, _ -> new Caller());
  }

  private final class Caller implements LinkHandler {
    private @Nullable Export export;
    private boolean lending;

    /** It counts among the exports, from before a remnant has been read. */
    private boolean exporting;

    @Override
    public void onMessage(Link link, WireReader in) {
      Message kind = Message.read(in);
      if (export != null && kind == Message.MORE) {
        export.onCredit();
      } else if (!exporting && kind == Message.REMNANT) {
        onRemnant(link, in.varint(), in.varlong());
      } else if (!exporting && kind == Message.FETCH) {
        onFetch(link, in.varint(), in.varlong());
      } else if (!exporting && kind == Message.OFFER) {
        onOffer(link, NodeSpec.read(in), in.varlong(), in.list(WireReader::varint));
      } else if (!exporting && !lending && kind == Message.BORROW) {
        onBorrow(link, in);
      } else {
        throw new MalformedException(kind + " is out of turn");
      }
    }

    private void onFetch(Link link, int group, long leastPosition) {
      Snapshot snapshot = exports < MAX_EXPORTS ? source.snapshot(group, leastPosition) : null;
      if (snapshot == null) {
        link.send((source.mayHave(group) ? Message.LATER : Message.ABSENT).start());
        return;
      }
      exports++;
      exporting = true;
      send(link, snapshot);
    }

    private void onRemnant(Link link, int group, long position) {
      if (exports >= MAX_EXPORTS) {
        link.send(Message.LATER.start());
        return;
      }
      exports++;
      exporting = true;
      source.remnant(
          group,
          position,
          snapshot -> {
            if (snapshot == null) {
              link.send(Message.ABSENT.start());
            } else if (exporting) {
              send(link, snapshot);
            }
          });
    }

    private void send(Link link, Snapshot snapshot) {
      export =
          new Export(
              env.loop(),
              link,
              bodies,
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
        bodies.fetch(positions, records -> lend(link, records));
      } else {
        // An answer would say that it has none of them.
        link.close();
      }
    }

    private void lend(Link link, byte[] @Nullable [] records) {
      lending = false;
      WireWriter answer = Message.LENT.start();
      for (byte[] record : records) {
        answer.bytes(record == null ? new byte[0] : record);
      }
      link.send(answer);
    }

    private void onOffer(Link link, NodeSpec from, long planVersion, List<Integer> groups) {
      List<Integer> safe =
          groups.stream().filter(group -> source.onOffer(group, from, planVersion)).toList();
      WireWriter answer = Message.SAFE.start();
      link.send(answer.list(safe, (group, out) -> out.varint(group)));
    }

    @Override
    public void onClosed(Link link) {
      if (export != null) {
        export.cancel();
        export = null;
      }
      exports -= exporting ? 1 : 0;
      exporting = false;
    }
  }
}
