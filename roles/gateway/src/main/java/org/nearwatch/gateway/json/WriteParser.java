package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteFence;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;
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
  private final Supplier<Keeping> keeping;
  private final ObjectReader.FieldHandler handler = this::field;
  private final Words words;
  private final Words keywordWords;
  private final Spellings spellings = new Spellings();
  private final KeywordList sought = new KeywordList("keywords", Records.MAX_KEYWORDS);
  private final PostFields postFields = new PostFields();
  private final FilterFields filters = new FilterFields();
  private final Resplitter resplitter = new Resplitter();
  private final JsonOut escapedName = new JsonOut();
  private final JsonOut text = new JsonOut();
  private final JsonOut keywords = new JsonOut();
  private final JsonOut data = new JsonOut();
  private final WireWriter body = new WireWriter();
  private @Nullable WriteParser earlier;
  private @Nullable Op op;
  private boolean isCheck;
  private String id = "";
  private String key = "";
  private String fenceText = "";
  private @Nullable WriteFence fence;
  private double lat;
  private double lon;
  private int k;
  private int keywordCount;

  /** Its length, as far as that counts against a limit. */
  private int ownBytes;

  private boolean hasKeywords;

  /** For a cluster with no store. */
  public WriteParser(RandomGenerator random, Supplier<Seal> seal) {
    this(random, seal, () -> Keeping.NO_STORE);
  }

  /** Takes what makes the ids of posts that have none, and what opens a subscription's. */
  public WriteParser(RandomGenerator random, Supplier<Seal> seal, Supplier<Keeping> keeping) {
    this(random, seal, keeping, Words::new);
  }

  private WriteParser(
      RandomGenerator random,
      Supplier<Seal> seal,
      Supplier<Keeping> keeping,
      Supplier<Words> splitter) {
    this.keeping = keeping;
    this.random = random;
    this.seal = seal;
    words = splitter.get();
    keywordWords = splitter.get();
  }

  /** The problem with a line that is too long for any kind of write. */
  static Problem tooLong(String got) {
    return Problem.invalid("a write", "at most 16 KiB, or 64 KiB for a subscription", got);
  }

  /**
   * Parses one write.
   *
   * @param given its kind, or null for a line of a batch, which names its own
   * @throws Problem if it breaks a rule
   */
  public Line.Good parse(@Nullable Op given, byte[] bytes, int from, int to) {
    Line.Good line = build(read(given, bytes, from, to)).under(fence);
    if (line.write().draft() != null
        || (!words.mightHaveDiffered() && !keywordWords.mightHaveDiffered())) {
      return line;
    }
    if (earlier == null) {
      earlier = new WriteParser(random, seal, keeping, Words::asEarlierReleasesMight);
    }
    Write other = earlier.build(earlier.read(given, bytes, from, to)).write();
    return new Line.Good(line.op(), line.id(), line.key(), line.write().orKnownAs(other));
  }

  /** Whether the line that was parsed last is a put that must not be stored. */
  boolean wasCheck() {
    return isCheck;
  }

  /** Parses the body of a {@code PUT}, which need not repeat the id. */
  public Line.Good parsePut(String idInPath, byte[] bytes, int length) {
    return parsePut(Op.PUT, idInPath, bytes, length);
  }

  /** The same, of a post or of a subscription. */
  public Line.Good parsePut(Op given, String idInPath, byte[] bytes, int length) {
    Op kind = read(given, bytes, 0, length);
    if (!id.isEmpty() && !id.equals(idInPath)) {
      throw Problem.invalid(
          "id", "the one in the path, " + Problem.quote(idInPath), Problem.quote(id));
    }
    id = kind == Op.PUT ? ObjectReader.checkName("id", idInPath) : idInPath;
    return build(kind);
  }

  public Line.Good withdrawal(String idInPath, @Nullable String keyInQuery) {
    reset();
    id = ObjectReader.checkName("id", idInPath);
    key = keyInQuery == null ? "" : ObjectReader.checkName("key", keyInQuery);
    return build(Op.WITHDRAW);
  }

  /** A post's id as records have it. Throws a {@link Problem} if no post can have it. */
  public static byte[] storedId(String id) {
    return storedName("id", id);
  }

  /** The same for another field that is a name, such as an owner. */
  public static byte[] storedName(String field, String name) {
    return JsonOut.escape(ObjectReader.checkName(field, name)).getBytes(UTF_8);
  }

  private Op read(@Nullable Op given, byte[] bytes, int from, int to) {
    if (given == null && to - from > Limits.LINE_BYTES) {
      throw tooLong(to - from + " bytes");
    } else if (given != null && to - from > given.mostBytes()) {
      throw given.tooLong(to - from + " bytes");
    }
    reset();
    op = given;
    int seen =
        ObjectReader.read(bytes, from, to, given == null ? Op.LINE_FIELDS : given.fields, handler);
    Op kind = op;
    if (kind == null) {
      throw missing("op", Op.NAMES);
    }
    ownBytes = to - from - (given == null && to - from > Limits.WRITE_BYTES ? addedBytes(kind) : 0);
    if (ownBytes > kind.mostBytes()) {
      throw kind.tooLong(ownBytes + " bytes");
    }
    int foreign = given == null ? seen & kind.foreignLineFields() : 0;
    if (foreign != 0) {
      String first = Op.LINE_FIELDS.get(Integer.numberOfTrailingZeros(foreign));
      throw ObjectReader.unknownField(first, kind.fields);
    }
    return kind;
  }

  private Line.Good build(Op kind) {
    if (id.isEmpty() && kind != Op.POST && kind != Op.SUBSCRIBE) {
      throw missing("id", kind.concernsPost() ? "the id of a post" : "the id of a subscription");
    }
    return switch (kind) {
      case POST, PUT -> post(kind);
      case WITHDRAW -> draft(kind, null, new byte[0]);
      case SUBSCRIBE -> subscribe();
      case RESUBSCRIBE -> resubscribe();
      case UNSUBSCRIBE -> Line.unsubscribe(id, seal.get());
    };
  }

  /** What a client adds to a write to make it a line that is safe to retry. */
  private int addedBytes(Op kind) {
    String named = id.isEmpty() ? "" : ",\"id\":\"" + id + "\"";
    named += key.isEmpty() ? "" : ",\"key\":\"" + key + "\"";
    named += fence == null ? "" : ",\"fence\":\"" + fenceText + "\"";
    return ByteBufUtil.utf8Bytes(",\"op\":\"" + (isCheck ? "check" : kind) + "\"" + named);
  }

  private void reset() {
    words.clear();
    keywordWords.clear();
    sought.clear();
    postFields.clear();
    filters.clear();
    text.clear();
    keywords.clear();
    data.clear();
    id = "";
    key = "";
    fence = null;
    isCheck = false;
    lat = Double.NaN;
    lon = Double.NaN;
    k = 0;
    keywordCount = 0;
    hasKeywords = false;
  }

  private void field(String field, ObjectReader value) throws IOException {
    if (value.isNull() && !field.equals("data")) {
      return;
    }
    switch (field) {
      case "op" -> op = op(value);
      case "id" -> id = value.name();
      case "key" -> key = value.name();
      case "fence" -> {
        value.requireString();
        fenceText = value.parser.getText();
        fence = SourceJson.fence(field, fenceText);
      }
      case "lat" -> lat = coordinate(value);
      case "lon" -> lon = coordinate(value);
      case "k" -> k = (int) value.wholeNumber(1, Records.MAX_K);
      case "text" -> {
        value.requireString();
        take(value.parser, text, words);
      }
      case "keywords" -> keywords(value);
      case "data" -> value.copyTo(data);
      case "attributes" -> postFields.readAttributes(value);
      case "expires_at" -> postFields.readExpiry(value);
      default -> filters.read(field, value);
    }
  }

  private Op op(ObjectReader value) throws IOException {
    return switch (value.parser.getText()) {
      case "post" -> Op.POST;
      case "put" -> Op.PUT;
      case "check" -> {
        isCheck = true;
        yield Op.PUT;
      }
      case "withdraw" -> Op.WITHDRAW;
      case "subscribe" -> Op.SUBSCRIBE;
      case "resubscribe" -> Op.RESUBSCRIBE;
      case "unsubscribe" -> Op.UNSUBSCRIBE;
      default -> throw value.broken(Op.NAMES);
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
    hasKeywords = true;
    for (; value.nextString(); keywordCount++) {
      keywords.raw(keywordCount == 0 ? "\"" : ",\"");
      take(value.parser, keywords, keywordWords);
      keywords.raw('"');
      if (op == null || op.hasSearch()) {
        sought.add(value);
      }
    }
  }

  private static void take(JsonParser string, JsonOut json, Words into) throws IOException {
    char[] chars = string.getTextCharacters();
    json.escaped(chars, string.getTextOffset(), string.getTextLength());
    into.addField(chars, string.getTextOffset(), string.getTextLength());
  }

  private Line.Good post(Op kind) {
    checkPlace();
    if (text.size() == 0 && keywordCount == 0 && !postFields.hasAttributes()) {
      throw Problem.invalid("a post must have text, keywords or attributes, got none");
    }
    boolean makesId = id.isEmpty();
    if (makesId) {
      var bytes = new byte[MADE_ID_BYTES];
      random.nextBytes(bytes);
      id = Base64.getUrlEncoder().encodeToString(bytes);
    }
    byte[] folded = finishWords();
    byte[] respelled = spellings.ofPost(words, keeping.get().level());
    if (respelled != null && respelled.length > Records.MAX_LONG_WORDS_BYTES) {
      throw Problem.invalid(
          "text and keywords",
          "at most " + Records.MAX_LONG_WORDS_BYTES + " bytes together with their other spellings",
          respelled.length + " bytes or more");
    }
    if (postFields.expires()) {
      keeping.get().requireStore("expires_at");
    }
    if (postFields.hasList()) {
      keeping.get().requireSearches("a list in attributes");
    }
    PostFacts facts = postFields.facts();
    byte[] name = storedName(id);
    byte[] stored = respelled == null ? folded : respelled;
    byte[] whole = Records.post(e7(lat), e7(lon), stored, facts, encodeBody(stored));
    byte[] record = RecordBody.shorten(whole, body);
    byte[] sent = sentFields(facts);
    if (kind == Op.PUT) {
      return draft(kind, record, sent);
    }
    byte[] plain =
        Arrays.equals(stored, folded) && !Records.hasFacts(whole, 0)
            ? whole
            : Records.post(e7(lat), e7(lon), folded, encodeBody(folded));
    var write = new Write(record, name, sent, plain);
    return new Line.Good(kind, id, key, makesId ? write.withNewId() : write);
  }

  private Line.Good draft(Op kind, byte @Nullable [] post, byte[] sent) {
    keeping.get().requireStore(kind == Op.PUT ? "putting a post" : "withdrawing a post");
    byte[] name = storedName(id);
    byte[] content = body.clear().bytes(name).bytes(sent).toBytes();
    Write write =
        key.isEmpty()
            ? Write.keylessDraft(name, post, content)
            : Write.draft(name, post, storedName(key), content);
    return new Line.Good(kind, id, key, write);
  }

  private Line.Good subscribe() {
    byte[] record = search();
    byte[] body = Arrays.copyOfRange(record, Records.bodyFrom(record, 0), record.length);
    byte[] plain = Records.subscribe(e7(lat), e7(lon), k, words.toBytes(), body);
    byte[] name = key.isEmpty() ? null : storedName(key);
    return new Line.Good(
        Op.SUBSCRIBE, "", key, new Write(record, name, sentFields(PostFacts.NONE), plain));
  }

  private Line.Good resubscribe() {
    SubscriptionKey subscription = seal.get().open(id);
    if (subscription == null) {
      throw Problem.neverIssued(id);
    }
    keeping.get().requireSearches("changing a subscription");
    byte[] revision = Revision.of(subscription, search());
    if (subscription.equals(Seal.LOST)) {
      throw Answers.ended();
    }
    byte[] sent = sentFields(PostFacts.NONE);
    byte[] content = body.clear().bytes(subscription.asId()).bytes(sent).toBytes();
    Write write = Write.draftOfSearch(revision, key.isEmpty() ? null : storedName(key), content);
    return new Line.Good(Op.RESUBSCRIBE, id, key, write);
  }

  /** The record of a subscribe. It leaves the fields as {@link #sentFields} needs them. */
  private byte[] search() {
    checkPlace();
    checkSearch();
    Keeping cluster = keeping.get();
    checkFit(cluster);
    byte[] ownData = data.toBytes();
    byte[] folded = finishWords();
    var _ = storedName(key);
    if (postFields.expires()) {
      filters.expire(postFields.facts());
    }
    filters.show(data.clear());
    byte[] encoded = encodeBody(folded);
    int spares = cluster.hasStore() ? SubscribeFacts.sparesFor(k) : 0;
    byte[] record = filters.record(e7(lat), e7(lon), k, spares, sought, ownData, encoded);

    // The body lacks the search's data, but a retry must repeat that too.
    if (ownData.length > 0) {
      data.raw(",\"data\":").raw(ownData);
    }
    return filters.hasLanguage() ? inflected(record) : record;
  }

  /** It gets its language's forms just as it would if it were respelled. */
  private byte[] inflected(byte[] subscribe) {
    try {
      return resplitter.respell(subscribe).orElse(subscribe);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkSearch() {
    if (hasKeywords) {
      sought.check(1);
    } else if (!filters.narrow()) {
      throw missing(
          "keywords",
          "1 to "
              + Records.MAX_KEYWORDS
              + " strings, unless there is all, where, within_m or area");
    }
    if (k == 0 && !filters.alerts()) {
      throw missing("k", "a whole number from 1 to " + Records.MAX_K + ", unless there is alert");
    } else if (data.size() > Limits.SEARCH_DATA_BYTES) {
      throw Problem.invalid(
          "data", "at most " + Limits.SEARCH_DATA_BYTES + " bytes", data.size() + " bytes");
    }
  }

  private void checkFit(Keeping cluster) {
    if (filters.wantsExisting()) {
      cluster.requireStore("existing");
    }
    String fuller = filters.fuller();
    if (filters.alerts() || filters.isPaused()) {
      cluster.requireSearches(filters.alerts() ? "alert" : "paused");
    } else if (postFields.expires()) {
      cluster.requireSearches("a subscription's expires_at");
    } else if (fuller != null || ownBytes > Limits.WRITE_BYTES) {
      cluster.requireSearches(fuller == null ? "a subscription of over 16 KiB" : fuller);
    } else if (data.size() > 0 || !hasKeywords) {
      cluster.requireSearches(
          hasKeywords ? "a subscription's data" : "a subscription with no keywords");
    }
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

  /** Escapes an id or a key, which the next body then has. */
  private byte[] storedName(String name) {
    return escapedName.clear().escaped(name.toCharArray(), 0, name.length()).toBytes();
  }

  /**
   * What a retry is known by. The log keeps a hash of these bytes, so their layout must not change.
   * Earlier releases knew it by the plain record, with the words as typed, which must not either.
   */
  private byte[] sentFields(PostFacts facts) {
    body.clear().i32(e7(lat)).i32(e7(lon)).u8(k);
    for (JsonOut field : List.of(text, keywords, data)) {
      body.bytes(field.array(), 0, field.size());
    }
    PostFields.writeSent(facts, body);
    return body.toBytes();
  }

  private byte[] encodeBody(byte[] folded) {
    return RecordBody.encode(body, folded, escapedName, text, keywords, data);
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

  static int e7(double degrees) {
    return (int) Math.round(degrees * 1e7);
  }

  private static Problem missing(String field, String rule) {
    return Problem.invalid(field, rule, "none");
  }
}
