package org.nearwatch.cli.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.nearwatch.raft.Seed;
import org.nearwatch.runtime.Durably;

/**
 * The file {@code backup.json}. It is written last, so a folder without it is no backup.
 *
 * @param position the last that the backup holds
 * @param takenAtMillis the time of day at its end, by most of the cluster's hosts
 * @param nodes the files of each log node, and of each holder of a shard or else of a group, by its
 *     name
 * @param checksums each file's CRC-32C
 */
record BackupManifest(
    int version,
    long position,
    @JsonProperty("taken_at_millis") long takenAtMillis,
    SortedMap<String, List<String>> nodes,
    SortedMap<String, Long> checksums) {
  static final int VERSION = 1;

  /** The folder, within a backup or a node's folder, that holds the files. */
  static final String FILES = "files";

  static final String FILE = "backup.json";

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  /** A restore's positions come from the clock, so one that is set back would use them again. */
  void requirePast() throws IOException {
    if (System.currentTimeMillis() < takenAtMillis) {
      throw new IOException(
          "the backup was taken at %s, which is later than this machine's clock; set the clock"
              .formatted(Instant.ofEpochMilli(takenAtMillis)));
    }
  }

  static BackupManifest read(Path backup) throws IOException {
    Path file = backup.resolve(FILE);
    if (Files.notExists(file)) {
      throw new IOException("%s has no %s, so it is no finished backup".formatted(backup, FILE));
    }
    try {
      JsonNode tree = JSON.readTree(Files.readAllBytes(file));
      int version = tree.required("version").asInt();
      if (version != VERSION) {
        throw new IOException(
            "backup version %d is unknown: this release reads version %d"
                .formatted(version, VERSION));
      }
      BackupManifest manifest = JSON.treeToValue(tree, BackupManifest.class);
      manifest.check();
      var _ = BackupSeal.read(file);
      return manifest;
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new IOException(file + " is damaged", e);
    }
  }

  /**
   * The latest that the backup can have been taken, for lifetimes to count from. Up to 0.4.0 its
   * date was the earlier of two clocks, and had no seal, so the time of its last tick may correct
   * that.
   */
  long latestMillis(Path backup, long lastTickMillis) throws IOException {
    return BackupSeal.read(backup.resolve(FILE))
        .map(BackupSeal::latestMillis)
        .orElse(Math.max(takenAtMillis, lastTickMillis));
  }

  /** No name may lead out of its folder. */
  private void check() {
    if (!Stream.concat(nodes.keySet().stream(), checksums.keySet().stream())
            .allMatch(name -> name.matches("\\w[\\w.-]*"))
        || !nodes.values().stream().allMatch(checksums.keySet()::containsAll)
        || logFiles().isEmpty()) {
      throw new IllegalArgumentException();
    }
  }

  /** They are the same for all log nodes. */
  List<String> logFiles() {
    return nodes.values().stream()
        .filter(files -> files.contains(Seed.FILE))
        .findAny()
        .orElse(List.of());
  }

  /** Throws unless these files, in this folder, are as they were written. */
  void verify(Path folder, Collection<String> files) throws IOException {
    for (String file : files) {
      if (!Objects.equals(checksums.get(file), checksum(folder.resolve(file)))) {
        throw damaged(folder.resolve(file));
      }
    }
  }

  static IOException damaged(Path file) {
    return new IOException(file + " is damaged, so nothing was restored");
  }

  static SortedMap<String, Long> checksums(Path folder, List<String> files) throws IOException {
    SortedMap<String, Long> checksums = new TreeMap<>();
    for (String file : files) {
      checksums.put(file, checksum(folder.resolve(file)));
    }
    return checksums;
  }

  static long checksum(Path file) throws IOException {
    return copy(file, OutputStream.nullOutputStream());
  }

  void write(Path backup, long latestMillis) throws IOException {
    Path draft = backup.resolve(FILE + ".draft");
    ClusterFile.writeJson(draft, this);
    new BackupSeal(latestMillis).write(draft);
    Files.move(draft, backup.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
    Durably.sync(backup);
  }

  /** Passes a file on, and gives its checksum. */
  static long copy(Path file, OutputStream to) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        var in = new CheckedInputStream(raw, new CRC32C())) {
      in.transferTo(to);
      return in.getChecksum().getValue();
    }
  }
}
