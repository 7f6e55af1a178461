package org.nearwatch.gateway.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.share.Pipeline.Poster;

/** Callers share the log's credit, and its delay is not held against them. */
class LogSharesTest {
  private static final int CAPACITY = 50_000;

  private Pipeline pipeline = new Pipeline(2);

  /** The log stores {@link #CAPACITY} of its posts a second, and the matcher four times as many. */
  private Poster postsForASmallLog() {
    Poster posts = pipeline.poster(100, 0.005);
    pipeline.logBytesASecond = CAPACITY * (double) FeedWriter.bytesOf(List.of(posts.write));
    return posts;
  }

  @ParameterizedTest
  @CsvSource({"1, true, 2", "6, true, 2", "6, false, 2", "2, true, 1.2"})
  void anOverloadedLogStaysBusyAndTheRestIsRefusedQuickly(
      int gateways, boolean hasKey, double capacities) {
    pipeline = new Pipeline(gateways);
    Poster posts = postsForASmallLog().steadily(CAPACITY / 2);
    if (!hasKey) {
      posts.withoutKey();
    }
    pipeline.run(10);
    posts.aSecond = (int) (capacities * CAPACITY);
    pipeline.run(20);
    posts.forget();
    posts.sent = 0;

    pipeline.run(20);

    assertThat(posts.sent).isGreaterThan(20 * CAPACITY * 95 / 100);
    assertThat(posts.worstMillis).isLessThan(2000);
    assertThat(posts.worstRefusalMillis).isBetween(1L, 1100L);
    assertThat(posts.reason).contains("faster than the log");

    posts.aSecond = CAPACITY / 2;
    pipeline.run(3);
    posts.forget();
    posts.refused = 0;
    pipeline.run(5);
    assertThat(posts.worstMillis).as("after it").isLessThan(100);
    assertThat(posts.refused).isZero();
  }

  /** The posts that get in are no more than have lately got in freely, so none looks greedy. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withdrawalsAndPostsAtTheirUsualRateAreRefusedQuicklyToo(boolean hasKey) {
    Poster posts = postsForASmallLog().steadily(CAPACITY * 9 / 10);
    Poster withdrawals = pipeline.withdrawer(0.001).steadily(0);
    withdrawals.caller = posts.caller;
    if (!hasKey) {
      posts.withoutKey();
      withdrawals.withoutKey();
    }
    pipeline.run(20);
    pipeline.logBytesASecond /= 4;
    withdrawals.aSecond = CAPACITY;
    pipeline.run(8);
    posts.forget();
    withdrawals.forget();

    pipeline.run(10);

    assertThat(posts.worstRefusalMillis).isBetween(1L, 1100L);
    assertThat(withdrawals.worstRefusalMillis).isBetween(1L, 1100L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFloodOfBytesLeavesOthersTheirWayToTheLog(boolean hasKeys) {
    Poster other = postsForASmallLog().steadily(CAPACITY / 5);
    Write bulky = new Write(Records.post(0, 0, new byte[1], new byte[16_000]), null);
    Poster flood = pipeline.new Poster(bulky, 0.01);
    if (!hasKeys) {
      other.withoutKey();
      flood.withoutKey();
    }
    pipeline.run(10);

    flood.greedily(64, 100);
    pipeline.run(30);

    assertThat(other.refused).isZero();
    assertThat(other.worstMillis).isLessThan(2000);
    assertThat(flood.refused).isPositive();
  }

  /** The batch goes in two pieces, and the log answers the first just after its time is up. */
  @Test
  void theLastPieceOfABatchIsNotRefusedForAnElection() {
    pipeline.poster(60, 0.015).steadily(1000);
    Write listing = new Write(Records.post(0, 0, new byte[60], new byte[1000]), null);
    Poster batches = pipeline.new Poster(listing, 1.2).steadily(300);
    pipeline.run(10);

    pipeline.logMillis = 3900;
    batches.send(400, pipeline.loop.nowMillis() - 200, _ -> {});
    pipeline.run(3);
    pipeline.logMillis = 25;
    pipeline.run(5);

    assertThat(batches.refused).isZero();
  }

  /** Two tokens need 80% of the matcher. */
  @ParameterizedTest
  @ValueSource(ints = {400, 1500})
  void aSlowLogIsNotHeldAgainstCallersThatTheMatchersKeepUpWith(int logMillis) {
    Poster one = pipeline.poster(60, 0.02).steadily(30_000);
    Poster two = pipeline.poster(60, 0.02).steadily(10_000);
    pipeline.run(10);
    pipeline.logMillis = logMillis;
    pipeline.run(30);
    one.forget();

    pipeline.run(10);

    assertThat(one.refused + two.refused).isZero();
    assertThat(one.worstAnswerMillis).isLessThan(logMillis + 100);
  }
}
