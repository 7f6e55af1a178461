package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.nearwatch.alerts.client.AlertClient;
import org.nearwatch.alerts.client.AlertSink;
import org.nearwatch.alerts.client.AlertStream;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tags;
import org.nearwatch.feed.Write;

/** A gateway's end of a {@link Rig}'s alerts. */
final class AlertDesk {
  static final Tags ALERTING = Tags.NONE.with(Tags.Tag.ALERT, new byte[0]);

  record Sent(long post, long search) {}

  /** What the gateway has heard of the log. */
  long trimmed;

  private final Rig rig;
  private final Env gateway;
  private final AlertClient client;

  AlertDesk(Rig rig) {
    this.rig = rig;
    gateway = rig.world.node(new Address("gateway", 1)).boot();
    client = new AlertClient(gateway, new AtomicInteger(), this::horizon, 1 << 30);
    gateway
        .loop()
        .every(
            50,
            () -> {
              client.follow(rig.plan());
              client.feedEnded(rig.committed);
              client.feedTrimmed(trimmed);
            });
  }

  private long horizon() {
    return rig.stores.keySet().stream()
        .filter(store -> rig.machine(store).isRunning())
        .mapToLong(store -> (long) rig.status(store).get(Signal.ALERT_HORIZON))
        .min()
        .orElse(0);
  }

  /** For a word anywhere, with a body of so many bytes. */
  static byte[] search(int latE7, String word, Tags tags, int bodyBytes) {
    byte[] none = {};
    var facts =
        new SubscribeFacts(0, false, Double.POSITIVE_INFINITY, 1, new int[0], none, none, tags);
    return Records.subscribe(latE7, 0, 0, word.getBytes(UTF_8), facts, new byte[bodyBytes]);
  }

  long post(String words) {
    byte[] post = Records.post(0, 0, words.getBytes(UTF_8), new byte[1]);
    return rig.log.append(List.of(new Write(post, null))).getFirst().position();
  }

  Reader readAfter(long position) {
    var reader = new Reader(position);
    reader.open();
    return reader;
  }

  /** One that has come to the feed's end, or has been told that it cannot. */
  Reader readAllAfter(long position) {
    Reader reader = readAfter(position);
    reader.awaitEnd();
    return reader;
  }

  /** It comes back whenever it is refused. */
  final class Reader implements AlertSink {
    final long after;
    final List<Sent> sent = new ArrayList<>();
    long progress;

    /** Of the posts and the data that it has been sent. */
    long bytes;

    /** What it was told to go on from, or 0. */
    long oldest;

    private final List<Runnable> unread = new ArrayList<>();
    private AlertStream stream;
    private boolean isStalled;

    private Reader(long after) {
      this.after = after;
    }

    private void open() {
      gateway.loop().schedule(100, () -> client.open(after, Part.WHOLE, this));
    }

    List<Long> alerted() {
      return sent.stream().map(Sent::search).toList();
    }

    void setStalled(boolean value) {
      isStalled = value;
      if (!isStalled) {
        unread.forEach(gateway.loop()::execute);
        unread.clear();
      }
    }

    void awaitEnd() {
      long end = rig.committed;
      rig.await("the progress", () -> progress >= end || oldest > 0);
    }

    void close() {
      gateway.loop().execute(stream::close);
    }

    @Override
    public void started(AlertStream started) {
      stream = started;
    }

    @Override
    public void alerts(List<AlertFrame.Event> events, Runnable taken) {
      for (AlertFrame.Event event : events) {
        bytes += event.post().length;
        event.alerts().forEach(each -> bytes += each.data().length);
        event.alerts().forEach(each -> sent.add(new Sent(event.position(), each.key().position())));
      }
      unread.add(taken);
      setStalled(isStalled);
    }

    @Override
    public void progress(long position, Runnable taken) {
      progress = position;
      gateway.loop().execute(taken);
    }

    @Override
    public void refused(String reason) {
      open();
    }

    @Override
    public void busy(String reason) {
      throw new AssertionError(reason);
    }

    @Override
    public void gone(long from) {
      oldest = from;
    }
  }
}
