package org.nearwatch.faults;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A single server dies under load, again and again, and its clients are judged at the end. */
class SingleCrashIT {
  private static final String RESTLESS =
      "--set group_subscriptions=150 --set checkpoint_millis=2000 --set awake_seconds=4";

  interface Aftermath {
    void run() throws Exception;
  }

  @Test
  void promisesHoldThroughKills() throws Exception {
    assertPromisesHold(Programs.freshFolder("single-killed"), () -> {});
  }

  static void assertPromisesHold(Path dir, Aftermath aftermath) throws Exception {
    Cluster server = Cluster.single(dir, RESTLESS);
    try (var load = Load.lettingSleep(server)) {
      load.trade();
      for (int crash = 0; crash < 3; crash++) {
        load.awaitTrade();
        server.process().destroyForcibly();
        server.close();
        aftermath.run();
        server = Cluster.single(dir, "");
      }
      load.awaitTrade();
      load.assertPromisesKept();
    } finally {
      server.close();
    }
  }
}
