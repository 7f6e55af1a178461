package org.nearwatch.gateway.json;

/** The limits that the API promises. */
public final class Limits {
  /**
   * A post, or any other write but a subscribe. In a batch, without its {@code op}, {@code id},
   * {@code key} and {@code fence}.
   */
  public static final int WRITE_BYTES = 16 << 10;

  /** The same for a subscribe, so that a drawn area fits. */
  public static final int SEARCH_BYTES = 64 << 10;

  /** A line of a batch, with room for those members. */
  static final int LINE_BYTES = SEARCH_BYTES + 768;

  /** A batch, or the body of a watch. */
  public static final int BODY_BYTES = 16 << 20;

  /** It bounds the work and the answer of one request. It is part of the API. */
  public static final int BATCH_LINES = 10_000;

  /** The ids then take under 5 MB of one request. It is part of the API. */
  public static final int WATCHED = 100_000;

  /** Far more than real data needs, and little enough for any client's parser. */
  public static final int DEPTH = 32;

  /** An id, a key, an owner, a subscription's keyword, or an attribute's string. */
  public static final int NAME_BYTES = 128;

  /** A subscription's {@code data}, which each of its alerts repeats. */
  static final int SEARCH_DATA_BYTES = 1 << 10;

  /** A post's attributes. */
  static final int ATTRIBUTES = 32;

  /** The elements of one that is a list. */
  static final int ELEMENTS = 32;

  static final int ATTRIBUTE_NAME_BYTES = 64;

  /** The names in a {@code where}, and the values in the list for one. */
  static final int CONDITIONS = 16;

  static final int CONDITION_VALUES = 200;

  /** JavaScript's numbers are exact up to here. */
  public static final long POSITION = (1L << 53) - 1;

  private Limits() {}
}
