package org.nearwatch.alerts.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.alerts.protocol.Alert;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.alerts.protocol.AlertPlace;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.ImpliedKeywords;
import org.nearwatch.core.record.IndexTerms;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tags;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

class AlertFinderTest {
  private static final long FIRST_POST = 1_000_000;
  private static final int[][] TOWNS = {
    {0, 0}, {90, 0}, {-90, 70}, {-17, 180}, {-17, -180}, {52, 13}
  };

  private record Found(long post, long search, Alert.Reason reason) {}

  private record Circle(int latE7, int lonE7, double cap) {}

  private final AlertIndex index = new AlertIndex();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void crowdedTreesFindJustTheCirclesThatHaveAPost(int seed) {
    Random random = new Random(seed);
    Map<Long, Circle> circles = new TreeMap<>();
    for (long position = 1; position <= 8000; position++) {
      int[] pin = place(random);
      var circle =
          new Circle(
              pin[0], pin[1], Sphere.largestRankWithin(Math.pow(10, 7.5 * random.nextDouble())));
      circles.put(position, circle);
      index.add(position, search(circle, "bike\nred bike", new Where(), 0));
      long leaver = 1 + random.nextLong(position);
      circles.remove(leaver);
      index.remove(leaver);
    }
    List<byte[]> posts = new ArrayList<>();
    List<Found> expected = new ArrayList<>();
    for (long at = FIRST_POST; at < FIRST_POST + 200; at++) {
      int[] place = place(random);
      posts.add(Records.post(place[0], place[1], bytes("a red bike"), new byte[0]));
      for (var each : circles.entrySet()) {
        Circle circle = each.getValue();
        if (Sphere.rank(circle.latE7, circle.lonE7, place[0], place[1]) <= circle.cap) {
          expected.add(new Found(at, each.getKey(), Alert.Reason.NEW));
        }
      }
    }

    assertThat(find(posts)).hasSizeGreaterThan(10_000).isEqualTo(expected);
    circles.keySet().forEach(index::remove);
    index.settle();
    assertThat(index.bytes()).isZero();
  }

  @Test
  void aReaderCanGoOnFromTheEndOfAnyFrameWithinOnePost() {
    for (long position = 1; position <= 500; position++) {
      index.add(position, search(new Circle(0, 0, 1), "bike", new Where(), 1000));
    }
    List<byte[]> posts = Collections.nCopies(2, post("bike", 1));
    List<Found> all = find(posts);
    assertThat(all).hasSize(1000);

    List<Found> pieced = new ArrayList<>();
    int frames = 0;
    for (var place = AlertPlace.after(FIRST_POST - 1); place.complete() <= FIRST_POST; frames++) {
      var another = new AlertFinder(index, place);
      another.add(tick(posts));
      place = read(another.next(), place, pieced);
    }
    assertThat(frames).isGreaterThan(10);
    assertThat(pieced).isEqualTo(all);
  }

  @Test
  void aReplacementIsJudgedByTheRemoveBeforeItOrTheLastAfterIt() {
    index.add(1, search(new Circle(0, 0, 1), "bike", new Where(), 0));
    byte[] cheaper = PostFacts.replacing(post("bike", 5));
    byte[] ofDearer = Removal.replaced(7, post("bike", 9));
    byte[] ofOther = Removal.replaced(6, post("lamp", 9));
    byte[] blind = Removal.replaced(8, StandIn.of(bytes("p")));

    assertThat(reasons(ofOther, ofDearer, cheaper, Records.note()))
        .containsExactly(Alert.Reason.DROP);
    assertThat(reasons(cheaper, ofDearer, ofOther, Records.note()))
        .containsExactly(Alert.Reason.ENTERED);
    assertThat(reasons(Removal.replaced(7, post("bike", 5)), cheaper, Records.note())).isEmpty();
    assertThat(reasons(ofOther, PostFacts.succeeding(cheaper, 6, cheaper), Records.note()))
        .as("a renewal that has gained spellings")
        .isEmpty();
    assertThat(reasons(blind, cheaper, Records.note())).containsExactly(Alert.Reason.UNKNOWN);
  }

  @Test
  void aSearchForAValueIsACandidateOnlyForPostsThatHaveIt() {
    Where where = new Where().anyOf("price", List.of(new Value("3"), new Value("4.0")));
    String implied = new String(ImpliedKeywords.of(where.toBytes()), UTF_8);
    index.add(1, search(new Circle(0, 0, 1), implied, where, 0));
    index.settle();

    for (int price = 1; price <= 5; price++) {
      List<AlertSearch> candidates = new ArrayList<>();
      index.collect(
          new JudgedPost().termsOf(post("", price)),
          0,
          0,
          new SearchTree.TreeWalk(),
          100,
          candidates);
      assertThat(candidates).hasSize(price == 3 || price == 4 ? 1 : 0);
      assertThat(reasons(post("", price))).hasSameSizeAs(candidates);
    }
  }

