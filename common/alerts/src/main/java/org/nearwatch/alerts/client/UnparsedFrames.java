package org.nearwatch.alerts.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * What one stream has for its reader, in order. Frames take several times their bytes once they are
 * parsed, so they wait here as they came, and only a few are with the reader at a time.
 */
final class UnparsedFrames {
  /** The stream's window, and a frame or so beyond it for each of a few shards. */
  static final int MOST_BYTES = AlertStream.WINDOW_BYTES / 2 * 3;

  /** Enough that the reader never waits for the next. */
  private static final int HANDED_BYTES = 64 << 10;

  /** {@code hand} is given what to run once the reader has it. */
  private record Item(int bytes, Consumer<Runnable> hand) {}

  private final Queue<Item> waiting = new ArrayDeque<>();
  private int bytes;
  private int handedBytes;
  private boolean isOpen;

  boolean hasRoomFor(int more) {
    return bytes == 0 || bytes + more <= MOST_BYTES;
  }

  void add(int itemBytes, Consumer<Runnable> hand) {
    bytes += itemBytes;
    waiting.add(new Item(itemBytes, hand));
    handOver();
  }

  /** Nothing is handed over before this. */
  void open() {
    isOpen = true;
    handOver();
  }

  void close() {
    isOpen = false;
    waiting.clear();
  }

  private void handOver() {
    while (isOpen && !waiting.isEmpty() && handedBytes < HANDED_BYTES) {
      Item next = waiting.remove();
      handedBytes += next.bytes;
      next.hand.accept(
          () -> {
            bytes -= next.bytes;
            handedBytes -= next.bytes;
            handOver();
          });
    }
  }
}
