package org.nearwatch.gateway.access;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nearwatch.gateway.Problem;

/** Takes the tokens that a request has misplaced out of the errors that quote it. */
final class TokenMask {
  /*
   * A bearer token has no fixed shape, so it is sought anywhere in the error, and only whole. To
   * mask whatever begins like a token would let a caller guess one letter by letter. Only its
   * letters and digits count, since URLs and JSON respell the signs.
   */

  private static final String HIDDEN = "[token]";

  /** A read token, even one that is cut short, and whatever is labelled as a token. */
  private static final Pattern EVIDENT =
      Pattern.compile("r1\\.\\d+\\.[\\w-]+|r2\\.\\d+\\.[\\w.-]+|(?<=(?i:token)(=|%3D))[^\"\\s]+");

  /** A word that was cut short may end in most of a token, so little of it is shown. */
  private static final Pattern CUT_WORD =
      Pattern.compile("(?<![!#-~])([!#-~]{7})[!#-~]++(?=" + Problem.CUT + ")");

  /** Fewer letters could be the message's own words, and to hide those would give them away. */
  private static final int LONG = 12;

  /** Where errors repeat a request: in quotes, after "got", and in the path of a field. */
  private static final Pattern REPEATED =
      Pattern.compile(
          "\".*\"|(?<=token ').*|(?<=, got (?!one to )).*|(?<=\\w\\.)\\S+", Pattern.DOTALL);

  private static final long BASE = 0x9e3779b97f4a7c15L;

  /** A token's rolling hash. Unlike a comparison of letters, its time says nothing of the token. */
  record Print(int letters, long hash) {
    static Print of(String token) {
      int[] letters = lettersOf(token);
      return new Print(letters.length, hashes(token, letters)[letters.length]);
    }
  }

  private TokenMask() {}

  static Problem over(Problem problem, List<Print> tokens) {
    String detail = problem.detail();
    if (!tokens.isEmpty()) {
      detail = CUT_WORD.matcher(without(tokens, detail)).replaceAll("$1");
    }
    return problem.saying(EVIDENT.matcher(detail).replaceAll(HIDDEN));
  }

  private static String without(List<Print> tokens, String text) {
    int[] letters = lettersOf(text);
    long[] hashes = hashes(text, letters);
    var repeated = new BitSet();
    REPEATED.matcher(text).results().forEach(each -> repeated.set(each.start(), each.end()));
    var secret = new BitSet();
    for (Print token : tokens) {
      int length = token.letters();
      long shift = LongStream.range(0, length).reduce(1, (power, _) -> power * BASE);
      for (int end = length; length > 0 && end <= letters.length; end++) {
        int from = letters[end - length];
        int to = letters[end - 1] + 1;
        if (hashes[end] - hashes[end - length] * shift == token.hash()
            && (length >= LONG || repeated.nextClearBit(from) >= to)) {
          secret.set(from, to);
        }
      }
    }
    var masked = new StringBuilder(text);
    for (int last = secret.length() - 1, first;
        last >= 0;
        last = secret.previousSetBit(first - 1)) {
      first = secret.previousClearBit(last) + 1;
      masked.replace(first, last + 1, HIDDEN);
    }
    return masked.toString();
  }

  /** Where a text has letters and digits. */
  private static int[] lettersOf(String text) {
    return IntStream.range(0, text.length())
        .filter(at -> Character.isLetterOrDigit(text.charAt(at)))
        .toArray();
  }

  /** The hash of each beginning of those letters, from the empty one on. */
  private static long[] hashes(String text, int[] letters) {
    long[] hashes = new long[letters.length + 1];
    for (int i = 0; i < letters.length; i++) {
      hashes[i + 1] = hashes[i] * BASE + text.charAt(letters[i]);
    }
    return hashes;
  }
}
