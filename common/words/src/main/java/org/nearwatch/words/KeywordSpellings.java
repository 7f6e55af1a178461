package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The spellings in which a keyword is stored: its {@link PlainSpelling}, with each hyphen open and
 * closed up, and with a letter between two numbers on and off the second.
 */
public final class KeywordSpellings {
  /** Enough for three hyphens and a size. A record has room for so many. */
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
    for (Reading keyword : keywords.reading().fields()) {
      all.addAll(ofOne(keyword));
    }
    String stored = String.join("\n", all);
    return stored.equals(keywords.toString()) ? null : stored.getBytes(UTF_8);
  }

  private static List<String> ofOne(Reading typed) {
    String plain = closedUp(typed, _ -> false);
    List<String> spellings = new ArrayList<>(List.of(plain));
    add(spellings, closedUp(typed, _ -> true));
    // A post's stretch may be too short for it, so it must also be found in the words as typed.
    if (plain.chars().filter(c -> c == ' ').count() > Stretches.LEAST_WORDS) {
      add(spellings, new String(typed.words, 0, typed.length, UTF_8));
    }
    // Only ligatures make a keyword so long, and then all its spellings would not fit a record.
    if (Stretches.leastTyped(typed.words, 0, typed.length) > Stretches.REACH) {
      return spellings;
    }
    addMixes(typed.partedAt(typed.where(at -> Sizes.isPartedAt(typed, at))), spellings);
    addMixes(typed, spellings);
    for (int i = 0; i < spellings.size(); i++) {
      String one = spellings.get(i);
      for (Matcher gap = LETTER_BETWEEN_NUMBERS.matcher(one); gap.find(); ) {
        String other = gap.group().isEmpty() ? " " : "";
        add(spellings, one.substring(0, gap.start()) + other + one.substring(gap.end()));
      }
    }
    return spellings;
  }

  /** If the joints are too many to mix, those of models' letters open and close as one. */
  private static void addMixes(Reading keyword, List<String> spellings) {
    int count = keyword.joints.length;
    int[] apart =
        IntStream.range(0, count)
            .filter(
                i ->
                    count <= Spellings.MIXED_JOINTS
                        || !Sizes.isAfterModelLetter(keyword, keyword.joints[i]))
            .toArray();
    int bits = apart.length <= Spellings.MIXED_JOINTS ? apart.length : 0;
    for (int mix = 0; mix < 2 << bits; mix++) {
      int closed = mix;
      IntPredicate isClosed =
          joint -> {
            int bit = Arrays.binarySearch(apart, 0, bits, joint);
            return (closed >> (bit < 0 ? bits : bit) & 1) != 0;
          };
      add(spellings, closedUp(keyword, isClosed));
    }
  }

  private static void add(List<String> spellings, String spelling) {
    if (spellings.size() < MOST && !spellings.contains(spelling)) {
      spellings.add(spelling);
    }
  }

  private static String closedUp(Reading keyword, IntPredicate isClosed) {
    var closed = new Buffer();
    keyword.closeUp(isClosed, closed);
    return PlainSpelling.of(new String(closed.toBytes(), UTF_8));
  }
}
