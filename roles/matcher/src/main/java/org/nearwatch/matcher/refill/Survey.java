package org.nearwatch.matcher.refill;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SameLetters;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.engine.Want;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;

/**
 * One question for a crowd of neighbours: the posts with one keyword round their middle. One whose
 * keywords have all been surveyed picks its matches from those, whatever its k, age and filter.
 */
final class Survey {
  /** The smallest survey costs the store about as much as half so many questions. */
  static final int CROWD = 16;

  private static final int POSTS_A_MEMBER = 16;
  private static final int MOST_POSTS = 512;

  /** For bringing a standing one up to date. If more have come, its circle shrinks. */
  private static final int NEW_POSTS = 32;

  /** Each is a survey, with all its spellings. One more member can make them all worth asking. */
  private static final int MOST_KEYWORDS = 16;

  /** What a post of the answer takes of the heap, and at most with its attributes. */
  private static final int POST_BYTES = 80;

  private static final int ATTRIBUTED_POST_BYTES = 560;

  /** Neighbours share a cell of about 1.5 km. */
  private static final int CELL_BITS = 17;

  /** Of the Earth's radius. Far more than distances are rounded by. */
  private static final double MARGIN = 1e-9;

  /** Those that take older posts find theirs much nearer, so they are kept apart. */
  record Subject(int latCell, int lonCell, boolean takesOlder, String keyword) {
    /** Those that a subscription needs, or none if it needs more than a keyword of a post. */
    static List<Subject> of(Want want) {
      byte[] subscribe = want.subscribe();
      int latCell = Records.latE7(subscribe, 0) >> CELL_BITS;
      int lonCell = Records.lonE7(subscribe, 0) >> CELL_BITS;
      List<String> spellings = SameLetters.spellingsIn(subscribe);
      List<Subject> all =
          SameLetters.among(spellings.stream().distinct().toList()).stream()
              .map(each -> String.join("\n", each.spellings()))
              .map(keyword -> new Subject(latCell, lonCell, want.after() == 0, keyword))
              .toList();
      return spellings.size() == SubscribeFacts.of(subscribe, 0).keywords()
              && all.size() <= MOST_KEYWORDS
          ? all
          : List.of();
    }
  }

  /** Keeps a standing survey for later rounds. */
  interface Keeper {
    void onAsked();

    void onAnswered(Survey survey);
  }

  private final String keyword;
  private final @Nullable Keeper keeper;

  /** The standing survey that this one brings up to date, until it has. */
  private @Nullable Survey base;

  private byte[] subscribe = {};

  /** Its posts were live at the first of these or later, and it lacks none through the second. */
  private long readAt = Long.MAX_VALUE;

  private long through;

  private final List<SharedQuestion> members = new ArrayList<>(1);
  private boolean needsAttributes;
  private double[] middle = {};

  /** The answer has every post that is nearer to the middle. Distances here are chords. */
  private double radius;

  private List<StoredMatch> posts = List.of();
  private double[] vectors = {};

  Survey(Subject subject) {
    this(subject, null, null);
  }

  Survey(Subject subject, @Nullable Survey base, @Nullable Keeper keeper) {
    keyword = subject.keyword();
    this.base = base;
    this.keeper = keeper;
    needsAttributes = keeper != null;
  }

  boolean stands() {
    return keeper != null;
  }

  /** The log must strike out the posts that have left after this position. */
  long readAt() {
    return readAt;
  }

  /** Says whether it is the first. */
  boolean join(SharedQuestion member) {
    needsAttributes |= member.hasWhere();
    return members.add(member) && members.size() == 1;
  }

  boolean isWorthAsking() {
    return stands() || members.size() >= CROWD;
  }

  /** The most heap that its answer will take. */
  int answerBytes() {
    return isWorthAsking() && !members.isEmpty()
        ? count() * (needsAttributes ? ATTRIBUTED_POST_BYTES : POST_BYTES)
        : 0;
  }

  private int count() {
    if (base != null) {
      return NEW_POSTS;
    }
    return stands() ? MOST_POSTS : Math.min(MOST_POSTS, POSTS_A_MEMBER * members.size());
  }

  Question question() {
    if (base != null) {
      subscribe = base.subscribe;
      middle = base.middle;
      radius = base.radius;
      return questionAfter(base.through);
    }
    List<Question> all = members.stream().map(SharedQuestion::question).toList();
    int latE7 = mean(all, each -> Records.latE7(each.subscribe(), 0));
    int lonE7 = mean(all, each -> Records.lonE7(each.subscribe(), 0));
    byte[] words = keyword.getBytes(StandardCharsets.ISO_8859_1);
    subscribe = Records.subscribe(latE7, lonE7, 1, words, new byte[0]);
    middle = pin(subscribe);
    if (keeper != null) {
      keeper.onAsked();
      radius = Double.POSITIVE_INFINITY;
      return questionAfter(0);
    }
    long after = Long.MAX_VALUE;
    for (Question each : all) {
      double offset = Math.sqrt(rank(pin(each.subscribe()), middle, 0));
      radius = Math.max(radius, offset + Math.sqrt(each.reach().rank()) + 2 * MARGIN);
      after = Math.min(after, each.after());
    }
    return questionAfter(after);
  }

