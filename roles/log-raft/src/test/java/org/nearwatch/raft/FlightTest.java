package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlightTest {
  private final Flight flight = new Flight(() -> 0);

  @Test
  void aFollowerThatKeepsUpIsNotWaitedFor() {
    flight.sent(1, 8, 1000);
    assertThat(flight.hasRoom(1000 - Flight.FAR_BEHIND, 1000)).isTrue();
  }

  @Test
  void oneThatIsFarBehindIsWaitedForUnlessItWouldNotGain() {
    flight.sent(1, 8, 1000);
    assertThat(flight.hasRoom(0, 1003)).isFalse();
    assertThat(flight.hasRoom(0, 1004)).isTrue();

    flight.sent(2, 8, 1004);
    flight.answered(1, /* taken= */ true);
    assertThat(flight.hasRoom(8, 1005)).isFalse();
    flight.answered(2, /* taken= */ true);
    assertThat(flight.hasRoom(16, 1005)).isTrue();
  }

  @Test
  void afterARefusalItIsWaitedForEvenSo() {
    flight.sent(1, 8, 1000);
    flight.refused();
    assertThat(flight.hasRoom(0, 2000)).isFalse();
  }
}
