package org.nearwatch.core.io;

import org.nearwatch.core.wire.WireWriter;

/**
 * An ordered stream of whole messages each way. What arrives is a prefix of what was sent. A link
 * that has been silent for {@link #SILENCE_MILLIS} closes; an idle one is kept alive.
 */
public interface Link {
  int MAX_MESSAGE_BYTES = 32 << 20;
  int SILENCE_MILLIS = 5000;

  /** Above this many unsent bytes a link is not writable. */
  int WRITABLE_BYTES = 1 << 20;

  /** Above this many unsent bytes a link is closed, so that no sender can use up the memory. */
  int MAX_UNSENT_BYTES = 96 << 20;

  /** Copies and queues a message of at least one byte. It is dropped unless the link is open. */
  void send(byte[] data, int from, int length);

  default void send(WireWriter message) {
    send(message.array(), 0, message.size());
  }

  boolean isOpen();

  /** The version of the service that both ends speak. It is known once the link has opened. */
  int version();

  /** The name of the log node that has accepted this link, and otherwise empty. */
  default String answeredBy() {
    return "";
  }

  /** False while closed or congested; {@code onWritable} follows the end of congestion. */
  boolean isWritable();

  /** Closes after trying to send what is queued. This side's handler hears nothing more. */
  void close();
}
