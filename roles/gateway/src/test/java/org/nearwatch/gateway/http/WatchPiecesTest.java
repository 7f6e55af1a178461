package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  private WatchPieces.State add(String name, int index, int count) {
    var piece = new WatchPieces.Piece(name, index, count);
    return pieces.add(piece, (name + index).getBytes(UTF_8), clock.eventLoop());
  }

  private void pass(int seconds) {
    clock.advanceTimeBy(seconds, TimeUnit.SECONDS);
    clock.runPendingTasks();
  }
}
