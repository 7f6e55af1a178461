package org.nearwatch.faults;

import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** As {@link SingleCrashIT}, but each crash also takes what the system had only in memory. */
class SinglePowerCutIT {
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
      SingleCrashIT.assertPromisesHold(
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
}
