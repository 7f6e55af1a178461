package org.nearwatch.matcher.transfer;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.matcher.disk.BodyStore;
import org.nearwatch.matcher.disk.CopySnapshot;
import org.nearwatch.matcher.disk.FeedMark;
import org.nearwatch.matcher.disk.PositionList;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.replica.ChunkSender;
import org.nearwatch.replica.Lender;
import org.nearwatch.replica.Message;

/** Sends one snapshot, a chunk for each credit. It writes nothing, so it works on a full disk. */
final class SnapshotExport implements Lender.Upload {
  private final Link link;
  private final ChunkSender chunks;
  private final BodyStore bodies;

  /** The slow way to bodies that cannot be read in bulk. */
  private final BiConsumer<long[], Consumer<byte[] @Nullable []>> fetch;

  /** Null until they are sorted. */
  private long @Nullable [] positions;

  private int bodiesSent;
  private boolean reading;
  private boolean over;

  SnapshotExport(
      Loop loop,
      Link link,
      Storage storage,
      CopySnapshot snapshot,
      BiConsumer<long[], Consumer<byte[] @Nullable []>> fetch) {
    this.link = link;
    bodies = storage.bodies();
    chunks = new ChunkSender(link, snapshot.state(), snapshot.length());
    this.fetch = fetch;
    bodies.seal();
    WireWriter begin = Message.BEGIN.start().varint(snapshot.position()).varint(snapshot.length());
    link.send(
        FeedMark.Point.writeIfKnown(snapshot.point(), begin)
            .i64(storage.stretchEnds().lastRunAt(snapshot.point())));
    loop.offloadChore(
        () -> PositionList.of(snapshot.bodies()).toArray(),
        sorted -> {
          positions = sorted;
          send();
        },
        e -> {
          throw new UncheckedIOException(e);
        });
    send();
  }

  @Override
  public void onCredit() {
    chunks.onCredit();
    send();
  }

  @Override
  public void cancel() {
    over = true;
  }

  private void send() {

    long[] sorted = positions;
    if (over || !chunks.sendState() || reading || sorted == null) {
      return;
    }
    if (bodiesSent == sorted.length) {
      over = true;
      link.send(Message.END.start());
    } else {
      reading = true;
      bodies.readInBulk(sorted, bodiesSent, Message.CHUNK_BYTES, read -> onRead(sorted, read));
    }
  }

  private void onRead(long[] sorted, List<byte[]> records) {
    if (over) {
      return;
    }
    if (records.isEmpty()) {
      int to = Math.min(sorted.length, bodiesSent + Message.SINGLE_BODIES);
      fetch.accept(
          Arrays.copyOfRange(sorted, bodiesSent, to),
          found ->
              onRead(
                  sorted,
                  Arrays.stream(found).map(each -> each == null ? new byte[0] : each).toList()));
      return;
    }
    reading = false;
    WireWriter chunk = Message.BODIES.start();
    for (byte[] record : records) {
      chunk.varint(sorted[bodiesSent++]).bytes(record);
    }
    chunks.send(chunk);
    send();
  }
}
