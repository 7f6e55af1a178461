package org.nearwatch.gateway.access;

import java.util.List;
import java.util.Locale;

/** What a token lets its holder do. */
public enum Right {
  POST,

  /** Subscribe, unsubscribe, read and watch. */
  SUBSCRIBE,

  /** List subscriptions by their owners, which unlike ids can be guessed. */
  LIST,

  /** Follow the changes of all subscriptions. */
  CHANGES,

  /** Read {@code /metrics}, and nothing else. */
  SCRAPE,

  /** Everything. */
  OPERATE,

  /** Read and watch one subscription, for a while. */
  READ;

  /** Those that a token has by being in a file. */
  public static final List<Right> OF_FILES =
      List.of(POST, SUBSCRIBE, LIST, CHANGES, SCRAPE, OPERATE);

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
