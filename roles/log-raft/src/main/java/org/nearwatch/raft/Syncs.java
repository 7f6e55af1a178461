package org.nearwatch.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Makes what one run of Ratis writes durable, and knows how much of its log is. Any thread may ask.
 *
 * <p>Ratis 3.3.0 syncs the bytes of a file, but never its folder, nor a file that it has truncated.
 * And its own mark of what is synced stays high while a truncation waits for the disk, though other
 * entries have taken those indexes. So the syncing is done here, in the call with which Ratis lets
 * a state machine flush its own data first. Ratis then finds nothing left to do.
 *
 * <p>With the first batch of a segment, the folder and the previous segment are synced too. So is
 * the folder after each change of term, vote or members.
 */
final class Syncs implements StateMachine.DataApi {
  private record Waiter(long index, CompletableFuture<Void> synced) {}

  private final RatisFiles files;
  private final Consumer<IOException> failed;
  private final CompletableFuture<Object> worker = new CompletableFuture<>();

  // Guarded by this.
  private final ArrayDeque<Long> truncations = new ArrayDeque<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private long flushedIndex = RaftLog.INVALID_LOG_INDEX;

  private volatile @Nullable Thread syncingThread;

  // For the thread of Ratis's log worker.
  private @Nullable Object stream;
  private @Nullable Path segment;
  private int truncationsDone;

  /** {@code failed} hears of each sync that fails. The run must then end. */
  Syncs(RatisFiles files, Consumer<IOException> failed) {
    this.files = files;
    this.failed = failed;
  }

  /** Takes over a log that has just been opened, all of which is durable. */
  void attach(RaftLog log) {
    synchronized (this) {
      flushedIndex = log.getFlushIndex();
    }
    RaftStorage storage = (RaftStorage) RatisInternals.get(log, "storage");
    RaftStorageMetadataFile vote = new Vote(storage.getMetadataFile());
    RatisInternals.set(
        log,
        "storage",
        RatisInternals.wrap(
            RaftStorage.class,
            storage,
            (method, _, call) -> method.equals("getMetadataFile") ? vote : call.proceed()));
    worker.complete(RatisInternals.get(log, "fileLogWorker"));
  }

  /** Ratis opens its port a moment before {@link #attach} can be called. */
  void awaitAttached() {
    worker.join();
  }

  /** The index through which the log, as it now stands in memory, is on disk. */
  synchronized long syncedIndex() {
    long index = flushedIndex;
    for (long from : truncations) {
      index = Math.min(index, from - 1);
    }
    return index;
  }

  boolean isSyncingThread() {
    return Thread.currentThread().equals(syncingThread);
  }

  /** Whether Ratis's own mark may be too high. */
  synchronized boolean isTruncating() {
    return !truncations.isEmpty();
  }

  /** Completes once {@link #syncedIndex} has reached this one, and never if the log fails. */
  synchronized CompletableFuture<Void> whenSynced(long index) {
    if (index <= syncedIndex()) {
      return CompletableFuture.completedFuture(null);
    }
    Waiter waiter = new Waiter(index, new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.synced();
  }

  /** Ratis calls this as it cuts its memory, and asks for the result once it has cut its files. */
  @Override
  public synchronized CompletableFuture<Void> truncate(long index) {
    truncations.addLast(index);
    CompletableFuture<Void> result =
        new CompletableFuture<>() {
          @Override
          public Void get() throws InterruptedException, ExecutionException {
            truncationsDone++;
            return super.get();
          }
        };
    result.complete(null);
    return result;
  }

  @Override
  public CompletableFuture<Void> flush(long index) {
    syncingThread = Thread.currentThread();
    try {
      syncFiles();
    } catch (IOException e) {
      failed.accept(e);
      return CompletableFuture.failedFuture(e);
    }
    List<Waiter> served;
    synchronized (this) {
      for (; truncationsDone > 0; truncationsDone--) {
        truncations.removeFirst();
      }
      flushedIndex = index;
      long synced = syncedIndex();
      served = waiters.stream().filter(each -> each.index() <= synced).toList();
      waiters.removeAll(served);
    }
    served.forEach(each -> each.synced().complete(null));
    return CompletableFuture.completedFuture(null);
  }

  /** Whenever Ratis has renamed, truncated or created a segment, it writes to a new stream. */
  @SuppressWarnings("ReferenceEquality")
  private void syncFiles() throws IOException {
    var out = (SegmentedRaftLogOutputStream) RatisInternals.get(worker.join(), "out");
    out.flush();
    if (segment == null || out != stream) {
      segment = files.syncNewSegment();
      stream = out;
      RatisInternals.set(out, "checksum", new FastChecksum());
    }
    // A file that has been deleted can still be written and synced.
    if (!Files.exists(segment)) {
      throw new NoSuchFileException(segment.toString());
    }
  }

  /** Ratis has just recorded the members, and would only have logged a failure to. */
  void membersRecorded(long index) {
    try {
      files.syncMembers(index);
    } catch (IOException e) {
      failed.accept(e);
    }
  }

  /** The file of the term and the vote, which Ratis replaces by a rename. */
  private final class Vote implements RaftStorageMetadataFile {
    private final RaftStorageMetadataFile file;

    Vote(RaftStorageMetadataFile file) {
      this.file = file;
    }

    @Override
    public RaftStorageMetadata getMetadata() throws IOException {
      return file.getMetadata();
    }

    @Override
    public void persist(RaftStorageMetadata metadata) throws IOException {
      try {
        file.persist(metadata);
        files.syncNames();
      } catch (IOException e) {
        failed.accept(e);
        throw e;
      }
    }
  }
}
