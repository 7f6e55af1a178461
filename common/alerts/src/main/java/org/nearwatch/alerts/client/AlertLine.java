package org.nearwatch.alerts.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.protocol.AlertPlace;
import org.nearwatch.alerts.protocol.AlertProtocol;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * One stream's alerts from one shard. It keeps its place, and turns to the next copy when its own
 * closes the link or stands still.
 */
final class AlertLine implements LinkHandler {
  /** As long as a watch waits for its copy. It doubles with each copy that gives nothing. */
  private static final long PATIENCE_MILLIS = 600;

  private static final long MOST_PATIENCE_MILLIS = 16 * PATIENCE_MILLIS;

  private final Env env;
  private final AlertStream stream;
  private final int shard;
  private final Part part;
  private final int windowBytes;
  private AlertPlace place;
  private @Nullable Link link;

  /** Every stream begins with the same copy of a shard, so that live readers share its work. */
  private int turn;

  private boolean isAnswered;

  /** What has come and is not yet with the reader, and what the copy may still send. */
  private int heldBytes;

  private int credit;

  /** Of a frame for which the stream still has no room, or 0. */
  private int refusedBytes;

  /** Since when it has been owed something and got nothing, from any copy and from this one. */
  private long owedSinceMillis;

  private long triedSinceMillis;
  private long calledAtMillis = Long.MIN_VALUE / 2;
  private long patienceMillis = PATIENCE_MILLIS;

  AlertLine(Env env, AlertStream stream, AlertProtocol.Order order, int windowBytes) {
    this.env = env;
    this.stream = stream;
    this.windowBytes = windowBytes;
    shard = order.shard();
    part = order.part();
    place = order.after();
    turn = shard;
    owedSinceMillis = env.loop().nowMillis();
  }

  int shard() {
    return shard;
  }

  long complete() {
    return place.complete();
  }

  boolean isAnswered() {
    return isAnswered;
  }

  /** For how long no copy has given it what it is owed. */
  long stalledMillis() {
    return env.loop().nowMillis() - owedSinceMillis;
  }

  boolean waitsForReader() {
    return refusedBytes > 0 || (credit <= 0 && heldBytes > windowBytes / 2);
  }

  void review(Plan plan, long feedEnd) {
    long now = env.loop().nowMillis();
    refusedBytes = stream.hasRoomFor(refusedBytes) ? 0 : refusedBytes;
    if (isAnswered && (complete() >= feedEnd || waitsForReader())) {
      owedSinceMillis = now;
      triedSinceMillis = now;
    } else if (link != null && now - triedSinceMillis >= patienceMillis) {
      patienceMillis = Math.min(2 * patienceMillis, MOST_PATIENCE_MILLIS);
      close();
    }
    List<String> holders = plan.shards().get(shard).stores();
    // The longer no copy has served it, the less often it calls.
    long pauseMillis = Math.min(stalledMillis() / 4, PATIENCE_MILLIS / 2);
    if (link == null
        && refusedBytes == 0
        && !holders.isEmpty()
        && now - calledAtMillis >= pauseMillis) {
      calledAtMillis = now;
      Address store = plan.nodes(holders).get(Math.floorMod(turn++, holders.size())).address();
      link = env.network().connect(store, AlertProtocol.SERVICE, this);
      triedSinceMillis = now;
    }
  }

  void close() {
    if (link != null) {
      link.close();
    }
    link = null;
    credit = 0;
  }

  @Override
  public void onOpen(Link opened) {
    opened.send(new AlertProtocol.Order(shard, place, part).write());
    grant();
  }

  private void grant() {
    int more = windowBytes - heldBytes - credit;
    if (link != null && link.isOpen() && more >= windowBytes / 4) {
      link.send(new WireWriter().varint(more));
      credit += more;
    }
  }

  @Override
  public void onMessage(Link from, WireReader in) {
    int bytes = in.remaining();
    if (in.oneOf(AlertProtocol.Kind.values()) == AlertProtocol.Kind.GONE) {
      close();
      stream.endIfTrimmedPast(complete());
      return;
    }
    AlertPlace through = AlertPlace.read(in);
    if (in.hasMore() && !stream.hasRoomFor(bytes)) {
      // Each line may overshoot its credit by a long post. It asks the same copy again later.
      close();
      turn--;
      refusedBytes = bytes;
      return;
    }
    if (through.compareTo(place) > 0) {
      owedSinceMillis = env.loop().nowMillis();
      triedSinceMillis = owedSinceMillis;
      patienceMillis = PATIENCE_MILLIS;
    }
    place = through;
    isAnswered = true;
    credit -= bytes;
    heldBytes += bytes;
    stream.take(
        in,
        () -> {
          heldBytes -= bytes;
          grant();
        });
  }

  @Override
  public void onClosed(Link closed) {
    link = null;
    credit = 0;
  }
}
