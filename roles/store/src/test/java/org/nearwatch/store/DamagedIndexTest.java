package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.plan.Extent;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tags;
import org.nearwatch.storage.Pins;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.DamageException;
import org.nearwatch.store.index.DamagedSegments;
import org.nearwatch.store.index.Image;
import org.nearwatch.store.index.Patch;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.Scar;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.store.index.Stretches;
import org.nearwatch.testkit.SimDisk;

/**
 * A segment has lost some records of each kind, and one block of its index, each in turn. Once it
 * is rewritten, it gives the answers of a sound one or refuses, and has no removed post.
 */
class DamagedIndexTest {
  private static final int BLOCK = 256;
  private static final int STRIDE = BLOCK + Integer.BYTES;

  private interface Ask {
    Object of(Contents contents) throws IOException;
  }

  private interface Visit {
    boolean each(Predicate<Stored> visitor) throws IOException;
  }

  private final SimDisk soundDisk = new SimDisk();
  private final Truth truth = new Truth(new SplittableRandom(1));
  private final Contents sound = Contents.empty(0);
  private final List<String> removedIds = new ArrayList<>();
  private final Map<Ask, Object> answers = new LinkedHashMap<>();

  /** Those that are to be lost. */
  private final Map<Long, byte[]> doomed = new TreeMap<>();

  private Image image;
  private long position;
  private int files;
  private int stoppedSweeps;

  @BeforeEach
  void fill() throws IOException {
    for (int i = 0; i < 150; i++) {
      Truth.Draft post = truth.lasting().until(1000 + i);
      truth.live.put(++position, post);
      sound.add(position, note(i % 50 == 1, post.record()));
      if (i % 3 == 0) {
        byte[] renewal = Renewal.of(position, post.id().getBytes(UTF_8), 5000 + i);
        sound.renew(++position, note(i == 75, renewal));
      } else if (i % 3 == 2) {
        removedIds.add(truth.live.remove(position).id());
        sound.removePost(position, ++position);
      }
      sound.add(++position, note(i == 30 || i == 149, subscribe(i)));
      if (i % 7 == 0) {
        var key = Records.key(subscribe(i), 0, position);
        byte[] revision = Revision.of(key, subscribe(i));
        sound.revise(++position, note(i == 105, revision));
      }
    }
    Contents.Snapshot snapshot = sound.snapshot();
    write(sound, snapshot.rewrite(), soundDisk);
    forgetRemoved(sound);
    image = sound.snapshot().image();
    for (Ask ask : asks()) {
      answers.put(ask, ask.of(sound));
    }
  }

  private byte[] note(boolean isDoomed, byte[] record) {
    if (isDoomed) {
      doomed.put(position, record);
    }
    return record;
  }

  private static byte[] subscribe(int number) {
    var facts =
        new SubscribeFacts(
            4,
            false,
            Double.POSITIVE_INFINITY,
            1,
            new int[0],
            ("owner-" + number % 50).getBytes(UTF_8),
            new byte[0],
            number % 5 == 0 ? Tags.NONE.with(Tags.Tag.ALERT, new byte[0]) : Tags.NONE);
    return Records.subscribe(number * 1000_000, 7, 1, "red".getBytes(UTF_8), facts, new byte[1]);
  }

