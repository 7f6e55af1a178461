package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ClusterKey;
import org.nearwatch.log.Checkpoint.Listed;

/**
 * The log's part of a backup: its state, its retry keys, and the ticks since the backup began. It
 * follows the feed in rounds, and so keeps ticks that the log trims meanwhile. Confined to its
 * loop.
 */
public final class FeedBackup {
  /**
   * What is on the disk after a round: the feed in {@code (start, end]}, and the plan at its end.
   */
  public record Extent(long start, long end, long wallMillis, Plan plan) {
    /** Whether a state at this position can be brought to the end. */
    public boolean leadsOnFrom(long position) {
      return position >= start && position <= end && !plan.losses().isLost(position);
    }
  }

  /** The cluster that a backup is of, and the end of its feed. */
  public record Origin(ClusterKey cluster, long end, int checksum) {
    /** The file of a backup that says so. */
    public static final String FILE = Checkpoint.FILE;

    /** Throws {@link MalformedException} if the file is damaged. */
    public static Origin decode(byte[] file) {
      FeedState state = Checkpoint.decode(file).readState(Settings.DEFAULTS, 0);
      return new Origin(new ClusterKey(state.sealKey()), state.position(), state.checksum());
    }
  }

  private final Env env;
  private final List<Address> logs;

  /** How much of each file has been checked. For the one piece of disk work that is under way. */
  private final Map<String, Long> soundBytes = new HashMap<>();

  private @Nullable Checkpoint kept;
  private @Nullable Extent extent;
  private long keptIndex;
  private int source;
  private int failures;

  public FeedBackup(Env env, List<Address> logs) {
    this.env = env;
    this.logs = logs;
  }

  /** Null until a round has succeeded. */
  public @Nullable Extent extent() {
    return extent;
  }

  /**
   * Tries one round. Followers are asked first, since the leader's network is the busiest. Even an
   * idle log takes entries, so a source that has no new one is out of the log, and is left.
   */
  public void catchUp(Runnable done) {
    Runnable failed =
        () -> {
          failures++;
          source = (source + 1) % logs.size();
          done.run();
        };
    var _ =
        new FeedFetch(
            env,
            new FetchLink(env, logs.get(source)),
            new FeedFetch.Wish(
                keptIndex + 1, keptIndex + 1, failures >= logs.size(), /* asWitness= */ false),
            this::withoutOldTicks,
            (_, _) -> {},
            copied -> {
              if (copied == null) {
                failed.run();
                return;
              }
              env.loop()
                  .offload(
                      () -> checkNewBytes(copied.checkpoint()),
                      checked -> {
                        failures = 0;
                        keep(checked);
                        done.run();
                      },
                      _ -> failed.run());
            });
  }

  /** Cuts off what came damaged, so that the next source is asked for it. */
  private Checkpoint checkNewBytes(Checkpoint copied) throws IOException {
    for (Listed listed : copied.files()) {
      String name = listed.name();
      long sound =
          Segment.soundThrough(
              env.disk(), name, soundBytes.getOrDefault(name, 0L), listed.length());
      soundBytes.put(name, sound);
      if (sound < listed.length()) {
        try (DiskFile file = env.disk().open(name)) {
          file.truncate(sound);
        }
        throw new Segment.DamagedException(name, sound);
      }
    }
    return copied;
  }

  /**
   * Checks every byte, and leaves the files that a log node starts from. It blocks, and no round
   * may be under way or follow.
   *
   * @return their names
   */
  public List<String> finish() throws IOException {
    Checkpoint last = Objects.requireNonNull(kept);
    FeedState state = last.readState(Settings.DEFAULTS, 0);
    state.detach();
    WireWriter detached = new WireWriter();
    state.write(detached);
    Ledger.open(env.disk(), Settings.DEFAULTS, 0, new Checkpoint(last.files(), detached.toBytes()))
        .close();
    List<String> names = new ArrayList<>(List.of(Checkpoint.FILE));
    last.files().forEach(file -> names.add(file.name()));
    return names;
  }

  /**
   * Goes on from the newest segment that is here, or else begins again with the source's newest.
   */
  private Checkpoint withoutOldTicks(Checkpoint described) {
    List<Listed> offered = ticksOf(described);
    List<Listed> here = ticksOf(kept);
    int joint = here.isEmpty() ? -1 : indexOf(here.getLast(), offered);
    List<Listed> files = new ArrayList<>(described.files());
    files.removeAll(offered.subList(0, joint < 0 ? Math.max(0, offered.size() - 1) : joint));
    return new Checkpoint(described.version(), files, described.state());
  }

  private void keep(Checkpoint copied) {
    List<Listed> here = ticksOf(kept);
    List<Listed> files = new ArrayList<>(copied.files());
    if (!here.isEmpty() && indexOf(here.getLast(), files) >= 0) {
      files.addAll(0, here.subList(0, here.size() - 1));
    }
    kept = new Checkpoint(copied.version(), files, copied.state());
    FeedState state = kept.readState(Settings.DEFAULTS, 0);
    keptIndex = state.applied().index();
    long start = ticksOf(kept).stream().mapToLong(Listed::start).min().orElse(0);
    extent = new Extent(start, state.position(), state.heartbeat().wallMillis(), state.plan());
  }

  private static List<Listed> ticksOf(@Nullable Checkpoint checkpoint) {
    return checkpoint == null
        ? List.of()
        : checkpoint.files().stream()
            .filter(file -> file.name().startsWith(Checkpoint.TICKS))
            .toList();
  }

  private static int indexOf(Listed file, List<Listed> files) {
    return files.stream().map(Listed::name).toList().indexOf(file.name());
  }
}
