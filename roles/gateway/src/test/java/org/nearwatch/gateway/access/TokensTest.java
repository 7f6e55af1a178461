package org.nearwatch.gateway.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.gateway.Problem;

class TokensTest {
  @TempDir Path folder;
  private Instant now = Instant.ofEpochSecond(1_800_000_000);
  private Keys keys;
  private Tokens tokens;

  @BeforeEach
  void writeTokens() throws IOException {
    keys = new Keys(folder);
    Files.writeString(keys.tokens("subscribe"), "# the shop\r\n\r\n first \r\nsecond");
    tokens = new Tokens(keys, () -> now);
  }

  @Test
  void commentsAndBlankLinesAreNoTokens() {
    assertThat(tokens.bearer("bearer first").rights()).containsExactly(Right.SUBSCRIBE);
    for (String header : new String[] {"Bearer ", "Bearer # the shop", "first", null}) {
      assertThatThrownBy(() -> tokens.bearer(header)).isInstanceOf(Problem.class);
    }
  }

  @Test
  void aByteOrderMarkIsNoPartOfTheFirstToken() throws IOException {
    Files.writeString(keys.tokens("post"), "\uFEFFposter\r\n");
    tokens.reload();
    assertThat(tokens.bearer("Bearer poster").rights()).containsExactly(Right.POST);
  }

  @Test
  void aReadTokenIsGoodForOneSubscriptionUntilItExpires() {
    String token = tokens.issue(tokens.bearer("Bearer first"), "mine", 60).token();
    Caller reader = tokens.reader(token, "mine");
    assertThat(reader.rights()).containsExactly(Right.READ);
    assertThatThrownBy(() -> tokens.reader(token, "yours")).isInstanceOf(Problem.class);
    String prolonged = token.replace("1800000060", "1900000060");
    assertThatThrownBy(() -> tokens.reader(prolonged, "mine")).isInstanceOf(Problem.class);

    now = now.plusSeconds(60);
    assertThat(tokens.stillHas(reader, Right.SUBSCRIBE)).isFalse();
    assertThatThrownBy(() -> tokens.reader(token, "mine")).hasMessageNotContaining(token);
  }

  @Test
  void removingATokenEndsTheReadTokensThatItIssued() throws IOException {
    String byFirst = tokens.issue(tokens.bearer("Bearer first"), "mine", 60).token();
    String bySecond = tokens.issue(tokens.bearer("Bearer second"), "mine", 60).token();
    Files.writeString(keys.tokens("subscribe"), "second");
    tokens.reload();
    assertThatThrownBy(() -> tokens.reader(byFirst, "mine")).isInstanceOf(Problem.class);
    assertThat(tokens.stillHas(tokens.reader(bySecond, "mine"), Right.SUBSCRIBE)).isTrue();
  }

  @Test
  void aPostersTokenCannotSignAReadToken() throws IOException {
    Files.writeString(keys.tokens("post"), "poster");
    tokens.reload();
    String token = tokens.issue(tokens.bearer("Bearer poster"), "mine", 60).token();
    assertThatThrownBy(() -> tokens.reader(token, "mine")).isInstanceOf(Problem.class);
  }

  @Test
  void aCommentMayBeInAnyEncoding() throws IOException {
    Files.writeString(keys.tokens("post"), "# für Müller\nposter", ISO_8859_1);
    tokens.reload();
    assertThat(tokens.bearer("Bearer poster").rights()).containsExactly(Right.POST);
  }

  @Test
  void aFileThatCannotBeReadIsNamedAndStopsNoOtherRevocation() throws IOException {
    Files.writeString(keys.tokens("post"), "poster");
    tokens.reload();
    Files.writeString(keys.tokens("post"), "poster", UTF_16);
    Files.writeString(keys.tokens("subscribe"), "second");

    assertThat(tokens.reload()).isTrue();

    assertThatThrownBy(() -> tokens.bearer("Bearer first")).isInstanceOf(Problem.class);
    assertThat(tokens.bearer("Bearer poster").rights()).containsExactly(Right.POST);
    assertThat(tokens.faults()).singleElement().asString().contains("post.tokens", "UTF-8");
    assertThatThrownBy(() -> new Tokens(keys, () -> now)).hasMessageContaining("post.tokens");
    Files.writeString(keys.tokens("post"), "poster");
    assertThat(tokens.reload()).isFalse();
    assertThat(tokens.faults()).isEmpty();
  }

  @Test
  void aBearerCannotSignAReadTokenThatLastsLongerThanTheLimit() {
    Caller bearer = tokens.bearer("Bearer first");
    String token = tokens.issue(bearer, "mine", 2 * Tokens.LONGEST_READ_SECONDS).token();
    assertThatThrownBy(() -> tokens.reader(token, "mine")).isInstanceOf(Problem.class);
  }
}
