package org.nearwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nearwatch.runtime.Durably;

/**
 * The file {@code backup.seal}: a time, and a checksum of that and of {@code backup.json}. They are
 * no fields of that file, since 0.4.0 would refuse it then.
 *
 * @param latestMillis later than the backup's date only if the hosts' clocks were tied
 */
record BackupSeal(long latestMillis) {
  private static final String FILE = "backup.seal";
  private static final Pattern LINE = Pattern.compile("(\\d{1,18}) (\\d{1,10})\\r?\\n");

  /** The seal beside a manifest, if there is one. Throws unless it fits. */
  static Optional<BackupSeal> read(Path manifest) throws IOException {
    Path file = manifest.resolveSibling(FILE);
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    Matcher line = LINE.matcher(Files.readString(file, ISO_8859_1));
    if (line.matches()) {
      var seal = new BackupSeal(Long.parseLong(line.group(1)));
      if (seal.checksum(manifest) == Long.parseLong(line.group(2))) {
        return Optional.of(seal);
      }
    }
    throw new IOException("%s is damaged, or else %s is".formatted(manifest, FILE));
  }

  void write(Path manifest) throws IOException {
    Durably.replace(manifest.resolveSibling(FILE), latestMillis + " " + checksum(manifest) + "\n");
  }

  private long checksum(Path manifest) throws IOException {
    return BackupManifest.checksum(manifest) ^ Integer.toUnsignedLong(Long.hashCode(latestMillis));
  }
}
