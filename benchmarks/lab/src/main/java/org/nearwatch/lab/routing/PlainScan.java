package org.nearwatch.lab.routing;

import java.util.List;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Tick;

/** Checks the script's last tick by trying every term of every post on every group's box. */
final class PlainScan {
  private PlainScan() {}

  /** Throws unless both copies of each group get exactly the picks that its boxes pass. */
  static void check(Model model, RoutingScript script, List<Router> routers) {
    Tick tick = script.scenes.getLast().tick();
    RecordBatch batch = model.batch();
    tick.forEach(batch::add);
    for (Router router : routers) {
      // A tick's first routing also withholds what newcomers cannot need. A second goes by boxes.
      router.route(tick, new Tally(), (_, _, _) -> {});
      router.route(
          tick,
          new Tally(),
          (group, got, picks) -> {
            int terms = 0;
            int found = 0;
            boolean same = true;
            for (int post = 0; post < batch.size(); post++) {
              int passed = passed(script, router, group, batch, post);
              if (passed > 0) {
                same &=
                    found < picks.postCount()
                        && got.position(picks.post(found)) == batch.position(post);
                found++;
                terms += passed;
              }
            }
            if (!same || found != picks.size() || terms != picks.termCount()) {
              throw new IllegalStateException("group " + group + " differs from a plain scan");
            }
          });
    }
  }

  private static int passed(
      RoutingScript script, Router router, int group, RecordBatch batch, int post) {
    int passed = 0;
    for (int t = batch.firstTerm(post); t < batch.firstTerm(post + 1); t++) {
      int term = batch.term(t);
      if (router.part.owns().test(term)
          && Box.contains(script.lastBox(group, term), batch.latE7(post), batch.lonE7(post))) {
        passed++;
      }
    }
    return passed;
  }
}
