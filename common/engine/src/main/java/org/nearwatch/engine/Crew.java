package org.nearwatch.engine;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.nearwatch.core.io.Hands;
import org.nearwatch.core.record.RecordBatch;

/**
 * Shares out one batch's engines among some {@link Hands}. Engines have no state in common, so no
 * result depends on who takes which, or in what order. See journal/matcher-crew.md.
 */
public final class Crew {
  /** Applies a batch to one engine. The batch and the picks are the calling thread's own. */
  public interface Job {
    void run(int engine, RecordBatch batch, Picks picks);
  }

  private final Hands hands;
  private final List<Picks> picks;

  public Crew(Hands hands) {
    this.hands = hands;
    picks = Stream.generate(Picks::new).limit(hands.count()).toList();
  }

  /** Returns when the job has run once for each of so many engines. */
  public void run(RecordBatch batch, int engines, boolean alone, Job job) {
    RecordBatch[] batches = new RecordBatch[alone ? 1 : Math.clamp(engines, 1, picks.size())];
    for (int hand = 0; hand < batches.length; hand++) {
      batches[hand] = hand == 0 ? batch : batch.twin();
    }
    AtomicInteger next = new AtomicInteger();
    hands.run(
        batches.length,
        hand -> {
          for (int i = next.getAndIncrement(); i < engines; i = next.getAndIncrement()) {
            job.run(i, batches[hand], picks.get(hand));
          }
        });
    for (int hand = 1; hand < batches.length; hand++) {
      batch.takeNotesOf(batches[hand]);
    }
  }
}
