package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/**
 * The one spelling of a word that sellers type in several ways: ASCII digits, one of each set of
 * look-alike letters, letters apart from digits, and a list of numbers apart.
 *
 * <p>It looks at the word alone. So where a keyword's words stand in a post, its plain spelling
 * stands in the post's, and respelling both can lose no match.
 */
final class PlainSpelling {
  /** Commas that mark thousands, in the western and the Indian way. */
  private static final Pattern THOUSANDS =
      Pattern.compile("(?:\\d{1,3}(?:,\\d{3})++|\\d\\d?(?:,\\d\\d(?=,))++,\\d{3})(?:\\.\\d++)?");

  private static final Pattern DECIMAL =
      Pattern.compile("(?:\\d++|\\d{1,3}(?:\\.\\d{3})++),\\d\\d?|0,\\d++");

  /** After a comma, a size of memory is far likelier than thousands or decimals that equal one. */
  private static final Pattern ENDS_IN_MEMORY =
      Pattern.compile("[1-9][\\d.,]*,(?:(?:128|256|512)(?![\\d.,])|(?:16|32|64)gb)");

  /** By byte: a word that has none of these is plain already. */
  private static final boolean[] TELLTALE = new boolean[256];

  /** Unicode has no digits past its second plane. */
  private static final int LAST_DIGIT = 0x1FFFF;

  static {
    for (int c = 0; c <= LAST_DIGIT; c++) {
      if (Character.isDigit(c) || plain(c) != c) {
        TELLTALE[Character.toString(c).getBytes(UTF_8)[0] & 0xff] = true;
      }
    }
  }

  private PlainSpelling() {}

  /** The next byte that may belong to a word with another spelling, or {@code to}. */
  static int nextTelltale(byte[] words, int from, int to) {
    int at = from;
    while (at < to && !TELLTALE[words[at] & 0xff]) {
      at++;
    }
    return at;
  }

  static String of(String words) {
    byte[] bytes = words.getBytes(UTF_8);
    var plain = new Buffer();
    append(bytes, 0, bytes.length, plain);
    return new String(plain.bytes, 0, plain.length, UTF_8);
  }

  /** Appends the plain spelling of whole words, with the gaps between them. */
  private static void append(byte[] words, int from, int to, Buffer out) {
    for (int at = from; at < to; ) {
      int telltale = nextTelltale(words, at, to);
      int start = telltale == to ? to : Buffer.wordStart(words, at, telltale);
      int end = Buffer.wordEnd(words, telltale, to);
      out.add(words, at, start);
      if (isAscii(words, start, end)) {
        appendParts(words, start, end, out);
      } else {
        var word = new Buffer();
        appendCharacters(words, start, end, word);
        appendParts(word.bytes, 0, word.length, out);
      }
      at = end;
    }
  }

  /** Appends a word with plain digits and letters, but does not part it. */
  static void appendCharacters(byte[] words, int from, int to, Buffer out) {
    if (isAscii(words, from, to)) {
      out.add(words, from, to);
      return;
    }
    var word = new StringBuilder();
    new String(words, from, to - from, UTF_8)
        .codePoints()
        .forEach(c -> word.appendCodePoint(plain(c)));
    byte[] bytes = word.toString().getBytes(UTF_8);
    out.add(bytes, 0, bytes.length);
  }

  private static boolean isAscii(byte[] words, int from, int to) {
    int bits = 0;
    for (int at = from; at < to; at++) {
      bits |= words[at];
    }
    return bits >= 0;
  }

  /** Arabic and Persian keyboards differ in these letters, and writers leave their marks off. */
  private static int plain(int c) {
    return switch (c) {
      case 'آ', 'أ', 'إ', 'ٱ' -> 'ا';
      case 'ة', 'ۀ', 'ہ', 'ۃ' -> 'ه';
      case 'ى', 'ی' -> 'ي';
      case 'ک' -> 'ك';
      default -> Character.isDigit(c) ? '0' + Character.digit(c, 10) : c;
    };
  }

  /** One leading letter stays on its number, or "a4" would be found in "a 4 seater". */
  private static void appendParts(byte[] word, int from, int to, Buffer out) {
    int firstNumber = partEnd(word, from, to, false);
    for (int at = from; at < to; ) {
      boolean isNumber = Words.isDigit(word[at]);
      int end = partEnd(word, at, to, isNumber);
      if (at > from && !(at == from + 1 && at == firstNumber)) {
        out.add(' ');
      }
      boolean isList = isNumber && isList(word, at, end, to, at > from && at == firstNumber);
      for (; at < end; at++) {
        out.add(isList && word[at] == ',' ? ' ' : word[at]);
      }
    }
  }

  /** In a word, a full stop or a comma always stands between digits. */
  static int partEnd(byte[] word, int from, int to, boolean isNumber) {
    int at = from;
    while (at < to && isNumber == (Words.isDigit(word[at]) || word[at] == '.' || word[at] == ',')) {
      at++;
    }
    return at;
  }

  /** Whether the number that starts here has decimals after a comma. */
  static boolean isDecimal(byte[] word, int from, int limit) {
    int to = partEnd(word, from, limit, true);
    return hasComma(word, from, to)
        && DECIMAL.matcher(new String(word, from, to - from, US_ASCII)).matches()
        && !(to < limit && Buffer.isDigitAt(word, to))
        && !isList(word, from, to, limit, false);
  }

  private static boolean hasComma(byte[] word, int from, int to) {
    int at = from;
    while (at < to && word[at] != ',') {
      at++;
    }
    return at < to;
  }

  /** A model's number, such as that of "ps5", has no decimals. */
  static boolean isList(byte[] word, int from, int to, int wordEnd, boolean isModel) {
    if (!hasComma(word, from, to)) {
      return false;
    }
    String rest = new String(word, from, Math.min(wordEnd, to + 2) - from, US_ASCII);
    String number = rest.substring(0, to - from);
    return ENDS_IN_MEMORY.matcher(rest).lookingAt()
        || !(THOUSANDS.matcher(number).matches()
            || (!isModel && DECIMAL.matcher(number).matches()));
  }
}
