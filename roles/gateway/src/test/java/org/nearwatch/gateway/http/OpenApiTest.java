package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.access.Right;
import org.nearwatch.gateway.json.Op;
import org.nearwatch.gateway.json.WriteParser;

/** Holds the OpenAPI file to the routes. {@link Client} holds it to the answers. */
class OpenApiTest {
  @Test
  void itListsJustTheRoutesThatAreServed() {
    List<String> listed = new ArrayList<>();
    for (var path : OpenApi.DOCUMENT.get("paths").properties()) {
      path.getValue()
          .fieldNames()
          .forEachRemaining(method -> listed.add(method.toUpperCase(Locale.ROOT) + path.getKey()));
    }
    assertThat(listed)
        .containsExactlyInAnyOrderElementsOf(
            Endpoint.ALL.stream().map(endpoint -> endpoint.method + endpoint.template).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | POST      | "text":"a","id":null,"keywords":null,"attributes":null,"expires_at":null
          true  | POST      | "text":"","keywords":["a"],"data":null,"attributes":{"a":1,"b":"c"}
          false | POST      | "text":""
          false | POST      | "text":null,"keywords":[]
          false | POST      | "text":"a","txet":"a"
          false | POST      | "text":"a","key":"a"
          true  | POST      | "text":"a","keywords":[null],"attributes":{"a":null,"b":[]}
          false | POST      | "keywords":[null]
          true  | SUBSCRIBE | "keywords":["a",null],"k":1,"all":[null],"where":{"a":null,"b":[1,null]}
          true  | PUT       | "text":"a","id":"a","key":"a","expires_at":"2099-01-31T18:00:00Z"
          false | PUT       | "text":"a","id":"a","k":1
          true  | SUBSCRIBE | "keywords":["a"],"k":1,"key":null,"where":null,"all":null,"owner":null
          true  | SUBSCRIBE | "keywords":["a"],"k":1,"where":{"a":{"min":null,"max":2},"b":[1,"c"]}
          true  | SUBSCRIBE | "keywords":["a"],"k":1,"where":{"a":{}}
          false | SUBSCRIBE | "keywords":["a"],"k":1,"where":{"a":{"under":2}}
          false | SUBSCRIBE | "keywords":["a"],"k":1,"text":"a"
          true  | SUBSCRIBE | "within_m":5,"alert":{"drop":"price"},"paused":true,"data":[1]
          true  | SUBSCRIBE | "within_m":5,"k":1,"language":"de"
          false | SUBSCRIBE | "within_m":5,"k":1,"language":"xx"
          false | SUBSCRIBE | "within_m":5,"alert":{"rise":"price"}
          false | SUBSCRIBE | "within_m":5,"k":1,"keywords":[]
          true  | POST      | "attributes":{"a":1}
          false | WITHDRAW  | "id":"a"
          """)
  void itAllowsJustTheWritesThatTheGatewayTakes(boolean taken, Op op, String fields) {
    String rest = "\"lat\":0,\"lon\":0," + fields + "}";
    String name = op.name().toLowerCase(Locale.ROOT);
    byte[] line = ("{\"op\":\"" + name + "\"," + rest).getBytes(UTF_8);
    var parser = new WriteParser(new Random(1), () -> null, () -> Keeping.STORE);
    Problem refusal =
        catchThrowableOfType(Problem.class, () -> parser.parse(null, line, 0, line.length));
    assertThat(refusal == null).as(String.valueOf(refusal)).isEqualTo(taken);
    assertThat(OpenApi.allows("BatchLine", new String(line, UTF_8))).isEqualTo(taken);
    String alone = Map.of(Op.POST, "Post", Op.PUT, "Put", Op.SUBSCRIBE, "Subscription").get(op);
    if (alone != null) {
      assertThat(OpenApi.allows(alone, "{" + rest)).isEqualTo(taken);
    }
  }

  @ParameterizedTest
  @EnumSource
  void itListsEachRoutesQueryParameters(Endpoint endpoint) {
    assertThat(
            OpenApi.operation(endpoint)
                .path("parameters")
                .valueStream()
                .map(OpenApi::resolve)
                .filter(parameter -> parameter.get("in").asText().equals("query"))
                .map(parameter -> parameter.get("name").asText()))
        .containsExactlyInAnyOrderElementsOf(
            endpoint.parameters.stream().filter(name -> !name.equals("token")).toList());
  }

  @ParameterizedTest
  @EnumSource
  void itListsTheTokensThatEachRouteTakes(Endpoint endpoint) {
    JsonNode security = OpenApi.operation(endpoint).get("security");
    Stream<Right> operator = endpoint.rights.isEmpty() ? Stream.of() : Stream.of(Right.OPERATE);
    assertThat(security.valueStream().map(scheme -> scheme.fieldNames().next()))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(endpoint.rights.stream(), operator)
                .distinct()
                .map(Right::label)
                .toList());
  }
}
