package org.nearwatch.store;

/**
 * Why a copy is kept as it is until an operator has chosen. It may be alone in having acknowledged
 * writes, so it is not replaced or deleted. Nor does it answer, and no node can fetch it.
 */
enum Hold {
  PARTED(
      "its folder has seen another feed than the log's, with acknowledged writes that the log"
          + " lacks"),
  FURTHER(
      "another copy was chosen after a forced recovery, which lacks acknowledged writes that this"
          + " one has"),
  STRANDED(
      "it has acknowledged writes that the chosen copy lacks, but cannot take that one's place: it"
          + " is damaged, the log has trimmed the feed that follows it, or it has yet to catch up"),
  UNREAD("its checkpoint cannot be read, and may have acknowledged writes that no other copy has"),
  ODD("it has other contents than another store node's at the same position, and no majority");

  private final String cause;

  Hold(String cause) {
    this.cause = cause;
  }

  String words(String shards) {
    return ("it keeps its copy of %s, and answers nothing from it (%s): see \"Choose between copies"
            + " of a shard\" in the manual")
        .formatted(shards, cause);
  }
}
