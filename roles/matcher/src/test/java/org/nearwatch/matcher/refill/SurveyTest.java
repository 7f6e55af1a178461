package org.nearwatch.matcher.refill;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.PostWords;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.engine.Want;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;

class SurveyTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<byte[]> posts = new ArrayList<>();
  private final BitSet removed = new BitSet();

  /** Whether every third post is as if it were reworded. */
  private boolean rewords = true;

  @Test
  void noSurveyStandsForANewcomerFromATimeWhenPostsMayBeReworded() {
    StandingSurveys standing = new StandingSurveys();
    Want want = newcomer(want(1));
    List<Survey.Subject> subjects = Survey.Subject.of(want);
    for (int asker = 0; asker < 2 * Survey.CROWD; asker++) {
      assertThat(standing.admit(want, subjects)).isFalse();
    }

    standing.allowAfter(want.widen());
    assertThat(standing.admit(want, subjects)).isFalse();
    standing.allowAfter(want.widen() - 1);
    assertThat(Stream.generate(() -> standing.admit(want, subjects)).limit(Survey.CROWD))
        .contains(true);
  }

  @Test
  void aStandingSurveyLacksNoLivePostAndNamesNoneThatTheLogWouldNotStrikeOut() {
    int served = 0;
    int struck = 0;
    rewords = false;
    for (int trial = 0; trial < 12; trial++) {
      int step = 1 << random.nextInt(11);
      posts.clear();
      removed.clear();
      Stream.generate(() -> post(step)).limit(1 + random.nextInt(2000)).forEach(posts::add);
      Map<Long, Integer> removedAt = new HashMap<>();
      StandingSurveys standing = new StandingSurveys();
      standing.allowAfter(0);
      for (int tick = 0; tick < 150; tick++) {
        standing.review(20L * tick);
        for (int left = random.nextInt(100) == 0 ? 1500 : 3; left > 0; left--) {
          posts.add(post(step));
          int gone = 1 + random.nextInt(posts.size());
          removed.set(gone);
          removedAt.putIfAbsent((long) gone, posts.size());
        }
        Want want = newcomer(want(step));
        List<Survey.Subject> subjects = Survey.Subject.of(want);
        if (!standing.admit(want, subjects)) {
          continue;
        }
        List<Survey> surveys = subjects.stream().map(standing::next).toList();
        for (Survey survey : surveys) {
          survey.join(new SharedQuestion(want));
          // Some shard may be behind the others.
          survey.take(Optional.of(answer(survey.question())), posts.size() - random.nextInt(3));
        }
        var share = Survey.shareOf(want, surveys);
        if (share != null) {
          long readAt = surveys.stream().mapToLong(Survey::readAt).min().orElseThrow();
          List<StoredMatch> left =
              share.matches().stream()
                  .filter(each -> removedAt.getOrDefault(each.position(), 0) <= readAt)
                  .toList();
          assertThat(left)
              .isEqualTo(answer(new Question(want.subscribe(), 0, share.bound(), 1024)));
          served++;
          struck += share.matches().size() - left.size();
        }
      }
    }
    assertThat(served).isGreaterThan(500);
    assertThat(struck).isGreaterThan(100);
  }

  private static Want newcomer(Want like) {
    return new Want(
        1,
        1,
        like.rank(),
        like.places(),
        0,
        like.subscribe(),
        new int[0],
        true,
        false,
        false,
        false);
  }

  @Test
  void aShareIsWhatTheMembersOwnQuestionWouldHaveGiven() {
    int served = 0;
    int failed = 0;
    for (int round = 0; round < 60; round++) {
      // A coarse grid gives ties, and a fine one distances within the margin.
      int step = 1 << random.nextInt(11);
      posts.clear();
      for (int left = random.nextInt(3000); left > 0; left--) {
        posts.add(post(step));
      }
      Map<Survey.Subject, Survey> surveys = new HashMap<>();
      List<Want> crowd = Stream.generate(() -> want(step)).limit(60).toList();
      for (Want want : crowd) {
        Survey.Subject.of(want)
            .forEach(
                each -> surveys.computeIfAbsent(each, Survey::new).join(new SharedQuestion(want)));
      }
      surveys
          .values()
          .forEach(survey -> survey.take(Optional.of(answer(survey.question())), posts.size()));

      for (Want want : crowd) {
        var share =
            Survey.shareOf(want, Survey.Subject.of(want).stream().map(surveys::get).toList());
        var own = new SharedQuestion(want);
        if (share == null) {
          failed++;
        } else {
          assertThat(share).isEqualTo(own.shareOf(want, answer(own.question())));
          served++;
        }
      }
    }
    assertThat(served).isGreaterThan(2000);
    assertThat(failed).isGreaterThan(200);
  }

  private byte[] post(int step) {
    List<PostFacts.Attribute> attributes = new ArrayList<>();
    attributes.add(new PostFacts.Attribute("price", new Value("" + random.nextInt(10))));
    for (int left = random.nextInt(500) == 0 ? 10 : 0; left > 0; left--) {
      attributes.add(new PostFacts.Attribute("a" + left, new Value('"' + "x".repeat(50) + '"')));
    }
    var facts = new PostFacts(false, PostFacts.NEVER, "", attributes);
    return Records.post(
        step * random.nextInt(60), step * random.nextInt(60), words(" "), facts, new byte[1]);
  }

  private Want want(int step) {
    Where where =
        random.nextBoolean()
            ? new Where()
            : new Where().between("price", null, new Value("" + random.nextInt(10)));
    double cap = rank(step);
    var facts = new SubscribeFacts(4, false, cap, 2, new int[0], new byte[0], where.toBytes());
    byte[] subscribe =
        Records.subscribe(
            step * random.nextInt(20, 40),
            step * random.nextInt(20, 40),
            1,
            words("\n"),
            facts,
            new byte[0]);
    long after = random.nextBoolean() ? 0 : random.nextInt(posts.size() + 1);
    return new Want(
        1,
        1,
        Math.min(cap, rank(step)),
        random.nextInt(1, 33),
        after,
        subscribe,
        new int[0],
        true,
        false,
        false,
        false);
  }

  private double rank(int step) {
    return random.nextBoolean()
        ? Double.POSITIVE_INFINITY
        : Sphere.rank(0, 0, 0, step * random.nextInt(30));
  }

  private byte[] words(String between) {
    return ("w" + random.nextInt(3) + between + "w" + random.nextInt(3)).getBytes(UTF_8);
  }

  private List<StoredMatch> answer(Question question) {
    byte[] asked = question.subscribe();
    byte[] where = SubscribeFacts.of(asked, 0).where();
    int from = Records.wordsFrom(asked, 0);
    String keywords = new String(asked, from, Records.wordsTo(asked, 0) - from, UTF_8);
    List<StoredMatch> all = new ArrayList<>();
    for (int position = (int) question.after() + 1; position <= posts.size(); position++) {
      byte[] post = posts.get(position - 1);
      int latE7 = Records.latE7(post, 0);
      int lonE7 = Records.lonE7(post, 0);
      double rank = Sphere.rank(Records.latE7(asked, 0), Records.lonE7(asked, 0), latE7, lonE7);
      long since = rewords && position % 3 == 0 ? position / 2 : position;
      if (!removed.get(position)
          && since > question.after()
          && question.reach().includes(rank, position)
          && keywords.lines().anyMatch(new PostWords(post)::mentions)
          && Where.passes(where, 0, where.length, post, 0)) {
        all.add(
            new StoredMatch(
                rank,
                position,
                since,
                latE7,
                lonE7,
                0,
                question.withAttributes() ? StoredMatch.attributesOf(post) : null));
      }
    }
    return all.stream().sorted().limit(question.count()).toList();
  }
}
