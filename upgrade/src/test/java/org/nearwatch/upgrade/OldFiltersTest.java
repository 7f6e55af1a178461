package org.nearwatch.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.record.AskedSearch;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SpelledWords;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.engine.Engine;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.Op;
import org.nearwatch.gateway.json.Resplitter;
import org.nearwatch.gateway.json.WriteParser;
import org.nearwatch.storage.Question;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Inquiry;
import org.nearwatch.store.index.View;

/** What becomes of an old search's {@code all} and {@code none} when it is given a store. */
class OldFiltersTest {
  private static final int LEVEL = FormatLevel.ofThisRelease().newest();
  private static final long SEARCH = 1;
  private static final long HELD = 2;
  private static final long LATER = 3;
  private static final long KIND = 7;

  private final Amendments amendments = new Amendments();

  @Test
  void theyGetTodaysSpellings() throws IOException {
    assertThat(finds(old("all", "levi's", "levi s"), LATER, "Levis jeans")).isTrue();
    assertThat(finds(old("none", "levi's", "levi s"), LATER, "Levis jeans")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "none, levis, levis, Levi's jeans",
    "none, levi's, levi s, Levis jeans",
    "all, bmw 320, bmw 320, BMW 320d jeans"
  })
  void aPostThatWasHeldStaysAndALaterOneLikeItIsPassedOver(
      String field, String typed, String oldSpelling, String text) throws IOException {
    byte[] search = old(field, typed, oldSpelling);

    amendments.require(SEARCH, KIND, HELD);

    assertThat(finds(search, HELD, text)).isTrue();
    assertThat(finds(search, LATER, text)).isFalse();
  }

  @Test
  void aPostThatOnlyAnotherOfItsKindHeldIsStillPassedOver() throws IOException {
    amendments.require(SEARCH, KIND, HELD);
    amendments.require(SEARCH + 10, KIND, LATER);
    amendments.forbid(SEARCH, KIND, LATER);

    assertThat(finds(old("none", "levis", "levis"), LATER, "Levi's jeans")).isFalse();
  }

  /** A search for jeans with one filter, which has the one spelling that an old release gave it. */
  private static byte[] old(String field, String typed, String spelling) {
    byte[] today =
        parse(
            Op.SUBSCRIBE,
            Keeping.Store.ABSENT,
            "\"k\":1,\"keywords\":[\"jeans\"],\"%s\":[\"%s\"]".formatted(field, typed));
    int[] all = field.equals("all") ? new int[] {1} : new int[0];
    var words = new SpelledWords(("jeans\n" + spelling).getBytes(UTF_8), 1, all);
    return SubscribeFacts.withWords(today, words);
  }

  private static byte[] parse(Op op, Keeping.Store store, String fields) {
    var keeping = new Keeping(store, LEVEL);
    var parser =
        new WriteParser(new SplittableRandom(1), () -> new Seal(new byte[32]), () -> keeping);
    byte[] json = ("{\"lat\":1,\"lon\":2," + fields + "}").getBytes(UTF_8);
    return parser.parse(op, json, 0, json.length).write().record();
  }

  /** The engine, the store and the plain rule must agree. */
  private boolean finds(byte[] old, long position, String text) throws IOException {
    var resplitter = new Resplitter();
    byte[] search = amendments.ofSubscribe(SEARCH, StoreFounding.spelledToday(old, resplitter));
    resplitter.read(parse(Op.POST, Keeping.Store.PRESENT, "\"text\":\"" + text + "\""));
    byte[] words = amendments.ofPost(position, resplitter.allWords(LEVEL));
    byte[] post = Records.post(Records.latE7(old, 0), Records.lonE7(old, 0), words, new byte[1]);
    Records.check(search, 0, search.length);

    var batch = new RecordBatch();
    batch.add(SEARCH, search);
    batch.add(position, post);
    var engine = new Engine();
    engine.apply(batch);
    boolean isInEngine = engine.result(SEARCH, new long[Records.MAX_K]) == 1;

    Contents contents = Contents.empty(0);
    contents.add(position, post);
    try (View view = contents.view()) {
      var inquiry = new Inquiry(new Question(search, SEARCH, Reach.EVERYWHERE, 1), view);
      var _ = inquiry.advance(view, Long.MAX_VALUE);
      assertThat(inquiry.matches()).hasSize(isInEngine ? 1 : 0);
    }
    var asked = AskedSearch.of(search, /* hasKeywords= */ true, Double.POSITIVE_INFINITY, SEARCH);
    assertThat(asked.failedBy(position, post).isEmpty()).as("explain").isEqualTo(isInEngine);
    return isInEngine;
  }
}
