package org.nearwatch.store.index;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;

/**
 * Erases the first searches of subscriptions that have been changed. The subscribe's doc stands for
 * its subscription until that ends, so a rewrite puts a <em>stub</em> in its place, which has only
 * the key and the owner. See journal/bug-first-search-stays.md.
 *
 * <p>No checkpoint says which docs are {@link States#outdated}, so one pass finds them after a
 * load. Confined to the loop.
 */
public final class FirstSearches {
  /** The format level from which a segment may have stubs. */
  static final int LEVEL = 4;

  /** So many subscribes take the loop about 0.1 ms. */
  private static final int STEP = 128;

  private static final byte[] WORDS = {'-'};

  /** No gateway writes or shows a body of this version. */
  private static final byte[] BODY = {(byte) 0xe0};

  private static final long PASSED = Long.MAX_VALUE;

  private final List<Run> runs;
  private long passedThrough = PASSED;
  private int stepLeft;
  private boolean hasMissedAny;

  FirstSearches(List<Run> runs) {
    this.runs = runs;
  }

  static byte[] stubOf(byte[] subscribe) {
    SubscriptionKey key = Records.key(subscribe, 0, 0);
    var facts =
        new SubscribeFacts(
            SubscribeFacts.sparesFor(1),
            /* existing= */ false,
            Double.POSITIVE_INFINITY,
            1,
            new int[0],
            SubscribeFacts.of(subscribe, 0).owner(),
            new byte[0]);
    byte[] stub = Records.subscribe(key.latE7(), key.lonE7(), 1, WORDS, facts, BODY);
    Records.stamp(stub, 0, key.anchor(), key.lane(), Records.group(subscribe, 0));
    return stub;
  }

  /** Such a record is true only of checkpoints that have a revision of it. */
  public static boolean isStub(byte[] record) {
    return record.length > 0
        && RecordKind.SUBSCRIBE.isAt(record, 0)
        && record[record.length - 1] == BODY[0]
        && Arrays.equals(record, stubOf(record));
  }

  /** Call it once the runs are open. */
  void beginPass() {
    passedThrough = runs.stream().anyMatch(run -> run.hasRenewals) ? 0 : PASSED;
    hasMissedAny = false;
  }

  /** Passes again if the last pass could not read all. */
  void retry() {
    if (passedThrough == PASSED && hasMissedAny) {
      beginPass();
    }
  }

  /** Call it often. It leaves the reporting of damage to those who need the record. */
  public void step() {
    stepLeft = STEP;
    for (int i = 0; i < runs.size() && passedThrough != PASSED && stepLeft > 0; i++) {
      Run run = runs.get(i);
      try {
        run.visit(
            Key.SUBSCRIBE,
            passedThrough,
            passedThrough,
            PASSED - 1,
            (at, doc) -> see(run, at, doc));
      } catch (IOException _) {
        hasMissedAny = true;
      }
    }
    passedThrough = stepLeft > 0 ? PASSED : passedThrough;
  }

  private boolean see(Run run, long position, int doc) {
    try {
      if (run.states.isLive(doc)
          && new Renewals(runs).of(position) != null
          && !isStub(run.record(doc))) {
        run.states.outdate(doc);
      }
    } catch (IOException _) {
      hasMissedAny = true;
    }
    passedThrough = position;
    return --stepLeft > 0;
  }
}
