package org.nearwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SubscriptionTest {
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
