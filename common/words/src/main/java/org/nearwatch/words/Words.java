package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the words of one post or subscription as folded UTF-8: words joined by a space, fields
 * by a line feed. A field without words leaves no trace. Reusable, and confined to one thread.
 */
public final class Words {
  /*
   * The work has two steps. UnicodeFolder deals with everything outside ASCII, and leaves bytes in
   * which a non-ASCII character is always part of a word. The scan below then applies the rules for
   * ASCII punctuation. On ASCII the first step only lowers the case, so only the stretches
   * round other characters go through ICU. A stretch starts and ends before an ASCII space or
   * control character, across which neither normalization nor a rule for word boundaries looks.
   */

  /** A call of ICU costs about as much as so many more characters in it, so they join two. */
  private static final int ASCII_IN_A_STRETCH = 8;

  private static final Set<String> SHORT_VERBS = Set.of("d", "ll", "re");

  private static final byte[] LOWER = new byte[0x80];

  static {
    for (int c = 0; c < LOWER.length; c++) {
      LOWER[c] = (byte) Character.toLowerCase(c);
    }
  }

  private byte[] folded = new byte[256];
  private byte[] words = new byte[256];
  private int length;
  private @Nullable UnicodeFolder unicode;

  /** The gaps that another writer would leave out, as in "e-bike", in rising order. */
  private int[] joints = new int[8];

  private int jointCount;

  /** Whether the gap in "Levi's" is one of them. */
  private boolean joinsApostrophes = true;

  /** By their indexes, the joints that are the space after the "x" of "2m x 4m". */
  private final BitSet timesSigns = new BitSet();

  /** Those that are in {@link Elisions}, which only a post below some format level may close. */
  private final BitSet elisions = new BitSet();

  private boolean isKeyword;

  private @Nullable OtherReadings others;

  /** Whether the last field had a sign that is spelled out, or an "&" that may join initials. */
  private boolean metSign;

  private boolean metAmpersand;

  /** The words of one text, joined by spaces. For occasional use: it builds a splitter. */
  public static String of(String text) {
    var words = new Words();
    words.addField(text);
    return words.toString();
  }

  /**
   * Splits as a gateway of an earlier release did after some texts, when a "ー" that begins Japanese
   * stayed on the next word. It serves only to know a retry of what such a gateway stored.
   */
  public static Words asEarlierReleasesMight() {
    var words = new Words();
    words.unicode = new UnicodeFolder(true);
    return words;
  }

  /** Whether {@link #asEarlierReleasesMight} could give other words for the fields added here. */
  public boolean mightHaveDiffered() {
    return unicode != null && unicode.dependedOnIcuState;
  }

  /** Says that the fields that follow are keywords, and whether they may do without apostrophes. */
  void joinApostrophes(boolean joins) {
    for (Words each : List.of(this, others().fields)) {
      each.isKeyword = true;
      each.joinsApostrophes = joins;
    }
  }

  /** Forgets all fields. */
  public void clear() {
    if (unicode != null) {
      unicode.dependedOnIcuState = false;
    }
    length = 0;
    jointCount = 0;
    timesSigns.clear();
    elisions.clear();
    if (others != null) {
      others.clear();
    }
  }

  /** Adds a field, and tells whether it had a word. */
  public boolean addField(String text) {
    return addField(text.toCharArray(), 0, text.length());
  }

  /** Adds a field, and tells whether it had a word. */
  public boolean addField(char[] text, int offset, int count) {
    int start = nextFieldStart();
    metSign = false;
    int size = fold(text, offset, count);
    boolean hasWord = scan(folded, size);
    if (metSign) {
      char[] spelled = Signs.spelledOut(new String(text, offset, count)).toCharArray();
      size = fold(spelled, 0, spelled.length);
      others().add(folded, size, words, start, length);
    }
    if (metAmpersand) {
      String spaced = new String(folded, 0, size, UTF_8);
      byte[] joined = Signs.withInitialsJoined(spaced).getBytes(UTF_8);
      if (joined.length < size) {
        others().add(joined, joined.length, words, start, length);
      }
    }
    return hasWord;
  }

  /** Folds to {@code folded}, and returns the size. */
  private int fold(char[] text, int offset, int count) {
    int to = offset + count;
    int size = 0;
    for (int at = offset; at < to; ) {
      reserveFolded(size + to - at);
      int other = lowerAscii(text, at, to, size);
      int from = other == to ? to : stretchStart(text, at, other);
      size += from - at;
      at = stretchEnd(text, other, to);
      if (at > from) {
        size = foldThroughIcu(new String(text, from, at - from), size);
      }
    }
    return size;
  }

