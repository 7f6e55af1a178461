package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;

class BatchParserTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 100, 16_384, 1 << 20})
  void theLinesAreTheSameWhereverThePiecesEnd(int pieceBytes) {
    String body =
        String.join(
            "\n",
            "\uFEFF" + post("é", 100) + "\r",
            " \t\r",
            sizedWithoutOpAndId("longest", Limits.WRITE_BYTES) + "\r",
            sizedWithoutOpAndId("too long", Limits.WRITE_BYTES + 1),
            " ".repeat(40_000),
            " ".repeat(40_000) + "x",
            "{\"op\":",
            post("last", 100));
    assertThat(parse(body, pieceBytes))
        .containsExactly("é", "longest", "400", "400", "400", "last");
  }

  @Test
  void aCheckIsJudgedAsAPutAndMakesNoWrite() {
    String longest = sizedWithoutOpAndId("a", Limits.WRITE_BYTES);
    String body =
        String.join(
            "\n",
            longest,
            sizedWithoutOpAndId("b", Limits.WRITE_BYTES + 1),
            post("c", 80).replace(":0", ":91"));
    assertThat(parse(body.replace("post", "put"), 4096)).containsExactly("a", "400", "400");
    assertThat(parse(body.replace("post", "check") + "\n" + post("d", 80), 4096))
        .containsExactly("checked", "400", "400", "d");
  }

  @Test
  void blankLinesDoNotCountTowardsTheLimit() {
    String lines = (post("a", 80) + "\n\n").repeat(Limits.BATCH_LINES);
    assertThat(parse(lines, 4096)).hasSize(Limits.BATCH_LINES);
    assertThatThrownBy(() -> parse(lines + "x", 4096))
        .isInstanceOfSatisfying(Problem.class, e -> assertThat(e.status()).isEqualTo(413));
  }

  private static String sizedWithoutOpAndId(String id, int chars) {
    return post(id, chars + ("\"op\":\"post\",\"id\":\"" + id + "\",").length());
  }

  private static String post(String id, int chars) {
    String head = "{\"op\":\"post\",\"id\":\"" + id + "\",\"lat\":0,\"lon\":0,\"text\":\"";
    return head + "x".repeat(chars - head.length() - 2) + "\"}";
  }

  private static List<String> parse(String body, int pieceBytes) {
    var seal = new Seal(new byte[32]);
    var batch =
        new BatchParser(
            new WriteParser(new SplittableRandom(1), () -> seal, () -> Keeping.STORE), _ -> {});
    byte[] bytes = body.getBytes(UTF_8);
    for (int at = 0; at < bytes.length; at += pieceBytes) {
      batch.accept(bytes, at, Math.min(at + pieceBytes, bytes.length));
    }
    return batch.finish().stream()
        .map(
            line ->
                switch (line) {
                  case Line.Good good -> good.id();
                  case Line.Checked _ -> "checked";
                  case Line.Swollen _ -> "swollen";
                  case Line.Bad bad -> String.valueOf(bad.problem().status());
                })
        .toList();
  }
}