  private List<Ask> asks() {
    List<Ask> asks = new ArrayList<>();
    for (Truth.Asked asked : Stream.generate(truth::question).limit(300).toList()) {
      asks.add(
          contents -> {
            Steps steps = new Steps(contents, asked.question());
            assertThat(steps.advance(Long.MAX_VALUE)).isTrue();
            return steps.matches();
          });
    }
    for (Truth.Draft post : truth.live.values()) {
      asks.add(contents -> describe(contents.lookUp(post.id().getBytes(UTF_8))));
    }
    for (int number = 0; number < 50; number++) {
      byte[] owner = ("owner-" + number).getBytes(UTF_8);
      asks.add(contents -> all(each -> contents.visitSubscribes(owner, 0, position, each)));
      var strip = new Extent.Range(number * 3_000_000L, number * 3_000_000L + 2_500_000);
      var extent = new Extent(0, strip, new Extent.Range(0, 9), new Extent.Range(0, position));
      asks.add(
          contents -> describe(contents.pins(extent, Pins.Cursor.START, 1 << 20).subscribes()));
      long after = number * position / 50;
      asks.add(contents -> all(each -> contents.visitAlerting(after, each)));
      asks.add(contents -> all(each -> contents.visitAlertingRevisions(after, each)));
      asks.add(contents -> all(each -> contents.visitSubscribes(null, after, after + 9, each)));
    }
    return asks;
  }

  private static List<String> all(Visit visit) throws IOException {
    List<Stored> found = new ArrayList<>();
    assertThat(visit.each(found::add)).isTrue();
    return describe(found);
  }

  private static List<String> describe(List<Stored> docs) {
    return docs.stream()
        .map(doc -> doc.position() + " " + doc.renewedAt() + new String(doc.record(), ISO_8859_1))
        .toList();
  }

  @Test
  void aRewriteErasesAndGivesNoWrongAnswer() throws IOException {
    int tried = 0;
    int doubted = 0;
    for (int block = 0; block < image.files().getFirst().blocks(); block++) {
      SimDisk disk = spoilt(block);
      Scar scar = scarOf(image, disk);
      if (scar == null || !scar.reachesIndex()) {
        continue;
      }
      tried++;
      Contents contents = Contents.open(0, image, disk);
      Stretches lacking = scar.positions();
      // The second rewrite has only the first one's word for what was lost.
      for (int round = 0; round < 2; round++) {
        write(contents, contents.dueMerge(1 << 20, _ -> true, List.of(scar)), disk);
        String file = new String(disk.readAll(contents.files().getFirst().name()), ISO_8859_1);
        assertThat(removedIds).noneMatch(id -> file.contains((char) id.length() + id));
        scar = scarOf(contents.snapshot().image(), disk);
        assertThat(scar.positions()).hasToString(lacking.toString());
        assertThat(scar.reachesIndex()).isFalse();
        assertThat(contents.dueMerge(1 << 20, _ -> true, List.of(scar))).isNull();
        assertThat(refusals(contents, block)).isLessThan(answers.size() * 3 / 4);
        checkEditsAndSweeps(contents, lacking);
        doubted += round == 0 && scar.hasDoubts() ? 1 : 0;
        SegmentFile next = contents.files().getFirst();
        spoil(disk, next.name(), next.blocks() * 7 / 10 * STRIDE);
        scar = scarOf(contents.snapshot().image(), disk);
      }
    }
    assertThat(tried).isGreaterThan(60);
    assertThat(doubted).isBetween(10, tried - 10);
    assertThat(stoppedSweeps).isLessThan(tried / 4);
  }

  @Test
  void recordsThatAreBorrowedLaterSettleEveryDoubt() throws IOException {
    int doubted = 0;
    for (int block = 0; block < image.files().getFirst().blocks(); block++) {
      SimDisk disk = spoilt(block);
      Scar scar = scarOf(image, disk);
      if (scar == null || !scar.reachesIndex()) {
        continue;
      }
      Contents contents = Contents.open(0, image, disk);
      write(contents, contents.dueMerge(1 << 20, _ -> true, List.of(scar)), disk);
      var wreck = new DamagedSegments(disk, contents.snapshot().image(), position, false);
      Patch patch = wreck.patch(0, 0);
      var lender = new DamagedSegments(soundDisk, image, position, false);
      assertThat(patch.takeRecords(lender.excerpt(patch.wanted()).live(), _ -> true)).isTrue();
      Image grafted = new Image(0, 0, new long[0], List.of(wreck.grafted(0, patch)), 0);
      contents = Contents.open(0, grafted, disk);
      scar = scarOf(grafted, disk);

      var _ = refusals(contents, block);
      if (scar.hasDoubts()) {
        doubted++;
        write(contents, contents.dueMerge(1 << 20, _ -> false, List.of(scar)), disk);
      }
      assertThat(refusals(contents, block)).isZero();
    }
    assertThat(doubted).isGreaterThan(10);
  }

