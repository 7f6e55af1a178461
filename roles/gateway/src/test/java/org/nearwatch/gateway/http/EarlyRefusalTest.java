package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.BatchParser;
import org.nearwatch.gateway.json.WriteParser;

class EarlyRefusalTest {
  private static final String POST = "{\"op\":\"post\",\"lat\":0,\"lon\":0,\"text\":\"x\"}\n";
  private static final String SUBSCRIBE =
      "{\"op\":\"subscribe\",\"lat\":0,\"lon\":0,\"keywords\":[\"x\"],\"k\":1}\n";

  private final Problem busy = Problem.busy("lag");
  private @Nullable Problem refusal;
  private boolean ofPostsToo = true;
  private int parsed;
  private final BatchParser batch =
      new BatchParser(
          new WriteParser(new SplittableRandom(1), () -> new Seal(new byte[32])),
          _ -> parsed++,
          new EarlyRefusal(ofSubscribe -> (ofSubscribe || ofPostsToo) ? refusal : null),
          () -> Keeping.STORE);

  @Test
  void aBatchIsRefusedAtItsFirstPost() {
    refusal = busy;
    assertThatThrownBy(() -> send(POST.repeat(100))).isSameAs(busy);
    assertThat(parsed).isEqualTo(1);
  }

  @Test
  void orAtItsFirstSubscribe() {
    refusal = busy;
    ofPostsToo = false;
    assertThatThrownBy(() -> send(POST + SUBSCRIBE.repeat(100))).isSameAs(busy);
    assertThat(parsed).isEqualTo(2);
  }

  @Test
  void aBatchThatWasLetInIsReadToItsEnd() {
    send(POST + SUBSCRIBE);
    refusal = busy;
    send(POST + SUBSCRIBE);
    assertThat(batch.finish()).hasSize(4);
  }

  private void send(String lines) {
    byte[] bytes = lines.getBytes(UTF_8);
    batch.accept(bytes, 0, bytes.length);
  }
}
