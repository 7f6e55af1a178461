package org.nearwatch.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SubscriptionTest {
  @Test
  void aListedSearchGoesBackWithEveryEditAndEveryOtherDigit() {
    String data = "{\"a\":[1e2,-0.0,0.0000001,1.10,1e9999999999,null],\"b\":{\"c\":1,\"c\":2}}";
    String where = "{\"seller\":{\"not\":[987654321098765433,0.10,1e-9999999999]}}";
    String page =
        "{\"subscriptions\":[{\"id\":\"s\",\"where\":%s,\"data\":%s}]}".formatted(where, data);
    Subscription search = requireNonNull(SubscriptionPage.of(page).subscriptions().get("s"));

    assertThat(sent(search.withPaused(true))).contains(where, data);
    var tree = (ObjectNode) requireNonNull(search.data());
    assertThat(tree.at("/a/0").intValue()).isEqualTo(100);
    tree.withObjectProperty("b").put("c", true);
    assertThat(sent(search)).contains(data.replace("1,\"c\":2", "true"));
  }

  @Test
  void anAreaWithANumberBeyondBigDecimalIsListed() {
    String page =
        """
        {"subscriptions":[{"id":"a","area":{"bbox":[0e99999999999,1,2.50,3]}},
          {"id":"b","area":{"type":"Polygon","coordinates":[[[0e99999999999,1.0]]]}}]}
        """;

    assertThat(SubscriptionPage.of(page).subscriptions().values())
        .map(SubscriptionTest::sent)
        .satisfiesExactly(
            box -> assertThat(box).contains("[0.0,1.0,2.5,3.0]"),
            polygon -> assertThat(polygon).contains("[[[0e99999999999,1.0]]]"));
  }

  private static String sent(Subscription search) {
    return Json.line(Json.MAPPER.valueToTree(search));
  }

  @Test
  void areasListsAndAlternativesAreWrittenAsTheApiTakesThemAndReadBack() throws Exception {
    Map<String, ?> where =
        Map.of(
            "seller", new Subscription.NoneOf(List.of("s17")),
            "tags", new Subscription.AllOf(List.of("lift", 2)));
    Subscription search =
        Subscription.of(1, 2, 3)
            .withOneOf("sofa", "couch")
            .withAll("leather")
            .where(new TreeMap<>(where))
            .inside(SearchArea.polygon(new double[][] {{0, 0}, {1, 0}, {1, 1}}));
    String json =
        """
        {"lat":1.0,"lon":2.0,"k":3,"where":{"seller":{"not":["s17"]},"tags":{"all":["lift",2]}},\
        "all":["leather",["sofa","couch"]],\
        "area":{"type":"Polygon","coordinates":[[[0.0,0.0],[1.0,0.0],[1.0,1.0]]]}}\
        """;

    assertThat(Json.MAPPER.writeValueAsString(search)).isEqualTo(json);
    assertThat(Json.MAPPER.writeValueAsString(Json.MAPPER.readValue(json, Subscription.class)))
        .isEqualTo(json);
    assertThat(Json.MAPPER.writeValueAsString(SearchArea.box(1, 2, 3, 4)))
        .isEqualTo("{\"bbox\":[1.0,2.0,3.0,4.0]}");
  }
}
