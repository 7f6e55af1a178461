package org.nearwatch.importer;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Why an export that can be read may still be wrong, with the options that vouch for it. */
final class LoadDoubts {
  private final List<String> questions = new ArrayList<>();
  private final Set<String> signs = new LinkedHashSet<>();
  private final Set<String> options = new LinkedHashSet<>();

  void add(String sign, String option) {
    signs.add(sign);
    options.add(option);
  }

  /** For a doubt that names its own cures, of which the user must choose. */
  void ask(String question) {
    questions.add(question);
  }

  boolean isEmpty() {
    return signs.isEmpty() && questions.isEmpty();
  }

  /** Refuses the file if there are any. */
  void raise() throws Refusal {
    if (!isEmpty()) {
      List<String> lines = new ArrayList<>(questions);
      lines.addAll(signs);
      if (!options.isEmpty()) {
        lines.add(
            "check the export, and if it is whole and right, add " + String.join(" ", options));
      }
      throw new Refusal(lines);
    }
  }
}
