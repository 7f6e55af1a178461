package org.nearwatch.matcher.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.replica.ClusterMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A matcher's checkpoints and bodies. Confined to the loop, which it never blocks on a write. */
public final class Storage {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  /** A read of a few bodies that has taken as long as a client waits. */
  private static final long HUNG_READ_MILLIS = 5000;

  /** Writes are of megabytes, and give way to the feed on a busy core. */
  private static final long HUNG_WRITE_MILLIS = 30_000;

  /** A fetch that the disk has refused is tried again several times in this time. */
  private static final long FAILED_MILLIS = 10_000;

  private static final String CHECKPOINTS = "checkpoint";
  private static final String BODIES = "bodies";

  private final Env env;
  private final ClusterMark mark;
  private final FeedMark feedMark;
  private final Provenance provenance;
  private final StretchEnds stretchEnds;
  private final FileNames names;
  private final BodyStore bodies;
  private final Compactor compactor;
  private final Ballast ballast;
  private final SortedMap<String, GroupCheckpoint> checkpoints = new TreeMap<>();

  /** The room that each checkpoint's bodies take, by its file. */
  private final Map<String, Long> namedBytes = new HashMap<>();

  /** The group of each checkpoint that is on its way to the disk. */
  private final List<Integer> beingWritten = new ArrayList<>();

  private final List<String> unread = new ArrayList<>();
  private final long freeBytesAtStart;
  private long checkpointBytes;
  private long checkpointsWritten;
  private boolean failing;
  private @Nullable Losses losses;

  /** Reads the disk. Blocks, and runs before the loop is given the object. */
  private Storage(Env env) throws IOException {
    this.env = env;
    Disk disk = env.disk();
    mark = new ClusterMark(env);
    feedMark = new FeedMark(env);
    names = new FileNames(CHECKPOINTS);
    FileNames segmentNames = new FileNames(BODIES);
    provenance = new Provenance(env, segmentNames);
    stretchEnds = new StretchEnds(provenance);
    List<BodySegment> segments = new ArrayList<>();
    // A leap may have lost the group that had an id, so each history has its own newest.
    record Slot(int group, long leaptTo) {}
    Map<Slot, GroupCheckpoint> newest = new LinkedHashMap<>();
    List<String> useless = new ArrayList<>();
    for (String name : disk.list()) {
      try {
        if (names.claim(name)) {
          GroupCheckpoint found = CheckpointFile.readHead(disk, name);
          GroupCheckpoint older = newest.put(new Slot(found.group(), found.leaptTo()), found);
          if (older != null) {
            useless.add(older.file());
          }
        } else if (segmentNames.claim(name)) {
          try {
            segments.add(BodySegment.open(disk, name));
          } catch (IOException | MalformedException e) {
            LOG.warn("{} cannot be read, so its bodies are looked for: {}", name, e.toString());
            unread.add(name);
          }
        } else if (names.isDraft(name) || segmentNames.isDraft(name)) {
          useless.add(name);
        }
      } catch (IOException | MalformedException e) {
        String what = e instanceof MalformedException ? "is damaged" : "cannot be read";
        LOG.warn("{} {}, and is kept until it is replaced: {}", name, what, e.toString());
        GroupCheckpoint unknown = GroupCheckpoint.unknown(name, -newest.size());
        newest.put(new Slot(unknown.group(), 0), unknown);
      }
    }
    // Only now, so that a disk with a file of an unknown version is left untouched.
    disk.syncNames();
    for (String name : useless) {
      disk.delete(name);
    }
    newest.values().forEach(each -> add(each, Census.bytesOf(each.bodies(), segments)));
    newest.values().forEach(each -> feedMark.addFound(each.point()));
    segments.sort(BodySegment.NEWEST_FIRST);
    // A replay brings back whatever it needs of the bodies that no checkpoint names.
    Census census = Census.take(segments, checkpoints(), hasUnknown() ? Claims.ALL : Claims.NONE);
    List<BodySegment> unnamed = census.unneeded();
    for (BodySegment file : List.copyOf(segments)) {
      if (unnamed.contains(file) || provenance.cutsAll(file)) {
        file.delete(disk);
        segments.remove(file);
      }
    }

    bodies = new BodyStore(env, segmentNames, segments, provenance);
    bodies.missing().addAll(census.absent());
    compactor = new Compactor(env, bodies);
    ballast = new Ballast(env);
    freeBytesAtStart = disk.freeBytes();
  }

