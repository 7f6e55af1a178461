package org.nearwatch.engine;

import java.util.Arrays;
import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.wire.Bytes;

/**
 * Finds the subscriptions whose filters pass few posts. Their circles stay wide, so the index files
 * them apart from the others, behind {@link Gates}. None of this changes a result, so copies may
 * differ in it, and a snapshot has only a rare gate. A {@link Subscriptions#FILTERED} record has
 * this part:
 *
 * <pre>
 *   gate:8  score:1
 * </pre>
 */
final class Picky {
  static final int BYTES = Long.BYTES + 1;

  private static final int SCORE = Long.BYTES;

  /** A refusal adds one to the score, so that rises where fewer than one post in nine passes. */
  private static final int PASS_TAKES = 8;

  /** So many refusals cost about as much as filing a subscription anew. */
  private static final int LIMIT = 48;

  private Picky() {}

  private static int part(byte[] page, int at) {
    return Subscriptions.sparesEnd(page, at);
  }

  static void format(byte[] page, int at) {
    Arrays.fill(page, part(page, at), part(page, at) + BYTES, (byte) 0);
  }

  /** The gate of any record. */
  static long gate(byte[] page, int at) {
    return Subscriptions.has(page, at, Subscriptions.FILTERED)
        ? Bytes.getLong(page, part(page, at))
        : Gates.NONE;
  }

  /** Whether it asks for values that few posts have. It is then spelled, and stays rare. */
  static boolean isRare(byte[] page, int at) {
    return Subscriptions.has(page, at, Subscriptions.SPELLED) && Gates.isRare(gate(page, at));
  }

  static void setGate(byte[] page, int at, long gate) {
    Bytes.setLong(page, part(page, at), gate);
  }

  /** Notes what the filters made of a post, and returns whether it is time for another gate. */
  static boolean score(byte[] page, int at, boolean passed) {
    int field = part(page, at) + SCORE;
    int score = passed ? Math.max(0, page[field] - PASS_TAKES) : page[field] + 1;
    page[field] = (byte) (score == LIMIT ? 0 : score);
    return score == LIMIT;
  }

  /**
   * A gate that would have kept this post away, if there is one. Should another condition be the
   * rare one, the score rises again, and that one gets its turn.
   */
  static long chooseGate(byte[] page, int at, Gates gates, RecordBatch batch, int post) {
    long[] all =
        AttributeCodes.conditions(Filters.where(page, at)).stream().mapToLong(Gates::of).toArray();
    long present = gate(page, at);
    int after = all.length - 1;
    while (after >= 0 && all[after] != present) {
      after--;
    }
    for (int i = 1; i <= all.length; i++) {
      if (!gates.admits(batch, post, all[(after + i) % all.length])) {
        return all[(after + i) % all.length];
      }
    }
    return present == Gates.NONE ? Gates.OPEN : present;
  }
}
