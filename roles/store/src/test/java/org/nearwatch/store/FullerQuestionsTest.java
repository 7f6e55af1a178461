package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.geo.Area;
import org.nearwatch.core.geo.Bounds;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.ImpliedKeywords;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;

/** Columns and boxes turn no post away that lists, {@code not} or an area would take. */
class FullerQuestionsTest {
  private static final int WANTED = 10;

  private final Random random = new Random(1);
  private final TreeMap<Long, byte[]> posts = new TreeMap<>();

  @Test
  void segmentsAnswerAsAScanOfTheirPostsDoes() {
    Rig rig = Rig.trimmed("a");
    for (int id = 0; id < 2000; id++) {
      byte[] post = post(id);
      posts.put(rig.log.append(List.of(new Write(post, null))).getFirst().position(), post);
    }
    rig.trimPast(posts.lastKey());
    assertThat(rig.answers()).isTrue();

    int found = 0;
    for (int round = 0; round < 300; round++) {
      byte[] where = filter();
      byte[] words = "oboe".getBytes(UTF_8);
      byte[] sought = round % 2 == 0 ? words : ImpliedKeywords.of(where);
      int count = Records.countFields(sought, 0, sought.length);
      var facts = new SubscribeFacts(1, true, 4, count, new int[0], new byte[0], where);
      byte[] subscribe = Records.subscribe(degrees(60), degrees(180), 1, sought, facts, words);
      var question = new Question(subscribe, posts.firstKey() - 1, Reach.EVERYWHERE, WANTED);

      Rig.Heard<List<Optional<List<StoredMatch>>>> heard =
          rig.call(reply -> rig.client.nearest(List.of(question), rig.end, reply));

      List<StoredMatch> matches = heard.answer.getFirst().orElseThrow();
      assertThat(matches.stream().map(StoredMatch::position).filter(posts::containsKey))
          .containsExactlyElementsOf(scan(subscribe, where));
      found += matches.size();
    }
    assertThat(found).isGreaterThan(1000);
  }

  private List<Long> scan(byte[] subscribe, byte[] where) {
    return posts.keySet().stream()
        .filter(position -> Where.passes(where, 0, where.length, posts.get(position), 0))
        .sorted(Comparator.comparingDouble(position -> rank(subscribe, posts.get(position))))
        .limit(WANTED)
        .toList();
  }

  private static double rank(byte[] one, byte[] other) {
    return Sphere.rank(
        Records.latE7(one, 0),
        Records.lonE7(one, 0),
        Records.latE7(other, 0),
        Records.lonE7(other, 0));
  }

  /** Nearly every post has the one name, and too few for a column have the other. */
  private byte[] post(int id) {
    List<PostFacts.Attribute> attributes = new ArrayList<>();
    attributes.add(new PostFacts.Attribute("ours", new Value("true")));
    for (String name : List.of("common", "rare")) {
      if (random.nextInt(40) < (name.equals("rare") ? 1 : 36)) {
        List<Value> values = values(4);
        Value value = random.nextInt(3) == 0 ? values.getFirst() : Value.listOf(values);
        attributes.add(new PostFacts.Attribute(name, value));
      }
    }
    byte[] body = new WireWriter().u8(Records.BODY_HAS_ID).string("oboe-" + id).toBytes();
    var facts = new PostFacts(false, PostFacts.NEVER, "", attributes);
    return Records.post(degrees(90), degrees(180), "oboe".getBytes(UTF_8), facts, body);
  }

  private byte[] filter() {
    Where where = new Where().anyOf("ours", List.of(new Value("true")));
    String name = random.nextBoolean() ? "common" : "rare";
    switch (random.nextInt(4)) {
      case 0 -> where.anyOf(name, values(30));
      case 1 -> where.allOf(name, values(2));
      case 2 -> where.noneOf(name, values(5));
      default -> where.between(name, new Value("3"), new Value("4"));
    }
    if (random.nextBoolean()) {
      int south = degrees(60);
      where.inside(new Area(new Bounds(degrees(180), south, degrees(180), south + 300_000_000)));
    }
    return where.toBytes();
  }

  private List<Value> values(int most) {
    return Stream.generate(() -> new Value("" + random.nextInt(12)))
        .limit(random.nextInt(1, most + 1))
        .toList();
  }

  private int degrees(int most) {
    return random.nextInt(-most * 10_000_000, most * 10_000_000);
  }
}
