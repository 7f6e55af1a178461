package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EngineRehearsalTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsPostsGetIntoResults(boolean hasStore) {
    Engine engine = EngineRehearsal.run(hasStore);

    assertThat(engine.hasSpares()).isEqualTo(hasStore);
    assertThat(LongStream.range(1, 2000).filter(at -> engine.result(at, new long[64]) > 0).count())
        .isGreaterThan(100);
  }
}
