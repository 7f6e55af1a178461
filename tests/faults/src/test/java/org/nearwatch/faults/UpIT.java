package org.nearwatch.faults;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code up}, with a certificate and a heap of the user's choice. */
class UpIT {
  @Test
  void itSaysReadyWithASmallHeapAndACertificateOfAnotherAuthorityForAnotherName() throws Exception {
    Path dir = Programs.freshFolder("up");
    Path keys = dir.resolve("keys");
    Path other = dir.resolve("other");
    for (Path folder : List.of(keys, other)) {
      Programs.run(Programs.nearwatch(List.of("keys", folder.toString())));
    }
    Files.copy(other.resolve("node.crt"), keys.resolve("api.crt"), REPLACE_EXISTING);
    Files.copy(other.resolve("node.key"), keys.resolve("api.key"), REPLACE_EXISTING);
    try (var _ = new Cluster(dir, Cluster.PORT, Cluster.SMALLEST, "-Xmx200m", keys)) {
      assertThat(dir.resolve("up.log")).content().contains("ready https://");
    }
  }
}
