package org.nearwatch.matcher.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.io.Address;
import org.nearwatch.testkit.SimWorld;

class BodyStoreTest {
  private static final int FILE_BYTES = 1 << 20;
  private static final byte[] POST = new byte[16 << 10];

  private final SimWorld world = new SimWorld(1);
  private final Storage storage = open();
  private final BodyStore bodies = storage.bodies();
  private long position;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSmallHeapKeepsFewBodiesInMemory(boolean shedding) {
    if (shedding) {
      bodies.startShedding();
    }
    put(2000);

    assertThat(inMemory() * POST.length).isBetween(2L * FILE_BYTES, 5L * FILE_BYTES);
  }

  /** A checkpoint seals a buffer that was made for a whole file, with one body in it. */
  @Test
  void aBufferCountsWithItsSpareRoom() {
    for (int i = 0; i < 10; i++) {
      put(FILE_BYTES / POST.length + 1);
      bodies.seal();
    }
    world.runFor(1000);

    assertThat(inMemory() * POST.length).isLessThan(5L * FILE_BYTES / 2);
  }

  /** A look-up tries every file that spans its position. */
  @Test
  void stockedPostsLeaveTheOtherFilesNarrow() {
    position = 1000;
    for (long old = 1; old <= 10; old++) {
      bodies.stock(old, POST);
      put(5);
      bodies.whenSynced(() -> {}, () -> {});
    }
    assertThat(bodies.peek(1)).isEqualTo(POST);
    assertThat(bodies.has(1)).isTrue();
    bodies.seal();
    world.runFor(1000);

    assertThat(bodies.segments()).filteredOn(file -> file.overlaps(10, 1000)).hasSize(1);
    assertThat(LongStream.rangeClosed(1, 10).filter(bodies.inFiles())).hasSize(10);
  }

  @Test
  void oneOutsizedFileIsCutUpOnceSpaceIsShort() {
    put(FILE_BYTES / POST.length + 1);
    bodies.seal();
    world.await("the files", 5000, () -> bodies.unwrittenBytes() == 0);
    bodies.limitFilesTo(FILE_BYTES / 32);
    var disk = world.node(new Address("matcher", 1)).disk();
    disk.setCapacityBytes(disk.usedBytes() + 7L * FILE_BYTES / 2);

    storage.compact(List.of(), Claims.ALL, Thoroughness.SHORT_OF_SPACE, 0, () -> {});
    world.await("the round", 5000, () -> !storage.isCompacting());

    assertThat(storage.workingBytes()).isLessThan(FILE_BYTES / 2);
    assertThat(bodies.count()).isEqualTo(position);
    for (long at = 1; at <= position; at++) {
      assertThat(BodyStore.search(new ArrayList<>(bodies.segments()), at)).isEqualTo(POST);
    }
  }

  private Storage open() {
    var opened = new AtomicReference<Storage>();
    Storage.open(world.node(new Address("matcher", 1)).boot(), opened::set);
    world.await("the disk", 1000, () -> opened.get() != null);
    BodyStore store = opened.get().bodies();
    store.limitFilesTo(FILE_BYTES);
    store.fitFilesTo(1L << 40);
    return opened.get();
  }

  private void put(int count) {
    for (int i = 0; i < count; i++) {
      bodies.put(++position, POST, 0, POST.length);
    }
    world.runFor(5000);
  }

  private long inMemory() {
    return LongStream.rangeClosed(1, position).filter(at -> bodies.peek(at) != null).count();
  }
}
