package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends what has gathered as one batch, one batch at a time, so that writes keep their order. Only
 * unsubscribes and withdrawals go ahead of writes that keep being refused for want of room, since
 * they make the room for those.
 */
final class WriteQueue {
  /** Four batches: the sender always has a full one, and a fast caller cannot fill the heap. */
  private static final int QUEUED_LINES = 20_000;

  /** Half of what a gateway takes in one batch. Long lines reach {@link #BATCH_BYTES} first. */
  private static final int BATCH_LINES = 5000;

  /** With one more line, a batch is still under the 1 MiB that nginx lets through. */
  private static final int BATCH_BYTES = 768 << 10;

  /** A link of 4 KB a second carries this in time. */
  private static final int LEAST_BATCH_BYTES = 32 << 10;

  /** If an answer takes longer, a batch of twice the size might not get one in time. */
  private static final long QUICK_NANOS = Gateways.ANSWER_WAIT.toNanos() / 4;

  /** One 429 may be one busy gateway's, which is no reason to give up the order. */
  private static final int REFUSALS_TO_OVERTAKE = 2;

  private final Gateways gateways;
  private final WriteGuard guard;
  private final @Nullable WriteQueue refused;
  private final Deque<PendingWrite> queue = new ArrayDeque<>();
  private final Thread sender = new Thread(this::run);
  private boolean closed;

  /** Callers that wait for room. Their writes are still taken after a close. */
  private int blocked;

  /** How many in the queue free room. They have places that refused posts cannot fill. */
  private int removals;

  /** How many tries in a row have got 429, or met a full log. */
  private int refusals;

  private boolean metFullLog;

  /** How many removals have been moved to the head, and are still to be sent by themselves. */
  private int ahead;

  /** The last try was followed by another at once, with a new date or epoch. */
  private boolean wasLate;

  private boolean wasFenced;
  private boolean isOvertaking;
  private int batchBytes = BATCH_BYTES;
  private Patience waits = Patience.endless();

  /**
   * Starts the sender.
   *
   * @param refused takes the subscribes that were refused singly; null if this is that queue
   */
  WriteQueue(String name, Gateways gateways, @Nullable WriteQueue refused) {
    this.gateways = gateways;
    this.refused = refused;
    guard = new WriteGuard(gateways);
    sender.setName(name);
    sender.setDaemon(true);
    sender.start();
  }

  /** Blocks while the queue is full. */
  synchronized void put(PendingWrite write) throws InterruptedException {
    if (closed) {
      throw new IllegalStateException("the client is closed");
    }
    blocked++;
    try {
      while (!offer(write)) {
        wait();
      }
    } finally {
      blocked--;
      notifyAll();
    }
  }

  private synchronized boolean offer(PendingWrite write) {
    if ((write.freesRoom ? removals : queue.size()) >= QUEUED_LINES) {
      return false;
    }
    removals += write.freesRoom ? 1 : 0;
    queue.add(write);
    notifyAll();
    return true;
  }

  /** Waits until every write has its outcome, or has been passed on as refused. */
  void close() throws InterruptedException {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    sender.join();
  }

