package org.nearwatch.client;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A stream of all alerts. If some can no longer be read, {@link #done} fails with an exception that
 * has {@link NearwatchException#oldest}.
 */
public final class Alerts extends FeedStream {
  <T> Alerts(
      Gateways gateways,
      Duration silence,
      AlertQuery query,
      Function<String, T> parser,
      Consumer<T> onAlerts,
      ResumeListener listener) {
    super(gateways, silence, Duration.ZERO, query.after(), query.run(), listener);
    start(
        "alerts",
        "part=" + query.part() + "/" + query.parts(),
        (event, id, json) -> {
          if (event.equals("alerts")) {
            T parsed = parser.apply(json);
            tell(() -> onAlerts.accept(parsed));
          }
        });
  }
}
