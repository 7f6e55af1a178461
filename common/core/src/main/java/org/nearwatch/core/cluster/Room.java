package org.nearwatch.core.cluster;

/** What subscriptions use up on a matcher, and the figures by which nodes tell gateways of it. */
public enum Room {
  HEAP("heap"),
  DISK("disk");

  /**
   * The bytes of heap that a node can still give to subscriptions; negative if it has too many. A
   * node of any role may report it, and gateways then admit no more than would fit there.
   */
  public static final String LEFT = "room_left_bytes";

  /** The bytes by which a matcher's largest copy may grow, and still be checkpointed and split. */
  public static final String GROUP_LEFT = "group_room_left_bytes";

  /** The figure that is 1 while a matcher's disk is too full for the bodies of its results. */
  public static final String SHEDDING = "disk_shedding";

  /** The bytes that a store node can still write before posts are refused. */
  public static final String DISK_LEFT = "disk_left_bytes";

  /** What a keyword adds to a router's heap if it is new there: a list, and places in two maps. */
  public static final int TERM_ON_ROUTER = 128;

  private final String label;

  /** What a phrase of so many bytes adds beside that, if its words are as short as can be. */
  public static long ofPhraseOnRouter(int length) {
    return 120 + 9L * length;
  }

  Room(String label) {
    this.label = label;
  }

  public String label() {
    return label;
  }

  /** The figure of what a matcher's copies may take, and leave it able to work and to restart. */
  public String roomFigure() {
    return label + "_room_bytes";
  }

  /** The figure of what they take, or are expected to once their results have filled. */
  public String needFigure() {
    return label + "_need_bytes";
  }
}
