package org.nearwatch.alerts.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.protocol.Alert;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.wire.WireReader;

/**
 * Judges one post after another. Its arrays grow to many times the longest post, so it is not kept
 * while nothing is judged.
 */
final class PostJudge {
  private final JudgedPost judged = new JudgedPost();
  private final JudgedPost judgedBefore = new JudgedPost();
  private final SearchTree.TreeWalk walk = new SearchTree.TreeWalk();
  private @Nullable JudgedPost previous;

  /** How many searches it has tested. */
  long tested;

  PostJudge take(FedPost fed) {
    judged.take(fed.post());
    previous = fed.remove() == null ? null : judgedBefore.take(fed.remove());
    return this;
  }

  /** Whether the post that it has taken matches a search, and has a cause to alert it. */
  boolean alerts(AlertSearch search) {
    return search.matches(judged) && search.reasonOfMatch(judged, previous) != null;
  }

  /**
   * Takes a post, and gives the searches that it alerts, each once and by position; or null if it
   * has more than so many candidates. It blocks.
   *
   * @param asOfNow whether by the searches as they are, and not as they were when it came
   */
  @Nullable List<AlertSearch> hitsOf(FedPost fed, AlertIndex index, int most, boolean asOfNow) {
    byte[] post = fed.post();
    ArrayList<AlertSearch> found = new ArrayList<>();
    if (!index.collect(
        judged.termsOf(post), Records.latE7(post, 0), Records.lonE7(post, 0), walk, most, found)) {
      return null;
    } else if (!found.isEmpty()) {
      walk.touched += AlertSearch.touch(found);
      tested += found.size();
      take(fed);
      long overdue = index.overdueMillisAt(fed);
      found.removeIf(
          each ->
              !(asOfNow ? each.isLive() : each.wasInForceAt(fed.position(), overdue))
                  || !alerts(each));
      AlertSearch.sortAndDropRepeats(found);
    }
    return found;
  }

  /** Adds the alert that the post which it has taken gives one of its hits. */
  void write(FedPost fed, AlertSearch hit, AlertFrame.Builder frame) {
    Alert.Reason reason = hit.reasonOfMatch(judged, previous);
    if (reason == null) {
      throw new IllegalStateException("the post at " + fed.position() + " was judged two ways");
    } else if (!frame.isAt(fed.position())) {
      byte[] remove = fed.remove();
      frame.begin(
          fed.position(),
          fed.post(),
          remove == null ? 0 : Removal.post(remove, 0),
          remove == null ? new WireReader(new byte[0]) : judgedBefore.attributes());
    }
    hit.addTo(frame, reason, judged);
  }
}
