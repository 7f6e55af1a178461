package org.nearwatch.matcher.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyIndexTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 31, 32, 33, 64, 1000})
  void findsEachBodyAndNoOther(int count) {
    SplittableRandom random = new SplittableRandom(count);
    long[] positions = new long[count];
    int[] starts = new int[count + 1];
    starts[0] = 77;
    for (int i = 0; i < count; i++) {
      positions[i] =
          (i == 0 ? 0 : positions[i - 1]) + 1 + random.nextLong(1L << random.nextInt(40));
      starts[i + 1] = starts[i] + 4 + random.nextInt(1 << random.nextInt(16));
    }
    BodyIndex index = new BodyIndex(positions, starts);

    BodyIndex.Cursor walk = index.cursor();
    for (int i = 0; i < count; i++, walk.advance()) {
      for (BodyIndex.Cursor at : Arrays.asList(walk, index.find(positions[i]))) {
        assertThat(new long[] {at.number, at.position, at.offset, at.bytes})
            .containsExactly(i, positions[i], starts[i], starts[i + 1] - starts[i]);
      }
      for (long near : new long[] {positions[i] - 1, positions[i] + 1}) {
        assertThat(index.find(near) != null).isEqualTo(Arrays.binarySearch(positions, near) >= 0);
      }
    }
    assertThat(walk.position).isEqualTo(PositionList.END);
  }
}
