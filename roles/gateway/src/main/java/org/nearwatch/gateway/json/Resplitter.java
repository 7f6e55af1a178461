package org.nearwatch.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.words.Spellings;
import org.nearwatch.words.Words;

/**
 * Splits a stored post's text and keywords again, by this release's rules. Reusable, and confined
 * to one thread.
 */
public final class Resplitter {
  private final Words words = new Words();
  private final Words keywordWords = new Words();
  private final Spellings spellings = new Spellings();
  private final JsonOut name = new JsonOut();
  private final JsonOut text = new JsonOut();
  private final JsonOut keywords = new JsonOut();
  private final JsonOut data = new JsonOut();
  private final JsonOut strings = new JsonOut();
  private final JsonFactory json = new JsonFactory();
  private final WireWriter scratch = new WireWriter();
  private byte[] post = {};

  /** Takes up a post, which needs no more of its words than its body uses. */
  public void read(byte[] record) throws IOException {
    post = record;
    var body = new RecordBody(record, 0, record.length);
    body.name.appendTo(name.clear());
    body.appendText(text.clear());
    body.keywords.appendTo(keywords.clear());
    body.data.appendTo(data.clear());
    body.appendText(strings.clear().raw("[\"")).raw(body.keywords.isEmpty() ? "\"" : "\",");
    words.clear();
    keywordWords.clear();
    try (JsonParser parser =
        json.createParser(body.keywords.appendTo(strings).raw(']').toString())) {
      parser.nextToken();
      for (Words into = words; parser.nextToken() == JsonToken.VALUE_STRING; into = keywordWords) {
        into.addField(parser.getText());
      }
    }
    words.addAll(keywordWords);
  }

  /** Its words as they were typed. */
  public byte[] typedWords() {
    return words.toBytes();
  }

  /** The words of a new post like it, or the typed ones if that would be refused as too long. */
  public byte[] allWords() {
    byte[] respelled = spellings.ofPost(words);
    return respelled == null || respelled.length > Records.MAX_LONG_WORDS_BYTES
        ? typedWords()
        : respelled;
  }

  /** The post with other words and facts. */
  public byte[] record(byte[] stored, PostFacts facts) {
    byte[] body = RecordBody.encode(scratch, stored, name, text, keywords, data);
    return RecordBody.shorten(
        Records.post(Records.latE7(post, 0), Records.lonE7(post, 0), stored, facts, body), scratch);
  }
}
