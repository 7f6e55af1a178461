package org.nearwatch.faults.history;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that a client asks to have stored. A retry is an equal value. */
public sealed interface Write {
  record Post(String id, Location location, String text, List<String> keywords, long data)
      implements Write {}

  /** No two have equal posts. It lasts if it has no expiry. */
  record Put(String key, Post post, @Nullable Instant expiresAt) implements Write {}

  record Withdraw(String key, String id) implements Write {}

  record Subscribe(String key, Location location, List<String> keywords, int k, boolean existing)
      implements Write {
    public Subscribe(String key, Location location, List<String> keywords, int k) {
      this(key, location, keywords, k, false);
    }
  }

  record Unsubscribe(String id) implements Write {}

  /** What the feed lists at its position. */
  default Write listed() {
    return this instanceof Put put ? put.post() : this;
  }
}
