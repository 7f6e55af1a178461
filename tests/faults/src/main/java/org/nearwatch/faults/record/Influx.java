package org.nearwatch.faults.record;

import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.RunHistory.Ack;

/** Subscribers who keep arriving until they are told to stop. */
public final class Influx {
  private final RecordingWriter writer;
  private final AtomicInteger sent = new AtomicInteger();
  private final ConcurrentLinkedQueue<String> ids = new ConcurrentLinkedQueue<>();
  private final Runnable stop;

  /** {@code start} begins the calls of {@link #admit}, and returns what stops them. */
  Influx(RecordingWriter writer, Function<Influx, Runnable> start) {
    this.writer = writer;
    stop = start.apply(this);
  }

  List<String> admit(List<ClientWrite> subscribes) throws InterruptedException {
    sent.addAndGet(subscribes.size());
    List<String> issued = writer.write(subscribes).stream().map(Ack::id).toList();
    ids.addAll(issued);
    return issued;
  }

  public int sent() {
    return sent.get();
  }

  public int acknowledged() {
    return ids.size();
  }

  public void stop() {
    stop.run();
  }

  /** Nine in ten unsubscribe at once. */
  public void leave() throws InterruptedException {
    stop();
    writer.unsubscribe(List.copyOf(ids).stream().filter(id -> id.hashCode() % 10 != 0).toList());
  }
}
