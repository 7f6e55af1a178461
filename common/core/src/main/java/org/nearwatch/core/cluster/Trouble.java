package org.nearwatch.core.cluster;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * One reason why a cluster is not healthy.
 *
 * @param words what is wrong, what users cannot do because of it, and the remedy if it needs one
 */
public record Trouble(Harm harm, String words) {
  /** What users suffer, the worst first. The order is part of the wire format. */
  public enum Harm {
    /** Something acknowledged is gone, and waiting will not bring it back. */
    LOST,
    NO_WRITES,
    NO_READS,
    NO_SUBSCRIBES,
    /** Results are right, but behind. */
    LATE,
    /** Everything works, but the next failure may not be survived. */
    AT_RISK,
    /** It passes by itself. */
    PASSING
  }

  /** The words for a node that has failed more than once to delete a file. */
  public static String cannotDelete(String cause) {
    return "it cannot delete a file, which may hold removed posts, and keeps trying: mend or"
        + " replace its disk ("
        + cause
        + ")";
  }

  void write(WireWriter out) {
    out.u8(harm.ordinal()).string(words);
  }

  static Trouble read(WireReader in) {
    return new Trouble(in.oneOf(Harm.values()), in.string());
  }
}