  private int refusals(Contents contents, int block) throws IOException {
    int refused = 0;
    for (Map.Entry<Ask, Object> each : answers.entrySet()) {
      try {
        assertThat(each.getKey().of(contents)).as("block %d", block).isEqualTo(each.getValue());
      } catch (DamageException _) {
        refused++;
      }
    }
    return refused;
  }

  private void checkEditsAndSweeps(Contents contents, Stretches lacking) throws IOException {
    contents.standInFor(each -> lacking.meets(each, each));
    List<Long> due = new ArrayList<>();
    try {
      contents.visitExpired(4000, post -> due.add(post.position()));
      assertThat(contents.sweptThrough(4000)).isLessThanOrEqualTo(sound.sweptThrough(4000));
      List<Long> atLast = new ArrayList<>();
      contents.visitExpired(6000, post -> atLast.add(post.position()));
      assertThat(atLast).as("posts that ever expire").hasSameElementsAs(truth.live.keySet());
    } catch (DamageException _) {
      // The key of a lost renewal is lost too, so some posts may have been renewed.
      stoppedSweeps++;
      return;
    }
    for (long post : truth.live.keySet()) {
      Truth.Draft draft = truth.live.get(post);
      boolean isLost = lacking.meets(post, post);
      if (!isLost || due.contains(post)) {
        assertThat(due.contains(post)).isEqualTo(sound.expiryOf(post) <= 4000);
      }
      try {
        List<Stored> found = contents.lookUpToEdit(draft.id().getBytes(UTF_8));
        assertThat(found).map(Stored::position).containsExactly(post);
        byte[] record = found.getFirst().record();
        assertThat(StandIn.is(record)).isEqualTo(isLost);
        assertThat(isLost && !StandIn.isLike(record, draft.record())).isFalse();
      } catch (DamageException _) {
        // Its digests are lost too, or a key that may be its renewal's.
      }
    }
  }

  private SimDisk spoilt(int block) throws IOException {
    SimDisk disk = soundDisk.copy();
    String name = image.files().getFirst().name();
    // A block's checksum may lie amid a record's head.
    String content =
        new String(disk.readAll(name), ISO_8859_1).replaceAll("(?s)(.{" + BLOCK + "}).{4}", "$1");
    for (byte[] record : doomed.values()) {
      int head = content.indexOf(new String(record, 0, 9, ISO_8859_1));
      assertThat(head).isNotNegative();
      spoil(disk, name, head / BLOCK * STRIDE + head % BLOCK);
    }
    spoil(disk, name, block * STRIDE);
    return disk;
  }

  private static void spoil(SimDisk disk, String name, int offset) {
    for (int bit = 0; bit < 4; bit++) {
      disk.flipBit(name, offset, bit);
    }
  }

  /** Null if the last line is lost, or all that names some doc. */
  private Scar scarOf(Image of, SimDisk disk) throws IOException {
    var wreck = new DamagedSegments(disk, of, position, /* corrects= */ false);
    Patch patch = wreck.patch(0, 0);
    return wreck.endIfOpens(0, 0).isEmpty() || !patch.namesAll()
        ? null
        : Scar.of(of.files().getFirst(), patch.lacking(), disk);
  }

  private static void forgetRemoved(Contents contents) {
    contents.age();
    contents.age();
  }

  private void write(Contents contents, Rewrite rewrite, SimDisk disk) throws IOException {
    rewrite.write(disk, "segment-" + ++files, files, 0);
    contents.replace(rewrite);
  }
}
