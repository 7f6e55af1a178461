package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;

/**
 * French and Italian elisions that would be another word without their apostrophe, as "d'une" is
 * "dune". Only a dictionary tells those from a name such as "l'oreal", so the common ones are
 * listed. See journal/bug-elisions-and-generations.md.
 */
final class Elisions {
  private static final int LONGEST = "d'istruzione".length();

  private static final Set<String> WORDS =
      Set.of(
          """
          d'ame d'ames d'anse d'avis d'ecrire d'egout d'elle d'emission d'emissions d'etendre
          d'eux d'inde d'une l'a l'aide l'aine l'ait l'ame l'ange l'arme l'as l'avant l'avis
          l'avoir l'egal l'egalite l'ire l'ouvre l'une m'a m'as m'ont n'ait n'es qu'elle qu'elles
          t'a t'as all'e all'ora c'e c'era com'e cos'e d'anni d'istinto d'istruzione dov'e l'ascia
          l'ente l'ira l'oro l'otto l'una n'e n'era quant'e s'e s'era tutt'a
          """
              .strip()
              .split("\\s+", -1));

  private Elisions() {}

  /** Whether some folded text, which is two words and the apostrophe between them, is one. */
  static boolean is(byte[] text, int from, int to) {
    return to - from <= LONGEST
        && WORDS.contains(new String(text, from, to - from, UTF_8).replace('`', '\''));
  }
}
