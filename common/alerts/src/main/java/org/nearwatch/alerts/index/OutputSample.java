package org.nearwatch.alerts.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.Records;

/**
 * Some recent posts, by which the <em>output</em> of searches is estimated: the alerts a second
 * that they call for. For one thread at a time.
 */
public final class OutputSample {
  /** A search is broad if one post in so many alerts it. A user's own is far narrower. */
  private static final int BROAD_ONE_IN = 10;

  /** It stands for so many posts a second. */
  record Drawn(FedPost fed, double perSecond) {}

  private final List<Drawn> drawn;
  private final int[] rows;
  private final int[] columns;
  private final @Nullable Judged[] judged;

  private record Judged(JudgedPost post, @Nullable JudgedPost previous) {
    boolean alerts(AlertSearch search) {
      return search.reasonFor(post, previous) != null;
    }
  }

  OutputSample(List<Drawn> drawn) {
    this.drawn = drawn;
    rows = drawn.stream().mapToInt(each -> Box.row(Records.latE7(each.fed.post(), 0))).toArray();
    columns =
        drawn.stream().mapToInt(each -> Box.column(Records.lonE7(each.fed.post(), 0))).toArray();
    judged = new Judged[drawn.size()];
  }

  /** A search's output, and whether it is broad. */
  public record Price(double output, boolean isBroad) {}

  /** Of a subscribe or a revision that alerts. */
  public Price priceOf(byte[] subscribe) {
    if (drawn.isEmpty()) {
      return new Price(0, false);
    }
    var search = new AlertSearch(0, 0, subscribe);
    double output = 0;
    int hits = 0;
    for (int i = 0; i < rows.length; i++) {
      if (Box.containsCell(search.box, rows[i], columns[i]) && judged(i).alerts(search)) {
        output += drawn.get(i).perSecond;
        hits++;
      }
    }
    return new Price(output, hits * BROAD_ONE_IN >= rows.length);
  }

  /** Of all the searches in an index. It blocks. */
  public double outputOf(AlertIndex index) {
    index.settle();
    var walk = new SearchTree.TreeWalk();
    double output = 0;
    for (int i = 0; i < rows.length; i++) {
      byte[] post = drawn.get(i).fed.post();
      Judged each = judged(i);
      List<AlertSearch> candidates = new ArrayList<>();
      index.collect(
          each.post.termsOf(post),
          Records.latE7(post, 0),
          Records.lonE7(post, 0),
          walk,
          candidates);
      output +=
          drawn.get(i).perSecond * candidates.stream().filter(each::alerts).distinct().count();
    }
    return output;
  }

  private Judged judged(int i) {
    Judged known = judged[i];
    if (known == null) {
      FedPost fed = drawn.get(i).fed;
      byte[] remove = fed.remove();
      known =
          new Judged(
              new JudgedPost().take(fed.post()),
              remove == null ? null : new JudgedPost().take(remove));
      judged[i] = known;
    }
    return known;
  }
}
