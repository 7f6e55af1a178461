package org.nearwatch.faults.history;

import java.util.List;

/** Something that a client asks to have stored. A retry is an equal value. */
public sealed interface Write {
  record Post(String id, Location location, String text, List<String> keywords, long data)
      implements Write {}

  record Subscribe(String key, Location location, List<String> keywords, int k) implements Write {}

  record Unsubscribe(String id) implements Write {}
}
