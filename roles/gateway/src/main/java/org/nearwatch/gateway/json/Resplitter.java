package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SpelledWords;
import org.nearwatch.core.record.Speller;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.words.KeywordSpellings;
import org.nearwatch.words.SearchSpellings;
import org.nearwatch.words.Spellings;
import org.nearwatch.words.Words;

/**
 * Splits the text and keywords of a stored write again, by this release's rules. Reusable, and
 * confined to one thread.
 */
public final class Resplitter implements Speller {
  private final Words words = new Words();
  private final Words keywordWords = new Words();
  private final Spellings spellings = new Spellings();
  private final KeywordSpellings sought = new KeywordSpellings();
  private final JsonOut name = new JsonOut();
  private final JsonOut text = new JsonOut();
  private final JsonOut keywords = new JsonOut();
  private final JsonOut data = new JsonOut();
  private final JsonOut strings = new JsonOut();
  private final JsonFactory json = new JsonFactory();
  private final WireWriter scratch = new WireWriter();
  private byte[] post = {};

  /**
   * The spellings that a subscribe's keywords would get today. If one would be refused, it keeps
   * its old spellings too, since nothing says which of them are that keyword's.
   */
  public byte[] spellingsOf(byte[] subscribe) throws IOException {
    var body = new RecordBody(subscribe, 0, subscribe.length);
    boolean keepsOld = false;
    sought.clear();
    try (JsonParser parser =
        json.createParser(body.keywords.appendTo(strings.clear().raw('[')).raw(']').toString())) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.VALUE_STRING) {
        keepsOld |= sought.add(parser.getText()) != null;
      }
    }
    if (!keepsOld) {
      return sought.toBytes();
    }
    int from = Records.wordsFrom(subscribe, 0);
    String old = new String(subscribe, from, Records.keywordsTo(subscribe, 0) - from, UTF_8);
    return Stream.concat(old.lines(), new String(sought.toBytes(), UTF_8).lines())
        .distinct()
        .limit(Records.MAX_SPELLINGS)
        .collect(joining("\n"))
        .getBytes(UTF_8);
  }

  /** A keyword that would be refused today adds nothing to its run. */
  @Override
  public List<byte[]> runsOf(byte[] subscribe) throws IOException {
    var body = new SearchBody(subscribe);
    return SearchSpellings.of(body.runs(), body.language);
  }

  /**
   * A search with a language has just today's forms, since some of 0.6.0's were other words. Any
   * other keeps its old spellings too, which older posts may need.
   */
  @Override
  public Optional<byte[]> respell(byte[] subscribe) throws IOException {
    var body = new SearchBody(subscribe);
    List<byte[]> runs = SearchSpellings.of(body.runs(), body.language);
    Optional<byte[]> spelled =
        body.language == null
            ? SpelledWords.grown(subscribe, runs)
            : SpelledWords.replaced(subscribe, runs);
    byte[] old = SubscribeFacts.of(subscribe, 0).where();
    byte[] where = Where.ofToday(old);
    return Arrays.equals(old, where)
        ? spelled
        : Optional.of(SubscribeFacts.withWhere(spelled.orElse(subscribe), where));
  }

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

  /**
   * The words of a new post like it at a format level, or the typed ones if that would be refused
   * as too long.
   */
  public byte[] allWords(int level) {
    byte[] respelled = spellings.ofPost(words, level);
    return respelled == null || respelled.length > Records.MAX_LONG_WORDS_BYTES
        ? words.toBytes()
        : respelled;
  }

  /** The post with other words and facts. */
  public byte[] record(byte[] stored, PostFacts facts) {
    byte[] body = RecordBody.encode(scratch, stored, name, text, keywords, data);
    return RecordBody.shorten(
        Records.post(Records.latE7(post, 0), Records.lonE7(post, 0), stored, facts, body), scratch);
  }
}
