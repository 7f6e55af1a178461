package org.nearwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.gateway.access.Origins;
import org.nearwatch.runtime.Durably;

/**
 * The JSON description of a cluster.
 *
 * @param single in place of nodes, the address of a {@link SingleServer}'s API
 */
record ClusterFile(
    @Nullable Integer version,
    @Nullable String single,
    @Nullable List<Entry> nodes,
    @Nullable Map<String, Long> settings,
    @Nullable List<String> origins) {

  static final int DEFAULT_HTTP_PORT = 7700;

  private static final int VERSION = 1;
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_EMPTY)
          .setDefaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT);

  /** One node. The host label defaults to the host in its address. */
  record Entry(
      @Nullable String name,
      @Nullable String role,
      @Nullable String address,
      @Nullable String zone,
      @Nullable String host,
      @JsonProperty("http_port") @Nullable Integer httpPort) {

    NodeSpec toSpec() {
      if (name == null || role == null || address == null) {
        throw new IllegalArgumentException("each node needs a name, a role and an address");
      }
      requireName("a node's name", name);
      if (zone != null) {
        requireName("the zone of " + name, zone);
      }
      Role parsed = parseRole(role);
      Address at = Address.parse(address);
      if (parsed == Role.LOG && !suitsRaft(at.host())) {
        throw new IllegalArgumentException(
            ("the address of the log node %s needs an IP address, or a host name of letters,"
                    + " digits, '-' and '.' whose last part begins with a letter and that is not"
                    + " \"dns\" or \"unix\", got \"%s\"")
                .formatted(name, at.host()));
      }
      if (httpPort != null && (httpPort < 1 || httpPort > 65_535)) {
        throw new IllegalArgumentException("http_port must be from 1 to 65535, got " + httpPort);
      }
      int http =
          Objects.requireNonNullElse(httpPort, parsed == Role.GATEWAY ? DEFAULT_HTTP_PORT : 0);
      return new NodeSpec(
          name,
          parsed,
          Objects.requireNonNullElse(zone, ""),
          Objects.requireNonNullElse(host, at.host()),
          at,
          http);
    }

    private static void requireName(String what, String text) {
      if (!text.matches("[A-Za-z0-9][\\w.-]{0,62}")) {
        throw new IllegalArgumentException(
            what + " has up to 63 letters, digits, '.', '_' and '-', got \"" + text + "\"");
      }
    }

    /** Raft's transport, gRPC, reads an address as a URI, and takes two names for its schemes. */
    private static boolean suitsRaft(String host) {
      String inUri = host.contains(":") ? "[" + host + "]" : host;
      try {
        return inUri.equals(new URI("//" + inUri + ":1").getHost())
            && !host.matches("(?i)dns|unix");
      } catch (URISyntaxException e) {
        return false;
      }
    }

    private static Role parseRole(String label) {
      return Arrays.stream(Role.values())
          .filter(each -> each.label().equals(label))
          .findAny()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "role must be log, gateway, router, matcher, planner or store, got \"%s\""
                          .formatted(label)));
    }
  }

  ClusterFile(List<Entry> nodes, Map<String, Long> settings, List<String> origins) {
    this(VERSION, null, nodes, new TreeMap<>(settings), origins);
  }

  static ClusterFile ofSingle(Address api, Map<String, Long> settings, List<String> origins) {
    return new ClusterFile(VERSION, api.authority(), null, new TreeMap<>(settings), origins);
  }

  static ClusterFile read(Path file) throws IOException {
    ClusterFile read = readEither(file);
    if (read.single() != null) {
      throw new IOException(
          file
              + " is of a single server, which only `nearwatch up --single` runs. To make a cluster"
              + " of it, restore its backup into one");
    }
    return read;
  }

  /** Reads the file of a cluster, or of a single server. */
  static ClusterFile readEither(Path file) throws IOException {
    try {
      ClusterFile read = JSON.readValue(Files.readAllBytes(file), ClusterFile.class);
      if (read == null) {
        throw new IllegalArgumentException("expected an object with nodes");
      }
      read.check();
      return read;
    } catch (UnrecognizedPropertyException e) {
      throw new IOException(
          "%s: unknown field \"%s\"; expected one of %s"
              .formatted(file, e.getPropertyName(), e.getKnownPropertyIds()),
          e);
    } catch (MismatchedInputException e) {
      throw new IOException(
          "%s, line %d: %s".formatted(file, e.getLocation().getLineNr(), expectation(e)), e);
    } catch (JsonProcessingException e) {
      throw new IOException(
          "%s, line %d: %s".formatted(file, e.getLocation().getLineNr(), e.getOriginalMessage()),
          e);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  private static String expectation(MismatchedInputException mistake) {
    if (mistake.getPath().isEmpty()) {
      return "expected one object with nodes";
    }
    String field =
        mistake.getPath().stream()
            .map(
                step ->
                    step.getIndex() < 0 ? "." + step.getFieldName() : "[" + step.getIndex() + "]")
            .collect(Collectors.joining());
    Class<?> type = Objects.requireNonNullElse(mistake.getTargetType(), Object.class);
    return field.substring(1)
        + (Number.class.isAssignableFrom(type)
            ? " must be a whole number"
            : Collection.class.isAssignableFrom(type)
                ? " must be a list"
                : type == String.class ? " must be text" : " must be an object");
  }

  /**
   * Replaces a file with pretty JSON, in one step that a power cut does not undo. One that has that
   * content is left alone, so that a start needs no room for it.
   */
  static void writeJson(Path file, Object content) throws IOException {
    String text = JSON.writerWithDefaultPrettyPrinter().writeValueAsString(content) + "\n";
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), text.getBytes(UTF_8))) {
      Durably.replace(file, text);
    }
  }

  List<Entry> entries() {
    return Objects.requireNonNullElse(nodes, List.of());
  }

  List<String> allowedOrigins() {
    return Objects.requireNonNullElse(origins, List.of());
  }

  /** Folders and backups of 0.5.0 may name {@code require_seen}, which is now the rule. */
  Map<String, Long> givenSettings() {
    Map<String, Long> given = new TreeMap<>(Objects.requireNonNullElse(settings, Map.of()));
    given.remove("require_seen");
    return given;
  }

  ClusterSpec toSpec() {
    Settings parsed = single == null ? Settings.DEFAULTS : SingleServer.DEFAULTS;
    for (Map.Entry<String, Long> each : givenSettings().entrySet()) {
      parsed = parsed.with(Setting.labelled(each.getKey()), each.getValue());
    }
    return new ClusterSpec(
        single == null
            ? entries().stream().map(Entry::toSpec).toList()
            : SingleServer.nodes(Address.parse(single).port()),
        parsed);
  }

  /** Throws unless nodes could run from this description. */
  void check() {
    if (version != null && version != VERSION) {
      throw new IllegalArgumentException(
          "cluster file version %d is unknown: this release reads version %d"
              .formatted(version, VERSION));
    }
    ClusterSpec spec = toSpec();
    var _ = new Origins(allowedOrigins(), false);
    if (single != null && !entries().isEmpty()) {
      throw new IllegalArgumentException("a file has either \"single\" or \"nodes\"");
    } else if (single != null) {
      return;
    }
    int logs = spec.withRole(Role.LOG).size();
    if (logs != 3 && logs != 5) {
      throw new IllegalArgumentException("a cluster has 3 or 5 log nodes, got " + logs);
    }
    if (spec.settings().get(Setting.POST_LIFETIME_SECONDS) > 0
        && spec.withRole(Role.STORE).isEmpty()) {
      throw new IllegalArgumentException(
          "post_lifetime_seconds needs a store, and this cluster lists no store nodes, so its posts"
              + " would never leave");
    }
    Set<String> names = new HashSet<>();
    Set<Address> taken = new HashSet<>();
    for (NodeSpec node : spec.nodes()) {
      if (!names.add(node.name())) {
        throw new IllegalArgumentException("two nodes are called " + node.name());
      }
      ports(node).forEach(port -> claim(taken, node, port));
    }
    requireOneZoneForEachHost(spec.nodes());
  }

  /** Zones may be tried out on one machine. */
  private static void requireOneZoneForEachHost(List<NodeSpec> nodes) {
    Map<String, NodeSpec> firstOnHost = new HashMap<>();
    for (NodeSpec node : nodes) {
      if (node.hasZone() && !node.isOnLocalHost()) {
        NodeSpec first = firstOnHost.computeIfAbsent(node.host(), _ -> node);
        if (!first.zone().equals(node.zone())) {
          throw new IllegalArgumentException(
              "%s and %s share the host %s, so they need the same zone, got %s and %s"
                  .formatted(first.name(), node.name(), node.host(), first.zone(), node.zone()));
        }
      }
    }
  }

  /** All the ports that are a node's own. */
  private static IntStream ports(NodeSpec node) {
    int first = node.address().port();
    int count = node.role() == Role.LOG ? NodeSpec.LOG_PORTS : 1;
    return IntStream.concat(
        IntStream.range(first, first + count),
        IntStream.of(node.httpPort()).filter(port -> port > 0));
  }

  private static void claim(Set<Address> taken, NodeSpec node, int port) {
    Address address = new Address(node.address().host(), port);
    if (!taken.add(address)) {
      throw new IllegalArgumentException(
          "%s needs %s, which is taken; a log node uses %d ports from its own"
              .formatted(node.name(), address, NodeSpec.LOG_PORTS));
    }
  }
}
