package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The spellings in which a keyword is stored: its {@link PlainSpelling}, with each hyphen open and
 * closed up, and with a letter between two numbers on and off the second.
 */
public final class KeywordSpellings {
  /** Enough for six words with three hyphens and a size. A record has room for so many. */
  static final int MOST = 16;

  private static final Pattern LETTER_BETWEEN_NUMBERS = Pattern.compile("(?<=\\d [a-z]) ?(?=\\d)");

  private KeywordSpellings() {}

  /** The spellings of all keywords as fields, or null if they are the words as typed. */
  public static byte @Nullable [] of(Words keywords) {
    int length = keywords.length();
    if (PlainSpelling.nextTelltale(keywords.buffer(), 0, length) == length
        && keywords.joints() == 0) {
      return null;
    }
    List<String> all = new ArrayList<>();
    int end = -1;
    int joint = 0;
    for (String typed : keywords.toString().lines().toList()) {
      end += 1 + typed.getBytes(UTF_8).length;
      List<Integer> gaps = new ArrayList<>();
      for (; joint < keywords.joints() && keywords.joint(joint) < end; joint++) {
        gaps.add(keywords.joint(joint) - end);
      }
      all.addAll(ofOne(typed, gaps));
    }
    String stored = String.join("\n", all);
    return stored.equals(keywords.toString()) ? null : stored.getBytes(UTF_8);
  }

  /** The joints are offsets in bytes from the keyword's end. */
  private static List<String> ofOne(String typed, List<Integer> joints) {
    String plain = PlainSpelling.of(typed);
    List<String> spellings = new ArrayList<>(List.of(plain));
    add(spellings, closedUp(typed, joints));
    // A post's stretch may be too short for it, so it must also be found in the words as typed.
    if (outgrowsAStretch(plain)) {
      add(spellings, typed);
    }
    if (outgrowsAStretch(typed)) {
      return spellings;
    }
    for (int mix = 1; joints.size() <= Spellings.MIXED_JOINTS && mix < 1 << joints.size(); mix++) {
      List<Integer> some = new ArrayList<>();
      for (int i = 0; i < joints.size(); i++) {
        if ((mix >> i & 1) != 0) {
          some.add(joints.get(i));
        }
      }
      add(spellings, closedUp(typed, some));
    }
    for (int i = 0; i < spellings.size(); i++) {
      String one = spellings.get(i);
      for (Matcher gap = LETTER_BETWEEN_NUMBERS.matcher(one); gap.find(); ) {
        String other = gap.group().isEmpty() ? " " : "";
        add(spellings, one.substring(0, gap.start()) + other + one.substring(gap.end()));
      }
    }
    if (outgrowsAStretch(plain)) {
      partlyPlain(typed).forEach(spelling -> add(spellings, spelling));
    }
    return spellings;
  }

  private static boolean outgrowsAStretch(String words) {
    return words.chars().filter(c -> c == ' ').count() > Spellings.CONTEXT_WORDS;
  }

  /** Up to {@link #MOST} ways to leave each word as typed or spell it plainly. */
  private static List<String> partlyPlain(String typed) {
    List<String> ways = List.of("");
    for (String word : typed.split(" ", -1)) {
      List<String> forms = Stream.of(word, PlainSpelling.of(word)).distinct().toList();
      ways =
          ways.stream()
              .flatMap(start -> forms.stream().map(form -> start + " " + form))
              .limit(MOST)
              .toList();
    }
    return ways.stream().map(way -> way.substring(1)).toList();
  }

  private static void add(List<String> spellings, String spelling) {
    if (spellings.size() < MOST && !spellings.contains(spelling)) {
      spellings.add(spelling);
    }
  }

  private static String closedUp(String typed, List<Integer> joints) {
    byte[] bytes = typed.getBytes(UTF_8);
    var closed = new Buffer();
    for (int at = 0; at < bytes.length; at++) {
      if (!joints.contains(at - bytes.length)) {
        closed.add(bytes[at]);
      }
    }
    return PlainSpelling.of(new String(closed.toBytes(), UTF_8));
  }
}
