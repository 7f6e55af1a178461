package org.nearwatch.alerts.client;

import java.util.List;
import org.nearwatch.alerts.protocol.AlertFrame;

/**
 * Takes one stream's events, on the loop, and passes them on in order. It runs each {@code taken}
 * in a later task, once the reader has that event.
 */
public interface AlertSink {
  /** The feed is known to go on from the stream's position. It comes before any event. */
  void started(AlertStream stream);

  void alerts(List<AlertFrame.Event> events, Runnable taken);

  void progress(long position, Runnable taken);

  /** The stream cannot start, or cannot go on. Nothing more comes. */
  void refused(String reason);

  /** The same, where the cause is only that this gateway has its limit of streams. */
  void busy(String reason);

  /** The same, where alerts that it is owed can no longer be found. It could go on after this. */
  void gone(long oldest);
}
