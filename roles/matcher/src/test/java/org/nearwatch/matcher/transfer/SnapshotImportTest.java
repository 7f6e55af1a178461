package org.nearwatch.matcher.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.feed.Runs;
import org.nearwatch.matcher.disk.CopySnapshot;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.replica.Download;
import org.nearwatch.replica.Message;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** One snapshot from one server, large enough for many chunks and several files. */
class SnapshotImportTest {
  private static final int SUBSCRIPTIONS = 20_000;

  private final SimWorld world = new SimWorld(1);
  private final SimNode source = world.node(new Address("source", 1));
  private final SimNode target = world.node(new Address("target", 1));
  private final Env sourceEnv = source.boot();
  private final Env targetEnv = target.boot();
  private final Storage sourceStorage = open(sourceEnv);
  private final Storage targetStorage = open(targetEnv);
  private final List<Download.Outcome> outcomes = new ArrayList<>();
  private final Engine engine = new Engine();

  @Test
  void aSourceWithAFullDiskSendsEveryBodyToASlowTarget() {
    source.disk().setCapacityBytes(0);
    target.disk().setSlowestMillis(5000);
    serve(SUBSCRIPTIONS);

    assertThat(fetch(SUBSCRIPTIONS)).isInstanceOf(SnapshotImport.Fetched.class);

    assertThat(target.disk().list()).hasSizeGreaterThan(3);
    List<byte[][]> read = new ArrayList<>();
    targetStorage.bodies().fetch(LongStream.rangeClosed(1, SUBSCRIPTIONS).toArray(), read::add);
    world.await("the bodies", 10_000_000, () -> !read.isEmpty());
    for (int i = 0; i < SUBSCRIPTIONS; i++) {
      assertThat(read.getFirst()[i]).isEqualTo(record(i + 1));
    }
  }

  @Test
  void aSnapshotFromBeforeTheCopyWasAddedIsRefused() {
    serve(10);

    assertThat(fetch(11)).isEqualTo(Download.Failure.UNREACHABLE);
  }

  @Test
  void aTransferThatBreaksOffLeavesNothingBehind() {
    serve(SUBSCRIPTIONS);
    world.afterEachEvent(
        () -> {
          if (!target.disk().list().isEmpty()) {
            source.cutPower();
          }
        });

    assertThat(fetch(1)).isEqualTo(Download.Failure.UNREACHABLE);

    world.await("the files to go", 1000, () -> target.disk().list().isEmpty());
  }

  @Test
  void aTargetThatRunsOutOfRoomLeavesNothingBehind() {
    serve(SUBSCRIPTIONS);
    target.disk().setCapacityBytes(12 << 20);

    assertThat(fetch(1)).isEqualTo(Download.Failure.OWN_DISK);

    world.await("the files to go", 1000, () -> target.disk().list().isEmpty());
  }

  @Test
  void aSourceThatSendsNonsenseIsGivenUp() {
    sourceEnv
        .network()
        .serve(
            Message.SERVICE,
            _ ->
                (link, _) -> {
                  link.send(
                      Message.BEGIN
                          .start()
                          .varint(100)
                          .varint(world.random().nextInt(8))
                          .bool(false)
                          .i64(Runs.UNNAMED));
                  WireWriter noise = new WireWriter().u8(world.random().nextInt(12));
                  for (int left = world.random().nextInt(8); left > 0; left--) {
                    noise.u8(world.random().nextInt(1 << world.random().nextInt(9)));
                  }
                  link.send(noise);
                  link.send(Message.END.start());
                });

    for (int trial = 0; trial < 2000; trial++) {
      assertThat(fetch(1)).isInstanceOf(Download.Failure.class);
    }
    world.await("the files to go", 1000, () -> target.disk().list().isEmpty());
  }

  private Download.Outcome fetch(long leastPosition) {
    SnapshotImport.Request request = new SnapshotImport.Request(1, leastPosition, 1, List.of());
    var _ = new SnapshotImport(targetEnv, targetStorage, source.address(), request, outcomes::add);
    world.await("the import", 120_000, () -> !outcomes.isEmpty());
    return outcomes.removeFirst();
  }

  /** Serves a group of that many subscriptions, whatever position is asked for. */
  private void serve(int subscriptions) {
    RecordBatch batch = new RecordBatch();
    for (long position = 1; position <= subscriptions; position++) {
      byte[] record = record(position);
      batch.add(position, record);
      sourceStorage.bodies().put(position, record, 0, record.length);
    }
    engine.apply(batch);
    var _ =
        new TransferServer(
            sourceEnv,
            sourceStorage,
            new TransferServer.Source() {
              @Override
              public void remnant(int group, long position, Consumer<CopySnapshot> done) {
                done.accept(null);
              }

              @Override
              public boolean mayHave(int group) {
                return true;
              }

              @Override
              public @Nullable CopySnapshot snapshot(int group, long leastPosition) {
                WireWriter state = new WireWriter();
                engine.write(state);
                return new CopySnapshot(
                    group,
                    subscriptions,
                    0,
                    null,
                    state.array(),
                    state.size(),
                    engine.referencedPositions());
              }

              @Override
              public void fetch(int group, long[] positions, Consumer<byte[] @Nullable []> done) {
                throw new AssertionError("the body at " + positions[0] + " was unreadable");
              }

              @Override
              public boolean isVouchedFor() {
                return true;
              }

              @Override
              public boolean onOffer(int group, NodeSpec from, long planVersion) {
                return false;
              }
            });
  }

  private static byte[] record(long position) {
    byte[] body = "%020d".formatted(position).repeat(60).getBytes(UTF_8);
    return Records.subscribe((int) position, 0, 1, "bike".getBytes(UTF_8), body);
  }

  private Storage open(Env env) {
    List<Storage> opened = new ArrayList<>();
    Storage.open(env, opened::add);
    world.await("the storage", 1000, () -> !opened.isEmpty());
    return opened.getFirst();
  }
}
