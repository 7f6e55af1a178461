package org.nearwatch.faults;

import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A single server dies under load, again and again, and its clients are judged at the end. */
class SingleCrashIT {
  private static final String RESTLESS =
      "--set group_subscriptions=150 --set checkpoint_millis=2000 --set awake_seconds=4";

  private interface Aftermath {
    void run() throws Exception;
  }

  @Test
  void promisesHoldThroughKills() throws Exception {
    assertPromisesHold(Programs.freshFolder("single-killed"), () -> {});
  }

  /**
   * The data is on a file system in an image. A copy of that image lacks all that was not synced,
   * and takes its place.
   */
  @Test
  void promisesHoldThroughPowerCuts() throws Exception {
    Path top = Programs.freshFolder("single-cut");
    Path image = top.resolve("disk");
    Path copy = top.resolve("copy");
    Path dir = Files.createDirectory(top.resolve("mounted"));
    assumeTrue(Files.isWritable(Path.of("/dev/loop-control")), "it needs root on Linux");
    run("truncate", "--size=2G", image);
    run("/sbin/mkfs.ext4", "-q", image);
    Object[] mount = {"mount", "-o", "loop,commit=600", image, dir};
    assumeTrue(Programs.succeeds(mount), "it needs the right to mount");
    try {
      assertPromisesHold(
          dir,
          () -> {
            run("cp", "--sparse=always", image, copy);
            run("umount", dir);
            run("mv", copy, image);
            run(mount);
          });
    } finally {
      run("umount", "--lazy", dir);
      Files.delete(image);
    }
  }

  private static void assertPromisesHold(Path dir, Aftermath aftermath) throws Exception {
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
