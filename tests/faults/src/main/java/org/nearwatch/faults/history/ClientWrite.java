package org.nearwatch.faults.history;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that a client asks to have stored. A retry is an equal value. */
public sealed interface ClientWrite {
  record Post(String id, GridPoint location, String text, List<String> keywords, long data)
      implements ClientWrite {}

  /** No two have equal posts. It lasts if it has no expiry. */
  record Put(String key, Post post, @Nullable Instant expiresAt) implements ClientWrite {}

  record Withdraw(String key, String id) implements ClientWrite {}

  record Subscribe(String key, GridPoint location, List<String> keywords, int k, boolean existing)
      implements ClientWrite {
    public Subscribe(String key, GridPoint location, List<String> keywords, int k) {
      this(key, location, keywords, k, false);
    }
  }

  record Unsubscribe(String id) implements ClientWrite {}

  /** What the feed lists at its position. */
  default ClientWrite listed() {
    return this instanceof Put put ? put.post() : this;
  }
}
