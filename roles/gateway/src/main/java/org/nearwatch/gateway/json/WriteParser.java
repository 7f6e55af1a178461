package org.nearwatch.gateway.json;

import com.fasterxml.jackson.core.JsonParser;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;
import org.nearwatch.words.KeywordSpellings;
import org.nearwatch.words.Spellings;
import org.nearwatch.words.Words;

/**
 * Checks a write and encodes it as a record. Equal content gives equal bytes, whatever the order of
 * the fields, their spacing and their escapes, which is how the log knows a retry. Reusable, and
 * confined to one thread.
 */
public final class WriteParser {
  /** With 96 random bits, two made ids never meet within the retry window. */
  private static final int MADE_ID_BYTES = 12;

  private final RandomGenerator random;
  private final Supplier<Seal> seal;
  private final ObjectReader.FieldHandler handler = this::field;
  private final Words words;
  private final Words keywordWords;
  private final Spellings spellings = new Spellings();
  private final KeywordSpellings keywordSpellings = new KeywordSpellings();
  private final JsonOut escapedName = new JsonOut();
  private final JsonOut text = new JsonOut();
  private final JsonOut keywords = new JsonOut();
  private final JsonOut data = new JsonOut();
  private final WireWriter body = new WireWriter();
  private @Nullable WriteParser earlier;
  private @Nullable Op op;
  private String name = "";
  private double lat;
  private double lon;
  private int k;
  private int keywordCount;

  /** The first keyword that a post may have, but a subscription may not. */
  private @Nullable Problem badKeyword;

  /** Takes what makes the ids of posts that have none, and what opens a subscription's. */
  public WriteParser(RandomGenerator random, Supplier<Seal> seal) {
    this(random, seal, Words::new);
  }

  private WriteParser(RandomGenerator random, Supplier<Seal> seal, Supplier<Words> splitter) {
    this.random = random;
    this.seal = seal;
    words = splitter.get();
    keywordWords = splitter.get();
  }

  /** The problem with a write of more than {@link Limits#WRITE_BYTES}. */
  public static Problem tooLong(String got) {
    return Problem.invalid("a write", "at most 16 KiB (" + Limits.WRITE_BYTES + " bytes)", got);
  }

  /**
   * Parses one write.
   *
   * @param given its kind, or null for a line of a batch, which names its own
   * @throws Problem if it breaks a rule
   */
  public Line.Good parse(@Nullable Op given, byte[] bytes, int from, int to) {
    Line.Good line = read(given, bytes, from, to);
    if (!words.mightHaveDiffered() && !keywordWords.mightHaveDiffered()) {
      return line;
    }
    if (earlier == null) {
      earlier = new WriteParser(random, seal, Words::asEarlierReleasesMight);
    }
    Write other = earlier.read(given, bytes, from, to).write();
    return new Line.Good(line.op(), line.name(), line.write().orKnownAs(other));
  }

  private Line.Good read(@Nullable Op given, byte[] bytes, int from, int to) {
    if (to - from > (given == null ? Limits.LINE_BYTES : Limits.WRITE_BYTES)) {
      throw tooLong(to - from + " bytes");
    }
    reset();
    op = given;
    int seen =
        ObjectReader.read(bytes, from, to, given == null ? Op.LINE_FIELDS : given.fields, handler);
    Op kind = op;
    if (kind == null) {
      throw missing("op", "post, subscribe or unsubscribe");
    }
    if (to - from > Limits.WRITE_BYTES && to - from - addedBytes(kind) > Limits.WRITE_BYTES) {
      throw tooLong(to - from - addedBytes(kind) + " bytes");
    }
    for (int i = 1; given == null && i < Op.LINE_FIELDS.size(); i++) {
      if ((seen & (1 << i)) != 0 && !kind.fields.contains(Op.LINE_FIELDS.get(i))) {
        throw ObjectReader.unknownField(Op.LINE_FIELDS.get(i), kind.fields);
      }
    }
    return switch (kind) {
      case POST -> post();
      case SUBSCRIBE -> subscribe();
      case UNSUBSCRIBE -> unsubscribe();
    };
  }

  /** What a client adds to a write to make it a line that is safe to retry. */
  private int addedBytes(Op kind) {
    String named = name.isEmpty() ? "" : ",\"" + kind.fields.getFirst() + "\":\"" + name + "\"";
    return ByteBufUtil.utf8Bytes(",\"op\":\"" + kind + "\"" + named);
  }

  private void reset() {
    words.clear();
    keywordWords.clear();
    keywordSpellings.clear();
    text.clear();
    keywords.clear();
    data.clear();
    name = "";
    lat = Double.NaN;
    lon = Double.NaN;
    k = 0;
    keywordCount = 0;
    badKeyword = null;
  }

  private void field(String field, ObjectReader value) throws IOException {
    if (value.isNull() && !field.equals("data")) {
      return;
    }
    switch (field) {
      case "op" -> op = op(value);
      case "id", "key" -> name = value.name();
      case "lat" -> lat = coordinate(value);
      case "lon" -> lon = coordinate(value);
      case "k" -> k = (int) value.wholeNumber(1, Records.MAX_K);
      case "text" -> {
        value.requireString();
        take(value.parser, text, words);
      }
      case "keywords" -> keywords(value);
      case "data" -> value.copyTo(data);
      default -> throw new IllegalStateException("no rule reads the field " + field);
    }
  }

  private static Op op(ObjectReader value) throws IOException {
    return switch (value.parser.getText()) {
      case "post" -> Op.POST;
      case "subscribe" -> Op.SUBSCRIBE;
      case "unsubscribe" -> Op.UNSUBSCRIBE;
      default -> throw value.broken("post, subscribe or unsubscribe");
    };
  }

