package org.nearwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;

class ClusterFileTest {
  private static final String GOOD =
      """
      {"version": 1, "settings": {"copies": 2}, "nodes": [
        {"name": "a", "role": "log", "address": "one:7800"},
        {"name": "b", "role": "log", "address": "two:7800"},
        {"name": "c", "role": "log", "address": "three:7800"},
        {"name": "g", "role": "gateway", "address": "one:7900"}]}
      """;

  @TempDir Path folder;

  @Test
  void theHostLabelAndTheApiPortHaveDefaults() throws IOException {
    assertThat(read(GOOD).toSpec().withRole(Role.GATEWAY))
        .containsExactly(new NodeSpec("g", Role.GATEWAY, "one", new Address("one", 7900), 7700));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"version\": 1 | \"version\": 2 | cluster file version 2 is unknown",
        "one:7900 | one:7810 | g needs one:7810",
        "one:7800\" | one:7800\", \"http_port\": 7700 | g needs one:7700",
        "one:7900 | one | an address must be host:port",
        "two:7800 | log_b:7800 | the address of the log node b needs",
        "two:7800 | rack.2b:7800 | got \"rack.2b\"",
        "two:7800 | [two]:7800 | got \"[two]\"",
        "two:7800 | unix:7800 | got \"unix\"",
        "gateway | log | a cluster has 3 or 5 log nodes, got 4",
        "gateway | proxy | role must be",
        "\"g\" | \"../g\" | a node's name",
        "\"g\" | \"a\" | two nodes are called a",
        "\"copies\": 2 | \"copies\": 9 | copies must be from 1 to 3, got 9",
        "copies | post_lifetime_seconds | post_lifetime_seconds needs a store",
        "copies | copy | no setting is called \"copy\"",
        "\"copies\": 2 | \"copies\": 2.5 | line 1: settings.copies must be a whole number",
        "\"copies\": 2 | \"copies\": null | settings.copies must be a whole number",
        "\"copies\": 2 | \"copies\": 2, \"copies\": 1 | Duplicate field 'copies'",
        "}]} | }, null]} | nodes[4] must be an object",
        "}]} | }]} {} | expected one object",
        "}]} | }], \"origins\": \"https://a\"} | origins must be a list",
        "settings | setings | unknown field \"setings\"",
      })
  void aMistakeIsNamed(String right, String wrong, String message) {
    assertThatThrownBy(() -> read(GOOD.replace(right, wrong))).hasMessageContaining(message);
  }

  @Test
  void anIpv6AddressIsTheSameInBrackets() throws IOException {
    assertThat(read(GOOD.replace("one:", "[fd00::2]:")).toSpec().nodes())
        .isEqualTo(read(GOOD.replace("one:", "fd00::2:")).toSpec().nodes());
  }

  @ParameterizedTest
  @CsvSource({"log-b.example.org", "10.0.0.2", "fd00::2", "2b"})
  void aLogNodeTakesTheHostsThatRaftCanUseAndOtherNodesAny(String host) throws IOException {
    ClusterFile file = read(GOOD.replace("two:", host + ":").replace("one:7900", "a_b:7900"));
    assertThat(file.toSpec().logAddresses()).contains(new Address(host, 7800));
  }

  @Test
  void aZoneHasANameAndAHostIsInOne() throws IOException {
    String zoned = GOOD.replace("\"one:7800\"", "\"one:7800\", \"zone\": \"eu-1a\"");
    assertThat(read(zoned).toSpec().nodes())
        .extracting(NodeSpec::zone)
        .containsExactly("eu-1a", "", "", "");

    assertThatThrownBy(() -> read(zoned.replace("eu-1a", "eu-1a ")))
        .hasMessageContaining("the zone of a has up to 63 letters");
    assertThatThrownBy(() -> read(zoned.replace("7900\"", "7900\", \"zone\": \"eu-1b\"")))
        .hasMessageContaining("a and g share the host one, so they need the same zone");
  }

  @Test
  void aLocalClusterCanBeGivenZonesAndKeepsThem() {
    LocalLayout three = new LocalLayout();
    three.zones = 3;
    ClusterFile zoned = three.describe(new LocalLayout().describe(null));

    assertThat(zoned.toSpec().withRole(Role.MATCHER))
        .extracting(NodeSpec::zone)
        .containsExactly("zone-1", "zone-2", "zone-3", "zone-1");
    assertThat(new LocalLayout().describe(zoned)).isEqualTo(zoned);
    three.routers = 1;
    assertThatThrownBy(() -> three.describe(null)).hasMessageContaining("got --routers 1");
  }

  @Test
  void aNodeOffLoopbackNeedsKeys() {
    NodeSpec node = new NodeSpec("m", Role.MATCHER, "h", new Address("0.0.0.0", 7900), 0);
    assertThatThrownBy(() -> NodeCommand.keys(null, node)).hasMessageContaining("without --keys");
  }

  @Test
  void aLocalClusterResumesAsItWasAndOnlyGrows() {
    LocalLayout first = new LocalLayout();
    first.matchers = 6;
    first.port = 9000;
    ClusterFile last = first.describe(null);
    assertThat(new LocalLayout().describe(last)).isEqualTo(last);
    first.matchers = 5;
    assertThatThrownBy(() -> first.describe(last)).hasMessageContaining("has 6 matchers");
  }

  @Test
  void aLocalClusterHasAStoreFromItsStartOrNever() {
    LocalLayout none = new LocalLayout();
    none.stores = 0;
    LocalLayout two = new LocalLayout();
    two.stores = 2;
    ClusterFile with = two.describe(null);
    ClusterFile without = none.describe(null);

    assertThat(new LocalLayout().describe(with).toSpec().withRole(Role.STORE)).hasSize(2);
    assertThat(none.describe(without)).isEqualTo(without);
    assertThat(new LocalLayout().describe(without)).isEqualTo(without);
    assertThatThrownBy(() -> two.describe(without)).hasMessageContaining("made without a store");
    assertThatThrownBy(() -> none.describe(with)).hasMessageContaining("has 2 stores");
  }

  @Test
  void aRestoredFolderGetsTheNodesThatItHasDataFor(@TempDir Path restored) throws IOException {
    assertThat(fittedTo(restored).withRole(Role.STORE)).hasSize(2);
    Files.createDirectories(restored.resolve("log-1/files"));
    Files.createDirectories(restored.resolve("matcher-7/files"));
    assertThat(fittedTo(restored).withRole(Role.STORE)).isEmpty();
    assertThat(fittedTo(restored).withRole(Role.MATCHER)).hasSize(7);
    LocalLayout two = new LocalLayout();
    two.stores = 2;
    assertThatThrownBy(() -> two.describeFor(restored))
        .hasMessageContaining("made without a store");

    Files.createDirectories(restored.resolve("store-3/files"));
    Files.createDirectories(restored.resolve("log-4/files"));
    assertThat(fittedTo(restored).withRole(Role.STORE)).hasSize(3);
    assertThat(fittedTo(restored).withRole(Role.LOG)).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nw-log-0", "store-1", "log-1 nw-matcher-0", "log-1 matcher-3"})
  void noClusterStartsBesideDataThatItWouldLeaveOut(String folders) throws IOException {
    List<String> names = List.of(folders.split(" ", -1));
    for (String name : names) {
      Files.createDirectories(folder.resolve(name).resolve("files"));
    }
    LocalLayout layout = new LocalLayout();
    layout.matchers = 2;

    assertThatThrownBy(() -> layout.describeFor(folder))
        .hasMessageContaining("has the data of " + names.getLast());
  }

  @Test
  void noClusterIsDescribedForAnUnfinishedRestore() throws IOException {
    Files.createDirectories(folder.resolve("log-1/restoring"));
    assertThatThrownBy(() -> fittedTo(folder)).hasMessageContaining("did not finish");
  }

  @Test
  void aRestoredFolderKeepsTheSettingsThatNoOptionChanges() throws IOException {
    var carried =
        new CarriedSettings(
            Map.of("erase_seconds", 300L, "copies", 3L), List.of("https://shop.example"));
    carried.write(folder.resolve(CarriedSettings.RESTORED));
    LocalLayout layout = new LocalLayout();
    layout.settings.put("copies", 1L);

    assertThat(carried.changesIn(CarriedSettings.of(layout.describeFor(folder))))
        .containsExactly("copies from 3 to 1");
    assertThat(carried.changesIn(CarriedSettings.NONE)).hasSize(3);
  }

  private static ClusterSpec fittedTo(Path dir) throws IOException {
    return new LocalLayout().describeFor(dir).toSpec();
  }

  private ClusterFile read(String json) throws IOException {
    return ClusterFile.read(Files.writeString(folder.resolve("cluster.json"), json));
  }
}
