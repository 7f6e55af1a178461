package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashSet;
import java.util.Set;

/**
 * Writes, as fields in their {@link PlainSpelling}, the stretches round some words: all that a
 * keyword can cover together with one of them. What it has written already, it leaves out.
 */
final class Stretches {
  /** The most characters that a keyword may have. */
  static final int REACH = 128;

  private final Buffer out;
  private final Set<String> written = new HashSet<>();

  /** The stretch that waits to be written; it grows while the next one meets it. */
  private int stretchFrom;

  private int stretchTo;

  Stretches(Buffer out) {
    this.out = out;
  }

  /** Takes an offset inside each word, rising. */
  void add(byte[] words, int length, int[] insides) {
    for (int next = 0; next < insides.length; ) {
      int start = Buffer.wordStart(words, 0, insides[next]);
      int end = Buffer.wordEnd(words, insides[next], length);
      // Words that are near each other go together, so the time does not grow with the reach.
      for (; next < insides.length && insides[next] < Math.max(end, start + REACH); next++) {
        end = Buffer.wordEnd(words, Math.max(end, insides[next]), length);
      }
      include(words, start(words, start), end(words, end, length));
    }
    write(words);
  }

  private void include(byte[] words, int from, int to) {
    if (written.add(new String(words, from, to - from, ISO_8859_1))) {
      if (from > stretchTo) {
        write(words);
        stretchFrom = from;
      }
      stretchTo = to;
    }
  }

  private void write(byte[] words) {
    if (stretchTo > stretchFrom) {
      out.startField();
      PlainSpelling.append(words, stretchFrom, stretchTo, out);
    }
    stretchFrom = 0;
    stretchTo = 0;
  }

  private int start(byte[] words, int wordStart) {
    int from = wordStart;
    for (int typed = 0; typed < REACH && from > 0 && words[from - 1] == ' '; ) {
      int before = Buffer.wordStart(words, 0, from - 1);
      typed += leastTyped(words, before, from);
      from = before;
    }
    return from;
  }

  private int end(byte[] words, int wordEnd, int length) {
    int to = wordEnd;
    for (int typed = 0; typed < REACH && to < length && words[to] == ' '; ) {
      int after = Buffer.wordEnd(words, to + 1, length);
      typed += leastTyped(words, to, after);
      to = after;
    }
    return to;
  }

  /** The fewest characters of a keyword that finds these. It may do without most gaps. */
  static int leastTyped(byte[] words, int from, int to) {
    int count = 0;
    for (int at = from; at < to; at++) {
      boolean isNeeded =
          words[at] == ' '
              ? Words.isLetter(words[at - 1]) && Words.isLetter(words[at + 1])
              : Buffer.startsCharacter(words[at]);
      count += isNeeded ? 1 : 0;
    }
    return count;
  }
}
