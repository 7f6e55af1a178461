package org.nearwatch.matcher.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

class ColdReadsTest {
  private static final int BODIES = 1200;

  private final SimWorld world = new SimWorld(1);
  private final SimNode node = world.node(new Address("matcher", 1));
  private final List<Long> fetched = new ArrayList<>();
  private long nanos;

  /** A busy loop is like a disk of 100 ms: it seldom hears that a trip has ended. */
  @Test
  void aBacklogOfFetchesSharesItsTrips() {
    writeFiles();
    BodyStore bodies = open(node.boot()).bodies();
    node.disk().setSlowestMillis(100);

    fetchAll(bodies, 1);
    world.runFor(1500);

    assertThat(fetched).hasSize(BODIES).doesNotHaveDuplicates();
  }

  @Test
  void theSlicesForWhichATripHasNoTimeGoWithLaterOnes() {
    writeFiles();
    Env env = node.boot();
    BodyStore bodies = open(env.with(withARacingClock(env.loop()))).bodies();

    fetchAll(bodies, 40);
    world.runFor(1500);

    assertThat(fetched).hasSize(BODIES).doesNotHaveDuplicates();
  }

  /** Every seventh body is left out. */
  private void writeFiles() {
    Storage storage = open(node.boot());
    long[] all = LongStream.rangeClosed(1, BODIES).filter(position -> position % 7 > 0).toArray();
    for (long position : all) {
      storage.bodies().put(position, body(position), 0, Long.BYTES);
    }
    storage.save(new CopySnapshot(1, BODIES, 0, null, new byte[1], 1, all), 1, _ -> {}, () -> {});
    world.runFor(1000);
    node.kill();
  }

  private void fetchAll(BodyStore bodies, int atATime) {
    for (int first = 1; first <= BODIES; first += atATime) {
      long[] positions = LongStream.range(first, first + atATime).toArray();
      bodies.fetchPromptly(
          positions,
          records -> {
            for (int i = 0; i < positions.length; i++) {
              assertThat(records[i]).isEqualTo(positions[i] % 7 > 0 ? body(positions[i]) : null);
            }
            Arrays.stream(positions).forEach(fetched::add);
          });
    }
  }

  private static byte[] body(long position) {
    return new WireWriter().i64(position).toBytes();
  }

  private Storage open(Env env) {
    List<Storage> opened = new ArrayList<>();
    Storage.open(env, opened::add);
    world.await("the disk", 1000, () -> !opened.isEmpty());
    return opened.getFirst();
  }

  /** A second passes between any two readings of its nanoseconds. */
  private Loop withARacingClock(Loop loop) {
    return (Loop)
        Proxy.newProxyInstance(
            Loop.class.getClassLoader(),
            new Class<?>[] {Loop.class},
            (_, method, arguments) -> {
              if (!method.getName().equals("nowNanos")) {
                return method.invoke(loop, arguments);
              }
              nanos += 1_000_000_000;
              return nanos;
            });
  }
}