  private static double coordinate(ObjectReader value) throws IOException {
    double degrees = value.number();
    if (!Double.isFinite(degrees)) {
      throw value.broken("a finite number of degrees");
    }
    return degrees;
  }

  private void keywords(ObjectReader value) throws IOException {
    value.requireArray();
    for (; value.nextString(); keywordCount++) {
      keywords.raw(keywordCount == 0 ? "\"" : ",\"");
      take(value.parser, keywords, keywordWords);
      keywords.raw('"');
      if (op != Op.POST && badKeyword == null && keywordCount < Records.MAX_KEYWORDS) {
        badKeyword = spellKeyword(value);
      }
    }
  }

  private @Nullable Problem spellKeyword(ObjectReader value) throws IOException {
    String keyword = value.parser.getText();
    int length = ByteBufUtil.utf8Bytes(keyword);
    boolean isLong = length > Limits.NAME_BYTES;
    String rule =
        isLong ? "at most " + Limits.NAME_BYTES + " bytes" : keywordSpellings.add(keyword);
    return rule == null
        ? null
        : Problem.invalid(
            "keywords[" + keywordCount + "]",
            rule,
            (isLong ? length + " bytes: " : "") + value.shown());
  }

  private static void take(JsonParser string, JsonOut json, Words into) throws IOException {
    char[] chars = string.getTextCharacters();
    json.escaped(chars, string.getTextOffset(), string.getTextLength());
    into.addField(chars, string.getTextOffset(), string.getTextLength());
  }

  private Line.Good post() {
    checkPlace();
    if (text.size() == 0 && keywordCount == 0) {
      throw Problem.invalid("a post must have text or keywords, got neither");
    }
    if (name.isEmpty()) {
      var bytes = new byte[MADE_ID_BYTES];
      random.nextBytes(bytes);
      name = Base64.getUrlEncoder().encodeToString(bytes);
    }
    byte[] folded = finishWords();
    byte[] respelled = spellings.ofPost(words, Records.MAX_LONG_WORDS_BYTES);
    if (respelled != null && respelled.length > Records.MAX_LONG_WORDS_BYTES) {
      throw Problem.invalid(
          "text and keywords",
          "at most " + Records.MAX_LONG_WORDS_BYTES + " bytes together with their other spellings",
          respelled.length + " bytes or more");
    }
    return good(Op.POST, folded, respelled);
  }

  private Line.Good subscribe() {
    checkPlace();
    if (keywordCount < 1 || keywordCount > Records.MAX_KEYWORDS) {
      throw Problem.invalid(
          "keywords", "1 to " + Records.MAX_KEYWORDS + " strings", String.valueOf(keywordCount));
    }
    if (badKeyword != null) {
      throw badKeyword;
    }
    if (k == 0) {
      throw missing("k", "a whole number from 1 to " + Records.MAX_K);
    }
    byte[] folded = finishWords();
    return good(Op.SUBSCRIBE, folded, keywordSpellings.toBytes());
  }

  private Line.Good unsubscribe() {
    if (name.isEmpty()) {
      throw missing("id", "the id of a subscription");
    }
    return Line.unsubscribe(name, seal.get());
  }

  private byte[] finishWords() {
    words.addAll(keywordWords);
    if (words.length() > Records.MAX_WORDS_BYTES) {
      throw Problem.invalid(
          "text and keywords",
          "at most " + Records.MAX_WORDS_BYTES + " bytes once ligatures are spelled out",
          words.length() + " bytes");
    }
    return words.toBytes();
  }

  /**
   * A retry is known by the fields that were sent, without any words. Earlier releases knew it by
   * the plain record, with the words as typed, so those must not change.
   */
  private Line.Good good(Op kind, byte[] folded, byte @Nullable [] respelled) {
    escapedName.clear().escaped(name.toCharArray(), 0, name.length());
    byte[] plain = record(kind, folded);
    byte[] whole =
        respelled == null || Arrays.equals(respelled, folded) ? plain : record(kind, respelled);
    byte[] retryKey = name.isEmpty() ? null : escapedName.toBytes();
    byte[] sent = sentFields();
    return new Line.Good(
        kind, name, new Write(RecordBody.shorten(whole, body), retryKey, sent, plain));
  }

  /** The log keeps a hash of these bytes, so their layout must not change. */
  private byte[] sentFields() {
    body.clear().i32(e7(lat)).i32(e7(lon)).u8(k);
    for (JsonOut field : List.of(text, keywords, data)) {
      body.bytes(field.array(), 0, field.size());
    }
    return body.toBytes();
  }

  private byte[] record(Op kind, byte[] folded) {
    byte[] encoded = RecordBody.encode(body, folded, escapedName, text, keywords, data);
    return kind == Op.POST
        ? Records.post(e7(lat), e7(lon), folded, encoded)
        : Records.subscribe(e7(lat), e7(lon), k, folded, encoded);
  }

  private void checkPlace() {
    if (!(Math.abs(lat) <= 90)) {
      boolean swapped = Math.abs(lat) <= 180 && Math.abs(lon) <= 90;
      String hint = swapped ? "; lat and lon look swapped, since lon is " + shown(lon) : "";
      throw Problem.invalid("lat", "from -90 to 90", shown(lat) + hint);
    }
    if (!(Math.abs(lon) <= 180)) {
      throw Problem.invalid("lon", "from -180 to 180", shown(lon));
    }
  }

  private static String shown(double degrees) {
    return Double.isNaN(degrees) ? "none" : Double.toString(degrees).replaceFirst("\\.0$", "");
  }

  private static int e7(double degrees) {
    return (int) Math.round(degrees * 1e7);
  }

  private static Problem missing(String field, String rule) {
    return Problem.invalid(field, rule, "none");
  }
}