  /** Reads the disk off the loop. An unreadable disk or an unknown version stops the node. */
  public static void open(Env env, Consumer<Storage> opened) {
    env.loop()
        .offload(
            () -> new Storage(env),
            storage -> {
              storage.unread.forEach(
                  new UnreadFiles(env, storage.bodies, storage::checkpoints)::retry);
              opened.accept(storage);
            },
            e -> {
              throw new UncheckedIOException(
                  "cannot read the matcher's folder: " + e.getMessage(), e);
            });
  }

  /** Whether a start would go on from this file, so that it belongs to one history of the feed. */
  public static boolean isState(String file) {
    return file.equals(FeedMark.FILE)
        || file.equals(Provenance.FILE)
        || new FileNames(CHECKPOINTS).claim(file)
        || new FileNames(BODIES).claim(file);
  }

  /** Checkpoints note the leaps that came before them. */
  public void follow(Losses latest) {
    losses = latest;
  }

  public ClusterMark mark() {
    return mark;
  }

  public FeedMark feedMark() {
    return feedMark;
  }

  public Provenance provenance() {
    return provenance;
  }

  public StretchEnds stretchEnds() {
    return stretchEnds;
  }

  /** Gives up the bodies after a position for good. Call it once, before any is stored or lent. */
  public void trustThrough(long position, Runnable done) {
    List<String> later = new ArrayList<>(unread);
    bodies.segments().stream()
        .filter(file -> file.lastPosition() > position)
        .forEach(file -> later.add(file.name()));
    provenance.cut(
        later,
        position,
        () -> {
          bodies.applyCuts();
          done.run();
        });
  }

  public Ballast ballast() {
    return ballast;
  }

  public BodyStore bodies() {
    return bodies;
  }

  /** Every checkpoint on the disk, oldest first. */
  public List<GroupCheckpoint> checkpoints() {
    return List.copyOf(checkpoints.values());
  }

  /**
   * Makes a running copy's state durable, after the bodies that it names and its {@link FeedMark}.
   * It fails if the group is fetched meanwhile, or is being installed, since a restart would take
   * the later file for the better one.
   */
  public void save(
      CopySnapshot snapshot, long planPosition, Consumer<GroupCheckpoint> done, Runnable failed) {
    String before = newestFile();
    bodies.whenSynced(
        () -> saveAfter(before, snapshot, List.of(), planPosition, done, failed), failed);
  }

  /**
   * Like {@link #save}, for a copy that may name bodies after a position which were shed. No round
   * of compaction may be running, or start until it has ended.
   */
  public void saveShed(
      CopySnapshot snapshot,
      long after,
      BodyGathering.Source source,
      long planPosition,
      Consumer<GroupCheckpoint> done,
      Runnable failed) {
    String before = newestFile();
    Consumer<List<BodySegment>> gathered =
        files -> saveAfter(before, snapshot, files, planPosition, done, failed);
    bodies.whenSynced(
        () ->
            new BodyGathering(env.loop(), bodies, source, gathered, failed).start(snapshot, after),
        failed);
  }

  private String newestFile() {
    return checkpoints.isEmpty() ? "" : checkpoints.lastKey();
  }

  private void saveAfter(
      String before,
      CopySnapshot snapshot,
      List<BodySegment> itsBodies,
      long planPosition,
      Consumer<GroupCheckpoint> done,
      Runnable failed) {
    feedMark.cover(snapshot.position(), checkpoints.values());
    feedMark.afterWriting(bodies.writes().begin());
    feedMark.afterWriting(
        () -> {
          if (beingWritten.contains(snapshot.group())
              || checkpoints.tailMap(before).values().stream()
                  .anyMatch(
                      each -> each.group() == snapshot.group() && !each.file().equals(before))) {
            bodies.discard(itsBodies);
            failed.run();
          } else {
            install(snapshot, itsBodies, planPosition, done, failed);
          }
        });
  }

