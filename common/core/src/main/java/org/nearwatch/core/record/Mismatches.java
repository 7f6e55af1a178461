package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.geo.Sphere;

/** Says why a post is no match for a search, where the engines only ask whether it is. */
public final class Mismatches {
  private Mismatches() {}

  /** The fields of the search that the post fails, as the API names them, escaped as for JSON. */
  public static List<String> of(
      SubscriptionKey key, byte[] subscribe, long postPosition, byte[] post) {
    SubscribeFacts facts = SubscribeFacts.of(subscribe, 0);
    var words = new SplitWords();
    words.take(post);
    List<Boolean> mentioned =
        SpelledWords.of(subscribe).runs().stream()
            .map(run -> run.stream().anyMatch(spelling -> isMentioned(spelling, words)))
            .toList();
    List<String> failed = new ArrayList<>();
    if (!mentioned.getFirst()) {
      failed.add("keywords");
    }
    if (mentioned.subList(1, mentioned.size() - 1).contains(false)) {
      failed.add("all");
    }
    if (mentioned.getLast()) {
      failed.add("none");
    }
    Where.failedBy(facts.where(), post)
        .forEach(name -> failed.add(name == null ? "area" : "where." + name));
    if (rank(subscribe, post) > facts.cap()) {
      failed.add("within_m");
    }
    if (!facts.existing() && PostFacts.since(post, 0, postPosition) < key.position()) {
      failed.add("since");
    }
    return failed;
  }

  /** Of the post's distance from the search's pin. */
  public static double rank(byte[] subscribe, byte[] post) {
    return Sphere.rank(
        Records.latE7(subscribe, 0),
        Records.lonE7(subscribe, 0),
        Records.latE7(post, 0),
        Records.lonE7(post, 0));
  }

  private static boolean isMentioned(String spelling, SplitWords words) {
    byte[] bytes = spelling.getBytes(ISO_8859_1);
    return ImpliedKeywords.is(bytes, 0, bytes.length) || words.mention(bytes, 0, bytes.length);
  }
}
