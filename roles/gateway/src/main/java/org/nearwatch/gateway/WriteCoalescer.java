package org.nearwatch.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.nearwatch.core.io.Loop;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;

/**
 * Joins single writes that come close together into one request to the log, since a request costs
 * both ends more than the write in it. A write that comes alone leaves at once.
 */
final class WriteCoalescer {

  /** This halved the loop's cost for single posts; see journal/gateway-parsing-and-rendering.md. */
  private static final long GATHER_MILLIS = 2;

  /** By then a request's own cost is small, and gathering more would only add waiting. */
  private static final int MOST_BYTES = 64 << 10;

  private final Loop loop;
  private final BiPredicate<List<Write>, Consumer<List<Outcome>>> append;
  private final List<Write> writes = new ArrayList<>();
  private final List<Consumer<List<Outcome>>> callbacks = new ArrayList<>();
  private int bytes;
  private boolean gathering;

  /**
   * {@code append} says false when it is full. The caller must then add no more until it is not.
   */
  WriteCoalescer(Loop loop, BiPredicate<List<Write>, Consumer<List<Outcome>>> append) {
    this.loop = loop;
    this.append = append;
  }

  void add(Write write, Consumer<List<Outcome>> done) {
    writes.add(write);
    callbacks.add(done);
    bytes += write.record().length;
    if (!gathering) {
      sendAndGather();
    } else if (bytes >= MOST_BYTES) {
      send();
    }
  }

  private void sendAndGather() {
    gathering = !writes.isEmpty();
    if (gathering) {
      send();
      loop.schedule(GATHER_MILLIS, this::sendAndGather);
    }
  }

  private void send() {
    List<Consumer<List<Outcome>>> waiting = List.copyOf(callbacks);
    Consumer<List<Outcome>> done =
        outcomes -> {
          for (int i = 0; i < waiting.size(); i++) {
            waiting.get(i).accept(List.of(outcomes.get(i)));
          }
        };
    if (append.test(List.copyOf(writes), done)) {
      writes.clear();
      callbacks.clear();
      bytes = 0;
    }
  }
}
