package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.replica.DiskWork;
import org.nearwatch.replica.KeptFolders;
import org.nearwatch.store.index.SegmentFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one shard: its checkpoint, {@code shard-N}, and segments, {@code shard-N-XXXX}. This
 * is the one place that deletes them. A segment goes when nobody holds it, and a durable checkpoint
 * does not name it.
 */
final class Shelf {
  private static final Logger LOG = LoggerFactory.getLogger(Shelf.class);

  /** Before the name of a segment that is kept though no release can tell its records apart. */
  static final String UNREAD = "unread-";

  final CopyLabel label;

  private final Env env;
  private final DiskWork work;
  private final int shard;
  private final String checkpointName;

  /** Every segment that may be on the disk, and how many hold it. */
  private final SortedMap<String, Integer> holds = new TreeMap<>();

  /** What waits to read, replace or delete the checkpoint's file. The first is at the disk. */
  private final ArrayDeque<Runnable> turns = new ArrayDeque<>();

  private final Set<String> setAside = new TreeSet<>();

  private boolean hasCheckpoint;

  /** What the checkpoint's file has; null if there is none, or it has not been read. */
  private @Nullable ShardCheckpoint durable;

  /** {@code files} are all that the disk had at the start, and their names must be durable. */
  Shelf(Env env, DiskWork work, int shard, List<String> files) {
    this.env = env;
    this.work = work;
    this.shard = shard;
    label = new CopyLabel(env, shard, files);
    checkpointName = checkpointName(shard);
    hasCheckpoint = files.contains(checkpointName);
    files.stream()
        .filter(name -> name.startsWith(checkpointName + "-"))
        .forEach(name -> holds.put(name, 0));
    files.stream()
        .filter(name -> name.startsWith(UNREAD + checkpointName + "-"))
        .forEach(setAside::add);
    sweep();
  }

  /** Whether a file is a checkpoint or a segment of any shard. */
  static boolean isState(String file) {
    return file.matches("shard-\\d+(-.*)?");
  }

  /** The shards whose checkpoints are among these files. */
  static List<Integer> checkpointed(List<String> files) {
    return files.stream()
        .filter(file -> file.matches("shard-\\d{1,3}"))
        .map(file -> Integer.valueOf(file.substring("shard-".length())))
        .toList();
  }

  static String checkpointName(int shard) {
    return "shard-" + shard;
  }

  static String segmentName(int shard, long number) {
    return "%s-%016x".formatted(checkpointName(shard), number);
  }

  boolean hasCheckpoint() {
    return hasCheckpoint;
  }

  /** Whether there is a checkpoint of which nothing is known. */
  boolean isUnread() {
    return hasCheckpoint && durable == null;
  }

  boolean isIdle() {
    return turns.isEmpty();
  }

  @Nullable ShardCheckpoint durable() {
    return durable;
  }

  /** A name for a new segment, which the caller holds. */
  String newName() {
    String name = segmentName(shard, env.loop().random().nextLong());
    holds.put(name, 1);
    return name;
  }

  void hold(List<SegmentFile> files) {
    files.forEach(file -> holds.merge(file.name(), 1, Integer::sum));
  }

  void release(List<SegmentFile> files) {
    files.forEach(file -> release(file.name()));
  }

  void release(String name) {
    holds.merge(name, -1, Integer::sum);
    // Not at once, so that the caller can first hold what takes its place.
    env.loop().execute(this::sweep);
  }

  /** Reads the checkpoint, which must exist. */
  void load(Consumer<ShardCheckpoint> done, Consumer<IOException> failed) {
    inTurn(() -> ShardCheckpoint.load(shard, env.disk(), checkpointName), done, failed);
  }

  /** Makes a checkpoint durable, whose segments the caller holds. {@code make} may block. */
  void save(
      Loop.Work<ShardCheckpoint> make,
      Consumer<ShardCheckpoint> done,
      Consumer<IOException> failed) {
    inTurn(
        () -> {
          ShardCheckpoint checkpoint = make.call();
          checkpoint.save(env.disk(), checkpointName);
          return checkpoint;
        },
        done,
        failed);
  }

  /** Puts the checkpoint, if there is one, among the files that are kept of its history. */
  void keepIn(KeptFolders folders, Runnable done, Consumer<IOException> failed) {
    enqueue(
        () -> {
          ShardCheckpoint saved = durable;
          work.chore(
              () -> {
                if (saved != null) {
                  Stream<String> segments = saved.image().files().stream().map(SegmentFile::name);
                  folders.keepAlso(
                      saved.position(),
                      Stream.concat(segments, Stream.of(checkpointName)).toList());
                }
                return checkpointName;
              },
              _ -> {
                nextTurn();
                done.run();
              },
              cause -> {
                nextTurn();
                failed.accept(cause);
              });
        });
  }

  /** Gives a segment, which the caller holds, a second name that outlasts the first. */
  void setAside(SegmentFile file, Runnable done, Consumer<IOException> failed) {
    String name = UNREAD + file.name();
    setAside.add(name);
    env.loop()
        .offloadChore(
            () -> {
              env.disk().delete(name);
              env.disk().link(file.name(), name);
              env.disk().syncNames();
              return name;
            },
            _ -> done.run(),
            failed);
  }

  boolean hasSetAside() {
    return !setAside.isEmpty();
  }

  /** For when a sound copy has all that they may have had. */
  void deleteSetAside() {
    setAside.forEach(name -> delete(name, setAside::add));
    setAside.clear();
  }

  /** Deletes the checkpoint, and then every segment. */
  void clear() {
    deleteSetAside();
    enqueue(
        () ->
            work.chore(
                () -> {
                  env.disk().delete(checkpointName);
                  env.disk().syncNames();
                  return checkpointName;
                },
                _ -> endTurn(null),
                cause -> {
                  LOG.warn("cannot delete {}: {}", checkpointName, cause.toString());
                  nextTurn();
                }));
  }

  private void inTurn(
      Loop.Work<ShardCheckpoint> job,
      Consumer<ShardCheckpoint> done,
      Consumer<IOException> failed) {
    enqueue(
        () ->
            work.chore(
                job,
                checkpoint -> {
                  endTurn(checkpoint);
                  done.accept(checkpoint);
                },
                cause -> {
                  nextTurn();
                  failed.accept(cause);
                }));
  }

  private void enqueue(Runnable turn) {
    turns.addLast(turn);
    if (turns.size() == 1) {
      turn.run();
    }
  }

  private void endTurn(@Nullable ShardCheckpoint checkpoint) {
    durable = checkpoint;
    hasCheckpoint = checkpoint != null;
    env.loop().execute(this::sweep);
    nextTurn();
  }

  private void nextTurn() {
    turns.removeFirst();
    if (!turns.isEmpty()) {
      turns.getFirst().run();
    }
  }

  /** A checkpoint that is unread, or being replaced, may name any segment. */
  private void sweep() {
    if (isUnread() || !turns.isEmpty()) {
      return;
    }
    Set<String> named = new HashSet<>();
    if (durable != null) {
      durable.image().files().forEach(file -> named.add(file.name()));
    }
    for (String name : List.copyOf(holds.keySet())) {
      if (!named.contains(name) && holds.remove(name, 0)) {
        delete(name, _ -> holds.put(name, 0));
      }
    }
  }

  private void delete(String name, Consumer<String> stays) {
    env.loop()
        .offloadChore(
            () -> {
              env.disk().delete(name);
              return name;
            },
            _ -> {},
            _ -> stays.accept(name));
  }
}
