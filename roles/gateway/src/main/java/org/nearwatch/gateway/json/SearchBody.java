package org.nearwatch.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.AskedSearch;
import org.nearwatch.words.Language;

/** The fields of a stored search as they were sent, where the rest of its record rewrites them. */
public final class SearchBody {
  private static final JsonFactory JSON = new JsonFactory();

  @Nullable Language language;
  private List<String> keywords = List.of();
  private List<List<String>> all = List.of();
  private List<String> none = List.of();
  private double withinRank = Double.POSITIVE_INFINITY;
  private boolean existing;

  SearchBody(byte[] subscribe) throws IOException {
    var body = new RecordBody(subscribe, 0, subscribe.length);
    JsonOut text = body.keywords.appendTo(new JsonOut().raw("{\"keywords\":["));
    body.data.appendTo(text.raw(body.data.isEmpty() ? "]" : "],")).raw('}');
    try (JsonParser parser = JSON.createParser(text.toString())) {
      parser.nextToken();
      for (String field; (field = parser.nextFieldName()) != null; ) {
        parser.nextToken();
        switch (field) {
          case "keywords" -> keywords = joined(entries(parser));
          case "all" -> all = entries(parser);
          case "none" -> none = joined(entries(parser));
          case "language" -> language = Language.of(parser.getText()).orElse(null);
          case "within_m" -> withinRank = Sphere.largestRankWithin(parser.getDoubleValue());
          case "existing" -> existing = parser.getBooleanValue();
          default -> parser.skipChildren();
        }
      }
    }
  }

  /** The search in a subscribe's record, for the subscription at a position. */
  public static AskedSearch asked(long position, byte[] subscribe) {
    try {
      var body = new SearchBody(subscribe);
      return AskedSearch.of(
          subscribe, !body.keywords.isEmpty(), body.withinRank, body.existing ? 0 : position);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The typed keywords of each run of the record. With no keywords, {@code all} comes first. */
  List<List<String>> runs() {
    List<List<String>> runs = new ArrayList<>();
    if (!keywords.isEmpty() || all.isEmpty()) {
      runs.add(keywords);
    }
    runs.addAll(all);
    runs.add(none);
    return runs;
  }

  /** Reads an array of keywords, and of lists of them. */
  private static List<List<String>> entries(JsonParser parser) throws IOException {
    List<List<String>> entries = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      entries.add(
          parser.currentToken() == JsonToken.START_ARRAY
              ? joined(entries(parser))
              : List.of(parser.getText()));
    }
    return entries;
  }

  private static List<String> joined(List<List<String>> entries) {
    return entries.stream().flatMap(List::stream).toList();
  }
}
