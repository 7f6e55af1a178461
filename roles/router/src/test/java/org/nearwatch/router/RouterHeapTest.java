package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterHeapTest {
  @ParameterizedTest
  @CsvSource({"32, 4, 0", "48, 16, 0", "64, 32, 0", "128, 64, 12", "4096, 2048, 409"})
  void aFullTableAndTheKeptTicksLeaveRoomToRoute(long heapMib, long tableMib, long keptMib) {
    var heap = new RouterHeap(heapMib << 20, /* isShared= */ false);

    assertThat(heap.leftBeside(tableMib << 20)).isZero();
    assertThat(heap.keptTickBytes(tableMib << 20) >> 20).isEqualTo(keptMib);
  }

  @Test
  void inASingleServerTheTableHasHalfOfEvenASmallPart() {
    assertThat(new RouterHeap(24 << 20, /* isShared= */ true).leftBeside(0)).isEqualTo(12 << 20);
  }
}
