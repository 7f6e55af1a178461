package org.nearwatch.gateway.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.gateway.Problem;

class TokensTest {
  @TempDir Path folder;
  private Instant now = Instant.ofEpochSecond(1_800_000_000);
  private long nanos = Long.MAX_VALUE - 1;
  private Keys keys;
  private Tokens tokens;

  @BeforeEach
  void writeTokens() throws IOException {
    keys = new Keys(folder);
    Files.writeString(keys.tokens("subscribe"), "# the shop\r\n\r\n first \r\nsecond");
    tokens = new Tokens(keys, () -> now, () -> nanos);
  }

  private int status(Caller caller, Right right) {
    Problem refusal = tokens.refusal(caller, List.of(right));
    return refusal == null ? 200 : refusal.status();
  }

  @Test
  void commentsAndBlankLinesAreNoTokens() {
    assertThat(status(tokens.bearer("bearer first"), Right.SUBSCRIBE)).isEqualTo(200);
    for (String header : new String[] {"Bearer ", "Bearer # the shop", "first", null}) {
      assertThatThrownBy(() -> tokens.bearer(header)).isInstanceOf(Problem.class);
    }
  }

  @Test
  void aShortTokenIsHiddenWhereAnErrorRepeatsTheRequestAndOnlyThere() {
    Map.of(
            "id \"xsecondx\" was never issued",
            "id \"x[token]x\" was never issued",
            "the first k must be a number, got 1?second",
            "the first k must be a number, got 1?[token]",
            "attributes.second must come first",
            "attributes.[token] must come first",
            "Unrecognized token 'first'",
            "Unrecognized token '[token]'")
        .forEach(
            (said, shown) ->
                assertThat(tokens.takenOutOf(new Problem(400, said)).detail()).isEqualTo(shown));
  }

  @Test
  void aByteOrderMarkIsNoPartOfTheFirstToken() throws IOException {
    Files.writeString(keys.tokens("post"), "\uFEFFposter\r\n");
    tokens.reload();
    assertThat(status(tokens.bearer("Bearer poster"), Right.POST)).isEqualTo(200);
  }

  @Test
  void aReadTokenIsGoodForOneSubscriptionUntilItExpires() {
    String token = tokens.issue(tokens.bearer("Bearer first"), "mine", 60).token();
    Caller reader = tokens.reader(token, "mine");
    assertThat(status(reader, Right.SUBSCRIBE)).isEqualTo(200);
    assertThatThrownBy(() -> tokens.reader(token, "yours")).isInstanceOf(Problem.class);
    String prolonged = token.replace("1800000060", "1900000060");
    assertThatThrownBy(() -> tokens.reader(prolonged, "mine")).isInstanceOf(Problem.class);

    now = now.plusSeconds(60);
    assertThat(status(reader, Right.SUBSCRIBE)).isEqualTo(401);
    assertThatThrownBy(() -> tokens.reader(token, "mine")).hasMessageNotContaining(token);
  }

  @Test
  void removingATokenEndsTheReadTokensThatItIssued() throws IOException {
    String byFirst = tokens.issue(tokens.bearer("Bearer first"), "mine", 60).token();
    String bySecond = tokens.issue(tokens.bearer("Bearer second"), "mine", 60).token();
    Files.writeString(keys.tokens("subscribe"), "second");
    tokens.reload();
    assertThatThrownBy(() -> tokens.reader(byFirst, "mine")).isInstanceOf(Problem.class);
    assertThat(status(tokens.reader(bySecond, "mine"), Right.SUBSCRIBE)).isEqualTo(200);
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
    assertThat(status(tokens.bearer("Bearer poster"), Right.POST)).isEqualTo(200);
  }

  @Test
  void aFileThatCannotBeReadIsNamedAndStopsNoOtherRevocation() throws IOException {
    Files.writeString(keys.tokens("post"), "poster");
    tokens.reload();
    Files.writeString(keys.tokens("post"), "poster", UTF_16);
    Files.writeString(keys.tokens("subscribe"), "second");

    assertThat(tokens.reload()).isTrue();

    assertThatThrownBy(() -> tokens.bearer("Bearer first")).isInstanceOf(Problem.class);
    assertThat(status(tokens.bearer("Bearer poster"), Right.POST)).isEqualTo(200);
    assertThat(tokens.troubles()).singleElement().asString().contains("post.tokens", "UTF-8");
    assertThatThrownBy(() -> new Tokens(keys, () -> now)).hasMessageContaining("post.tokens");
    Files.writeString(keys.tokens("post"), "poster");
    assertThat(tokens.reload()).isFalse();
    assertThat(tokens.troubles()).isEmpty();
  }

  @Test
  void aFileThatStaysUnreadableSoonLetsNobodyInUntilItIsMended() throws IOException {
    Files.writeString(keys.tokens("post"), "second");
    Caller bearer = tokens.bearer("Bearer second");
    Caller reader = tokens.reader(tokens.issue(bearer, "mine", 600).token(), "mine");
    Files.writeString(keys.tokens("subscribe"), "first", UTF_16);
    for (int second = 0; second < TokenFile.GRACE_SECONDS; second++) {
      assertThat(status(bearer, Right.SUBSCRIBE)).isEqualTo(200);
      nanos += SECONDS.toNanos(1);
      now = now.minusSeconds(1);
      tokens.reload();
      assertThat(tokens.troubles()).hasSize(1);
    }

    assertThat(tokens.refusal(bearer, List.of(Right.SUBSCRIBE)))
        .hasMessageContainingAll("subscribe.tokens", "UTF-8");
    assertThat(status(reader, Right.SUBSCRIBE)).isEqualTo(503);
    assertThat(status(bearer, Right.POST)).isEqualTo(200);

    Files.writeString(keys.tokens("subscribe"), "first");
    tokens.reload();
    assertThat(status(tokens.bearer("Bearer first"), Right.SUBSCRIBE)).isEqualTo(200);
    assertThat(status(bearer, Right.SUBSCRIBE)).isEqualTo(403);
  }

  @Test
  void aReadingThatHangsKeepsNobodyIn() {
    nanos += SECONDS.toNanos(TokenFile.GRACE_SECONDS);
    assertThat(status(tokens.bearer("Bearer first"), Right.SUBSCRIBE)).isEqualTo(503);
    assertThat(tokens.troubles()).anyMatch(trouble -> trouble.contains("subscribe.tokens"));
  }

  @Test
  void aPassLapsesOnlyWithARightThatItsRequestUsed() throws IOException {
    Files.writeString(keys.tokens("post"), "first");
    tokens.reload();
    var posting = new Pass(tokens, tokens.bearer("Bearer first"));
    var subscribing = new Pass(tokens, tokens.bearer("Bearer first"));
    posting.require(List.of(Right.POST));
    subscribing.require(List.of(Right.POST, Right.SUBSCRIBE));

    Files.delete(keys.tokens("post"));
    tokens.reload();

    assertThat(posting.lapse()).hasMessageContaining("needs a token to post");
    assertThat(subscribing.lapse()).isNull();
  }

  @Test
  void aBearerCannotSignAReadTokenThatLastsLongerThanTheLimit() {
    Caller bearer = tokens.bearer("Bearer first");
    String token = tokens.issue(bearer, "mine", 2 * Tokens.LONGEST_READ_SECONDS).token();
    assertThatThrownBy(() -> tokens.reader(token, "mine")).isInstanceOf(Problem.class);
  }
}