  @Test
  void aPostWithManyOfEachSearchsTermsHoldsFewCandidatesForEach() {
    String words = IntStream.range(0, 30).mapToObj(i -> "w" + i).collect(joining("\n"));
    for (long position = 1; position <= 1000; position++) {
      index.add(position, search(new Circle(0, 0, 1), words, new Where(), 0));
    }
    index.settle();
    byte[] post = post(words.replace('\n', ' '), 1);
    List<AlertSearch> candidates = new ArrayList<>();

    var walk = new SearchTree.TreeWalk();
    index.collect(new JudgedPost().termsOf(post), 0, 0, walk, Integer.MAX_VALUE, candidates);

    assertThat(candidates).hasSizeBetween(1000, 2000);
    assertThat(find(List.of(post))).hasSize(1000).doesNotHaveDuplicates();
  }

  @Test
  void aFinderThatMayHoldFewStopsBeforeAPostWithManyAndLosesNothing() {
    for (long position = 1; position <= 1000; position++) {
      index.add(
          position, search(new Circle(0, 0, 1), position > 1 ? "bike" : "lamp", new Where(), 0));
    }
    var place = AlertPlace.after(FIRST_POST - 1);
    var finder = new AlertFinder(index, place);
    finder.add(tick(List.of(post("lamp", 1), post("bike", 1))));
    List<Found> found = new ArrayList<>();

    place = read(finder.next(1000, 100), place, found);
    assertThat(finder.isCrowded()).isTrue();
    assertThat(place).isEqualTo(AlertPlace.after(FIRST_POST));
    while (!finder.isDone()) {
      place = read(finder.next(1000, Integer.MAX_VALUE), place, found);
    }

    assertThat(found).hasSize(1000).doesNotHaveDuplicates();
  }

  @Test
  void aWordWhoseTwoTermsCollideAlertsOnce() {
    String word = "mountainaeuljfjg";
    assertThat(IndexTerms.ofWord(bytes(word), 0, word.length()))
        .containsExactly(Terms.of(word), Terms.of(word));
    index.add(1, search(new Circle(0, 0, 1), word, new Where(), 0));

    assertThat(reasons(post(word, 1))).containsExactly(Alert.Reason.NEW);

    index.remove(1);
    index.settle();
    assertThat(index.bytes()).isZero();
  }

  private List<Alert.Reason> reasons(byte[]... records) {
    return find(List.of(records)).stream().map(Found::reason).toList();
  }

  private List<Found> find(List<byte[]> records) {
    var place = AlertPlace.after(FIRST_POST - 1);
    var finder = new AlertFinder(index, place);
    finder.add(tick(records));
    List<Found> found = new ArrayList<>();
    while (!finder.isDone()) {
      place = read(finder.next(), place, found);
    }
    return found;
  }

  private static AlertPlace read(AlertFrame frame, AlertPlace after, List<Found> into) {
    WireWriter message = frame.write(new WireWriter(), after, Part.WHOLE);
    List<AlertFrame.Event> events = new ArrayList<>();
    AlertPlace through =
        AlertFrame.read(new WireReader(message.array(), 1, message.size() - 1), events);
    for (AlertFrame.Event event : events) {
      event
          .alerts()
          .forEach(
              each -> into.add(new Found(event.position(), each.key().position(), each.reason())));
    }
    return through;
  }

  private static Tick tick(List<byte[]> records) {
    WireWriter out = new WireWriter();
    records.forEach(out::bytes);
    return new Tick(
        1, FIRST_POST - 1 + records.size(), 0, records.size(), out.array(), 0, out.size());
  }

  private static byte[] post(String words, int price) {
    var attribute = new PostFacts.Attribute("price", new Value(Integer.toString(price)));
    return Records.post(
        0,
        0,
        bytes(words),
        new PostFacts(false, PostFacts.NEVER, "", List.of(attribute)),
        new byte[0]);
  }

  private static byte[] search(Circle circle, String keywords, Where where, int dataBytes) {
    Tags tags =
        Tags.NONE.with(Tags.Tag.ALERT, bytes("price")).with(Tags.Tag.DATA, new byte[dataBytes]);
    int fields = (int) keywords.lines().count();
    var facts =
        new SubscribeFacts(
            0, false, circle.cap, fields, new int[0], new byte[0], where.toBytes(), tags);
    return Records.subscribe(circle.latE7, circle.lonE7, 0, bytes(keywords), facts, new byte[0]);
  }

  /** Near a pole, the date line or the middle of the grid, at any scale. */
  private static int[] place(Random random) {
    int[] town = TOWNS[random.nextInt(TOWNS.length)];
    double spread = Math.pow(10, 9 * random.nextDouble());
    long lat = town[0] * 10_000_000L + Math.round(spread * random.nextDouble(-1, 1));
    long lon = town[1] * 10_000_000L + Math.round(spread * random.nextDouble(-1, 1));
    lon -= Math.abs(lon) > Sphere.MAX_LON_E7 ? 2L * Sphere.MAX_LON_E7 * Long.signum(lon) : 0;
    return new int[] {Math.clamp(lat, -Sphere.MAX_LAT_E7, Sphere.MAX_LAT_E7), (int) lon};
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