  private Question questionAfter(long after) {
    return new Question(
        subscribe,
        after,
        Reach.through(radius * radius),
        count(),
        /* withAttributes= */ needsAttributes);
  }

  /** It is empty if the question was too costly. */
  void take(Optional<List<StoredMatch>> answer, long position) {
    readAt = position;
    through = position;
    posts = answer.orElse(List.of());
    if (answer.isEmpty() || posts.size() == count()) {
      radius = answer.isEmpty() ? 0 : Math.sqrt(posts.getLast().rank());
    }
    if (base != null) {
      buildOn(base);
    } else {
      placePosts();
    }
    base = null;
    members.clear();
    if (keeper != null && answer.isPresent()) {
      keeper.onAnswered(this);
    }
  }

  /** A shard that was ahead of the others has given some of the new posts before. */
  private void buildOn(Survey old) {
    readAt = Math.min(readAt, old.readAt);
    through = Math.max(through, old.through);
    if (posts.isEmpty()) {
      posts = old.posts;
      vectors = old.vectors;
      return;
    }
    List<StoredMatch> all = new ArrayList<>(old.posts);
    for (StoredMatch post : posts) {
      int found = Collections.binarySearch(all, post);
      if (found < 0) {
        all.add(-found - 1, post);
      }
    }
    if (all.size() > MOST_POSTS) {
      all.subList(MOST_POSTS, all.size()).clear();
      radius = Math.min(radius, Math.sqrt(all.getLast().rank()));
    }
    posts = all;
    placePosts();
  }

  private void placePosts() {
    vectors = new double[3 * posts.size()];
    for (int i = 0; i < posts.size(); i++) {
      Sphere.unitVector(posts.get(i).latE7(), posts.get(i).lonE7(), vectors, 3 * i);
    }
  }

  /** What the surveys of all its keywords have for a member, or null if that is too little. */
  static SharedQuestion.@Nullable Share shareOf(Want want, List<Survey> surveys) {
    double[] pin = pin(want.subscribe());
    double sure = Double.POSITIVE_INFINITY;
    for (Survey survey : surveys) {
      sure = Math.min(sure, survey.radius - Math.sqrt(rank(pin, survey.middle, 0)) - MARGIN);
    }
    SubscribeFacts facts = SubscribeFacts.of(want.subscribe(), 0);
    double wanted = Math.min(want.rank(), facts.cap());
    List<StoredMatch> own = new ArrayList<>(want.places() + 1);
    Reach reach = sure < 0 ? null : Reach.through(Math.min(wanted, sure * sure));
    for (int i = 0; i < surveys.size() && reach != null; i++) {
      reach = surveys.get(i).pick(want, pin, facts.where(), reach, own);
    }
    if (reach == null || (own.size() < want.places() && sure * sure < wanted)) {
      return null;
    }
    return new SharedQuestion.Share(own, reach);
  }

  /** Adds to a member's nearest, and gives their reach; or null if a post cannot be judged. */
  private @Nullable Reach pick(
      Want want, double[] pin, byte[] where, Reach from, List<StoredMatch> own) {
    double offset = Math.sqrt(rank(pin, middle, 0)) + MARGIN;
    Reach reach = from;
    double far = offset + Math.sqrt(reach.rank());
    for (int i = 0; i < posts.size() && posts.get(i).rank() <= far * far; i++) {
      StoredMatch post = posts.get(i);
      double rank = rank(pin, vectors, 3 * i);
      if (!reach.includes(rank, post.position()) || post.since() <= want.after()) {
        continue;
      }
      Boolean passes = post.passes(where);
      if (passes == null) {
        return null;
      }
      StoredMatch match =
          new StoredMatch(
              rank, post.position(), post.since(), post.latE7(), post.lonE7(), post.shard(), null);
      int found = passes ? Collections.binarySearch(own, match) : 0;
      if (found < 0) {
        own.add(-found - 1, match);
      }
      if (own.size() > want.places()) {
        own.removeLast();
      }
      if (own.size() == want.places()) {
        reach = new Reach(own.getLast().rank(), own.getLast().position());
        far = offset + Math.sqrt(reach.rank());
      }
    }
    return reach;
  }

  private static int mean(List<Question> all, ToIntFunction<Question> degrees) {
    return (int) all.stream().mapToInt(degrees).average().orElseThrow();
  }

  private static double[] pin(byte[] subscribe) {
    double[] pin = new double[3];
    Sphere.unitVector(Records.latE7(subscribe, 0), Records.lonE7(subscribe, 0), pin, 0);
    return pin;
  }

  private static double rank(double[] pin, double[] vectors, int at) {
    return Sphere.rank(pin[0] - vectors[at], pin[1] - vectors[at + 1], pin[2] - vectors[at + 2]);
  }
}
