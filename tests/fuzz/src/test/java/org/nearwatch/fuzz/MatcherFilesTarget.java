package org.nearwatch.fuzz;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.engine.Engine;
import org.nearwatch.matcher.disk.Claims;
import org.nearwatch.matcher.disk.CopySnapshot;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.matcher.disk.Thoroughness;
import org.nearwatch.testkit.SimWorld;

/** A file of bodies and a checkpoint, with their frames' checksums made good, and a restart. */
final class MatcherFilesTarget implements Target {
  private static final List<String> FILES =
      List.of("bodies-0000000000000001", "checkpoint-0000000000000001");
  private static final Address MATCHER = new Address("matcher", 1);

  @Override
  public List<byte[]> seeds() throws IOException {
    SimWorld world = new SimWorld(1);
    Env env = world.node(MATCHER).boot();
    Engine engine = EngineTarget.sample();
    byte[] state = EngineTarget.bytesOf(engine);
    Storage.open(
        env,
        storage -> {
          int position = 0;
          for (byte[] record : EngineTarget.RECORDS) {
            storage.bodies().put(++position, record, 0, record.length);
          }
          var snapshot =
              new CopySnapshot(
                  1, position, 0, null, state, state.length, engine.referencedPositions());
          storage.save(snapshot, 1, _ -> {}, () -> {});
        });
    world.await("a checkpoint", 1000, () -> world.node(MATCHER).disk().list().equals(FILES));
    List<byte[]> files = new ArrayList<>();
    for (String name : FILES) {
      files.add(env.disk().readAll(name));
    }
    return List.of(Parts.join(files));
  }

  @Override
  public void run(byte[] input) throws IOException {
    SimWorld world = new SimWorld(1);
    Env env = world.node(MATCHER).boot();
    List<byte[]> parts = Parts.split(input, FILES.size());
    for (int i = 0; i < FILES.size(); i++) {
      byte[] file = resealed(parts.get(i), i + 1);
      env.disk().writeAtomically(FILES.get(i), file, file.length);
    }
    Storage.open(env, MatcherFilesTarget::use);
    try {
      world.runFor(100);
    } catch (Format.UnknownVersionException refusedByName) {
      // That stops the node, as it should.
    }
  }

  private static void use(Storage storage) {
    for (GroupCheckpoint checkpoint : storage.checkpoints()) {
      storage.load(checkpoint, Engine::read, _ -> {}, _ -> {});
      long[] positions = checkpoint.bodies().toArray();
      storage.bodies().fetch(positions, _ -> {});
      if (positions.length > 0) {
        storage.bodies().readInBulk(positions, 0, 1 << 10, _ -> {});
      }
    }
    storage.compact(storage.checkpoints(), Claims.after(3), Thoroughness.USUAL, 0, () -> {});
  }

  private static byte[] resealed(byte[] file, int frames) {
    for (int at = 0, left = frames; left > 0 && file.length - at >= 8; left--) {
      int length = Bytes.getInt(file, at);
      if (length < 0 || length > file.length - at - 8) {
        break;
      }
      Bytes.setInt(file, at + 4, Bytes.checksum(file, at + 8, length));
      at += 8 + length;
    }
    return file;
  }
}
