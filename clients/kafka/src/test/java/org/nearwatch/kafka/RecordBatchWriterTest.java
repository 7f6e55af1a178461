package org.nearwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.client.Json;
import org.nearwatch.client.Nearwatch;

/** Batches against a stand-in gateway, which refuses a post whose text is a status. */
class RecordBatchWriterTest {
  private final List<JsonNode> sent = new CopyOnWriteArrayList<>();
  private final List<Long> badOffsets = new ArrayList<>();
  private final UUID name = UUID.randomUUID();
  private volatile int status = 200;

  @Test
  void theLastGoodRecordOfAnIdIsWrittenUnderTheSameKeyEachTime() throws Exception {
    write("old", "good", "400");
    write("old", "good", "400");

    assertThat(sent)
        .extracting(line -> line.path("text").asText())
        .containsExactly("400", "good", "400", "good");
    assertThat(sent.get(1).get("key"))
        .isEqualTo(sent.get(3).get("key"))
        .isNotEqualTo(sent.get(0).get("key"));
    assertThat(badOffsets).containsExactly(2L, 2L);
  }

  @ParameterizedTest
  @CsvSource({
    "200, 503, RetriableException",
    "200, 409, ConnectException",
    "200, 403, ConnectException",
    "400, good, ConnectException",
    "413, good, ConnectException",
    "502, good, RetriableException",
  })
  void noRecordIsSkippedForAFaultThatIsNotItsOwn(int ofTheBatch, String text, String thrown) {
    status = ofTheBatch;
    assertThatThrownBy(() -> write(text))
        .extracting(e -> e.getClass().getSimpleName())
        .isEqualTo(thrown);
    assertThat(badOffsets).isEmpty();
  }

  private void write(String... texts) throws IOException, InterruptedException {
    List<SinkRecord> records = new ArrayList<>();
    for (String text : texts) {
      records.add(
          new SinkRecord("ads", 0, null, "a", null, "{\"text\":\"" + text + "\"}", records.size()));
    }
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    String url = "http://localhost:" + server.getAddress().getPort();
    try (Nearwatch client = Nearwatch.at(url).patience(Duration.ofMillis(200)).connect()) {
      var fields = new PostMapping(List.of("text"), List.of(), List.of());
      new RecordBatchWriter(
              client, fields, name, (record, cause) -> badOffsets.add(record.kafkaOffset()))
          .write(records);
    } finally {
      server.stop(0);
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    var answer = new StringBuilder();
    for (String line :
        new String(exchange.getRequestBody().readAllBytes(), UTF_8).lines().toList()) {
      JsonNode write = Json.MAPPER.readTree(line);
      sent.add(write);
      int refusal = write.path("text").asInt();
      answer.append(refusal == 0 ? "{\"position\":1}\n" : "{\"error\":" + problem(refusal) + "}\n");
    }
    exchange.sendResponseHeaders(status, 0);
    exchange
        .getResponseBody()
        .write((status == 200 ? answer.toString() : problem(status)).getBytes(UTF_8));
    exchange.close();
  }

  private static String problem(int status) {
    return "{\"status\":" + status + ",\"detail\":\"no\"}";
  }
}