  /**
   * Makes a fetched state durable. The files with its bodies join the store together with the
   * checkpoint, so compaction never sees them unclaimed. On failure they are discarded.
   */
  public void install(
      CopySnapshot snapshot,
      List<BodySegment> itsBodies,
      long planPosition,
      Consumer<GroupCheckpoint> done,
      Runnable failed) {
    record Written(GroupCheckpoint checkpoint, long namedBytes) {}
    List<BodySegment> files = new ArrayList<>(itsBodies);
    files.addAll(bodies.segments());
    feedMark.cover(snapshot.position(), checkpoints.values());
    String name = names.next();
    long leaptTo = losses == null ? Long.MAX_VALUE : losses.leaptToBy(snapshot.position());
    Integer group = snapshot.group();
    beingWritten.add(group);
    bodies
        .writes()
        .chore(
            () -> {
              GroupCheckpoint checkpoint =
                  CheckpointFile.write(env.disk(), name, snapshot, planPosition, leaptTo);
              return new Written(checkpoint, Census.bytesOf(checkpoint.bodies(), files));
            },
            written -> {
              beingWritten.remove(/* element */ group);
              failing = false;
              checkpointsWritten++;
              bodies.replace(List.of(), itsBodies);
              add(written.checkpoint(), written.namedBytes());
              done.accept(written.checkpoint());
            },
            e -> {
              beingWritten.remove(/* element */ group);
              if (!failing) {
                LOG.warn("cannot write a checkpoint, and will try again: {}", e.toString());
              }
              failing = true;
              deleteFile(name);
              bodies.discard(itsBodies);
              failed.run();
            });
  }

  /** Reads and decodes a checkpoint's state off the loop, or says why it could not. */
  public <T> void load(
      GroupCheckpoint checkpoint,
      Function<WireReader, T> decode,
      Consumer<T> done,
      Consumer<LoadFailure> failed) {
    read(
        checkpoint,
        () -> decode.apply(CheckpointFile.readState(env.disk(), checkpoint.file())),
        done,
        failed);
  }

  private <T> void read(
      GroupCheckpoint checkpoint,
      Loop.Work<T> work,
      Consumer<T> done,
      Consumer<LoadFailure> failed) {
    env.loop()
        .offloadChore(
            () -> {
              try {
                return work.call();
              } catch (MalformedException e) {
                throw new IOException(e.getMessage(), e);
              }
            },
            done,
            e -> {
              if (!checkpoints.containsKey(checkpoint.file())) {
                // Opening a file that has been deleted meanwhile makes an empty one.
                deleteFile(checkpoint.file());
              }
              boolean damaged = e.getCause() instanceof MalformedException;
              String what = damaged ? " is damaged: " : " cannot be read: ";
              failed.accept(new LoadFailure(damaged, checkpoint.file() + what + e.getMessage()));
            });
  }

  /** Whether a checkpoint may name any of the bodies that were found at the start. */
  private boolean hasUnknown() {
    return checkpoints.values().stream().anyMatch(GroupCheckpoint::isUnknown);
  }

  /** Tries again to read the head of an {@link GroupCheckpoint#isUnknown unknown} checkpoint. */
  public void readHead(
      GroupCheckpoint unknown, Consumer<GroupCheckpoint> done, Consumer<LoadFailure> failed) {
    read(unknown, () -> CheckpointFile.readHead(env.disk(), unknown.file()), done, failed);
  }

  /** Puts what {@link #readHead} gave in the place of the unknown checkpoint. */
  public void identify(GroupCheckpoint found) {
    add(found, Census.bytesOf(found.bodies(), bodies.segments()));
  }

  /** The room that a checkpoint and its bodies would take if it shared none with another. */
  public long bytesWithBodies(GroupCheckpoint checkpoint) {
    return checkpoint.fileBytes() + namedBytes.getOrDefault(checkpoint.file(), 0L);
  }

  private void add(GroupCheckpoint checkpoint, long bodyBytes) {
    namedBytes.put(checkpoint.file(), bodyBytes);
    checkpoints.put(checkpoint.file(), checkpoint);
    checkpointBytes += checkpoint.fileBytes();
  }

