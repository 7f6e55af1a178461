package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.client.Explanation;
import org.nearwatch.client.Nearwatch;

/** Why a post is or is not in a result, by the API, the Java client and the command line. */
class ExplainIT {
  private static final String SEARCH =
      """
      {"lat": 0, "lon": 0, "k": 1, "keywords": ["red bike"], "all": [["new", "mint"]], "none": ["broken"],
       "where": {"prix \\"é\\"": {"max": 10}}, "within_m": 300000, "area": {"bbox": [0, -1, 9, 1]}}\
      """;

  private Cluster cluster;
  private int keys;

  @Test
  void itNamesJustWhatAPostFails() throws Exception {
    try (var started = Cluster.start("explain", Cluster.SMALLEST);
        var client =
            Nearwatch.at(started.urls.getFirst().toString())
                .patience(Programs.PATIENCE)
                .connect()) {
      cluster = started;
      put("old", -4, "bike red broken", 11);
      String id = cluster.insist("POST", "/v1/subscriptions", SEARCH).path("id").asText();
      String noKeyword =
          cluster
              .insist(
                  "POST",
                  "/v1/subscriptions",
                  "{\"lat\":0,\"lon\":0,\"where\":{\"a\":\"b\"},\"alert\":{}}")
              .path("id")
              .asText();
      put("near", 1, "mint red bike", 10);
      long last = put("far", 2, "new red bike", 10);

      assertThat(client.explain(id, "old").failed())
          .containsExactly(
              "keywords", "all", "none", "where.prix \"é\"", "area", "within_m", "since");
      assertThat(client.explain(noKeyword, "near").failed()).containsExactly("where.a");
      Explanation near = client.explain(id, "near");
      assertThat(near).isEqualTo(new Explanation(near.position(), true, List.of(), 111_195.1, 0));
      assertThat(near.position()).isGreaterThanOrEqualTo(last);
      assertThat(client.explain(id, "far").rank()).isNull();

      put("near", 1, "red bike", 10);
      assertThat(client.explain(id, "near").failed()).containsExactly("all");
      String url = cluster.urls.getFirst().toString();
      assertThat(Programs.run(Programs.nearwatch(List.of("explain", "--url", url, id, "far"))))
          .contains("222390.2 m away: a match, and number 1 in the result");

      String path = "/v1/subscriptions/" + id + "/explain";
      assertThat(cluster.answer("GET", path, "").statusCode()).isEqualTo(400);
      assertThat(cluster.answer("GET", path + "?post=none", "").statusCode()).isEqualTo(404);
      client.unsubscribe(id).join();
      assertThat(cluster.answer("GET", path + "?post=far", "").statusCode()).isEqualTo(410);
    }
  }

  private long put(String id, int lon, String text, int price) throws Exception {
    String body =
        "{\"key\":\"%d\",\"lat\":0,\"lon\":%d,\"text\":\"%s\",\"attributes\":{\"prix \\\"é\\\"\":%d}}"
            .formatted(keys++, lon, text, price);
    return cluster.insist("PUT", "/v1/posts/" + id, body).path("position").asLong();
  }
}
