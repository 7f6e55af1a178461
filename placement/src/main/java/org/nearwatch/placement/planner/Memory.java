package org.nearwatch.placement.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps each matcher's groups within its room, and near the mean well before that.
 *
 * <p>Equal loads alone would pile cold groups on some matchers. Those are the first to run out of
 * memory as the cluster grows, the slowest to replace, and overloaded as soon as traffic rises.
 */
final class Memory {
  /** Shares of a matcher's room: where it sheds for memory, and how far a receiver is filled. */
  private static final double FULL = 0.9;

  private static final double ROOMY = 0.8;

  /** The same two limits as multiples of the mean matcher's bytes. */
  private static final double BULKY = 1.3;

  private static final double FILLED = 1.2;

  /** A hot group has this many times the mean load for its bytes. */
  private static final double HOT = 1.5;

  /** A matcher may hold any multiple of the mean in this share of its room. */
  private static final double SLIGHT = 0.3;

  private Memory() {}

  /** Whether the site can take the group and be in no hurry to shed. */
  static boolean isRoomy(Layout layout, Site site, Piece piece) {
    return fits(layout, site, piece, FILLED);
  }

  /**
   * The same, for a move that evens out the work. The last of a site's allowance is kept for hot
   * groups, or one that is full of cold groups could never be given its share.
   */
  static boolean isRoomyForWork(Layout layout, Site site, Piece piece) {
    boolean hot = piece.load * layout.meanBytes > HOT * layout.meanLoad * piece.bytes();
    return fits(layout, site, piece, hot ? BULKY : FILLED);
  }

  private static boolean fits(Layout layout, Site site, Piece piece, double most) {
    return site.fullness(piece.bytes()) <= ROOMY
        && site.bytes + piece.bytes() <= most * usualBytes(layout, site);
  }

  private static double usualBytes(Layout layout, Site site) {
    return Math.max(layout.meanBytes, SLIGHT * site.roomBytes);
  }

  static void run(Layout layout) {
    layout.busiestFirst().forEach(site -> free(layout, site));
  }

  /** Gives away the groups with the most bytes for their load. */
  private static void free(Layout layout, Site from) {
    if (!shouldShed(layout, from)) {
      return;
    }
    String reason =
        "%s has used %d%% of its memory for groups, and holds %d%% of the mean"
            .formatted(
                from.name,
                (int) (100 * from.fullness(0)),
                (int) (100 * from.bytes / layout.meanBytes));
    List<Piece> pieces = new ArrayList<>(from.pieces);
    pieces.sort(Comparator.comparingDouble(piece -> piece.load / (piece.bytes() + 1)));
    for (Piece piece : pieces) {
      if (!shouldShed(layout, from) || !from.canSend() || !layout.hasRoomForSteps()) {
        return;
      }
      if (piece.size() > 0 && piece.restsOn(from)) {
        layout.lightestFirst.stream()
            .filter(to -> piece.mayMove(from, to) && takes(layout, piece, from, to))
            .findFirst()
            .ifPresent(to -> layout.move(piece, from, to, reason));
      }
    }
  }

  /** A full matcher waits for nobody to catch up, and settles for one that is clearly less full. */
  private static boolean takes(Layout layout, Piece piece, Site from, Site to) {
    if (from.fullness(0) <= FULL) {
      return to.welcomes() && isRoomy(layout, to, piece);
    }
    double limit = Math.max(ROOMY, from.fullness(-piece.bytes()) - (FULL - ROOMY) / 2);
    return to.canReceive() && to.fullness(piece.bytes()) <= limit;
  }

  private static boolean shouldShed(Layout layout, Site site) {
    double most = isNeededForWork(layout, site) ? FILLED : BULKY;
    return site.fullness(0) > FULL || site.bytes > most * usualBytes(layout, site);
  }

  /** It has too little work while the busiest sheds none, so it must make room for hot groups. */
  private static boolean isNeededForWork(Layout layout, Site site) {
    Site busiest = layout.lightestFirst.last();
    return site.load < layout.meanLoad - layout.rules.deadBand() * layout.unit
        && Balance.isOver(layout, busiest)
        && busiest.outgoing == 0;
  }
}
