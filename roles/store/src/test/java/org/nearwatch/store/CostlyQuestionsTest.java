package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Inquiry;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.View;
import org.nearwatch.testkit.SimDisk;

/** Questions whose filters few posts pass. */
class CostlyQuestionsTest {
  private static final List<String> VALUES =
      List.of(
          "0",
          "-0.0",
          "1",
          "1.0",
          "1.00000001",
          "-1",
          "1e-300",
          "-1e300",
          "1e300",
          "9007199254740993",
          "9007199254740992",
          "true",
          "false",
          "\"1\"",
          "\"\"",
          "\"oak\"");

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimDisk disk = new SimDisk();
  private final Contents contents = Contents.empty(0);
  private final SortedMap<Long, byte[]> live = new TreeMap<>();
  private long position;

  @Test
  void columnsTurnDownNoPostThatPasses() throws IOException {
    List<String> names = new ArrayList<>(namesWithOneHash("common"));
    names.addAll(List.of("a", "b"));
    names.addAll(namesWithOneHash("rare"));
    for (int i = 0; i < 1000; i++) {
      add(
          post(
              "bike",
              IntStream.range(0, names.size())
                  .filter(name -> random.nextInt(name < 3 ? 2 : 20) == 0 || position % 100 == 0)
                  .mapToObj(
                      name -> new PostFacts.Attribute(names.get(name), anyValue(VALUES.size())))
                  .toList()));
    }
    checkpoint();
    int found = 0;
    for (int i = 0; i < 1000; i++) {
      Where filter = new Where();
      for (int left = random.nextInt(1, 3); left > 0; left--) {
        String name = random.nextInt(20) == 0 ? "unknown" : names.get(random.nextInt(names.size()));
        var _ =
            random.nextBoolean()
                ? filter.anyOf(name, List.of(anyValue(VALUES.size()), anyValue(VALUES.size())))
                : filter.between(name, anyEnd(), anyEnd());
      }
      byte[] where = filter.toBytes();
      Steps inquiry = new Steps(contents, question("bike", where, Question.MAX_COUNT));
      assertThat(inquiry.advance(Long.MAX_VALUE)).isTrue();

      assertThat(inquiry.matches().stream().map(StoredMatch::position).sorted().toList())
          .isEqualTo(
              live.keySet().stream()
                  .filter(each -> Where.passes(where, 0, where.length, live.get(each), 0))
                  .toList());
      found += inquiry.matches().size();
    }
    assertThat(found).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void aFilterReadsOnlyThePostsThatPass(int oneInSoManyHasAPrice) throws IOException {
    for (int i = 0; i < 10_000; i++) {
      var price = new PostFacts.Attribute("price", new Value(Integer.toString(i)));
      add(post("bike", i % oneInSoManyHasAPrice == 0 ? List.of(price) : List.of()));
    }
    checkpoint();
    // The file begins with the records.
    for (int offset = 0; offset < 10_000 * 20; offset += 1000) {
      disk.flipBit(contents.files().getFirst().name(), offset, 0);
    }
    byte[] where = new Where().between("price", new Value("0.25"), new Value("0.75")).toBytes();

    Steps inquiry = new Steps(contents, question("bike", where, 20));

    assertThat(inquiry.advance(1 << 20)).isTrue();
    assertThat(inquiry.matches()).isEmpty();
  }

  @Test
  void aSearchThatIsOvertakenByWritesAndMergesMissesNoLastingPost() throws IOException {
    int merges = 0;
    for (int round = 0; round < 10; round++) {
      for (int i = 0; i < 300; i++) {
        add(post(i % 10 == 0 ? "bike" : "bike broken", List.of()));
      }
      List<Long> lasting = new ArrayList<>(live.keySet());
      lasting.removeIf(each -> new String(live.get(each), UTF_8).contains("broken"));
      Steps inquiry =
          new Steps(contents, question("bike\nbroken", new byte[0], Question.MAX_COUNT));
      while (!inquiry.advance(20_000)) {
        Long gone = random.nextLong(1, position);
        contents.removePost(gone, position);
        live.remove(gone);
        lasting.remove(gone);
        add(post("bike broken", List.of()));
        merges += random.nextInt(5) == 0 ? checkpoint() : 0;
      }

      assertThat(inquiry.matches())
          .extracting(StoredMatch::position)
          .containsAll(lasting)
          .doesNotHaveDuplicates();
    }
    assertThat(merges).isGreaterThan(10);
  }

  /** A model's number has many, and nearly every post has most of their words. */
  @Test
  void sixteenSpellingsTakeLittleMoreEffortThanOne() throws IOException {
    for (int i = 0; i < 2000; i++) {
      add(post("a 1 b 2 c 3 d 4 a1 b2 c3 d4 " + (i % 2 == 0 ? "red" : "lamp"), List.of()));
    }
    add(post("a 1 b2 c 3 d4 red lamp", List.of()));
    checkpoint();
    List<String> spellings = List.of("red lamp");
    for (String part : List.of("d 4 ", "c 3 ", "b 2 ", "a 1 ")) {
      spellings =
          spellings.stream()
              .flatMap(rest -> Stream.of(part + rest, part.replaceFirst(" ", "") + rest))
              .toList();
    }

    assertThat(stepsToFindTheLastPost(spellings))
        .isLessThan(2 * stepsToFindTheLastPost(List.of("a 1 b2 c 3 d4 red lamp")));
  }

  private int stepsToFindTheLastPost(List<String> spellings) throws IOException {
    byte[] words = String.join("\n", spellings).getBytes(UTF_8);
    byte[] subscribe = Records.subscribe(0, 0, 1, words, new byte[1]);
    Steps inquiry = new Steps(contents, new Question(subscribe, 0, Reach.EVERYWHERE, 2));
    int steps = 1;
    while (!inquiry.advance(1000)) {
      steps++;
    }
    assertThat(inquiry.matches()).extracting(StoredMatch::position).containsExactly(position);
    return steps;
  }

  @Test
  void aViewOutlivesTheMergeOfItsSegments() throws IOException {
    add(post("bike", List.of()));
    checkpoint();
    try (View view = contents.view()) {
      do {
        add(post("sofa", List.of()));
      } while (checkpoint() == 0);
      Inquiry inquiry = new Inquiry(question("bike", new byte[0], 20), view);

      assertThat(inquiry.advance(view, Long.MAX_VALUE)).isTrue();
      assertThat(inquiry.matches()).extracting(StoredMatch::position).containsExactly(1L);
    }
  }

  @Test
  void searchesOnOtherThreadsMissNothingWhileTheTailGrows() throws Exception {
    SortedMap<Long, Future<List<StoredMatch>>> answers = new TreeMap<>();
    Question question = question("bike", new byte[0], Question.MAX_COUNT);
    try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
      while (position < 50_000) {
        add(post(position % 100 == 0 ? "bike" : "sofa" + position, List.of()));
        if (position % 20 == 0) {
          View view = contents.view();
          Inquiry inquiry = new Inquiry(question, view);
          answers.put(
              position,
              threads.submit(
                  () -> inquiry.advance(view, Long.MAX_VALUE) ? inquiry.matches() : List.of()));
        }
      }
    }

    for (var answer : answers.entrySet()) {
      long end = answer.getKey();
      assertThat(
              answer.getValue().get().stream()
                  .map(StoredMatch::position)
                  .filter(at -> at <= end)
                  .sorted()
                  .toList())
          .isEqualTo(LongStream.iterate(1, at -> at <= end, at -> at + 100).boxed().toList());
    }
  }

