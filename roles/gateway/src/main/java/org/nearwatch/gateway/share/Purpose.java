package org.nearwatch.gateway.share;

import java.util.List;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.feed.Write;

/** What a request is for. A caller has an account for each, so its posts pass its own surge. */
enum Purpose {
  SUBSCRIBING,
  POSTING,
  WITHDRAWING,

  /** Unsubscribes only take work away, and no single withdrawal is worth holding up. */
  FREE;

  static Purpose of(List<Write> writes) {
    if (Write.countSearches(writes) > 0) {
      return SUBSCRIBING;
    } else if (Write.count(writes, RecordKind.POST) > 0) {
      return POSTING;
    }
    return Write.count(writes, RecordKind.EDIT) > 1 ? WITHDRAWING : FREE;
  }
}
