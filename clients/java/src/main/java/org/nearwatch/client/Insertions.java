package org.nearwatch.client;

import java.util.ArrayList;
import java.util.List;

/** Applies one change of a compact event: {@code [subscription, size, rank, post, distance, …]}. */
final class Insertions {
  private static final int HEAD = 2;
  private static final int EACH = 3;

  private Insertions() {}

  /**
   * The old matches fill the ranks between the new ones, in their order. After a resume or a
   * removal a post that is held may come again, and pushes those that have left past the end.
   *
   * @throws IndexOutOfBoundsException if the change does not fit
   */
  static List<Match> apply(List<Match> before, double[] change, List<Match> posts) {
    List<Match> matches = new ArrayList<>(before);
    for (int at = HEAD; at < change.length; at += EACH) {
      long position = posts.get((int) change[at + 1]).position();
      matches.removeIf(old -> old.position() == position);
    }
    for (int at = HEAD; at < change.length; at += EACH) {
      matches.add((int) change[at], seenFrom(change[at + 2], posts.get((int) change[at + 1])));
    }
    return List.copyOf(matches.subList(0, (int) change[1]));
  }

  private static Match seenFrom(double meters, Match post) {
    return new Match(
        post.id(),
        post.position(),
        post.lat(),
        post.lon(),
        meters,
        post.text(),
        post.keywords(),
        post.dataJson(),
        post.attributesJson(),
        post.expiresAt(),
        post.cause());
  }
}
