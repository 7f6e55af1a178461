package org.nearwatch.bench.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoop;
import java.io.IOException;

/** Watches some searches, and notes when new posts show in their results. It checks none. */
final class ResultTimer extends EventConnection {
  private final ArrivalTimes arrivals;

  /** All that share {@code arrivals} must share the loop. */
  ResultTimer(AlertStage stage, EventLoop loop, ArrivalTimes arrivals) {
    super(stage, loop);
    this.arrivals = arrivals;
  }

  @Override
  void onEvent(String type, String data) throws IOException {
    for (JsonNode match : AlertStage.JSON.readTree(data).path("added")) {
      long position = match.path("position").asLong();
      // An older one has only moved up.
      if (progress >= 0 && position > progress) {
        arrivals.add(position, 1, stage.millis());
      }
    }
  }
}
