package org.nearwatch.sim;

/** What a seed's users may do. */
enum Offering {
  /** Posts that never leave, and subscriptions to keywords. */
  PLAIN,

  /** Attributes and filters too, in a cluster with no store. */
  FILTERS,

  /** All that a cluster with a store takes: edits, withdrawals, expiries and {@code existing}. */
  STORE
}
