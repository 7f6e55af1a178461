package org.nearwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class JsonLineTest {
  /** A resumed import knows its rows by this spelling. */
  @Test
  void isSpelledAsJacksonSpellsIt() throws IOException {
    String json =
        """
        {"n":[1,{"a":null}],"d":{"e":{},"f":1.50,"g":1e-9,"h":1e9999999999,"i":-7,"t":true},
         "j":123456789012345678901234567890}\
        """;
    ObjectNode value = (ObjectNode) Json.parse(json, Json::tree);
    StringBuilder all = new StringBuilder();
    for (int c = 0; c <= Character.MAX_VALUE; c++) {
      all.append((char) c);
    }
    value.put(all.toString(), all.toString()).put("nan", Double.NaN).put("x", 0.1);
    value.set("raw", Json.verbatim("{\"a\":1.0,\"a\":2}"));
    value.set("missing", Json.MAPPER.missingNode());

    assertThat(Json.line(value)).isEqualTo(value.toString());
  }
}
