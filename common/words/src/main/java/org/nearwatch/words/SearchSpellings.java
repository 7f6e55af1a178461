package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
   * They are more than a record takes if there is no room for one word of a phrase to differ.
   */
  public static List<byte[]> of(List<List<String>> runs, @Nullable Language language) {
    var speller = new KeywordSpellings();
    List<List<String>> spelled = runs.stream().map(run -> spell(run, language, speller)).toList();
    if (language != null) {
      spelled = new SearchSpellings(language).inflect(spelled);
    }
    return spelled.stream().map(run -> String.join("\n", run).getBytes(UTF_8)).toList();
  }

  private static List<String> spell(
      List<String> run, @Nullable Language language, KeywordSpellings speller) {
    speller.clear();
    run.forEach(speller::add);
    if (language == Language.DE) {
      run.stream().map(Umlauts::writtenOut).forEach(speller::add);
    }
    return new String(speller.toBytes(), UTF_8).lines().distinct().toList();
  }

  private List<List<String>> inflect(List<List<String>> runs) {
    List<List<String>> best = inflect(runs, 1);
    for (int differing = 2; ; differing++) {
      List<List<String>> more = inflect(runs, differing);
      if (count(more) <= count(best)
          || count(more) > Records.MAX_TERMS
          || more.stream().anyMatch(run -> run.size() > Records.MAX_SPELLINGS)) {
        return best;
      }
      best = more;
    }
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
      for (String form : otherForms.computeIfAbsent(typed, language::otherForms)) {
        words[i] = form;
        String phrase = String.join(" ", words);
        if (forms.size() <= Records.MAX_SPELLINGS && phrase.length() <= Respelling.REACH) {
          forms.add(phrase);
          vary(words, i + 1, differing - 1, forms);
        }
      }
      words[i] = typed;
    }
  }
}
