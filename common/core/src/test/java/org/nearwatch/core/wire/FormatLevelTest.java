package org.nearwatch.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FormatLevelTest {
  private static final Format CHANGED = new Format("file", 4).raisedAt(2).raisedAt(4);

  @Test
  void aFormatThatHasChangedIsWrittenOnlyAtALevel() {
    assertThat(IntStream.rangeClosed(1, 5).map(level -> CHANGED.at(level).version()))
        .containsExactly(4, 5, 5, 6, 6);
    assertThatThrownBy(() -> CHANGED.write(new WireWriter())).hasMessageContaining("format level");
  }

  @Test
  void aMarkThatTheDiskRefusedIsTriedAgainUntilItIsTaken() {
    List<Integer> tries = new ArrayList<>();
    FormatLevel level = new FormatLevel(2, 1, wanted -> tries.add(wanted) && tries.size() > 1);

    level.reach(1);
    level.expect(2);
    assertThat(level.current()).isEqualTo(1);
    level.reach(2);
    level.reach(1);

    assertThat(level.current()).isEqualTo(2);
    assertThat(tries).containsExactly(2, 2);
  }
}
