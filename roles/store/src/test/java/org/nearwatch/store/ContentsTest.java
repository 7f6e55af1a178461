package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.plan.Extent;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.storage.PastAnswer;
import org.nearwatch.storage.PastAnswer.Memory;
import org.nearwatch.storage.PastQuestion;
import org.nearwatch.storage.Pins;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.Stored;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.DamageException;
import org.nearwatch.store.index.Image;
import org.nearwatch.store.index.Inquiry;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.store.index.View;
import org.nearwatch.testkit.SimDisk;

class ContentsTest {
  private final SimDisk disk = new SimDisk();
  private SplittableRandom random = new SplittableRandom(1);
  private Truth truth = new Truth(random);
  private Contents contents = Contents.empty(0);
  private final Map<Long, Long> removedAt = new HashMap<>();
  private long position;
  private int files;
  private long pauses;
  private int asked;
  private boolean renews;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void answersEqualBruteForceThroughCheckpointsMergesAndRestarts(int seed) throws IOException {
    random = new SplittableRandom(seed);
    truth = new Truth(random);
    int merges = 0;
    int found = 0;
    for (int round = 0; round < 40; round++) {
      churn(random.nextInt(4) == 0 ? 5 : 300);
      Contents.Snapshot snapshot = contents.snapshot();
      NavigableMap<Long, Truth.Draft> then = new TreeMap<>(truth.live);
      Rewrite merge = contents.dueMerge(1 << 20, _ -> false);
      // What comes while they are written must not be lost, nor get into the checkpoint.
      churn(50);
      found += check();
      if (merge != null) {
        contents.replace(written(merge));
        merges++;
      }
      if (random.nextInt(5) > 0) {
        contents.replace(written(snapshot.rewrite()));
        if (random.nextInt(4) == 0) {
          contents = Contents.open(0, snapshot.image(), disk);
          truth.live.clear();
          truth.live.putAll(then);
        }
      }
      if (random.nextInt(4) == 0) {
        contents.age();
      }
      found += check();
    }
    assertThat(merges).isGreaterThan(3);
    assertThat(pauses).isGreaterThan(5000);
    assertThat(found).isGreaterThan(5000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soTheyDoWhilePostsAreRenewed(int seed) throws IOException {
    renews = true;
    answersEqualBruteForceThroughCheckpointsMergesAndRestarts(seed);

    // A mended segment does not know which of its posts are renewed.
    Image image = checkpoint();
    image.parts().forEach(part -> part.renewed().clear());
    contents = Contents.open(0, image, disk);
    check();
    for (long post : truth.live.keySet()) {
      contents.removePost(post, position);
    }
    assertThat(contents.digest()).as("no renewal outlives its post").isZero();
    assertThat(contents.subscribes()).isZero();
  }

  @Test
  void thePastEqualsBruteForceThroughCheckpointsAndMergesUntilItIsForgotten() throws IOException {
    contents.keepPastFrom(0, 1 << 20);
    int removed = 0;
    for (int round = 0; round < 20; round++) {
      churn(100);
      long from = position;
      List<Truth.Asked> questions = Stream.generate(truth::question).limit(30).toList();
      var before = questions.stream().map(each -> truth.nearest(each, 1)).toList();
      churn(100);
      long to = position;
      var then = questions.stream().map(each -> truth.nearest(each, 1)).toList();
      churn(100);
      contents.age();
      checkpoint();
      Rewrite merge = contents.dueMerge(1 << 20, _ -> true);
      if (merge != null) {
        contents.replace(written(merge));
      }
      churn(50);
      for (int i = 0; i < questions.size(); i++) {
        PastAnswer past = past(questions.get(i), from, to);
        assertThat(past.live()).isEqualTo(then.get(i));
        assertThat(past.memory()).isEqualTo(Memory.WHOLE);
        assertThat(past.removed()).allMatch(each -> each.at() > from && each.at() <= to);
        for (StoredMatch match : before.get(i)) {
          if (!past.live().contains(match)
              && past.live().stream().anyMatch(each -> match.compareTo(each) < 0)) {
            assertThat(past.removed())
                .contains(new PastAnswer.Removed(match, removedAt.get(match.position())));
            removed++;
          }
        }
      }
      contents.age();
      assertThat(past(questions.getFirst(), from, to).memory()).isEqualTo(Memory.NONE);
    }
    assertThat(removed).isGreaterThan(50);
  }

  @Test
  void aPastThatOutgrowsItsHeapIsForgottenOldestFirst() throws IOException {
    contents.keepPastFrom(0, 4096);
    churn(1000);
    long to = position;
    churn(30);

    assertThat(past(truth.question(), 1, 500).memory()).isEqualTo(Memory.NONE);
    assertThat(past(truth.question(), 1, to).memory()).isEqualTo(Memory.END);
    assertThat(past(truth.question(), to - 30, to).memory()).isEqualTo(Memory.WHOLE);
  }

  @Test
  void aPostThatCameExpiredHasNoPartInThePast() throws IOException {
    byte[] lamp = "lamp".getBytes(StandardCharsets.UTF_8);
    byte[] post = PostFacts.expiring(Records.post(0, 0, lamp, new byte[1]), 1000);
    contents.keepPastFrom(0, 4096);
    contents.add(2, post.clone());
    contents.removePost(2, 3);
    PostFacts.setOverdue(post, 0, true);
    contents.add(4, post);
    contents.removePost(4, 5);
    byte[] subscribe = Records.subscribe(0, 0, 1, lamp, new byte[0]);
    var question = new Question(subscribe, 0, Reach.through(Double.POSITIVE_INFINITY), 1);

    assertThat(past(question, 1, 5).removed())
        .map(each -> each.match().position())
        .containsExactly(2L);
  }

  private PastAnswer past(Truth.Asked question, long from, long to) throws IOException {
    return past(question.question(), from, to);
  }

  private PastAnswer past(Question question, long from, long to) throws IOException {
    try (View view = contents.view()) {
      var inquiry = new Inquiry(new PastQuestion(question, from, to), view);
      assertThat(inquiry.advance(view, Long.MAX_VALUE)).isTrue();
      return inquiry.past();
    }
  }

  @Test
  void aRemovedBodyOutlastsOneAgeingAndThenLeavesTheDisk() throws IOException {
    churn(200);
    long gone = truth.anyLive();
    byte[] record = truth.live.get(gone).record();
    checkpoint();
    for (long each : truth.live.keySet()) {
      contents.removePost(each, ++position);
    }
    contents.age();
    contents = Contents.open(0, checkpoint(), disk);
    assertThat(contents.body(gone)).isEqualTo(record);
    assertThat(contents.dueMerge(1 << 20, _ -> false)).isNull();

    contents.age();
    assertThat(contents.body(gone)).isNull();
    contents.replace(written(contents.dueMerge(1 << 20, _ -> false)));
    assertThat(checkpoint().files()).isEmpty();
  }

  @Test
  void oneRemovedPostIsEnoughToRewriteAnOldSegment() throws IOException {
    churn(200);
    contents.age();
    contents.age();
    checkpoint();
    assertThat(contents.dueMerge(1 << 20, _ -> true)).isNull();
    long gone = truth.anyLive();
    contents.removePost(gone, ++position);
    contents.age();
    contents.age();
    assertThat(contents.dueMerge(1 << 20, _ -> false)).isNull();
    String text = "text of " + truth.live.remove(gone).id();
    int before = occurrences(text);

    contents.replace(written(contents.dueMerge(1 << 20, _ -> true)));

    assertThat(occurrences(text)).isEqualTo(before - 1);
  }

  private int occurrences(String text) throws IOException {
    String file =
        new String(disk.readAll(contents.files().getFirst().name()), StandardCharsets.ISO_8859_1);
    return file.split(Pattern.quote((char) text.length() + text), -1).length - 1;
  }

  @Test
  void pagesGiveEachLiveSubscribeOfAnExtentOnceThoughTheRunsChange() throws IOException {
    var degrees = new Extent.Range(-10_000_000, 20_000_000);
    Extent extent = new Extent(1, degrees, degrees, new Extent.Range(100, 29_000));
    List<Long> inside = new ArrayList<>();
    while (position < 30_000) {
      // Few pins, so that pages end among equal keys.
      int latE7 = random.nextInt(-2, 4) * 10_000_000;
      int lonE7 = random.nextInt(-2, 4) * 10_000_000;
      int lane = random.nextInt(3);
      byte[] record = Records.subscribe(latE7, lonE7, 1, "red".getBytes(UTF_8), new byte[1]);
      Records.stamp(record, 0, 0, lane, 1);
      contents.add(++position, record);
      if (position % 7000 == 0) {
        checkpoint();
      }
      if (position % 10 == 0) {
        contents.unsubscribe(Records.key(record, 0, position), position);
      } else if (lane == 1
          && degrees.has(latE7)
          && degrees.has(lonE7)
          && extent.positions().has(position)) {
        inside.add(position);
      }
    }

    List<Long> found = new ArrayList<>();
    int pages = 0;
    for (Pins.Cursor cursor = Pins.Cursor.START; cursor != null; pages++) {
      Pins page = contents.pins(extent, cursor, pages % 2 == 0 ? 1 << 20 : 1000);
      page.subscribes().forEach(each -> found.add(each.position()));
      cursor = page.next();
      if (pages == 2) {
        checkpoint();
        contents.replace(written(contents.dueMerge(1 << 30, _ -> false)));
      }
    }

    assertThat(pages).isGreaterThan(4);
    assertThat(found.stream().sorted().toList()).isEqualTo(inside);
  }

  @Test
  void subscribesAreListedByOwnerAndEndOnlyByTheirWholeKey() throws IOException {
    List<Long> annas = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      String owner = i % 3 == 0 ? "anna" : i % 3 == 1 ? "bo" : "";
      var facts =
          new SubscribeFacts(
              4,
              false,
              Double.POSITIVE_INFINITY,
              1,
              new int[0],
              owner.getBytes(UTF_8),
              new byte[0]);
      contents.add(
          ++position, Records.subscribe(-i, i, 1, "red".getBytes(UTF_8), facts, new byte[1]));
      if (owner.equals("anna")) {
        annas.add(position);
      }
      if (i % 120 == 100) {
        checkpoint();
      }
    }
    contents.unsubscribe(new SubscriptionKey(4, -3, 3, 0, 0), 1000);
    contents.unsubscribe(new SubscriptionKey(7, 0, 0, 0, 0), 1001);
    contents.removePost(10, ++position);
    annas.remove(4L);

    List<Long> listed = new ArrayList<>();
    for (int page = 0; page < 20; page++) {
      long after = listed.isEmpty() ? 0 : listed.getLast();
      contents.visitSubscribes(
          "anna".getBytes(UTF_8),
          after,
          300,
          each -> listed.add(each.position()) && listed.size() % 7 > 0);
    }
    assertThat(listed).isEqualTo(annas);
    assertThat(contents.subscribes()).isEqualTo(299);
    assertThat(check()).isZero();
  }

  @Test
  void aFlippedBitAnywhereGivesAnErrorAndNeverAWrongAnswer() throws IOException {
    churn(1000);
    Image image = checkpoint();
    SegmentFile file = image.files().getFirst();
    int met = 0;
    for (int offset = 0; offset < file.diskBytes(); offset += 1021) {
      disk.flipBit(file.name(), offset, 3);
      try {
        contents = Contents.open(0, image, disk);
        check();
      } catch (DamageException e) {
        met++;
      }
      disk.flipBit(file.name(), offset, 3);
    }
    assertThat(met).isGreaterThan(50);
  }

  @Test
  void aSearchThatAFailedReadHasCutShortSpoilsNoLaterOne() throws IOException {
    for (int i = 0; i < 20_000; i++) {
      contents.add(
          ++position, new Truth.Draft("id-" + i, i, i, "w" + i + " w" + i / 2, -1, 0, 0).record());
    }
    Image image = checkpoint();
    contents = Contents.open(0, image, disk);
    int failed = 0;
    for (int round = 0; round < 60_000; round++) {
      int word = random.nextInt(10_000, 20_000);
      byte[] subscribe = Records.subscribe(0, 0, 1, ("w" + word).getBytes(UTF_8), new byte[0]);
      Question question = new Question(subscribe, 0, Reach.EVERYWHERE, 1);
      String file = image.files().getFirst().name();
      long size = disk.open(file).size();
      disk.spoilSector(file, (int) (size - 1 - random.nextLong(size / 8)));
      try {
        nearest(question);
      } catch (DamageException e) {
        failed++;
      }
      disk.spoilSector(file, -1);
      assertThat(nearest(question)).extracting(StoredMatch::position).containsExactly(word + 1L);
    }
    assertThat(failed).isGreaterThan(20);
  }

  private void churn(int writes) throws IOException {
    for (int i = 0; i < writes; i++) {
      position++;
      if (random.nextInt(3) == 0 && !truth.live.isEmpty()) {
        long gone = truth.anyLive();
        truth.live.remove(gone);
        contents.removePost(gone, position);
        removedAt.put(gone, position);
      } else if (renews && random.nextInt(3) == 0 && !truth.live.isEmpty()) {
        long post = truth.anyLive();
        Truth.Draft renewed = truth.live.get(post).until(truth.draft().expiry());
        truth.live.put(post, renewed);
        contents.renew(position, Renewal.of(post, renewed.id().getBytes(UTF_8), renewed.expiry()));
      } else {
        truth.live.put(position, truth.draft());
        contents.add(position, truth.live.get(position).record());
      }
    }
  }

  private Image checkpoint() throws IOException {
    Contents.Snapshot snapshot = contents.snapshot();
    contents.replace(written(snapshot.rewrite()));
    return snapshot.image();
  }

  private Rewrite written(Rewrite rewrite) throws IOException {
    rewrite.write(disk, "segment-" + files++, random.nextLong(), 0);
    return rewrite;
  }

  /** Gives how many matches it has compared. */
  private int check() throws IOException {
    int found = 0;
    for (int i = 0; i < 15; i++) {
      Truth.Asked asked = truth.question();
      List<StoredMatch> matches = nearest(asked.question());
      assertThat(matches).as("%s", asked).isEqualTo(truth.nearest(asked, 1));
      found += matches.size();
      String id = truth.anyId();
      List<Stored> posts = contents.lookUp(id.getBytes(UTF_8));
      assertThat(positions(posts)).isEqualTo(truth.positionsOf(post -> post.id().equals(id)));
      for (Stored post : posts) {
        byte[] body = contents.body(post.position());
        assertThat(post.record())
            .isEqualTo(truth.live.get(post.position()).record())
            .isEqualTo(
                renews ? PostFacts.expiring(body, contents.expiryOf(post.position())) : body);
      }
    }
    long now = random.nextInt(renews ? 1000 : 50);
    List<Stored> expired = new ArrayList<>();
    contents.visitExpired(now, expired::add);
    assertThat(positions(expired).stream().sorted().toList())
        .isEqualTo(truth.positionsOf(post -> post.expiry() <= now));
    assertThat(contents.posts()).isEqualTo(truth.live.size());
    return found;
  }

  private static List<Long> positions(List<Stored> records) {
    return records.stream().map(Stored::position).toList();
  }

  private List<StoredMatch> nearest(Question question) throws IOException {
    Steps inquiry = new Steps(contents, question);
    for (long effort = ++asked % 2 == 0 ? 1 : 1 << 20; !inquiry.advance(effort); ) {
      pauses++;
    }
    return inquiry.matches();
  }
}
