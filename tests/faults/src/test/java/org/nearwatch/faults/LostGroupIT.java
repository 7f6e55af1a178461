package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every copy of a group is lost with its disk, and the runbook is followed. */
class LostGroupIT {
  private static final String SUBSCRIBE =
      "{\"key\":\"%s\",\"lat\":52.5,\"lon\":13.4,\"keywords\":[\"bike\"],\"k\":1}";
  private static final String POST = "{\"lat\":52.5,\"lon\":13.4,\"text\":\"bike\"}";

  @Test
  void groupsAreRebuiltExactlyUnderLoadIfTheFeedIsWhole() throws Exception {
    try (var cluster = Cluster.start("rebuilt", Cluster.RESTLESS + Cluster.NO_STORE);
        var load = new Load(cluster)) {
      load.awaitService();
      List<NodeProcess> matchers = cluster.withRole("matcher");
      cluster.awaitStatus("splits", status -> status.path("groups").asInt() > 2 * matchers.size());
      for (NodeProcess matcher : matchers) {
        matcher.kill();
        matcher.wipe();
      }
      for (NodeProcess matcher : matchers) {
        matcher.start();
      }
      load.awaitService();
      cluster.awaitHealthy();
      load.assertPromisesKept();
    }
  }

  @Test
  void aLostGroupRefusesSubscribesUntilItIsGivenUp() throws Exception {
    try (var cluster = start()) {
      cluster.awaitHealthy();
      JsonNode old = cluster.insist("POST", "/v1/subscriptions", SUBSCRIBE.formatted("old"));
      String path = "/v1/subscriptions/" + old.path("id").asText();
      awaitTrimmed(cluster, old.path("position").asLong());
      assertThat(giveUp(cluster, "lost").statusCode()).isEqualTo(409);
      assertThat(giveUp(cluster, "999999").statusCode()).isEqualTo(404);
      assertThat(giveUp(cluster, "1,x").statusCode()).isEqualTo(400);

      NodeProcess matcher = cluster.node("matcher-1");
      matcher.kill();
      await(
          "a refusal that names it",
          () -> giveUp(cluster, "lost").body().contains("matcher-1 is down"));
      matcher.wipe();
      matcher.start();
      JsonNode status =
          cluster.awaitStatus(
              "the loss", now -> now.path("lost_groups").size() == now.path("groups").asInt());
      assertThat(status.path("problems").path(0).asText()).contains("are lost", "give-up");
      var refused = cluster.gateways.call("POST", "/v1/subscriptions", SUBSCRIBE.formatted("new"));
      assertThat(refused.statusCode()).isEqualTo(503);
      assertThat(refused.body()).contains("is lost");
      String line = SUBSCRIBE.formatted("new").replace("{", "{\"op\":\"subscribe\",");
      assertThat(cluster.gateways.call("POST", "/v1/batch", line).body())
          .as("so that clients send their other writes past it")
          .contains("\"status\":503", "\"singly\":true");
      assertThat(cluster.insist("POST", "/v1/subscriptions", SUBSCRIBE.formatted("old")).path("id"))
          .as("a retry")
          .isEqualTo(old.path("id"));

      String url = "--url=" + cluster.urls.getFirst();
      assertThat(Programs.run(Programs.nearwatch(List.of("give-up", "--all", url))))
          .contains("gave up");

      cluster.awaitHealthy();
      var gone = cluster.answer("GET", path, "");
      assertThat(gone.statusCode()).isEqualTo(410);
      assertThat(gone.body()).contains("was lost");
      assertThat(cluster.answer("GET", path + "/events", "").body())
          .contains("\"reason\":\"lost\"");
      JsonNode fresh = cluster.insist("POST", "/v1/subscriptions", SUBSCRIBE.formatted("new"));
      awaitTrimmed(cluster, fresh.path("position").asLong());
      JsonNode result = cluster.insist("GET", "/v1/subscriptions/" + fresh.path("id").asText(), "");
      assertThat(result.path("matches")).hasSize(1);
    }
  }

  @Test
  void withAStoreAGroupComesBackByItselfThoughTheFeedIsTrimmed() throws Exception {
    try (var cluster = start("store-1")) {
      cluster.awaitHealthy();
      JsonNode old = cluster.insist("POST", "/v1/subscriptions", SUBSCRIBE.formatted("old"));
      long first = cluster.insist("PUT", "/v1/posts/first", POST).path("position").asLong();
      awaitTrimmed(cluster, first);

      NodeProcess matcher = cluster.node("matcher-1");
      matcher.kill();
      matcher.wipe();
      matcher.start();

      JsonNode result = cluster.insist("GET", "/v1/subscriptions/" + old.path("id").asText(), "");
      assertThat(result.at("/matches/0/position").asLong()).isEqualTo(first);
      assertThat(listed(cluster)).containsExactly(old.path("id"));
      assertThat(giveUp(cluster, "lost").body()).contains("rebuilt from the store");
    }
  }

  private static List<JsonNode> listed(Cluster cluster) throws Exception {
    return cluster.insist("GET", "/v1/subscriptions", "").findValues("id");
  }

  /** One node of each role but the log, which keeps no feed that it need not. */
  private static Cluster start(String... stores) throws Exception {
    List<String> names =
        new ArrayList<>(
            List.of("log-1", "log-2", "log-3", "planner-1", "router-1", "matcher-1", "gateway-1"));
    names.addAll(List.of(stores));
    List<String> nodes = new ArrayList<>();
    int port = Cluster.PORT;
    for (String name : names) {
      String role = name.substring(0, name.indexOf('-'));
      String api = role.equals("gateway") ? ",\"http_port\":" + Cluster.PORT : "";
      port += 20;
      nodes.add(
          "{\"name\":\"%s\",\"role\":\"%s\",\"address\":\"127.0.0.1:%d\"%s}"
              .formatted(name, role, port, api));
    }
    Path dir = Programs.freshFolder("lost-group");
    Path file = dir.resolve("given.json");
    Files.writeString(
        file,
        """
        {"version": 1, "nodes": %s, "settings": {"retention_bytes": 0, "checkpoint_millis": 500}}
        """
            .formatted(nodes));
    return Cluster.described(dir, file, Cluster.PORT);
  }

  private static HttpResponse<String> giveUp(Cluster cluster, String groups) throws Exception {
    return cluster.answer("POST", "/v1/groups/" + groups + "/give-up", "");
  }

  private static void awaitTrimmed(Cluster cluster, long position) throws Exception {
    await(
        "the feed to be trimmed",
        () -> {
          for (int i = 0; i < 20; i++) {
            cluster.insist("POST", "/v1/posts", POST);
          }
          return cluster.answer("GET", "/v1/feed?limit=1&after=" + position, "").statusCode()
              == 410;
        });
  }
}
