package org.nearwatch.faults.aim;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.nearwatch.faults.record.ApiJson;

/** The nodes that one {@code nearwatch up} started. No other process is ever signalled. */
public final class MachineProcesses {
  /** What stands between a checkpoint's frame header and its group: the format and version. */
  private static final byte[] CHECKPOINT = "\024nearwatch-checkpoint\004".getBytes(US_ASCII);

  private static final int FRAME_HEADER_BYTES = 8;

  private final Path manifest;
  private final List<? extends LocalNode> nodes;

  public MachineProcesses(Path dir, List<? extends LocalNode> nodes) {
    this.manifest = dir.resolve("cluster.json");
    this.nodes = nodes;
  }

  public static MachineProcesses read(Path dir) throws IOException {
    List<LocalNode> nodes = new ArrayList<>();
    for (JsonNode node :
        ApiJson.parse(Files.readString(dir.resolve("cluster.json"))).path("nodes")) {
      nodes.add(new LocalNode(node));
    }
    return new MachineProcesses(dir, nodes);
  }

  boolean has(String name) {
    return nodes.stream().anyMatch(node -> node.name.equals(name));
  }

  boolean hasRole(String role) {
    return nodes.stream().anyMatch(node -> node.role.equals(role));
  }

  LocalNode node(String name) {
    return nodes.stream().filter(node -> node.name.equals(name)).findAny().orElseThrow();
  }

  /** Starts a node again, and notes its new pid for whoever reads the file next. */
  void restart(LocalNode node) throws IOException {
    node.start();
    JsonNode root = ApiJson.parse(Files.readString(manifest));
    for (JsonNode listing : root.path("nodes")) {
      if (listing.path("name").asText().equals(node.name)) {
        ((ObjectNode) listing).put("pid", node.pid());
      }
    }
    Files.writeString(manifest, root.toPrettyString() + "\n");
  }

  /**
   * Those of the groups that a matcher has no checkpoint of. Its figures in the API are up to half
   * a second old, which is longer than a small split takes; its disk is not.
   */
  List<Integer> unsaved(String matcher, Collection<Integer> groups) throws IOException {
    Set<Integer> saved = new HashSet<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(node(matcher).dir.resolve("files"), "checkpoint-*")) {
      for (Path file : files) {
        if (file.getFileName().toString().matches("checkpoint-[0-9a-f]+")) {
          try {
            saved.add(groupOf(file));
          } catch (NoSuchFileException _) {
            // A newer checkpoint has replaced it, under a name that the listing may have passed.
            return unsaved(matcher, groups);
          }
        }
      }
    }
    return groups.stream().filter(group -> !saved.contains(group)).toList();
  }

  private static int groupOf(Path checkpoint) throws IOException {
    try (InputStream in = Files.newInputStream(checkpoint)) {
      in.skipNBytes(FRAME_HEADER_BYTES);
      if (!Arrays.equals(in.readNBytes(CHECKPOINT.length), CHECKPOINT)) {
        throw new IllegalStateException(checkpoint + " is no checkpoint of version 4");
      }
      int group = 0;
      int shift = 0;
      for (byte part : in.readNBytes(5)) {
        group |= (part & 0x7f) << shift;
        shift += 7;
        if (part >= 0) {
          break;
        }
      }
      return group;
    }
  }
}
