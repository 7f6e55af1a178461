package org.nearwatch.lab.words;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.nearwatch.words.Language;
import org.nearwatch.words.SearchSpellings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nearwatch bench plurals}. See journal/words-plurals.md. */
@Command(
    name = "plurals",
    description = "Count a language's missed plurals and false matches in treebanks.")
public final class PluralsTrial implements Callable<Integer> {
  private static final Pattern LEFT_OUT = Pattern.compile("Case=(Gen|Dat)|Typo|Abbr|Degree=Dim");
  private static final Pattern WORD = Pattern.compile("[a-z]+");

  private record Pair(String singular, String plural) {}

  @Spec CommandSpec spec;

  @Option(names = "--language", required = true, description = "One of ${COMPLETION-CANDIDATES}.")
  Language language = Language.EN;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Text in the CoNLL-U format.")
  List<Path> files = List.of();

  private final Map<String, String> folded = new HashMap<>();

  /** For each word, how often it stands for each lemma. */
  private final Map<String, Map<String, Integer>> uses = new HashMap<>();

  private final Map<String, Set<String>> lemmasOfNoun = new HashMap<>();
  private final Set<Pair> pairs = new HashSet<>();

  @Override
  public Integer call() throws IOException {
    for (Path file : files) {
      Files.readAllLines(file).forEach(line -> read(line.split("\t", -1)));
    }
    pairs.removeIf(
        pair -> !lemmasOfNoun.getOrDefault(pair.singular, Set.of()).contains(pair.singular));
    long missed =
        pairs.stream()
            .filter(
                pair -> !finds(pair.singular, pair.plural) || !finds(pair.plural, pair.singular))
            .count();
    spec.commandLine()
        .getOut()
        .printf(
            "%d pairs, %.1f%% missed; %d nouns, %.1f%% false matches, %.1f forms each%n",
            pairs.size(),
            100.0 * missed / pairs.size(),
            lemmasOfNoun.size(),
            100 * lemmasOfNoun.keySet().stream().mapToDouble(this::falseShare).average().orElse(0),
            1
                + lemmasOfNoun.keySet().stream()
                    .mapToInt(noun -> otherForms(noun).size())
                    .average()
                    .orElse(0))
        .flush();
    return 0;
  }

  private void read(String[] columns) {
    if (columns.length < 6 || columns[2].equals("_") || !WORD.matcher(fold(columns[1])).matches()) {
      return;
    }
    String word = fold(columns[1]);
    String lemma = fold(columns[2].replace("_", ""));
    uses.computeIfAbsent(word, _ -> new HashMap<>()).merge(lemma, 1, Integer::sum);
    if (columns[3].equals("NOUN") && word.length() >= 3 && !LEFT_OUT.matcher(columns[5]).find()) {
      lemmasOfNoun.computeIfAbsent(word, _ -> new HashSet<>()).add(lemma);
      if (columns[5].contains("Number=Plur") && !word.equals(lemma)) {
        pairs.add(new Pair(lemma, word));
      }
    }
  }

  /** Its first spelling. */
  private String fold(String typed) {
    return folded.computeIfAbsent(
        typed,
        _ ->
            new String(SearchSpellings.of(List.of(List.of(typed)), null).getFirst(), UTF_8)
                .lines()
                .findFirst()
                .orElse(""));
  }

  private boolean finds(String keyword, String word) {
    return otherForms(keyword).contains(word);
  }

  private List<String> otherForms(String word) {
    byte[] forms = SearchSpellings.of(List.of(List.of(word)), language).getFirst();
    return new String(forms, UTF_8).lines().skip(1).toList();
  }

  /**
   * Of all the words that a noun finds, the share that only its other forms bring, with another
   * lemma.
   */
  private double falseShare(String noun) {
    Set<String> right = lemmasOfNoun.getOrDefault(noun, Set.of());
    int found = usesOf(noun).values().stream().mapToInt(count -> count).sum();
    int wrong = 0;
    for (String form : otherForms(noun)) {
      for (var use : usesOf(form).entrySet()) {
        found += use.getValue();
        wrong += right.contains(use.getKey()) || use.getKey().equals(noun) ? 0 : use.getValue();
      }
    }
    return (double) wrong / found;
  }

  private Map<String, Integer> usesOf(String word) {
    return uses.getOrDefault(word, Map.of());
  }
}
