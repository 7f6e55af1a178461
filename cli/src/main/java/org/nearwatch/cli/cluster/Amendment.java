package org.nearwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;

/**
 * Gives words to an old post that today's rules would put into other results than it was in. It
 * gets its words as typed, less the keywords of the subscriptions that passed it over, and with a
 * keyword of each that holds it. Words have a char for each byte here.
 */
final class Amendment {
  private final Set<List<String>> holders = new LinkedHashSet<>();
  private final Set<String> forbidden = new HashSet<>();

  /** The post must match this subscribe. Says whether that is news. */
  boolean require(byte[] subscribe) {
    return holders.add(keywords(subscribe));
  }

  /** The post must not match this subscribe. Says whether that is news. */
  boolean forbid(byte[] subscribe) {
    return forbidden.addAll(keywords(subscribe));
  }

  /** {@code copies} are the post's bodies at the matchers, which have the terms that it came by. */
  byte[] words(byte[] typed, List<byte[]> copies) {
    List<String> kept = copies.stream().map(post -> words(post, Records.wordsTo(post, 0))).toList();
    Comparator<String> likeliest =
        Comparator.comparing(
                (String keyword) -> kept.stream().anyMatch(each -> each.contains(keyword)))
            .thenComparingInt(String::length);
    Set<String> fields = new LinkedHashSet<>(List.of(new String(typed, ISO_8859_1)));
    for (List<String> keywords : holders) {
      keywords.stream()
          .filter(each -> !isForbiddenAt(each, 0))
          .max(likeliest)
          .ifPresent(fields::add);
    }
    String words = String.join("\n", fields);
    IntList barred = new IntArrayList();
    for (int at = 0, word = 0; at < words.length(); at++) {
      if (at == 0 || isGap(words, at - 1)) {
        if (isForbiddenAt(words, at)) {
          barred.add(word);
        }
        word++;
      }
    }
    return (words + Terms.fieldOfBars(barred.toIntArray())).getBytes(ISO_8859_1);
  }

  private boolean isForbiddenAt(String words, int at) {
    return forbidden.stream()
        .anyMatch(each -> words.startsWith(each, at) && isGap(words, at + each.length()));
  }

  private static boolean isGap(String words, int at) {
    return at == words.length()
        || words.charAt(at) == Terms.WORD_GAP
        || words.charAt(at) == Terms.FIELD_GAP;
  }

  private static List<String> keywords(byte[] subscribe) {
    return List.of(words(subscribe, Records.keywordsTo(subscribe, 0)).split("\n", -1));
  }

  private static String words(byte[] record, int to) {
    int from = Records.wordsFrom(record, 0);
    return new String(record, from, to - from, ISO_8859_1);
  }
}