  public void delete(GroupCheckpoint checkpoint) {
    if (checkpoints.remove(checkpoint.file()) != null) {
      namedBytes.remove(checkpoint.file());
      checkpointBytes -= checkpoint.fileBytes();
      deleteFile(checkpoint.file());
    }
  }

  private void deleteFile(String name) {
    env.loop()
        .offload(
            () -> {
              env.disk().delete(name);
              return name;
            },
            _ -> {},
            e -> LOG.warn("cannot delete {}: {}", name, e.toString()));
  }

  /**
   * Starts a round of compaction. None may be running.
   *
   * @param needs the checkpoints whose bodies are kept
   * @param spreadMillis how long it rests between files, in all
   * @param ended run when it has done what it could
   */
  public void compact(
      List<GroupCheckpoint> needs,
      Claims claims,
      Thoroughness thoroughness,
      long spreadMillis,
      Runnable ended) {
    if (compactor.isRunning()) {
      throw new IllegalStateException("a round of compaction is under way");
    }
    Claims all = hasUnknown() ? claims.andThrough(bodies.foundThrough()) : claims;
    compactor.start(needs, all, thoroughness, spreadMillis, ended);
  }

  public void hurryCompaction() {
    compactor.hurry();
  }

  /** Whether the last round rewrote every file that it chose. */
  public boolean wasCompactionComplete() {
    return compactor.wasComplete();
  }

  public boolean isCompacting() {
    return compactor.isRunning();
  }

  /**
   * Stops writing new bodies, or starts again. The log must have all that copies name meanwhile.
   */
  public void setShedding(boolean sheds) {
    if (sheds) {
      bodies.startShedding();
    } else {
      bodies.stopShedding();
    }
  }

  /** Whether the disk refused the last write of a checkpoint or of new bodies. */
  public boolean isFailing() {
    return failing || bodies.isFailing();
  }

  /** No copy is left whose checkpoint could show the disk mended, so the next fetch must. */
  public void forgetRefusedCheckpoint() {
    failing = false;
  }

  /** Whether a write has just been refused, even one of a fetch, which nothing here waits for. */
  public boolean hasJustFailed() {
    return bodies.writes().hasFailedWithin(FAILED_MILLIS);
  }

  public long freeBytesAtStart() {
    return freeBytesAtStart;
  }

  public long checkpointBytes() {
    return checkpointBytes;
  }

  /**
   * The free space in which a copy can be checkpointed with its last bodies, and any file
   * rewritten.
   */
  public long workingBytes() {
    return checkpoints.values().stream().mapToLong(GroupCheckpoint::fileBytes).max().orElse(0)
        + BodyStore.FILES_TO_WORK_IN
            * bodies.segments().stream().mapToLong(BodySegment::fileBytes).max().orElse(0);
  }

  public long diskBytes() {
    return checkpointBytes() + bodies.diskBytes();
  }

  public void report(NodeStatus.Builder status) {
    boolean hangs =
        bodies.longestReadMillis() > HUNG_READ_MILLIS
            || bodies.writes().longestMillis() > HUNG_WRITE_MILLIS;
    if (hangs) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "its disk does not answer, so it relies on other nodes for what it has stored, and the"
              + " log may have to keep ever more feed for it: mend the disk, or drain it");
    }
    status
        .figure("disk_bytes", diskBytes())
        .figure(
            Signal.DISK_FAILING,
            isFailing() || hasJustFailed() || bodies.isShedding() || hangs ? 1 : 0)
        .figure("body_writes_refused_total", bodies.refusals())
        .figure("checkpoint_bytes", checkpointBytes())
        .figure("checkpoints_total", checkpointsWritten)
        .figure(Signal.DISK_SHEDDING, bodies.isShedding() ? 1 : 0)
        .figure("bodies", bodies.count())
        .figure("bodies_missing", bodies.missing().size())
        .figure("body_disk_reads_total", bodies.diskReads())
        .figure("compacted_bytes_total", compactor.rewrittenBytes());
  }
}
