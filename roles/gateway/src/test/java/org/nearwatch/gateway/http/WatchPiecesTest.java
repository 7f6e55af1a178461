package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.gateway.Problem;

class WatchPiecesTest {
  private final Budget budget = new Budget(20 << 20);
  private final WatchPieces pieces = new WatchPieces(budget);
  private final EmbeddedChannel clock = new EmbeddedChannel();

  @BeforeEach
  void stopTheClock() {
    clock.freezeTime();
  }

  @Test
  void piecesMayComeInAnyOrderAndTwice() {
    assertThat(add("a", 2, 3)).isEqualTo(new WatchPieces.Lacking(List.of(0, 1)));
    assertThat(add("b", 1, 3)).isEqualTo(new WatchPieces.Lacking(List.of(0, 2)));
    assertThat(add("a", 2, 3)).isEqualTo(new WatchPieces.Lacking(List.of(0, 1)));
    add("a", 0, 3);
    assertThat(((WatchPieces.Whole) add("a", 1, 3)).body().toBytes())
        .asString()
        .isEqualTo("a0a1a2");
    assertThat(budget.used()).isEqualTo(3 << 20);
  }

  /** A crowd of them waits to be parsed, and each is charged for its size alone. */
  @Test
  void aWholeBodyTakesNoMoreMemoryThanItsSize() {
    add("a", 0, 2);
    assertThat(((WatchPieces.Whole) add("a", 1, 2)).body().array().length).isEqualTo(4);
  }

  @Test
  void unfinishedBodiesTakeHalfTheRoomAtMostAndGiveItBack() {
    add("a", 0, 5);
    add("b", 0, 5);
    assertThatThrownBy(() -> add("c", 0, 2)).hasMessageContaining("its limit");
    pass(110);
    add("a", 1, 5);
    pass(110);
    assertThat(add("a", 2, 5)).isEqualTo(new WatchPieces.Lacking(List.of(3, 4)));
    assertThat(budget.used()).isEqualTo(5 << 20);
    pass(121);
    assertThat(budget.used()).isZero();
  }

  @Test
  void aBodyThatRestsGivesWayToANewOne() {
    add("a", 0, 5);
    add("b", 0, 5);
    pass(6);
    add("a", 1, 5);
    add("c", 0, 5);
    assertThat(add("a", 2, 5)).isEqualTo(new WatchPieces.Lacking(List.of(3, 4)));
    assertThat(budget.used()).isEqualTo(10 << 20);
  }

  @Test
  void aSenderWhosePiecesWerePushedOutIsToldOnceAndThenSpared() {
    add("a", 0, 8);
    pass(6);
    add("b", 0, 8);
    assertThat(add("a", 1, 8)).isEqualTo(new WatchPieces.PushedOut());
    assertThatThrownBy(() -> add("a", 0, 8)).hasMessageContaining("its limit");
    pass(6);
    add("a", 0, 8);
    pass(110);
    assertThatThrownBy(() -> add("c", 0, 8)).hasMessageContaining("its limit");
    pass(11);
    assertThat(budget.used()).isZero();
  }

  @Test
  void sparedBodiesThatWereFinishedElsewhereLeaveRoomForANewOne() {
    List.of("a", "b").forEach(name -> add(name, 0, 5));
    pass(6);
    List.of("c", "d").forEach(name -> add(name, 0, 5));
    pass(6);
    List.of("a", "b", "a", "b").forEach(name -> add(name, 0, 5));
    pass(6);
    assertThat(add("e", 0, 5)).isInstanceOf(WatchPieces.Lacking.class);
  }

  /** Each piece takes 30 s. There is room for three bodies, and the senders act as clients do. */
  @ParameterizedTest
  @ValueSource(ints = {4, 6, 10})
  void aCrowdOfSlowSendersGetsThrough(int senders) {
    Map<Integer, List<Integer>> fewest = new HashMap<>();
    List<Integer> all = List.of(0, 1, 2);
    IntStream.range(0, senders).forEach(sender -> fewest.put(sender, all));
    for (int second = 0; second < 30 * (3 + 3 * senders); second++) {
      pass(1);
      int sender = second % 30 / 3;
      List<Integer> lacks = fewest.get(sender);
      if (second % 3 > 0 || lacks == null) {
        continue;
      }
      try {
        switch (add("s" + sender, lacks.getFirst(), 3)) {
          case WatchPieces.Whole _ -> fewest.remove(sender);
          case WatchPieces.PushedOut _ -> fewest.put(sender, all);
          case WatchPieces.Lacking(List<Integer> now) ->
              fewest.put(sender, now.size() < lacks.size() ? now : lacks);
        }
      } catch (Problem full) {
        assertThat(full.status()).isEqualTo(429);
      }
    }
    assertThat(fewest).as("those that still lack pieces").isEmpty();
    pass(121);
    assertThat(budget.used()).isZero();
  }

  private WatchPieces.State add(String name, int index, int count) {
    var piece = new WatchPieces.Piece(name, index, count);
    return pieces.add(piece, (name + index).getBytes(UTF_8), clock.eventLoop());
  }

  private void pass(int seconds) {
    clock.advanceTimeBy(seconds, TimeUnit.SECONDS);
    clock.runPendingTasks();
  }
}
