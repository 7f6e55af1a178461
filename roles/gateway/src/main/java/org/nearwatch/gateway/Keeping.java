package org.nearwatch.gateway;

import org.nearwatch.core.record.PostFacts;

/**
 * Whether the cluster keeps its live posts, as far as a gateway knows.
 *
 * @param expiryMillis when a post that comes now with no expiry of its own is to leave
 */
public record Keeping(Store store, long expiryMillis) {
  public static final Keeping NO_STORE = new Keeping(Store.ABSENT, PostFacts.NEVER);
  public static final Keeping STORE = new Keeping(Store.PRESENT, PostFacts.NEVER);

  /** The first plan decides. */
  public enum Store {
    UNDECIDED,
    ABSENT,
    PRESENT
  }

  public boolean hasStore() {
    return store == Store.PRESENT;
  }

  /** Throws a {@link Problem} that names what was asked for, unless there is a store. */
  public void requireStore(String asked) {
    if (store == Store.ABSENT) {
      throw new Problem(409, asked + " needs a store, and this cluster has no store nodes");
    } else if (store == Store.UNDECIDED) {
      throw Problem.unavailable("the cluster has no plan yet; nothing was stored");
    }
  }
}
