package org.nearwatch.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.testkit.SimWorld;

/** Damage that no file's checksum shows. */
public final class Forks {
  private Forks() {}

  /** Whether the file is there, and is a checkpoint that covers some record. */
  public static boolean listsKeys(Path checkpoint) {
    try {
      return Files.exists(checkpoint)
          && !LogCheckpoint.decode(Files.readAllBytes(checkpoint)).files().isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The end of the feed that a checkpoint covers, or 0 if the file is not there. */
  public static long checkpointedPosition(Path checkpoint) {
    try {
      return LogCheckpoint.decode(Files.readAllBytes(checkpoint))
          .readState(Settings.DEFAULTS, 0)
          .position();
    } catch (NoSuchFileException _) {
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What a node that rejoins does with its feed. */
  public static void giveUpFeed(Disk disk) throws IOException {
    Ledger.create(disk, Settings.DEFAULTS, 0).close();
  }

  /**
   * Waits until these nodes' checkpoints are past the last audit. Otherwise a node that is
   * restarted with another state comes to that audit again, and is outvoted by what was agreed
   * there.
   */
  static void awaitCheckpointsPastTheAudit(SimWorld world, SimLog log, List<NodeSpec> nodes) {
    world.await(
        "checkpoints",
        60_000,
        () -> {
          long last = log.consensus().nextIndex() - 1;
          long audited = last - last % Audit.EVERY_ENTRIES;
          return nodes.stream()
              .allMatch(
                  node ->
                      FeedSpan.checkpointed(world.node(node.address()).disk()).applied().index()
                          > audited);
        });
  }

  /**
   * Makes a stopped log node forget the retry keys in its checkpoint. It forks at the first retry
   * of one of them, which it alone stores again.
   *
   * @return how many records the checkpoint covers
   */
  public static long forgetRetryKeys(Disk disk) {
    try {
      LogCheckpoint sound = LogCheckpoint.decode(disk.readAll(LogCheckpoint.FILE));
      FeedState state = sound.readState(Settings.DEFAULTS, 0);
      state.keys().forgetBefore(state.ordinal() + 1);
      WireWriter out = new WireWriter();
      state.write(out);
      byte[] spoilt = new LogCheckpoint(sound.files(), out.toBytes()).encode();
      disk.writeAtomically(LogCheckpoint.FILE, spoilt, spoilt.length);
      return state.ordinal();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
