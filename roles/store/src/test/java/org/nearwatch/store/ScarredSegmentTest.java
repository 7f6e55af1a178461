package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.Stored;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.DamageException;
import org.nearwatch.store.index.DamagedSegments;
import org.nearwatch.store.index.Image;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.Scar;
import org.nearwatch.store.index.Stretches;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.MarketSearch;
import org.nearwatch.testkit.SimDisk;

/** What is still known of a record that cannot be read, before its segment's rewrite and after. */
class ScarredSegmentTest {
  /** With the next, a published collision of FNV-1a. */
  private static final byte[] ID = "8yn0iYCKYHlIj4-BwPqk".getBytes(UTF_8);

  private static final byte[] TWIN = "GReLUrM4wMqfg9yzV3KQ".getBytes(UTF_8);

  private final SimDisk disk = new SimDisk();
  private final Truth truth = new Truth(new SplittableRandom(1));
  private Contents contents = Contents.empty(0);
  private int level = 3;
  private long position;
  private int files;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPostIsNotTakenForAnotherWhoseIdHasTheSameHash(boolean isRewritten) throws IOException {
    long spoilt = addAndSave(ID);
    spoil(ID);
    if (isRewritten) {
      rewrite(scar());
    }
    contents.standInFor(each -> each == spoilt);

    assertThat(contents.lookUpToEdit(TWIN))
        .as("posts that a withdrawal of the other id takes")
        .isEmpty();
    contents.add(++position, post(TWIN));
    assertThat(superseded()).isEmpty();
    assertThat(contents.lookUp(TWIN)).map(Stored::position).containsExactly(position);
    assertThat(contents.lookUpToEdit(TWIN)).map(Stored::position).containsExactly(position);

    assertThat(contents.lookUpToEdit(ID)).map(Stored::position).containsExactly(spoilt);
    assertThat(contents.lookUpToEdit(ID))
        .map(Stored::record)
        .containsExactly(StandIn.of(ID, StandIn.likeness(post(ID), Bytes.sha256())));
    contents.add(++position, post(ID));
    assertThat(superseded()).containsExactly(spoilt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neitherIsEditedIfItWasSpoiltAtAnEarlierLevel(boolean isRewritten) throws IOException {
    level = 2;
    long spoilt = addAndSave(ID);
    spoil(ID);
    assertThat(contents.dueMerge(1 << 20, _ -> true, List.of(scar()))).isNull();
    if (isRewritten) {
      level = 3;
      rewrite(scar());
    }
    contents.standInFor(each -> each == spoilt);

    assertThatThrownBy(() -> contents.lookUpToEdit(TWIN)).isInstanceOf(DamageException.class);
    assertThatThrownBy(() -> contents.lookUpToEdit(ID)).isInstanceOf(DamageException.class);
    contents.add(++position, post(TWIN));
    assertThat(superseded()).isEmpty();
  }

  @Test
  void aSegmentOfAnEarlierLevelIsWrittenAnewOnceTheLevelHasRisen() throws IOException {
    level = 2;
    addAndSave(ID);
    assertThat(contents.level()).isLessThan(3);
    assertThat(contents.dueMerge(1 << 20, _ -> false)).isNull();

    level = 3;
    write(contents.dueMerge(1 << 20, _ -> false));
    assertThat(contents.dueMerge(1 << 20, _ -> false)).isNull();
    spoil(ID);

    assertThat(contents.lookUp(TWIN)).isEmpty();
  }

  /** The damage is among the records, or among their rows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRewriteChangesNoAnswerAndRefusesWhatNeedsTheRecords(boolean inRows) throws IOException {
    int recordBytes = 0;
    while (position < 900) {
      truth.live.put(++position, truth.lasting());
      contents.add(position, truth.live.get(position).record());
      recordBytes += truth.live.get(position).record().length;
    }
    save();
    spoilAt(inRows ? recordBytes + 9000 : recordBytes / 2);
    Stretches lacking = scar().positions();

    for (int round = 0; round < 2; round++) {
      for (long post : Stream.generate(truth::anyLive).limit(300).distinct().toList()) {
        if (!lacking.meets(post, post)) {
          truth.live.remove(post);
          contents.removePost(post, ++position);
        }
      }
      rewrite(scar());

      assertThat(scar().positions()).hasToString(lacking.toString());
      assertThat(wreck().corrected().lacksAll(lacking)).isTrue();
      int refused = 0;
      for (int i = 0; i < 1000; i++) {
        Truth.Asked asked = truth.question();
        try {
          assertThat(nearest(asked.question())).isEqualTo(truth.nearest(asked, 1));
        } catch (DamageException _) {
          refused++;
        }
      }
      assertThat(refused).isBetween(10, 500);
    }
  }

  /** Only it has a price, so beside many others that name has no column. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void aFilterStillGoesByItsAttributes(int others) throws IOException {
    for (int i = 0; i < others; i++) {
      contents.add(++position, post(("other-" + i).getBytes(UTF_8)));
    }
    String id = "priced" + "-".repeat(100);
    contents.add(++position, new Truth.Draft(id, 5, 5, "red", -1, 2, PostFacts.NEVER).record());
    addAndSave(ID);
    spoil(id.getBytes(UTF_8));
    rewrite(scar());

    assertThat(nearest(redUpTo(1))).isEmpty();
    assertThatThrownBy(() -> nearest(redUpTo(2))).isInstanceOf(DamageException.class);
  }

  @Test
  void aRecordThatTheDiskRefusesToReadIsNotGivenUp() throws IOException {
    long post = addAndSave(ID);
    spoil(ID);
    Scar spoilt = scar();
    String file = spoilt.file().name();
    spoil(ID);
    disk.spoilSector(file, offsetOf(ID));
    forgetRemoved();

    assertThat(contents.dueMerge(1 << 20, _ -> true, List.of(scar()))).isNull();
    assertThatThrownBy(() -> rewrite(spoilt)).isInstanceOf(DamageException.class);
    disk.spoilSector(file, -1);
    assertThat(contents.body(post)).isEqualTo(post(ID));
  }

  @Test
  void norIsOneThatOtherNodesHaveYetToBeAskedFor() throws IOException {
    contents.add(++position, post(TWIN));
    contents.add(++position, post("between".getBytes(UTF_8)));
    addAndSave(ID);
    spoil(ID);
    Scar known = scar();
    spoil(TWIN);

    assertThatThrownBy(() -> rewrite(known)).isInstanceOf(DamageException.class);
  }

  /** Its id is in blocks of its own. */
  private static byte[] post(byte[] id) {
    byte[] body = new WireWriter().u8(Records.BODY_HAS_ID).bytes(id).bytes(new byte[300]).toBytes();
    return Records.post(0, 0, "word ".repeat(60).trim().getBytes(UTF_8), body);
  }

  /** Saves a post with a subscribe before it, and a removed post, for which a rewrite is due. */
  private long addAndSave(byte[] id) throws IOException {
    contents.add(++position, Records.subscribe(-1, -1, 1, "red".getBytes(UTF_8), new byte[0]));
    contents.add(++position, post("removed".getBytes(UTF_8)));
    contents.removePost(position, ++position);
    contents.add(++position, post(id));
    save();
    return position;
  }

  private Image save() throws IOException {
    contents.writeAt(() -> level);
    Contents.Snapshot snapshot = contents.snapshot();
    write(snapshot.rewrite());
    return snapshot.image();
  }

  private void write(Rewrite rewrite) throws IOException {
    rewrite.write(disk, "segment-" + ++files, files, 0);
    contents.replace(rewrite);
  }

  private void forgetRemoved() {
    contents.age();
    contents.age();
  }

  private void rewrite(Scar scar) throws IOException {
    forgetRemoved();
    write(contents.dueMerge(1 << 20, _ -> true, List.of(scar)));
  }

  private int offsetOf(byte[] text) throws IOException {
    String file = new String(disk.readAll(contents.files().getFirst().name()), ISO_8859_1);
    return file.indexOf(new String(text, 0, 6, ISO_8859_1));
  }

  private void spoil(byte[] text) throws IOException {
    spoilAt(offsetOf(text) + 10);
  }

  /** A second call undoes it. */
  private void spoilAt(int offset) throws IOException {
    for (int bit = 0; bit < 4; bit++) {
      disk.flipBit(contents.files().getFirst().name(), offset, bit);
    }
    contents = Contents.open(0, save(), disk);
    contents.writeAt(() -> level);
  }

  private DamagedSegments wreck() throws IOException {
    return new DamagedSegments(disk, save(), position, /* corrects= */ false);
  }

  private Scar scar() throws IOException {
    return Scar.of(contents.files().getFirst(), wreck().patch(0, 0).lacking(), disk);
  }

  private List<Long> superseded() throws IOException {
    List<Long> posts = new ArrayList<>();
    contents.visitSuperseded(post -> posts.add(post.position()));
    return posts;
  }

  private static Question redUpTo(int price) {
    var wish =
        new MarketSearch.Wish(
            1, 1, false, Double.POSITIVE_INFINITY, List.of("red"), List.of(), List.of(), price);
    byte[] subscribe = new Market(0, _ -> 1).subscribe(0, 0, wish).record();
    return new Question(subscribe, 0, Reach.EVERYWHERE, 1);
  }

  private List<StoredMatch> nearest(Question question) throws IOException {
    Steps inquiry = new Steps(contents, question);
    assertThat(inquiry.advance(Long.MAX_VALUE)).isTrue();
    return inquiry.matches();
  }
}
