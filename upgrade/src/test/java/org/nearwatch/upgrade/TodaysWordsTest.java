package org.nearwatch.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.record.Respelling;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.Op;
import org.nearwatch.gateway.json.WriteParser;

class TodaysWordsTest {
  private static final int LEVEL = Respelling.HOLD_LEVEL;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"text\":\"red bike\"",
        "\"text\":\"Levi's \\\"501\\\", E-Bike, BMW 320d, 2,5 m²\\nコーヒーテーブル\"",
        "\"keywords\":[\"E-Bike\",\"?\",\"lamp\"],\"text\":\"iPhone 6s\"",
        "\"keywords\":[\"lamp\"]",
        "\"text\":\"?!\",\"data\":{\"a\":1}",
        "\"attributes\":{\"price\":5},\"expires_at\":\"2100-01-01T00:00:00Z\""
      })
  void aPostOfTodayIsLeftAlone(String fields) throws IOException {
    byte[] post = post(fields, LEVEL);

    assertThat(new TodaysWords().respell(post, LEVEL)).isSameAs(post);
  }

  @Test
  void anOlderOneBecomesWhatAGatewayWouldMakeOfItToday() throws IOException {
    String fields = "\"text\":\"BMW 320d\",\"attributes\":{\"price\":5},\"data\":[1]";
    byte[] old = post(fields, LEVEL - 1);

    assertThat(new TodaysWords().respell(old, LEVEL))
        .isNotEqualTo(old)
        .isEqualTo(post(fields, LEVEL));
  }

  private static byte[] post(String fields, int level) {
    var keeping = new Keeping(Keeping.Store.PRESENT, level);
    var parser =
        new WriteParser(new SplittableRandom(1), () -> new Seal(new byte[32]), () -> keeping);
    byte[] json = ("{\"id\":\"p\",\"lat\":1,\"lon\":2," + fields + "}").getBytes(UTF_8);
    return parser.parse(Op.POST, json, 0, json.length).write().record();
  }
}
