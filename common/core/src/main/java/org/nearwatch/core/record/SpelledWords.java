package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A subscription's words, as <em>runs</em> of spellings that can grow. The first run spells its
 * keywords, each next one a keyword of {@code all}, and the last those of {@code none}.
 */
public final class SpelledWords {
  private final List<List<String>> runs = new ArrayList<>();

  /** The words are divided as in {@link SubscribeFacts}. */
  public SpelledWords(byte[] words, int keywords, int[] all) {
    List<String> fields = fields(words);
    runs.add(new ArrayList<>(fields.subList(0, keywords)));
    int from = keywords;
    for (int size : all) {
      runs.add(new ArrayList<>(fields.subList(from, from + size)));
      from += size;
    }
    runs.add(new ArrayList<>(fields.subList(from, fields.size())));
  }

  static SpelledWords of(byte[] subscribe) {
    SubscribeFacts facts = SubscribeFacts.of(subscribe, 0);
    byte[] own =
        Arrays.copyOfRange(
            subscribe, Records.wordsFrom(subscribe, 0), Records.wordsTo(subscribe, 0));
    return new SpelledWords(own, facts.keywords(), facts.all());
  }

  /** A spelling has a character for each of its bytes. */
  List<List<String>> runs() {
    return runs;
  }

  /** A subscribe with the spellings of these runs too, if it lacks any. */
  public static Optional<byte[]> grown(byte[] subscribe, List<byte[]> runs) {
    SpelledWords words = of(subscribe);
    return words.addAll(runs)
        ? Optional.of(SubscribeFacts.withWords(subscribe, words))
        : Optional.empty();
  }

  /**
   * The same, but it also loses the spellings that these runs lack. A run that has none stays as it
   * is, since that has the {@link ImpliedKeywords} or nothing.
   */
  public static Optional<byte[]> replaced(byte[] subscribe, List<byte[]> runs) {
    SpelledWords words = of(subscribe);
    boolean lost = false;
    for (int run = 0; run < runs.size(); run++) {
      List<String> today = fields(runs.get(run));
      List<String> held = words.runs.get(run);
      lost |= runs.get(run).length > 0 && held.retainAll(today);
    }
    return words.addAll(runs) || lost
        ? Optional.of(SubscribeFacts.withWords(subscribe, words))
        : Optional.empty();
  }

  private boolean addAll(List<byte[]> spellings) {
    boolean gained = false;
    for (int run = 0; run < spellings.size(); run++) {
      gained |= add(run, spellings.get(run));
    }
    return gained;
  }

  /** Adds the spellings that a run lacks, as far as they fit, and says whether there were any. */
  public boolean add(int run, byte[] spellings) {
    if (run >= runs.size()) {
      return false;
    }
    List<String> grown = runs.get(run);
    int before = grown.size();
    for (String spelling : fields(spellings)) {
      if (!spelling.isEmpty() && !grown.contains(spelling) && hasRoomFor(spelling, grown)) {
        grown.add(spelling);
      }
    }
    return grown.size() > before;
  }

  private boolean hasRoomFor(String spelling, List<String> run) {
    return run.size() < Records.MAX_SPELLINGS
        && runs.stream().mapToInt(List::size).sum() < Records.MAX_TERMS
        && toBytes().length + spelling.length() < Records.MAX_WORDS_BYTES;
  }

  /** As {@link SubscribeFacts#keywords}. */
  public int keywords() {
    return runs.getFirst().size();
  }

  /** As {@link SubscribeFacts#all}. */
  public int[] all() {
    return runs.subList(1, runs.size() - 1).stream().mapToInt(List::size).toArray();
  }

  public byte[] toBytes() {
    return String.join("\n", runs.stream().flatMap(List::stream).toList()).getBytes(ISO_8859_1);
  }

  private static List<String> fields(byte[] words) {
    return Arrays.asList(new String(words, ISO_8859_1).split("\n", -1));
  }
}
