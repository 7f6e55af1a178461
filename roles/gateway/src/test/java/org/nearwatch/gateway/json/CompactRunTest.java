package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.Records;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.gateway.Seal;

class CompactRunTest {
  private final Seal seal = new Seal(new byte[32]);
  private final WriteParser parser = new WriteParser(new SplittableRandom(1), () -> seal);
  private final Results results = new Results();
  private final JsonOut out = new JsonOut();
  private final List<String> ids = List.of(subscription(0), subscription(1));
  private final Events events = new Events(new WatchRequest(ids, 0, true, true, 0, null), seal);

  @Test
  void aPostThatEntersTwoResultsIsSentOnceWithADistanceForEach() throws IOException {
    SharedPost near = post(7, "near");
    events.result(out, results, 0, 9, new long[] {3, 7, 4, 8}, List.of(near, post(8, "far")));
    events.result(out, results, 1, 9, new long[] {7}, List.of(near));
    events.flush(out);
    assertThat(out.toString()).startsWith("event: results\nid: 9\ndata: {\"position\":9,");
    assertThat(data()).hasSize(1);
    JsonNode run = data().getFirst();
    assertThat(run.get("changes")).hasToString("[[0,4,1,0,0.0,3,1,0.0],[1,1,0,0,111195.1]]");
    assertThat(run.get("posts").findValuesAsText("text")).containsExactly("near", "far");
  }

  @Test
  void eachEventStandsAloneAndHasOnePosition() throws IOException {
    SharedPost first = post(6, "first");
    SharedPost second = post(7, "second");
    events.result(out, results, 0, 8, new long[] {6, 7}, List.of(first, second));
    events.result(out, results, 1, 9, new long[] {7, 6}, List.of(second, first));
    events.end(out, 0, 9, EventSink.Ending.UNSUBSCRIBED);
    assertThat(data()).map(event -> event.get("position").asInt()).containsExactly(8, 9, 9);
    assertThat(data().get(1).get("posts").findValuesAsText("text"))
        .containsExactly("second", "first");
  }

  @Test
  void aLongRunIsCutIntoEventsOfBoundedSize() throws IOException {
    for (long position = 1; position <= 100; position++) {
      events.result(
          out, results, 0, 100, new long[] {position}, List.of(post(position, "x".repeat(9000))));
    }
    events.flush(out);
    assertThat(out.toString().lines()).allMatch(line -> line.length() < 64 << 10);
    assertThat(data().stream().mapToInt(event -> event.get("changes").size()).sum()).isEqualTo(100);
  }

  private List<JsonNode> data() throws IOException {
    List<JsonNode> all = new ArrayList<>();
    for (String line : out.toString().lines().filter(each -> each.startsWith("data:")).toList()) {
      all.add(new ObjectMapper().readTree(line.substring("data:".length())));
    }
    return all;
  }

  private String subscription(int lat) {
    String json = "{\"lat\":" + lat + ",\"lon\":0,\"keywords\":[\"x\"],\"k\":5}";
    return seal.idOf(Records.key(record(Op.SUBSCRIBE, json), 0, 1 + lat));
  }

  private SharedPost post(long position, String text) {
    return new SharedPost(
        position, record(Op.POST, "{\"lat\":0,\"lon\":0,\"text\":\"" + text + "\"}"));
  }

  private byte[] record(Op op, String json) {
    byte[] bytes = json.getBytes(UTF_8);
    return parser.parse(op, bytes, 0, bytes.length).write().record();
  }
}
