package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.store.index.SegmentFile;

class StoreSizesTest {
  private static final long MIB = 1 << 20;

  private final StoreSizes sizes = StoreSizes.of(10_000 * MIB, 4);

  @Test
  void onlyALargeCopyHasLargerSegments() {
    assertThat(sizes.largestSegmentBytes(List.of())).isEqualTo(1024 * MIB);
    assertThat(sizes.largestSegmentBytes(files(4, 1000))).isEqualTo(1024 * MIB);
    assertThat(sizes.largestSegmentBytes(files(6, 1000))).isEqualTo(1500 * MIB);
    assertThat(sizes.largestSegmentBytes(files(100, 1000))).isEqualTo(2000 * MIB);
  }

  @Test
  void aCopyThatHasShrunkKeepsRoomToRewriteItsLargest() {
    assertThat(sizes.largestSegmentBytes(files(1, 1900))).isEqualTo(1900 * MIB);
  }

  @Test
  void theHeapBoundsAMergeOfAnyCopy() {
    assertThat(StoreSizes.of(1600 * MIB, 4).largestSegmentBytes(files(100, 500)))
        .isEqualTo(500 * MIB);
  }

  private static List<SegmentFile> files(int count, long mebibytes) {
    return Collections.nCopies(count, new SegmentFile("f", 0, mebibytes * MIB));
  }
}