  @Test
  void aLongSearchGivesWayAndIsWaitedForBeyondTheClientsPatience() {
    Rig rig = new Rig(1, "a");
    rig.awaitWhole();
    long sound =
        rig.log.append(List.of(new Write(post("bike", List.of()), null))).getFirst().position();
    for (int i = 0; i < 20; i++) {
      Write broken = new Write(post("bike broken" + " x".repeat(8000), List.of()), null);
      rig.end = rig.log.append(Collections.nCopies(40, broken)).getLast().position();
    }
    rig.await(
        "the posts", () -> rig.status("s0").ready() && rig.status("s0").position() >= rig.end);
    Question costly = question("bike\nbroken", new byte[0], 1);
    Question cheap = question("sofa", new byte[0], 1);
    long began = rig.world.nowMillis();
    List<Rig.Heard<List<StoredMatch>>> searches = new ArrayList<>();
    for (int i = 0; i < 160; i++) {
      searches.add(new Rig.Heard<>());
      rig.client.nearestAtAnyCost(costly, rig.end, searches.getLast());
    }
    rig.world.runFor(1000);
    byte[] remove = Removal.of(sound, post("bike", List.of()), Removal.Reason.WITHDRAWN);
    long removedAt =
        rig.log
            .append(List.of(new Write(Edit.sweep(rig.end, List.of(remove)).toRecord(), null)))
            .getFirst()
            .position();

    Rig.Heard<List<Optional<List<StoredMatch>>>> mixed =
        rig.call(reply -> rig.client.nearest(List.of(costly, cheap), removedAt, reply));

    assertThat(mixed.answer).containsExactly(Optional.empty(), Optional.of(List.of()));
    assertThat(searches).allMatch(each -> each.position < 0);
    rig.await("all answers", () -> searches.stream().allMatch(each -> each.position > 0));
    assertThat(rig.world.nowMillis() - began).isGreaterThan(2000);
    assertThat(searches)
        .as("so the log can strike the post")
        .allMatch(each -> each.position == rig.end);
  }

