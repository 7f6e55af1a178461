package org.nearwatch.matcher.refill;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.engine.Want;

/**
 * Surveys that outlive their round, for newcomers who come to one place a few in each tick. The
 * store is then asked only for the posts that have come since its last answer, and the log strikes
 * out those that have left since its first. See journal/standing-surveys.md.
 */
final class StandingSurveys {
  /** Each survey is made afresh so often, since it keeps the posts that have left. */
  static final long PERIOD_MILLIS = 1500;

  /** With the longest attributes, so many take 9 MB. */
  static final int MOST_SURVEYS = 32;

  /** Those who have asked about one subject in this period. */
  private static final class Crowd {
    int askers;
    boolean stands;
    boolean isAsked;
    @Nullable Survey latest;
  }

  private Map<Survey.Subject, Crowd> crowds = new HashMap<>();
  private int standing;
  private long period;
  private long rewordedThrough = Long.MAX_VALUE;

  /**
   * Says that no post is reworded after a position. Such a post counts as old at its new position,
   * so a question for the newer posts would miss it.
   */
  void allowAfter(long position) {
    rewordedThrough = Math.min(rewordedThrough, position);
  }

  /** Posts may be reworded from now on. */
  void forbid() {
    rewordedThrough = Long.MAX_VALUE;
    forget();
  }

  /** Whether a question for the posts after a position would miss none. */
  boolean mayBuildOn(long position) {
    return position > rewordedThrough;
  }

  /** Call it before each round, and often while there is none. */
  void review(long nowMillis) {
    long now = Math.floorDiv(nowMillis, PERIOD_MILLIS);
    if (now == period) {
      return;
    }
    Map<Survey.Subject, Crowd> last = crowds;
    forget();
    if (now == period + 1) {
      last.forEach(
          (subject, crowd) -> {
            if (crowd.stands && crowd.askers >= Survey.CROWD) {
              stand(crowds.computeIfAbsent(subject, _ -> new Crowd()));
            }
          });
    }
    period = now;
  }

  /** For when what the store has said may be from another history, or too old for the log. */
  void forget() {
    crowds = new HashMap<>();
    standing = 0;
  }

  private void stand(Crowd crowd) {
    if (!crowd.stands && standing < MOST_SURVEYS) {
      crowd.stands = true;
      standing++;
    }
  }

  /** Any other wants more because posts have left, and an old survey would name just those. */
  static boolean isNewcomer(Want want) {
    return want.widen() == want.subscription() && want.after() == 0;
  }

  /** Counts a newcomer, and says whether the surveys of its subjects are likely to serve it. */
  boolean admit(Want want, List<Survey.Subject> subjects) {
    if (!mayBuildOn(want.widen())) {
      return false;
    }
    boolean mayServe = !subjects.isEmpty();
    List<Survey> known = new ArrayList<>(subjects.size());
    for (Survey.Subject subject : subjects) {
      Crowd crowd = crowds.computeIfAbsent(subject, _ -> new Crowd());
      if (++crowd.askers >= Survey.CROWD) {
        stand(crowd);
      }
      Survey latest = crowd.latest;
      if (latest != null) {
        known.add(latest);
      }
      mayServe &= crowd.stands && (latest != null || !crowd.isAsked);
    }
    return mayServe && (known.isEmpty() || Survey.shareOf(want, known) != null);
  }

  /** A round's survey of an admitted newcomer's subject. It builds on the latest, if any. */
  Survey next(Survey.Subject subject) {
    Crowd crowd = crowds.computeIfAbsent(subject, _ -> new Crowd());
    return new Survey(
        subject,
        crowd.latest,
        new Survey.Keeper() {
          @Override
          public void onAsked() {
            crowd.isAsked = true;
          }

          @Override
          public void onAnswered(Survey survey) {
            crowd.latest = survey;
          }
        });
  }
}
