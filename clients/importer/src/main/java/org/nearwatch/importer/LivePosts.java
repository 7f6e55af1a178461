package org.nearwatch.importer;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/** Reads live posts by id, many at a time. */
final class LivePosts {
  /** Each is a connection to a gateway. */
  private static final int AT_ONCE = 64;

  private final Destination destination;
  private final Semaphore room = new Semaphore(AT_ONCE);

  LivePosts(Destination destination) {
    this.destination = destination;
  }

  /** A dry run has no cluster to ask. */
  boolean areKnown() {
    return !(destination instanceof Destination.DryRun);
  }

  /** Whether a post's position moves with the first equal put after a restore. */
  boolean showEqualPuts() throws InterruptedException {
    return destination.hasNotedEqualPuts();
  }

  /** It waits while too many are being read. */
  CompletableFuture<Optional<Destination.Live>> lookUp(String id) throws InterruptedException {
    room.acquire();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return destination.livePost(id);
          } catch (InterruptedException e) {
            throw new CompletionException(e);
          } finally {
            room.release();
          }
        },
        Thread::startVirtualThread);
  }

  /** Those of the ids that have one. */
  Set<String> among(Set<String> ids) throws InterruptedException {
    var search = new Search();
    for (String id : ids) {
      search.add(id, _ -> true);
    }
    return search.found();
  }

  /** Finds the live ones among any number of ids. */
  final class Search {
    private final Set<String> found = new ConcurrentSkipListSet<>();
    private final Queue<CompletableFuture<?>> asked = new ArrayDeque<>();

    /** The test may run on any thread. */
    void add(String id, Predicate<Destination.Live> counts) throws InterruptedException {
      asked.add(lookUp(id).thenAccept(post -> post.filter(counts).ifPresent(_ -> found.add(id))));
      if (asked.size() > AT_ONCE) {
        asked.remove().join();
      }
    }

    Set<String> found() {
      asked.forEach(CompletableFuture::join);
      return found;
    }
  }
}
