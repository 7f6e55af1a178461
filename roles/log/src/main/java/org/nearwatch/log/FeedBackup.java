package org.nearwatch.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ClusterKey;
import org.nearwatch.log.LogCheckpoint.Listed;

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

  /**
   * The cluster that a backup is of, and the end of its feed, with the time of day and the plan
   * there.
   */
  public record Origin(ClusterKey cluster, long end, int checksum, long wallMillis, Plan plan) {
    /** The file of a backup that says so. */
    public static final String FILE = LogCheckpoint.FILE;

    /** Throws {@link MalformedException} if the file is damaged. */
    public static Origin decode(byte[] file) {
      FeedState state = LogCheckpoint.decode(file).readState(Settings.DEFAULTS, 0);
      return new Origin(
          new ClusterKey(state.sealKey()),
          state.position(),
          state.checksum(),
          state.heartbeat().wallMillis(),
          state.plan());
    }
  }

  /** No other source would help, so its failure stops the loop. */
  private static final FeedFetch.Room OWN_DISK =
      new FeedFetch.Room() {
        @Override
        public void make(LogCheckpoint described, long lackingBytes) {}

        @Override
        public void failed(IOException cause) {
          throw new UncheckedIOException(
              new IOException("cannot write the backup: " + cause.getMessage(), cause));
        }
      };

  private final Env env;
  private final List<Address> logs;

  /** How much of each file has been checked. For the one piece of disk work that is under way. */
  private final Map<String, Long> soundBytes = new HashMap<>();

  private @Nullable LogCheckpoint kept;
  private @Nullable Extent extent;
  private long keptIndex;
  private int source;
  private int failures;

  public FeedBackup(Env env, List<Address> logs) {
    this.env = env;
    this.logs = logs;
  }

  /** A backup's {@link Origin#FILE} with another plan. */
  public static byte[] withPlan(byte[] file, Plan plan) {
    LogCheckpoint old = LogCheckpoint.decode(file);
    FeedState state = old.readState(Settings.DEFAULTS, 0);
    state.replacePlan(plan);
    return withState(old, state).encode();
  }

  /**
   * The same with no more retry keys than a window holds. A start loads all that the file lists,
   * before its first entry can narrow the window.
   */
  public static byte[] withRetryWindow(byte[] file, int window) {
    LogCheckpoint old = LogCheckpoint.decode(file);
    FeedState state = old.readState(Settings.DEFAULTS, 0);
    state.narrowRetryWindow(window);
    List<Listed> keys = old.filesOf(LogCheckpoint.KEYS);
    long begun = keys.stream().filter(each -> each.start() <= state.ordinal() - window).count();
    List<Listed> files = new ArrayList<>(old.files());
    files.removeAll(keys.subList(0, (int) Math.max(0, begun - 1)));
    return withState(new LogCheckpoint(files, old.state()), state).encode();
  }

  /** The names of the files that go with such a file. */
  public static List<String> segmentsOf(byte[] file) {
    return LogCheckpoint.decode(file).files().stream().map(Listed::name).toList();
  }

  private static LogCheckpoint withState(LogCheckpoint old, FeedState state) {
    WireWriter out = new WireWriter();
    state.write(out);
    return new LogCheckpoint(old.files(), out.toBytes());
  }

  /** Gives a finished backup's ticks that end after a position. It blocks. */
  public static void readTicks(Disk disk, long after, Consumer<Tick> sink) throws IOException {
    List<Listed> files = ticksOf(LogCheckpoint.decode(disk.readAll(LogCheckpoint.FILE)));
    long begun = files.stream().filter(file -> file.start() <= after).count();
    for (Listed file : files.stream().skip(Math.max(0, begun - 1)).toList()) {
      FrameSegment segment = new FrameSegment(disk, file.name());
      try {
        segment.load(
            file.length(),
            (_, end, payload) -> {
              if (end > after) {
                sink.accept(Tick.readStored(payload));
              }
            });
      } finally {
        segment.close();
      }
      if (segment.length() < file.length()) {
        throw new FrameSegment.DamagedException(file.name(), segment.length());
      }
    }
  }

  /** Null until a round has succeeded. */
  public @Nullable Extent extent() {
    return extent;
  }

  /** Whether every log node has failed since the last round, so that the extent may be old. */
  public boolean isStalled() {
    return failures >= logs.size();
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
            new FeedFetch.Wish(keptIndex + 1, keptIndex + 1, isStalled(), /* asWitness= */ false),
            this::withoutOldTicks,
            OWN_DISK,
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
  private LogCheckpoint checkNewBytes(LogCheckpoint copied) throws IOException {
    for (Listed listed : copied.files()) {
      String name = listed.name();
      long sound =
          FrameSegment.soundThrough(
              env.disk(), name, soundBytes.getOrDefault(name, 0L), listed.length());
      soundBytes.put(name, sound);
      if (sound < listed.length()) {
        try (DiskFile file = env.disk().open(name)) {
          file.truncate(sound);
        }
        throw new FrameSegment.DamagedException(name, sound);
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
    LogCheckpoint last = Objects.requireNonNull(kept);
    FeedState state = last.readState(Settings.DEFAULTS, 0);
    state.detach();
    Ledger.open(env.disk(), Settings.DEFAULTS, 0, withState(last, state)).close();
    List<String> names = new ArrayList<>(List.of(LogCheckpoint.FILE));
    last.files().forEach(file -> names.add(file.name()));
    return names;
  }

  /**
   * Goes on from the newest segment that is here, or else begins again with the source's newest.
   */
  private LogCheckpoint withoutOldTicks(LogCheckpoint described) {
    List<Listed> offered = ticksOf(described);
    List<Listed> here = ticksOf(kept);
    int joint = here.isEmpty() ? -1 : indexOf(here.getLast(), offered);
    List<Listed> files = new ArrayList<>(described.files());
    files.removeAll(offered.subList(0, joint < 0 ? Math.max(0, offered.size() - 1) : joint));
    return new LogCheckpoint(described.version(), files, described.state());
  }

  private void keep(LogCheckpoint copied) {
    List<Listed> here = ticksOf(kept);
    List<Listed> files = new ArrayList<>(copied.files());
    if (!here.isEmpty() && indexOf(here.getLast(), files) >= 0) {
      files.addAll(0, here.subList(0, here.size() - 1));
    }
    kept = new LogCheckpoint(copied.version(), files, copied.state());
    FeedState state = kept.readState(Settings.DEFAULTS, 0);
    keptIndex = state.applied().index();
    long start = ticksOf(kept).stream().mapToLong(Listed::start).min().orElse(0);
    extent = new Extent(start, state.position(), state.heartbeat().wallMillis(), state.plan());
  }

  private static List<Listed> ticksOf(@Nullable LogCheckpoint checkpoint) {
    return checkpoint == null
        ? List.of()
        : checkpoint.files().stream()
            .filter(file -> file.name().startsWith(LogCheckpoint.TICKS))
            .toList();
  }

  private static int indexOf(Listed file, List<Listed> files) {
    return files.stream().map(Listed::name).toList().indexOf(file.name());
  }
}
