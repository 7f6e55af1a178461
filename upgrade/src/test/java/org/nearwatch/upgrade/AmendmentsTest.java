package org.nearwatch.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Respelling;
import org.nearwatch.engine.Engine;
import org.nearwatch.words.Spellings;
import org.nearwatch.words.Words;

class AmendmentsTest {
  private static final long OLD = 1;
  private static final long NEW = 2;
  private static final long OLD_POST = 3;
  private static final long NEW_POST = 4;

  private final Amendments amendments = new Amendments();

  @Test
  void onlyItsHolderFindsAPostByAKeywordThatItNoLongerHas() {
    assertThat(amendments.require(OLD, 7, OLD_POST)).isTrue();
    assertThat(amendments.require(OLD, 7, OLD_POST)).isFalse();

    assertThat(finds(OLD, "table", OLD_POST)).isTrue();
    assertThat(finds(OLD, "table", NEW_POST)).isFalse();
    assertThat(finds(NEW, "table", OLD_POST)).isFalse();
  }

  @Test
  void onlyTheSubscriptionThatPassedAPostOverMissesIt() {
    amendments.forbid(OLD, 7, OLD_POST);

    for (String spelling : List.of("red", "e bike", "red ebike", "36 v")) {
      assertThat(finds(OLD, spelling, OLD_POST)).as(spelling).isFalse();
      assertThat(finds(OLD, spelling, NEW_POST)).as(spelling).isTrue();
      assertThat(finds(NEW, spelling, OLD_POST)).as(spelling).isTrue();
    }
  }

  @Test
  void oneThatWasRespelledEarlierKeepsAPostThatAnotherOfItsKindPassedOver() {
    amendments.forbid(OLD, 7, OLD_POST);
    amendments.forbid(NEW, 7, OLD_POST);
    amendments.forbid(NEW, 7, NEW_POST);

    assertThat(amendments.require(OLD, 7, NEW_POST)).isTrue();
    assertThat(amendments.forbid(OLD, 7, OLD_POST)).isTrue();

    assertThat(finds(OLD, "red", OLD_POST)).isFalse();
    assertThat(finds(OLD, "red", NEW_POST)).isTrue();
    assertThat(finds(NEW, "red", NEW_POST)).isFalse();
  }

  private boolean finds(long subscription, String spelling, long post) {
    var text = new Words();
    text.addField("Red E-Bike 36V");
    byte[] words =
        amendments.ofPost(
            post, requireNonNull(new Spellings().ofPost(text, Respelling.HOLD_LEVEL)));
    byte[] stored = Records.subscribe(0, 0, 1, spelling.getBytes(UTF_8), new byte[0]);
    var batch = new RecordBatch();
    batch.add(subscription, amendments.ofSubscribe(subscription, stored));
    batch.add(post, Records.post(0, 0, words, new byte[0]));
    var engine = new Engine();
    engine.apply(batch);
    return engine.result(subscription, new long[Records.MAX_K]) == 1;
  }
}
