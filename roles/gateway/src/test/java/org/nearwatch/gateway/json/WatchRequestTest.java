package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.gateway.Problem;

class WatchRequestTest {
  @Test
  void knownAtIsAPositionOrLeftOut() {
    assertThat(parse("").knownAt()).isZero();
    assertThat(parse(",\"known_at\":null").knownAt()).isZero();
    assertThat(parse(",\"known_at\":9120").knownAt()).isEqualTo(9120);
    assertThatThrownBy(() -> parse(",\"known_at\":-1")).hasMessageContaining("known_at must be");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"subscriptions\":[\"%s\"]}",
        "{\"subscriptions\":[\"%s\\n\"]}",
        "{\"subscriptions\":\"%s\"}",
        "{\"min_position\":\"%s\"}",
        "{\"%s\":1}",
        "{\"%s\\n\":1}",
        "{\"subscriptions\":[\"%s",
        "{\"delta\":%s}",
        "\"%s\""
      })
  void aHugeValueIsRefusedWithoutBeingCopied(String shape) {
    // The first refusal in a process loads classes, which allocates some megabytes.
    byte[] small = shape.formatted("ж" + "a".repeat(100_000)).getBytes(UTF_8);
    assertThatThrownBy(() -> WatchRequest.parse(small, small.length)).isInstanceOf(Problem.class);

    byte[] body = shape.formatted("ж" + "a".repeat(8 << 20)).getBytes(UTF_8);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Throwable refusal = catchThrowable(() -> WatchRequest.parse(body, body.length));
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(body.length);
    assertThat(refusal)
        .isInstanceOfSatisfying(Problem.class, it -> assertThat(it.status()).isEqualTo(400));
  }

  @Test
  void aHugeIdIsToldTheLimit() {
    byte[] body = ("{\"subscriptions\":[\"" + "a".repeat(100_000) + "\"]}").getBytes(UTF_8);
    assertThatThrownBy(() -> WatchRequest.parse(body, body.length))
        .hasMessageContaining("subscriptions must be 1 to 128 bytes long");
  }

  @Test
  void aLongBodyIsHeldToUtf8AndToldTheByteOfItsMistake() {
    String good = "{\"subscriptions\":[" + "\"aж€🚲\",".repeat(5000);
    byte[] whole = (good + "\"b\"]}").getBytes(UTF_8);
    assertThat(WatchRequest.parse(whole, whole.length).ids()).containsExactly("aж€🚲", "b");
    byte[] cut = good.getBytes(UTF_8);
    assertThatThrownBy(() -> WatchRequest.parse(cut, cut.length))
        .hasMessageContaining("at byte " + cut.length);
    whole[whole.length - 4] = (byte) 0xff;
    assertThatThrownBy(() -> WatchRequest.parse(whole, whole.length))
        .hasMessageContaining("must be UTF-8");
  }

  private static WatchRequest parse(String moreFields) {
    byte[] body = ("{\"subscriptions\":[\"a\"]" + moreFields + "}").getBytes(UTF_8);
    return WatchRequest.parse(body, body.length);
  }
}
