package org.nearwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GoneTest {
  @Test
  void afterALeapReadsAndStreamsSayWhatIsKnownOfAnIdAndNoMore() throws Exception {
    try (var cluster = new TestCluster(null, TestCluster.ROOMY);
        var client = new Client(cluster, null)) {
      String kept = "/v1/subscriptions/" + client.subscribe("sofa", 1);
      String lost = "/v1/subscriptions/" + cluster.leap();
      client.call("DELETE", kept, "").expect(200);

      assertThat(client.get(kept).expect(410).body())
          .contains("was unsubscribed")
          .doesNotContain("or lost", "was lost");
      assertThat(client.get(lost).expect(410).body())
          .contains("was lost", "whether it had been unsubscribed");
      try (Client.Stream stream = client.stream("GET", lost + "/events", "")) {
        var end = stream.next("end");
        assertThat(end.get("reason").asText()).isEqualTo("lost");
        assertThat(end.path("detail").asText()).contains("may have been unsubscribed");
      }
    }
  }
}
