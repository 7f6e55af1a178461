package org.nearwatch.placement.planner;

/**
 * Breaks up long runs of neighbours while their groups are small, which is early in a load.
 *
 * <p>A split leaves its pieces where they stand, so a town would otherwise grow up on one matcher.
 * When a hotspot came, all its results would refill there at once, faster than any move.
 */
final class Scattering {
  /** A larger group is moved only for its load. */
  private static final int CHEAP = 15_000;

  private Scattering() {}

  static void run(Layout layout) {
    if (!layout.growing
        || layout.working < Splitting.FEW_MATCHERS
        || layout.sites.stream().anyMatch(site -> site.drowning)) {
      return;
    }
    for (Site from : layout.busiestFirst()) {
      for (Piece piece : from.pieces.toArray(Piece[]::new)) {
        if (from.isCalm()
            && from.canSend()
            && layout.hasRoomForSteps()
            && isCrowded(layout, piece, from)) {
          send(layout, piece, from);
        }
      }
    }
  }

  /** A group that is nearly empty is not worth a move. */
  private static boolean isCrowded(Layout layout, Piece piece, Site site) {
    return piece.size() >= Splitting.SMALL / 4
        && piece.size() <= CHEAP
        && layout.liking(piece, site) < 0
        && piece.restsOn(site);
  }

  /** Both ends stay inside the dead band, so that nothing has to move in return. */
  private static void send(Layout layout, Piece piece, Site from) {
    double band = layout.rules.deadBand() * layout.unit;
    if (from.load - piece.load * from.slowness < layout.meanLoad - band) {
      return;
    }
    for (Site to : layout.receiving) {
      if (to.loadWith(piece) > layout.meanLoad + band / 2) {
        return;
      }
      if (to.welcomes()
          && piece.mayMove(from, to)
          && layout.liking(piece, to) >= 0
          && Memory.isRoomy(layout, to, piece)
          && !layout.moves.hasLeft(piece, to)) {
        layout.move(piece, from, to, "a hotspot would find too many neighbours on " + from.name);
        return;
      }
    }
  }
}