  private void run() {
    try {
      for (List<PendingWrite> batch = take(); !batch.isEmpty(); batch = take()) {
        send(batch);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Empty only at the end. */
  private synchronized List<PendingWrite> take() throws InterruptedException {
    while (queue.isEmpty() && (!closed || blocked > 0)) {
      waits = Patience.endless();
      refusals = 0;
      wait();
    }
    if (refusals >= REFUSALS_TO_OVERTAKE && !isOvertaking) {
      moveRemovalsAhead();
    }
    isOvertaking = ahead > 0;
    int lines = isOvertaking ? Math.min(ahead, BATCH_LINES) : BATCH_LINES;
    List<PendingWrite> batch = new ArrayList<>();
    for (int bytes = 0; !queue.isEmpty() && batch.size() < lines && bytes < batchBytes; ) {
      bytes += queue.element().json.length + 1;
      removals -= queue.element().freesRoom ? 1 : 0;
      batch.add(queue.remove());
    }
    ahead = Math.max(0, ahead - batch.size());
    notifyAll();
    return batch;
  }

  /** A withdrawal stays behind an earlier write to its post. */
  private void moveRemovalsAhead() {
    List<PendingWrite> others = new ArrayList<>();
    Set<String> waitingIds = new HashSet<>();
    for (int left = queue.size(); left > 0; left--) {
      PendingWrite write = queue.remove();
      if (write.freesRoom && !waitingIds.contains(write.target)) {
        queue.add(write);
      } else {
        others.add(write);
        if (write.target != null) {
          waitingIds.add(write.target);
        }
      }
    }
    ahead = others.isEmpty() ? 0 : queue.size();
    queue.addAll(others);
  }

  private void send(List<PendingWrite> batch) throws InterruptedException {
    for (PendingWrite write : batch) {
      if (write.claim != null && write.claim.isSpent) {
        guard.giveUp(
            write, NearwatchException.unsent(0, "an earlier write under this claim was given up"));
      }
    }
    batch.removeIf(write -> write.outcome.isDone());
    if (batch.isEmpty()) {
      return;
    }
    int gateway = gateways.current();
    NearwatchException failure = tryAt(gateway, batch);
    boolean isLate = failure != null && failure.isLate();
    boolean isFenced = failure != null && failure.isFenced();
    if ((isLate && !wasLate) || (isFenced && !wasFenced)) {
      wasLate |= isLate;
      wasFenced |= isFenced;
      putBack(batch);
      return;
    }
    wasLate = false;
    wasFenced = false;
    if (failure != null) {
      int status = failure.status();
      if (status == 408 || isLate || (status == 0 && failure.isInDoubt())) {
        batchBytes = LEAST_BATCH_BYTES;
      }
      gateways.leave(gateway);
      if (requeue(batch, failure)) {
        waits.pause();
      }
    }
  }

  /** Why some of the batch must be sent again, or null. */
  private @Nullable NearwatchException tryAt(int gateway, List<PendingWrite> batch)
      throws InterruptedException {
    metFullLog = false;
    try {
      return settle(batch, ask(gateway, batch));
    } catch (NearwatchException whole) {
      if (whole.isLate()) {
        guard.wasLate(batch, whole);
      } else if (!whole.isPassing()) {
        batch.forEach(write -> guard.giveUp(write, whole));
        return null;
      }
      return whole;
    } catch (RuntimeException unforeseen) {
      batch.forEach(write -> write.outcome.completeExceptionally(unforeseen));
      return null;
    }
  }

  private List<JsonNode> ask(int gateway, List<PendingWrite> batch) throws InterruptedException {
    long askedNanos = System.nanoTime();
    String text = guard.send(gateway, batch);
    int bytes = batch.stream().mapToInt(write -> write.json.length + 1).sum();
    if (bytes >= batchBytes / 2 && System.nanoTime() - askedNanos < QUICK_NANOS) {
      batchBytes = Math.min(2 * batchBytes, BATCH_BYTES);
    }
    List<JsonNode> answers = text.lines().map(Json::orMissing).toList();
    if (answers.size() != batch.size()
        || !answers.stream().allMatch(each -> isStored(each) || isRefusal(each))) {
      batch.forEach(guard::doubt);
      throw new NearwatchException(502, "the answer to a batch was incomplete");
    }
    return answers;
  }

  /**
   * Leaves in the batch only the writes that this queue must send again, and says why, or null if
   * there are none. A write to a post keeps its place. Another loses it if it was refused singly or
   * a later one is stored.
   */
  private @Nullable NearwatchException settle(List<PendingWrite> batch, List<JsonNode> answers) {
    int lastStored = -1;
    Map<String, Integer> lastStoredOf = new HashMap<>();
    boolean anyRefused = false;
    for (int i = 0; i < answers.size(); i++) {
      String id = batch.get(i).target;
      if (!isStored(answers.get(i))) {
        anyRefused = true;
        continue;
      }
      lastStored = i;
      if (anyRefused && id != null) {
        lastStoredOf.put(id, i);
      }
    }
    List<PendingWrite> sent = List.copyOf(batch);
    batch.clear();
    NearwatchException failure = null;
    for (int i = 0; i < sent.size(); i++) {
      PendingWrite write = sent.get(i);
      if (isStored(answers.get(i))) {
        write.outcome.complete(receipt(answers.get(i)));
        continue;
      }
      JsonNode error = answers.get(i).path("error");
      NearwatchException refusal = NearwatchException.of(error.path("status").asInt(), error);
      if (refusal.isInDoubt()) {
        guard.doubt(write);
      }
      metFullLog |= error.path("full").asBoolean();
      boolean isOwnFence = refusal.isFenced() && write.fence == null;
      if (isOwnFence) {
        guard.wasFenced(refusal);
      }
      boolean isFinal = !refusal.isPassing() && !isOwnFence;
      if (isFinal && refusal.status() != 403) {
        // The fault is in the write itself, so no earlier try stored it either.
        write.outcome.completeExceptionally(refusal.ofOneWrite());
      } else if (isFinal || lastStoredOf.getOrDefault(write.target, -1) > i) {
        // Sent again, it would undo the later write to its post.
        guard.giveUp(write, refusal);
      } else if (refused == null
          || write.target != null
          || isOwnFence
          || (i > lastStored && !error.path("singly").asBoolean())) {
        batch.add(write);
        failure = refusal;
      } else if (gateways.isOutOfPatience(write.sinceNanos) || !refused.offer(write)) {
        guard.giveUp(write, refusal);
      }
    }
    if (lastStored >= 0) {
      moved();
    }
    // A duplicate's position can be of any age.
    answers.stream()
        .filter(each -> isStored(each) && !each.has("duplicate"))
        .reduce((earlier, later) -> later)
        .ifPresent(newest -> guard.saw(newest.path("position").asLong()));
    return failure;
  }

  /** Waiting behind writes that are being stored takes no patience, but being overtaken does. */
  private synchronized void moved() {
    if (isOvertaking) {
      return;
    }
    refusals = 0;
    waits = Patience.endless();
    if (refused != null) {
      long now = System.nanoTime();
      queue.forEach(write -> write.sinceNanos = now);
    }
  }

  /** Those that have no outcome yet go to the head of the queue. */
  private synchronized void putBack(List<PendingWrite> batch) {
    batch.removeIf(write -> write.outcome.isDone());
    for (int i = batch.size() - 1; i >= 0; i--) {
      queue.addFirst(batch.get(i));
      removals += batch.get(i).freesRoom ? 1 : 0;
    }
    ahead += isOvertaking ? batch.size() : 0;
  }

  /** Fails all that are out of patience, sent or not, and says whether any are left. */
  private synchronized boolean requeue(List<PendingWrite> batch, NearwatchException failure) {
    if (refused == null) {
      // These have lost their order already, and take turns.
      queue.addAll(batch);
    } else {
      putBack(batch);
    }
    for (PendingWrite write : queue) {
      if (gateways.isOutOfPatience(write.sinceNanos)) {
        guard.giveUp(write, failure);
      }
    }
    queue.removeIf(write -> write.outcome.isDone());
    removals = (int) queue.stream().filter(write -> write.freesRoom).count();
    refusals = failure.status() == 429 || metFullLog ? refusals + 1 : 0;
    ahead = 0;
    notifyAll();
    return !queue.isEmpty();
  }

  private static boolean isStored(JsonNode answer) {
    return answer.path("position").isNumber();
  }

  private static boolean isRefusal(JsonNode answer) {
    return answer.at("/error/status").isInt() && answer.at("/error/detail").isTextual();
  }

  private static Receipt receipt(JsonNode answer) {
    String lifeEnd = answer.path("lifetime_expires_at").textValue();
    return new Receipt(
        answer.path("id").asText(),
        answer.path("position").asLong(),
        answer.path("duplicate").asBoolean(),
        answer.path("replaced").asLong(),
        answer.path("removed").asBoolean(),
        lifeEnd == null ? null : Instant.parse(lifeEnd));
  }
}
