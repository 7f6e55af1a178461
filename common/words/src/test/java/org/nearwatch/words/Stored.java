package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The words that a gateway stores, and the comparison that a matcher makes of them. */
final class Stored {
  private Stored() {}

  static String post(String... fields) {
    Words words = words(fields);
    byte[] respelled = new Spellings().ofPost(words, Integer.MAX_VALUE);
    return respelled == null ? words.toString() : new String(respelled, UTF_8);
  }

  static String keywords(String... keywords) {
    Words words = words(keywords);
    byte[] respelled = KeywordSpellings.of(words);
    return respelled == null ? words.toString() : new String(respelled, UTF_8);
  }

  static boolean mentions(String post, String keywords) {
    String spaced = " " + post.replace("\n", " \n ") + " ";
    return keywords.lines().anyMatch(keyword -> spaced.contains(" " + keyword + " "));
  }

  /** The fields are joined as a gateway joins a text and its keywords. */
  static Words words(String... fields) {
    var words = new Words();
    for (String field : fields) {
      var one = new Words();
      one.addField(field);
      words.addAll(one);
    }
    return words;
  }
}
