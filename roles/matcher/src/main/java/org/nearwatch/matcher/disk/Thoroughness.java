package org.nearwatch.matcher.disk;

/** How much garbage a round of compaction leaves in a file. */
public enum Thoroughness {
  USUAL(0.6),

  /** A byte freed is worth nine rewritten. */
  SHORT_OF_SPACE(0.9),

  /** None, since it may be a removed post. */
  ERASING(1);

  /** A file is rewritten once less than this share of it is needed. */
  final double leastNeeded;

  Thoroughness(double leastNeeded) {
    this.leastNeeded = leastNeeded;
  }
}