  /** Adds a field without the short cut for ASCII. The words are the same. */
  public boolean addFieldThroughIcu(String text) {
    int size = foldThroughIcu(text, 0);
    return scan(folded, size);
  }

  /** Folds to {@code folded[size]} onward, and returns where it met a character outside ASCII. */
  private int lowerAscii(char[] text, int from, int to, int size) {
    byte[] out = folded;
    int shift = size - from;
    for (int at = from; at < to; at++) {
      char c = text[at];
      if (c >= 0x80) {
        return at;
      }
      out[at + shift] = LOWER[c];
    }
    return to;
  }

  private static int stretchStart(char[] text, int least, int inside) {
    int at = inside;
    while (at > least && text[at] > ' ') {
      at--;
    }
    return at;
  }

  private static int stretchEnd(char[] text, int inside, int to) {
    int lastOther = inside;
    int at = inside;
    for (; at < to && (text[at] > ' ' || at - lastOther <= ASCII_IN_A_STRETCH); at++) {
      lastOther = text[at] < 0x80 ? lastOther : at;
    }
    return at;
  }

  /** Folds to {@code folded[size]} onward, and returns the new size. */
  private int foldThroughIcu(String text, int size) {
    if (unicode == null) {
      unicode = new UnicodeFolder(false);
    }
    unicode.metSign = false;
    byte[] bytes = unicode.fold(text).getBytes(UTF_8);
    metSign |= unicode.metSign;
    reserveFolded(size + bytes.length);
    System.arraycopy(bytes, 0, folded, size, bytes.length);
    return size + bytes.length;
  }

  private void reserveFolded(int size) {
    if (folded.length < size) {
      folded = Arrays.copyOf(folded, 2 * size);
    }
  }

  /** Adds the fields that another has collected. */
  public void addAll(Words other) {
    if (other.hasOtherReadings()) {
      others().addAll(other.others());
    }
    if (other.length > 0) {
      reserve(other.length + 1);
      if (length > 0) {
        words[length++] = '\n';
      }
      for (int i = 0; i < other.jointCount; i++) {
        timesSigns.set(jointCount, other.timesSigns.get(i));
        elisions.set(jointCount, other.elisions.get(i));
        addJoint(length + other.joints[i]);
      }
      System.arraycopy(other.words, 0, words, length, other.length);
      length += other.length;
    }
  }

  /** The buffer whose first {@link #length} bytes are the words; valid until the next change. */
  public byte[] buffer() {
    return words;
  }

  public int length() {
    return length;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(words, length);
  }

  @Override
  public String toString() {
    return new String(words, 0, length, UTF_8);
  }

  int nextFieldStart() {
    return length == 0 ? 0 : length + 1;
  }

  /** As {@link Reading#isPlain}, without making one. */
  boolean isPlain() {
    return jointCount == 0 && PlainSpelling.nextTelltale(words, 0, length) == length;
  }

  boolean hasOtherReadings() {
    return others != null && others.fields.length > 0;
  }

  OtherReadings others() {
    if (others == null) {
      others = new OtherReadings();
    }
    return others;
  }

  /** The readings of the only field, less the one that drops its signs. */
  List<Reading> readingsOfKeyword() {
    List<Reading> readings = new ArrayList<>();
    if (length > 0 && !metSign) {
      readings.add(reading());
    }
    if (hasOtherReadings()) {
      readings.addAll(others().fields.reading().fields());
    }
    return readings;
  }

  boolean isAfterTimesSign(int joint) {
    return timesSigns.get(joint);
  }

  boolean isElision(int joint) {
    return elisions.get(joint);
  }

  /** Valid until the next change. */
  Reading reading() {
    return new Reading(words, length, Arrays.copyOf(joints, jointCount));
  }

  private void addJoint(int gap) {
    if (jointCount == joints.length) {
      joints = Arrays.copyOf(joints, 2 * jointCount);
    }
    joints[jointCount++] = gap;
  }

  private void reserve(int more) {
    if (words.length < length + more) {
      words = Arrays.copyOf(words, 2 * (length + more));
    }
  }

  /** Adds a field of folded text, and tells whether it had a word. */
  boolean scan(byte[] text, int limit) {
    metAmpersand = false;
    // "c++17" gains a space, so the words can be longer than the text, but never twice as long.
    reserve(2 * limit + 1);
    int before = length;
    int at = 0;
    while (at < limit) {
      if (!isWordByte(text[at])) {
        if (text[at] == '&' && Signs.mayJoinInitials(text, at, limit)) {
          metAmpersand = true;
        }
        at++;
        continue;
      }
      int end = wordEnd(text, at, limit);
      if (length > 0) {
        words[length] = (byte) (length == before ? '\n' : ' ');
        length++;
      }
      System.arraycopy(text, at, words, length, end - at);
      length += end - at;
      if (end + 1 < limit && isJoint(text, at, end, limit)) {
        noteJoint(text, at, end, limit);
      }
      at = end;
    }
    return length > before;
  }

