package org.nearwatch.words;

import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.util.regex.Pattern;

/** Signs that carry meaning, although {@link Words} takes them for gaps: "¾", "m²", "H & M". */
final class Signs {
  /** Numbers that are no digits, and units that are one character, if Unicode spells them out. */
  static final UnicodeSet SPELLED =
      new UnicodeSet("[[[:No:]\\u3300-\\u33FF\\u2103\\u2109]&[:NFKC_QC=No:]]").freeze();

  private static final UnicodeSet RAISED_OR_LOWERED =
      new UnicodeSet("[[:No:]&[[:dt=Super:][:dt=Sub:]]]").freeze();

  /** The sides are short, so that "Zara & H & M" joins the right two. */
  private static final Pattern INITIALS =
      Pattern.compile(
          "(?<![a-z\\d&\\P{ASCII}])([a-z]{1,2}+) *+& *+([a-z]{1,2}+)(?![a-z\\d&\\P{ASCII}])");

  private Signs() {}

  /** "1½" gives "1 1/2", "m²" gives "m2", and "10²" gives "10 2". */
  static String spelledOut(String text) {
    var out = new StringBuilder();
    int before = ' ';
    for (int c : text.codePoints().toArray()) {
      boolean isSmall = RAISED_OR_LOWERED.contains(c);
      if (isSmall ? Character.isDigit(before) : isDigitAfterSmall(before, c)) {
        out.append(' ');
      }
      if (SPELLED.contains(c)) {
        String spelled = Normalizer2.getNFKCInstance().normalize(Character.toString(c));
        out.append(isSmall ? spelled : " " + spelled + " ");
      } else {
        out.appendCodePoint(c);
      }
      before = c;
    }
    return out.toString();
  }

  private static boolean isDigitAfterSmall(int before, int c) {
    return Character.isDigit(c) && RAISED_OR_LOWERED.contains(before);
  }

  /** A quick look at an "&" in folded text, which spares most texts {@link #withInitialsJoined}. */
  static boolean mayJoinInitials(byte[] text, int ampersand, int limit) {
    return isShortWord(text, ampersand - 1, -1, -1) && isShortWord(text, ampersand + 1, 1, limit);
  }

  private static boolean isShortWord(byte[] text, int from, int step, int end) {
    int at = from;
    while (at != end && text[at] == ' ') {
      at += step;
    }
    int letters = 0;
    for (; at != end && Words.isLetter(text[at]); at += step) {
      letters++;
    }
    return letters == 1 || letters == 2;
  }

  /** Takes folded text, and gives "h&m" for "h & m". */
  static String withInitialsJoined(String folded) {
    return INITIALS.matcher(folded).replaceAll("$1&$2");
  }
}
