package org.nearwatch.faults.check;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.RunHistory.Ack;
import org.nearwatch.faults.history.RunHistory.FeedPage;
import org.nearwatch.faults.history.RunHistory.Stored;

/** The validators of what an acknowledgement means. */
final class WritePromises {
  private WritePromises() {}

  /** A lost write shows as a hole in the feed, or as its position given out again. */
  static void survive(Truth truth, Verdict verdict) {
    Map<Long, ClientWrite> owners = new HashMap<>();
    NavigableMap<Long, Long> listedRanges = new TreeMap<>();
    Map<Long, Stored> listed = new HashMap<>();
    for (FeedPage page : truth.history.feed) {
      listedRanges.put(page.after(), page.through());
      page.writes().forEach(stored -> listed.put(stored.position(), stored));
    }
    for (Ack ack : truth.history.acks) {
      ClientWrite owner = owners.computeIfAbsent(ack.position(), _ -> ack.write());
      verdict.expect(owner.equals(ack.write()), "two writes have one position", ack, owner);
      if (ack.write() instanceof ClientWrite.Subscribe) {
        Ack first = truth.subscriptions.getOrDefault(ack.id(), ack);
        verdict.expect(first.write().equals(ack.write()), "two subscribes have one id", ack, first);
      }
      var range = listedRanges.lowerEntry(ack.position());
      if (range != null
          && ack.position() <= range.getValue()
          && !(ack.write() instanceof ClientWrite.Withdraw)) {
        var expected = new Stored(ack.position(), ack.id(), ack.write().listed());
        Stored found = listed.getOrDefault(ack.position(), new Stored(0, "nothing", ack.write()));
        verdict.expect(expected.equals(found), "not in the feed (sent, found)", expected, found);
      }
    }
  }

  static void storedOnce(Truth truth, Verdict verdict) {
    for (Ack ack : truth.history.acks) {
      Ack first = truth.firstAcks.getOrDefault(ack.write().listed(), ack);
      if (!first.equals(ack) && !(ack.write() instanceof ClientWrite.Unsubscribe)) {
        verdict.expect(
            ack.duplicate() && ack.position() == first.position() && ack.id().equals(first.id()),
            "a repeat got another answer",
            first,
            ack);
      }
    }
    for (Ack first : truth.firstAcks.values()) {
      verdict.expect(
          !first.duplicate() || truth.history.doubtful.contains(first.write()),
          "stored by an attempt that got 429, or by none",
          first);
    }
    for (FeedPage page : truth.history.feed) {
      for (Stored stored : page.writes()) {
        if (!(stored.write() instanceof ClientWrite.Unsubscribe)) {
          Ack first = truth.firstAcks.get(stored.write());
          verdict.expect(
              first != null && first.position() == stored.position(),
              "stored at a position that was not acknowledged",
              stored);
        }
      }
    }
    for (int status : truth.history.conflicts) {
      verdict.expect(status == 409, "other content under a used id got", status);
    }
  }

  static void ordered(Truth truth, Verdict verdict) {
    for (FeedPage page : truth.history.feed) {
      long last = page.after();
      for (Stored stored : page.writes()) {
        verdict.expect(stored.position() > last, "listed out of order", stored, last);
        last = stored.position();
      }
    }
    Map<Long, Long> lastOfRequest = new HashMap<>();
    for (Ack ack : truth.firstAcks.values()) {
      long before = truth.seenBefore(ack.sentNanos());
      verdict.expect(ack.position() > before, "landed at or before a known position", ack, before);
      if (!ack.duplicate() && !(ack.write() instanceof ClientWrite.Unsubscribe)) {
        Long last = lastOfRequest.put(ack.request(), ack.position());
        if (last != null) {
          verdict.expect(ack.position() > last, "landed before an earlier line", ack, last);
        }
      }
    }
  }
}
