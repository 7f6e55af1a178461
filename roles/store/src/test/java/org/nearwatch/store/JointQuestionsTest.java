package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.Sharding;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Inquiry;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.View;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.MarketSearch;
import org.nearwatch.testkit.SimDisk;

/** A node searches all of its shards for a question at once, and a crowd shares what it reads. */
class JointQuestionsTest {
  private static final int SHARDS = 3;
  private static final List<String> WORDS = List.of("red", "bike", "extraordinary");

  private final SplittableRandom random = new SplittableRandom(1);
  private final Truth truth = new Truth(random);
  private final SimDisk disk = new SimDisk();
  private final List<Contents> shards =
      IntStream.range(0, SHARDS).mapToObj(Contents::empty).toList();
  private long position;
  private int files;

  /**
   * The posts share a few places, lie within a neighbourhood or far beyond it, and stand at a pole
   * or on the date line. The first segments are of an older level.
   */
  @ParameterizedTest
  @CsvSource({
    "515000000, 0, 2",
    "515000000, 0, 50000",
    "-335000000, -700000000, 3000000",
    "899900000, 0, 100000",
    "0, 1799900000, 100000"
  })
  void aCrowdGetsExactAnswersWhilePostsComeAndGo(int latE7, int lonE7, int spreadE7)
      throws IOException {
    for (int round = 0; round < 6; round++) {
      for (int i = 0; i < (round == 1 ? 15_000 : 600); i++) {
        post(near(latE7, spreadE7), near(lonE7, spreadE7));
      }
      if (round < 4) {
        save(round == 0 ? 2 : 3);
      }
      for (int i = 0; i < 100; i++) {
        Truth.Asked asked = question(near(latE7, 40_000), near(lonE7, 40_000));
        List<StoredMatch> found = nearest(asked.question());
        assertThat(found).isEqualTo(truth.nearest(asked, SHARDS));
        for (StoredMatch match : found.subList(0, Math.min(2, found.size()))) {
          truth.live.remove(match.position());
          shards.get(match.shard()).removePost(match.position(), ++position);
        }
      }
    }
  }

  @Test
  void aCrowdReadsNoPostings() throws IOException {
    for (int segment = 0; segment < 5; segment++) {
      for (int i = 0; i < 6000; i++) {
        post(near(0, 3_000_000), near(0, 3_000_000));
      }
      save(3);
    }
    var wish =
        new MarketSearch.Wish(
            1,
            1,
            false,
            Double.POSITIVE_INFINITY,
            WORDS,
            List.of(),
            List.of(),
            MarketSearch.ANY_PRICE);
    var question =
        new Question(new Market(0, _ -> 1).subscribe(9, 9, wish).record(), 0, Reach.EVERYWHERE, 1);
    List<StoredMatch> first = nearest(question);
    for (int i = 0; i < 100; i++) {
      nearest(question);
    }

    // Of a segment, a crowd then needs only rows and records, which are in its first half.
    for (String name : disk.list()) {
      long size = disk.open(name).size();
      for (long at = size * 3 / 5; at < size; at += 260) {
        disk.flipBit(name, (int) at, 0);
      }
    }

    assertThat(nearest(question)).isEqualTo(first);
  }

  @Test
  void oneNodeIsAskedOnceAndAnotherIfItFreezes() {
    Rig rig = Rig.trimmed("a", "b", "c");
    List<Question> one = List.of(rig.truth.question().question());
    double before = answers(rig);

    Rig.Heard<List<Optional<List<StoredMatch>>>> heard =
        rig.call(reply -> rig.client.nearest(one, rig.end, reply));

    assertThat(heard.answer).hasSize(1);
    assertThat(answers(rig)).isEqualTo(before + 1);
    for (String store : rig.stores.keySet()) {
      rig.machine(store).setPaused(true);
      assertThat(Stream.generate(rig::answers).limit(5)).containsOnly(true);
      rig.machine(store).setPaused(false);
      rig.awaitWhole();
    }
  }

  private static double answers(Rig rig) {
    return rig.stores.keySet().stream()
        .mapToDouble(store -> rig.figure(store, "asks_answered_total"))
        .sum();
  }

  private int near(int degreesE7, int spreadE7) {
    return degreesE7 + random.nextInt(-spreadE7, spreadE7 + 1);
  }

  private String word() {
    return WORDS.get(random.nextInt(1 + random.nextInt(WORDS.size())));
  }

  private void post(int latE7, int lonE7) throws IOException {
    String id = "id-" + ++position;
    var post =
        new Truth.Draft(
            id, latE7, lonE7, word() + " " + word(), -1, random.nextInt(9), PostFacts.NEVER);
    truth.live.put(position, post);
    shards.get(Sharding.ofId(id.getBytes(UTF_8), SHARDS)).add(position, post.record());
  }

  private void save(int level) throws IOException {
    for (Contents contents : shards) {
      contents.writeAt(() -> level);
      Rewrite rewrite = contents.snapshot().rewrite();
      rewrite.write(disk, "segment-" + ++files, files, 0);
      contents.replace(rewrite);
    }
  }

  private Truth.Asked question(int latE7, int lonE7) {
    var wish =
        new MarketSearch.Wish(
            1,
            1,
            false,
            Double.POSITIVE_INFINITY,
            Stream.generate(this::word).limit(1 + random.nextInt(2)).toList(),
            List.of(),
            random.nextInt(5) == 0 ? List.of(word()) : List.of(),
            random.nextInt(3) == 0 ? random.nextInt(4) : MarketSearch.ANY_PRICE);
    byte[] subscribe = new Market(0, _ -> 1).subscribe(latE7, lonE7, wish).record();
    long after = random.nextInt(3) == 0 ? truth.anyLive() : 0;
    int count = 1 + random.nextInt(random.nextInt(8) == 0 ? Question.MAX_COUNT : 32);
    return new Truth.Asked(new Question(subscribe, after, Reach.EVERYWHERE, count), wish);
  }

  private List<StoredMatch> nearest(Question question) throws IOException {
    try (View view = new View(shards.stream().map(Contents::view).toList())) {
      Inquiry inquiry = new Inquiry(question, view);
      for (boolean done = false; !done; ) {
        done = inquiry.advance(view, 20_000);
      }
      return inquiry.matches();
    }
  }
}
