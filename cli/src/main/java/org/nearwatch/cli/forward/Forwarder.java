package org.nearwatch.cli.forward;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.AlertQuery;
import org.nearwatch.client.Alerts;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.client.ResumeListener;

/**
 * Passes alerts on in batches, while the client's thread reads ahead. The saved place is a progress
 * before which all has been taken, so a kill at any moment can only make alerts come again.
 */
public final class Forwarder {
  /** A busy feed has ten progresses a second, and each save syncs twice. */
  private static final Duration SAVE_EVERY = Duration.ofSeconds(1);

  private final Nearwatch client;
  private final Recipient recipient;
  private final @Nullable PlaceFile file;
  private final Consumer<String> notes;
  private volatile Outbox outbox;

  /** Whether a gateway has begun a stream. A place that all refuse must not outlast this run. */
  private volatile boolean hasBegun;

  public Forwarder(
      Nearwatch client,
      AlertQuery start,
      Recipient recipient,
      @Nullable PlaceFile file,
      Consumer<String> notes) {
    this.client = client;
    this.recipient = recipient;
    this.file = file;
    this.notes = notes;
    outbox = new Outbox(start, recipient.deliveries());
  }

  /** Runs until something fails for good, or alerts are lost and may not be skipped. */
  public void run(boolean skipsLost) throws IOException, InterruptedException {
    while (true) {
      Throwable failure = follow();
      if (!(failure instanceof NearwatchException gone) || gone.oldest().isEmpty()) {
        throw new CompletionException(failure);
      }
      long oldest = gone.oldest().getAsLong();
      AlertQuery next = at(oldest, null);
      String loss = describeLoss(oldest) + " (" + gone.getMessage() + ")";
      if (!skipsLost) {
        throw new IOException(
            loss + "\nTo go on from the oldest that are kept, run this again with --skip-lost");
      } else if (next.equals(outbox.place())) {
        throw gone;
      }
      notes.accept(loss + "; going on after position " + oldest);
      outbox = new Outbox(next, recipient.deliveries());
    }
  }

  private String describeLoss(long oldest) {
    long after = outbox.place().after().orElse(oldest);
    return after < oldest
        ? "the alerts for the posts at positions %d to %d are lost".formatted(after + 1, oldest)
        : "the cluster does not have the history of position %d, so any alerts after it are lost"
            .formatted(after);
  }

  /** Gives the recipient's failure, or the stream's once all before it has been taken. */
  private Throwable follow() throws IOException, InterruptedException {
    Outbox box = outbox;
    ExecutorService threads = Executors.newCachedThreadPool();
    try (Alerts alerts = client.alertLines(box.place(), box::add, new Places())) {
      var _ = alerts.done().whenComplete((_, _) -> box.end());
      CompletionService<Outbox> deliveries = new ExecutorCompletionService<>(threads);
      for (int i = 0; i < recipient.deliveries(); i++) {
        var _ = deliveries.submit(() -> deliverAll(box));
      }
      Future<Outbox> ended;
      do {
        ended = deliveries.poll(SAVE_EVERY.toMillis(), TimeUnit.MILLISECONDS);
        save();
      } while (ended == null);
      return (ended.state() == Future.State.FAILED ? ended : alerts.done()).exceptionNow();
    } finally {
      threads.shutdownNow();
    }
  }

  private Outbox deliverAll(Outbox box) throws IOException, InterruptedException {
    for (EventBatch batch = box.next(); batch != null; batch = box.next()) {
      recipient.deliver(batch.events);
      box.taken(batch);
    }
    return box;
  }

  /** Saves the place before which all has been taken. Any thread may call it. */
  public synchronized void save() throws IOException {
    if (file != null && hasBegun) {
      file.save(outbox.place());
    }
  }

  private AlertQuery at(long position, @Nullable String run) {
    AlertQuery place = outbox.place();
    return AlertQuery.after(position).inRun(run).inPart(place.part(), place.parts());
  }

  private final class Places implements ResumeListener {
    private boolean isInterrupted = true;

    /**
     * The first comes before any event, and a restart without it would begin at a later present.
     */
    @Override
    public void onResumable(long position, @Nullable String run) {
      outbox.reached(at(position, run));
      hasBegun = true;
      try {
        if (file != null && file.isEmpty()) {
          save();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void onProgress(long position) {
      if (isInterrupted) {
        isInterrupted = false;
        notes.accept("reading the alerts after position " + position);
      }
    }

    @Override
    public void onInterruption(NearwatchException cause) {
      isInterrupted = true;
      notes.accept("trying again: " + cause.getMessage());
    }
  }
}
