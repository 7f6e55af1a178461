package org.nearwatch.raft;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.LogPoint;

/**
 * How a node that has the best log, but cannot start or be elected, passes its last entries on.
 * Nobody votes for a shorter log, since any of those entries may have been acknowledged by a disk
 * that has since forgotten it. The borrower's log becomes a copy of the lender's, so it can stand
 * in its place.
 *
 * <pre>
 *   request   where the borrower's log ends
 *   answer    the next entries, as Ratis encodes them; none if the lender is about to start
 * </pre>
 */
final class Loans {
  private static final Format SERVICE = new Format("log-entries", 1);

  private Loans() {}

  static void serve(Network network, BiConsumer<LogPoint, Consumer<List<LogEntryProto>>> lender) {
    network.serve(
        SERVICE,
        _ ->
            (link, in) ->
                lender.accept(
                    LogPoint.read(in),
                    entries -> {
                      WireWriter out = new WireWriter();
                      out.list(entries, (entry, _) -> out.bytes(entry.toByteArray()));
                      link.send(out);
                    }));
  }

  /** {@code done} gets no entries if the lender gives none, or is lost. */
  static void borrow(
      Network network, Address lender, LogPoint end, Consumer<List<LogEntryProto>> done) {
    var _ =
        network.connect(
            lender,
            SERVICE,
            new LinkHandler() {
              @Override
              public void onOpen(Link link) {
                WireWriter out = new WireWriter();
                end.write(out);
                link.send(out);
              }

              @Override
              public void onMessage(Link link, WireReader in) {
                List<LogEntryProto> entries = in.list(Loans::readEntry);
                link.close();
                done.accept(entries);
              }

              @Override
              public void onClosed(Link link) {
                done.accept(List.of());
              }
            });
  }

  private static LogEntryProto readEntry(WireReader in) {
    try {
      return LogEntryProto.parseFrom(in.bytes());
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("an entry cannot be read: " + e.getMessage());
    }
  }
}