  @Test
  void aQuestionForACrowdIsNotCostlyJustForItsManyMatches() {
    Rig rig = withLongPosts("a");
    Question survey = question("bike", new byte[0], Question.MAX_COUNT);

    Rig.Heard<List<Optional<List<StoredMatch>>>> heard =
        rig.call(reply -> rig.client.nearest(List.of(survey), rig.end, reply));

    assertThat(heard.answer.getFirst().map(List::size)).hasValue(800);
  }

  @Test
  void searchesThatAreUnderWayAreNotAskedOfAnotherCopyForAShortStall() {
    Rig rig = withLongPosts("a", "b");
    List<String> stores = List.of("s0", "s1");
    LongSupplier answered =
        () ->
            stores.stream().mapToLong(each -> (long) rig.figure(each, "asks_answered_total")).sum();
    long before = answered.getAsLong();
    List<Rig.Heard<List<StoredMatch>>> searches = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      searches.add(new Rig.Heard<>());
      rig.client.nearestAtAnyCost(
          question("bike\nbroken", new byte[0], 1), rig.end, searches.getLast());
    }
    rig.world.runFor(200);

    stores.forEach(each -> rig.machine(each).setPaused(true));
    rig.world.runFor(400);
    stores.forEach(each -> rig.machine(each).setPaused(false));

    rig.await("all answers", () -> searches.stream().allMatch(each -> each.position > 0));
    rig.world.runFor(5000);
    assertThat(answered.getAsLong() - before).isEqualTo((long) Rig.SHARDS * searches.size());
  }

  private Rig withLongPosts(String... hosts) {
    Rig rig = new Rig(1, hosts);
    rig.awaitWhole();
    for (int i = 0; i < 800; i += 40) {
      Write broken = new Write(post("bike broken" + " x".repeat(8000), List.of()), null);
      rig.end = rig.log.append(Collections.nCopies(40, broken)).getLast().position();
    }
    for (int i = 0; i < hosts.length; i++) {
      String store = "s" + i;
      rig.await(
          "the posts", () -> rig.status(store).ready() && rig.status(store).position() >= rig.end);
    }
    return rig;
  }

  private static List<String> namesWithOneHash(String stem) {
    Map<Integer, String> seen = new HashMap<>();
    for (int i = 0; ; i++) {
      String other = seen.put(Terms.of(stem + i), stem + i);
      if (other != null) {
        return List.of(other, stem + i);
      }
    }
  }

  private Value anyValue(int ofTheFirst) {
    return new Value(VALUES.get(random.nextInt(ofTheFirst)));
  }

  private Value anyEnd() {
    return random.nextInt(4) == 0 ? null : anyValue(VALUES.indexOf("true"));
  }

  private byte[] post(String words, List<PostFacts.Attribute> attributes) {
    var facts = new PostFacts(false, PostFacts.NEVER, "", attributes);
    return Records.post(
        random.nextInt(1000), random.nextInt(1000), words.getBytes(UTF_8), facts, new byte[1]);
  }

  /** The first line of the words is the keyword, and any other is forbidden. */
  private static Question question(String words, byte[] where, int count) {
    var facts =
        new SubscribeFacts(4, false, Double.POSITIVE_INFINITY, 1, new int[0], new byte[0], where);
    byte[] subscribe = Records.subscribe(0, 0, 1, words.getBytes(UTF_8), facts, new byte[1]);
    return new Question(subscribe, 0, Reach.EVERYWHERE, count);
  }

  private void add(byte[] post) throws IOException {
    live.put(++position, post);
    contents.add(position, post);
  }

  /** Gives how many merges have followed. */
  private int checkpoint() throws IOException {
    int merges = -1;
    for (Rewrite next = contents.snapshot().rewrite();
        next != null;
        next = contents.dueMerge(1 << 20, _ -> false)) {
      next.write(disk, "segment-" + random.nextLong(), 0, 0);
      contents.replace(next);
      merges++;
    }
    return merges;
  }
}
