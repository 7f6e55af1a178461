package org.nearwatch.gateway.http;

import java.util.concurrent.atomic.AtomicReference;
import org.nearwatch.gateway.Streamer;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.Results;

/**
 * What the streams of one event loop have in common.
 *
 * @param unflushed lent to every stream, and so empty again at the end of each one's turn
 * @param lastRefusal why a stream was last ended, since thousands may be for one reason
 */
record StreamThread(
    Streamer streamer,
    Results results,
    JsonOut unflushed,
    LoopLoad load,
    Outlet.Waiting waiting,
    AtomicReference<String> lastRefusal) {
  /** To be called on that loop. */
  StreamThread(Streamer streamer) {
    this(
        streamer,
        new Results(),
        new JsonOut(),
        new LoopLoad(),
        new Outlet.Waiting(),
        new AtomicReference<>(""));
  }
}
