package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Respelling;

/**
 * Spells all of a search's keywords, in the forms of its language too. A phrase has the product of
 * its words' forms, so as many of them differ at once as the search has room for.
 */
public final class SearchSpellings {
  private final Language language;
  private final Map<String, Set<String>> otherForms = new HashMap<>();

  private SearchSpellings(Language language) {
    this.language = language;
  }

  /**
   * The spellings of each run of keywords, as fields. A keyword that would be refused adds none.
   */
  public static List<byte[]> of(List<List<String>> runs, @Nullable Language language) {
    var speller = new KeywordSpellings();
    List<List<String>> spelled = runs.stream().map(run -> spell(run, speller)).toList();
    if (language != null) {
      List<List<String>> more =
          language == Language.DE
              ? runs.stream().map(run -> spell(withWrittenOut(run), speller)).toList()
              : spelled;
      spelled = new SearchSpellings(language).inflect(spelled, more);
    }
    return spelled.stream().map(run -> String.join("\n", run).getBytes(UTF_8)).toList();
  }

  private static List<String> withWrittenOut(List<String> run) {
    return Stream.concat(run.stream(), run.stream().map(Umlauts::writtenOut)).toList();
  }

  private static List<String> spell(List<String> run, KeywordSpellings speller) {
    speller.clear();
    run.forEach(speller::add);
    return new String(speller.toBytes(), UTF_8).lines().distinct().toList();
  }

  /**
   * Gives as many forms as fit.
   *
   * @param typed the spellings that the search has without a language, which always fit
   * @param runs those, and then any others of the same form
   */
  private List<List<String>> inflect(List<List<String>> typed, List<List<String>> runs) {
    List<List<String>> best = inflect(runs, 1);
    if (!fit(best)) {
      return someOf(typed, runs);
    }
    for (int differing = 2; ; differing++) {
      List<List<String>> more = inflect(runs, differing);
      if (count(more) <= count(best) || !fit(more)) {
        return best;
      }
      best = more;
    }
  }

  private static boolean fit(List<List<String>> runs) {
    return count(runs) <= Records.MAX_TERMS
        && runs.stream().allMatch(run -> run.size() <= Records.MAX_SPELLINGS);
  }

  /** All spellings take turns at the room. Each has its last word's forms first. */
  private List<List<String>> someOf(List<List<String>> typed, List<List<String>> runs) {
    record Offer(int turn, Set<String> run, String form) {}
    List<Set<String>> taken = typed.stream().<Set<String>>map(LinkedHashSet::new).toList();
    List<Offer> offers = new ArrayList<>();
    for (int run = 0; run < runs.size(); run++) {
      for (String spelling : runs.get(run)) {
        Set<String> forms = new LinkedHashSet<>(List.of(spelling));
        String[] words = spelling.split(" ", -1);
        for (int word = words.length - 1; word >= 0; word--) {
          vary(words, word, 1, forms);
        }
        int turn = 0;
        for (String form : forms) {
          offers.add(new Offer(turn++, taken.get(run), form));
        }
      }
    }
    offers.sort(Comparator.comparingInt(Offer::turn));
    int room = Records.MAX_TERMS - count(typed);
    for (Offer offer : offers) {
      if (room > 0 && offer.run.size() < Records.MAX_SPELLINGS && offer.run.add(offer.form)) {
        room--;
      }
    }
    return taken.stream().map(List::copyOf).toList();
  }

  private static int count(List<List<String>> runs) {
    return runs.stream().mapToInt(List::size).sum();
  }

  private List<List<String>> inflect(List<List<String>> runs, int differing) {
    List<List<String>> inflected = new ArrayList<>();
    for (List<String> run : runs) {
      Set<String> forms = new LinkedHashSet<>(run);
      run.forEach(spelling -> vary(spelling.split(" ", -1), 0, differing, forms));
      inflected.add(List.copyOf(forms));
    }
    return inflected;
  }

  /**
   * Adds the phrases in which up to so many words differ, from one on, until there are too many.
   */
  private void vary(String[] words, int from, int differing, Set<String> forms) {
    for (int i = from; i < words.length && differing > 0; i++) {
      String typed = words[i];
      boolean wasCommon = language.isCommon(words);
      for (String form : otherForms.computeIfAbsent(typed, language::otherForms)) {
        words[i] = form;
        String phrase = String.join(" ", words);
        if (forms.size() <= Records.MAX_SPELLINGS
            && phrase.length() <= Respelling.REACH
            && (wasCommon || !language.isCommon(words))) {
          forms.add(phrase);
          vary(words, i + 1, differing - 1, forms);
        }
      }
      words[i] = typed;
    }
  }
}
