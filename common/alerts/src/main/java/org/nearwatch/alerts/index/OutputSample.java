package org.nearwatch.alerts.index;

import java.util.List;
import java.util.Objects;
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

  /** What a post's judge takes at the least, and for each of its bytes. */
  private static final int JUDGE_BYTES = 4 << 10;

  private static final int JUDGED_TIMES = 16;

  /** It stands for so many posts a second. */
  record Drawn(FedPost fed, double perSecond) {}

  private final List<Drawn> drawn;
  private final int[] rows;
  private final int[] columns;
  private final @Nullable PostJudge[] judges;

  OutputSample(List<Drawn> drawn) {
    this.drawn = drawn;
    rows = drawn.stream().mapToInt(each -> Box.row(Records.latE7(each.fed.post(), 0))).toArray();
    columns =
        drawn.stream().mapToInt(each -> Box.column(Records.lonE7(each.fed.post(), 0))).toArray();
    judges = new PostJudge[drawn.size()];
  }

  /** A search's output, and whether it is broad. */
  public record Price(double output, boolean isBroad) {}

  /** Of a subscribe or a revision that alerts. */
  public Price priceOf(byte[] subscribe) {
    if (drawn.isEmpty()) {
      return new Price(0, false);
    }
    var search = new AlertSearch(0, 0, subscribe, /* standsAlone= */ true);
    double output = 0;
    int hits = 0;
    for (int i = 0; i < rows.length; i++) {
      if (Box.containsCell(search.box, rows[i], columns[i]) && judgeOf(i).alerts(search)) {
        output += drawn.get(i).perSecond;
        hits++;
      }
    }
    return new Price(output, hits * BROAD_ONE_IN >= rows.length);
  }

  /** Of all the searches in an index. It blocks. */
  public double outputOf(AlertIndex index) {
    index.settle();
    var judge = new PostJudge();
    double output = 0;
    for (Drawn each : drawn) {
      var hits = judge.hitsOf(each.fed, index, Integer.MAX_VALUE, /* asOfNow= */ true);
      output += each.perSecond * Objects.requireNonNull(hits).size();
    }
    return output;
  }

  /** The most heap that a post takes in a sample, once it has been judged. */
  static long mostBytesOf(FedPost fed) {
    return JUDGE_BYTES + (long) JUDGED_TIMES * fed.bytes();
  }

  private PostJudge judgeOf(int i) {
    PostJudge known = judges[i];
    if (known == null) {
      known = new PostJudge().take(drawn.get(i).fed);
      judges[i] = known;
    }
    return known;
  }
}
