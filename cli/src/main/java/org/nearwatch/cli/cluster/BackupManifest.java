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
import java.util.List;
import java.util.SortedMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * The file {@code backup.json}. It is written last, so a folder without it is no backup.
 *
 * @param position the last that the backup holds
 * @param takenAtMillis the log leader's time of day at that position
 * @param nodes the files with which each log node and matcher starts, by its name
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

  private static final String FILE = "backup.json";
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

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
      manifest.nodes.forEach(manifest::check);
      return manifest;
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new IOException(file + " is damaged", e);
    }
  }

  /** No name may lead out of its folder. */
  private void check(String node, List<String> files) {
    String plain = "\\w[\\w.-]*";
    if (!node.matches(plain)
        || !files.stream().allMatch(file -> file.matches(plain) && checksums.containsKey(file))) {
      throw new IllegalArgumentException();
    }
  }

  void write(Path backup) throws IOException {
    ClusterFile.writeJson(backup.resolve(FILE), this);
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
