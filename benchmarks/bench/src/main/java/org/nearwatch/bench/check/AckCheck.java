package org.nearwatch.bench.check;

import java.util.HashSet;
import org.nearwatch.bench.report.Report.FeedPiece;
import org.nearwatch.bench.report.Report.FeedRecord;
import org.nearwatch.bench.report.Report.Op;
import org.nearwatch.bench.report.Report.Stored;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.Tidewell;

/** Holds the acknowledgements to each other, and to the pieces of the feed that were read back. */
final class AckCheck {
  private final Tidewell tidewell;
  private final AckLedger ledger;
  private final Departures departures;
  private final Violations violations;

  AckCheck(Tidewell tidewell, AckLedger ledger, Departures departures, Violations violations) {
    this.tidewell = tidewell;
    this.ledger = ledger;
    this.departures = departures;
    this.violations = violations;
  }

  /** A position given to two writes means that the first was lost. Returns the unclaimed ones. */
  long checkPositions() {
    long unclaimed = 0;
    for (int i = 1; i < ledger.runs().size(); i++) {
      Stored before = ledger.runs().get(i - 1);
      Stored after = ledger.runs().get(i);
      if (after.position() < before.end()) {
        violations.add(
            Promise.STORED_ONCE, "two writes were acknowledged at position " + after.position());
      }
      unclaimed += Math.max(0, after.position() - before.end());
    }
    return unclaimed;
  }

  void check(FeedPiece piece) {
    var present = new HashSet<Long>();
    for (FeedRecord record : piece.records()) {
      if (record.op() == Op.REMOVE) {
        if (!departures.mayRemove(record.value(), record.position())) {
          violations.add(
              Promise.STORED_ONCE,
              "at %d the feed removes the post at %d, which was not due to leave there"
                  .formatted(record.position(), record.value()));
        }
      } else if (!present.add(record.position()) || !wasAcknowledged(record)) {
        violations.add(
            Promise.STORED_ONCE,
            "the feed holds %s, which was not acknowledged there".formatted(record));
      }
    }
    for (long position = piece.after() + 1; position <= piece.through(); position++) {
      Stored run = ledger.at(position);
      // The feed does not show the record whose position a withdrawal is answered with.
      if (run != null && run.op() != Op.REMOVE && !present.contains(position)) {
        violations.add(
            Promise.STORED_ONCE, "the feed lacks the write acknowledged at position " + position);
      }
    }
  }

  private boolean wasAcknowledged(FeedRecord record) {
    Stored run = ledger.at(record.position());
    if (run == null) {
      return record.op() == Op.UNSUBSCRIBE; // A repeated one may take a position of its own.
    }
    long number = run.numberAt(record.position());
    return run.op() == record.op()
        && switch (run.op()) {
          case POST -> tidewell.lives().listingOf(number) == record.value();
          case SUBSCRIBE -> tidewell.subscription(number).latE7() == record.value();
          case UNSUBSCRIBE, REMOVE -> true;
        };
  }
}
