package org.nearwatch.matcher.rebuild;

import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.matcher.disk.StretchEnds;
import org.nearwatch.storage.StoreClient;

/** What a rebuild needs of the matcher that it runs on, whose disk and heap it shares. */
public interface RebuildHost {
  /** One with links of its own. */
  StoreClient newStoreClient(long patienceMillis);

  /** Stores the records that engines may name, once they have applied the batch. */
  void storeBodies(RecordBatch batch);

  /** To be told from which stretch of the feed those bodies are. */
  StretchEnds stretchEnds();

  /** Whether the disk must catch up before more bodies are stored. */
  boolean isHeld();

  /** How much more the heap may hold; negative if it holds too much. */
  long spareBytes();

  /** The group was dropped because the heap became too full. */
  void onOverflow(int group);
}
