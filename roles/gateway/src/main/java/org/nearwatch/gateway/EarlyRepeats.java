package org.nearwatch.gateway;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.share.FairShare;

/**
 * Keeps one run's keyless edits from being stored twice below {@link Edit#CONTENT_LEVEL}, where the
 * log does not. Their content serves as a retry key. See journal/bug-keyless-before-finalize.md.
 */
final class EarlyRepeats {
  private final List<Write> notes = new ArrayList<>();
  private final List<Integer> notedEdits = new ArrayList<>();
  private final BitSet named = new BitSet();

  /**
   * What to send for the edit at an index. One that changes nothing must be judged even if it is a
   * repeat, so a note before it takes the name.
   */
  Write guard(int index, Write write, Write.Draft draft, Edit edit) {
    var name = new Edit.Name(draft.content(), draft.name().check());
    if (edit.changesAnything()) {
      named.set(index);
      return write.knownAs(name);
    }
    notes.add(new Write(Edit.sweep(edit.readAt(), List.of()).toRecord(), null).knownAs(name));
    notedEdits.add(index);
    return write;
  }

  /** Appends a beginning of the run, and withholds the repeats in it. */
  void append(
      List<Write> writes, FairShare.Log log, LongSupplier feedEnd, Consumer<List<Outcome>> done) {
    List<Write> all = new ArrayList<>();
    for (int i = 0; i < notes.size(); i++) {
      if (notedEdits.get(i) < writes.size()) {
        all.add(notes.get(i));
      }
    }
    int first = all.size();
    all.addAll(writes);
    log.append(
        all,
        answers -> {
          List<Outcome> outcomes = new ArrayList<>(answers.subList(first, answers.size()));
          named.stream()
              .filter(i -> i < outcomes.size() && outcomes.get(i).status() == Status.DUPLICATE)
              .forEach(
                  i -> outcomes.set(i, new Outcome(Status.WITHHELD, feedEnd.getAsLong(), null)));
          done.accept(outcomes);
        });
  }
}
