package org.nearwatch.gateway.http;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;

/** Sends the {@link Write#secondAsk} of each write that met a conflict. */
final class SecondAsks {
  private SecondAsks() {}

  /** Gives {@code then} the outcomes, with those of the second asks in their places. */
  static void settle(
      List<Write> writes,
      List<Outcome> outcomes,
      BiConsumer<List<Write>, Consumer<List<Outcome>>> send,
      Consumer<List<Outcome>> then) {
    List<Integer> places = new ArrayList<>();
    List<Write> asks = new ArrayList<>();
    for (int i = 0; i < outcomes.size(); i++) {
      Write ask = writes.get(i).secondAsk();
      if (ask != null && outcomes.get(i).status() == Outcome.Status.CONFLICT) {
        places.add(i);
        asks.add(ask);
      }
    }
    if (asks.isEmpty()) {
      then.accept(outcomes);
      return;
    }
    send.accept(
        asks,
        answers -> {
          List<Outcome> all = new ArrayList<>(outcomes);
          for (int i = 0; i < places.size(); i++) {
            all.set(places.get(i), answers.get(i));
          }
          then.accept(all);
        });
  }
}
