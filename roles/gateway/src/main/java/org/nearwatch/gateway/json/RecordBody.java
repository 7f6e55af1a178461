package org.nearwatch.gateway.json;

import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The part of a record that only gateways read: the write's fields, as pieces of JSON.
 *
 * <pre>
 *   head:1  [id or key]  [text]  [keywords]  [data]
 * </pre>
 *
 * <p>The head has the version in its top three bits and says which pieces follow. Each piece is a
 * varint length and its bytes. Strings are escaped but have no quotes, and keywords lack their
 * brackets. In place of data a subscribe has its optional fields, as members of an object. A text
 * that equals the first field of the record's words is not stored again. In version 2, which
 * differs in nothing else, the text's piece is a {@link TextPatch} on that field.
 */
final class RecordBody {
  private static final int PLAIN = 1;
  private static final int PATCHED = 2;
  private static final Format FORMAT = new Format("record body", PATCHED);
  private static final int VERSION_SHIFT = 5;
  private static final int NAME = Records.BODY_HAS_ID;
  private static final int TEXT = 2;
  private static final int TEXT_IS_WORDS = Records.BODY_USES_WORDS;
  private static final int KEYWORDS = 8;
  private static final int DATA = 16;

  /** A stretch of the record, which is empty if the write lacked that field. */
  record Piece(byte[] record, int from, int length) {
    boolean isEmpty() {
      return length == 0;
    }

    int to() {
      return from + length;
    }

    JsonOut appendTo(JsonOut out) {
      return out.raw(record, from, length);
    }
  }

  final Piece name;
  final Piece keywords;
  final Piece data;
  private final int head;
  private final Piece words;

  /** As stored: the text, a patch, or nothing. */
  private final Piece text;

  /** Reads the body of a post or a subscribe. */
  RecordBody(byte[] record, int at, int length) {
    int wordsFrom = Records.wordsFrom(record, at);
    int wordsTo = Records.wordsTo(record, at);
    int bodyFrom = Records.bodyFrom(record, at);
    var in = new WireReader(record, bodyFrom, at + length - bodyFrom);
    head = in.u8();
    int version = head >> VERSION_SHIFT;
    if (version != PLAIN && version != PATCHED) {
      throw FORMAT.refusal(version);
    }
    words = new Piece(record, wordsFrom, wordsTo - wordsFrom);
    name = piece(in, head & NAME);
    text = piece(in, head & TEXT);
    keywords = piece(in, head & KEYWORDS);
    data = piece(in, head & DATA);
  }

  /** Appends the text, which is empty if the write had none. */
  JsonOut appendText(JsonOut out) {
    if (head >> VERSION_SHIFT == PATCHED) {
      return TextPatch.apply(text, words, out);
    }
    if ((head & TEXT_IS_WORDS) == 0) {
      return text.appendTo(out);
    }
    int fieldEnd = Terms.fieldEnd(words.record, words.from, words.to());
    return out.raw(words.record, words.from, fieldEnd - words.from);
  }

  /** A record of version 1 with a patch for its text, or the same array if that is no shorter. */
  static byte[] shorten(byte[] record, WireWriter scratch) {
    var body = new RecordBody(record, 0, record.length);
    Piece text = body.text;
    // A matcher keeps only the first field of a long post's words, and a patch may read past that.
    if (text.isEmpty() || Records.isLong(record, 0)) {
      return record;
    }
    TextPatch.write(text, body.words, scratch.clear());
    int patchLength = scratch.size();
    if (patchLength >= text.length) {
      return record;
    }
    // The patch stays at the front, and the record is put together behind it.
    int head = Records.bodyFrom(record, 0);
    int textPiece = body.name.isEmpty() ? head + 1 : body.name.to();
    scratch.raw(record, 0, textPiece).bytes(scratch.array(), 0, patchLength);
    scratch.raw(record, text.to(), record.length - text.to());
    int flags = body.head & ((1 << VERSION_SHIFT) - 1);
    scratch.array()[patchLength + head] =
        (byte) ((PATCHED << VERSION_SHIFT) | flags | TEXT_IS_WORDS);
    return Arrays.copyOfRange(scratch.array(), patchLength, scratch.size());
  }

  /** The body of a subscribe, with one more of its optional fields. */
  static byte[] withField(byte[] subscribe, byte[] member) {
    var body = new RecordBody(subscribe, 0, subscribe.length);
    WireWriter out = new WireWriter().u8(body.head | DATA);
    for (Piece piece : List.of(body.name, body.text, body.keywords)) {
      if (!piece.isEmpty()) {
        out.bytes(subscribe, piece.from, piece.length);
      }
    }
    JsonOut fields =
        body.data.appendTo(new JsonOut()).raw(body.data.isEmpty() ? "" : ",").raw(member);
    return out.bytes(fields.array(), 0, fields.size()).toBytes();
  }

  /** Encodes the pieces that are not empty, using {@code out} as scratch space. */
  static byte[] encode(
      WireWriter out, byte[] words, JsonOut name, JsonOut text, JsonOut keywords, JsonOut data) {
    out.clear().u8(0);
    int size = text.size();
    boolean textIsWords =
        (size == words.length || (size < words.length && words[size] == Terms.FIELD_GAP))
            && Arrays.equals(text.array(), 0, size, words, 0, size);
    int head = (PLAIN << VERSION_SHIFT) | put(out, name, NAME);
    head |= textIsWords ? TEXT_IS_WORDS : put(out, text, TEXT);
    head |= put(out, keywords, KEYWORDS) | put(out, data, DATA);
    out.array()[0] = (byte) head;
    return out.toBytes();
  }

  private static int put(WireWriter out, JsonOut piece, int flag) {
    if (piece.size() == 0) {
      return 0;
    }
    out.bytes(piece.array(), 0, piece.size());
    return flag;
  }

  private static Piece piece(WireReader in, int flag) {
    int length = flag == 0 ? 0 : in.varint();
    return new Piece(in.array(), in.skip(length), length);
  }
}