  private void noteJoint(byte[] text, int start, int end, int limit) {
    boolean isElision =
        isApostrophe(text[end]) && Elisions.is(text, start, runEnd(text, end + 1, limit));
    if (!(isElision && isKeyword)) {
      elisions.set(jointCount, isElision);
      timesSigns.set(
          jointCount,
          end == start + 1 && text[start] == 'x' && Sizes.isBetweenLengths(text, start, limit));
      addJoint(length);
    }
  }

  /**
   * A hyphen or an apostrophe between letters, or what stands between a model's letter and its
   * number. A space does not count where the letter may be a word, an ending or a times sign: "a
   * 4", "men's 10", "2 x 4".
   */
  private boolean isJoint(byte[] text, int start, int end, int limit) {
    if (text[end] == ' ' && end > start + 1) {
      return false;
    }
    byte last = text[end - 1];
    byte next = text[end + 1];
    if (!Buffer.isDigitAt(text, end + 1)) {
      return (text[end] == '-'
              || (joinsApostrophes
                  && isApostrophe(text[end])
                  && !isShortVerb(text, end + 1, limit)))
          && (isLetter(last) || (last < 0 && !Buffer.isDigitAt(text, end - 1)))
          && (isLetter(next) || next < 0);
    }
    boolean isEnding = start > 1 && isApostrophe(text[start - 1]) && isWordByte(text[start - 2]);
    if (end > start + 1 || !isLetter(last) || isEnding) {
      return false;
    }
    return text[end] == '-'
        || (text[end] == ' '
            && "aeiouy".indexOf(last) < 0
            && !(last == 'x' && followsNumber(text, start)));
  }

  private static boolean isApostrophe(byte b) {
    return b == '\'' || b == '`';
  }

  /** Joined, "we'll", "she'd" and "we're" would be other words. */
  private static boolean isShortVerb(byte[] text, int start, int limit) {
    int length = runEnd(text, start, limit) - start;
    return length <= 2 && SHORT_VERBS.contains(new String(text, start, length, UTF_8));
  }

  /** A stored "x5" has always found "٢٠١٩,X 5", so other digits count only before a space. */
  private static boolean followsNumber(byte[] text, int at) {
    return at > 1
        && (isDigit(text[at - 2]) || (text[at - 1] == ' ' && Buffer.isDigitAt(text, at - 2)));
  }

  private static int wordEnd(byte[] text, int start, int limit) {
    int end = runEnd(text, start, limit);
    if (end == limit) {
      return end;
    }
    // The "s" of "joe's" is an ending, not a name like the "c" of "c++".
    boolean initial =
        end == start + 1 && isLetter(text[start]) && (start == 0 || text[start - 1] != '\'');
    byte sign = text[end];
    if (sign == '&' && isLetter(text[end - 1]) && end + 1 < limit && isLetter(text[end + 1])) {
      int next = runEnd(text, end + 1, limit);
      return initial || next == end + 2 ? next : end;
    }
    if (initial && (sign == '+' || sign == '#')) {
      int signs = end + 1;
      while (sign == '+' && signs < limit && text[signs] == '+') {
        signs++;
      }
      boolean joinsTwoWords = signs == end + 1 && signs < limit && isLetter(text[signs]);
      return joinsTwoWords ? end : signs;
    }
    return end;
  }

  /** The end of a run of letters and digits, in which "3.5" and "1,000" stay whole. */
  private static int runEnd(byte[] text, int start, int limit) {
    int at = start + 1;
    while (at < limit && (isWordByte(text[at]) || isInsideNumber(text, at, limit))) {
      at++;
    }
    return at;
  }

  private static boolean isInsideNumber(byte[] text, int at, int limit) {
    return (text[at] == '.' || text[at] == ',')
        && isDigit(text[at - 1])
        && at + 1 < limit
        && isDigit(text[at + 1]);
  }

  private static boolean isWordByte(byte b) {
    return isLetter(b) || isDigit(b) || b < 0;
  }

  static boolean isLetter(byte b) {
    return b >= 'a' && b <= 'z';
  }

  static boolean isDigit(byte b) {
    return b >= '0' && b <= '9';
  }
}
