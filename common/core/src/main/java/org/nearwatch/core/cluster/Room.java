package org.nearwatch.core.cluster;

/** What subscriptions use up on a matcher, and the figures by which nodes tell gateways of it. */
public enum Room {
  HEAP("heap"),
  DISK("disk");

  /** What a keyword adds to a router's heap if it is new there: a list, and places in two maps. */
  public static final int TERM_ON_ROUTER = 128;

  /** Begins the reason of a refused subscribe, and the cluster's problem that goes with it. */
  public static final String NONE_LEFT = "there is no room for more subscriptions";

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
  public Signal roomFigure() {
    return this == HEAP ? Signal.HEAP_ROOM_BYTES : Signal.DISK_ROOM_BYTES;
  }

  /** The figure of what they take, or are expected to once their results have filled. */
  public Signal needFigure() {
    return this == HEAP ? Signal.HEAP_NEED_BYTES : Signal.DISK_NEED_BYTES;
  }
}
