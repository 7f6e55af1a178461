package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.nearwatch.core.geo.Sphere;

/**
 * A search with its clauses as they were asked, and the plain rule for what matches it. Matchers,
 * the store and the alerts each have a fast form of that rule, which tests hold to this one.
 *
 * @param keywords their spellings, or none if it has no keywords
 * @param all the spellings of each entry
 * @param withinRank as {@link SubscribeFacts#cap}, but of {@code within_m} alone
 * @param after the position that a post must not be older than, which is 0 with {@code existing}
 */
public record AskedSearch(
    int latE7,
    int lonE7,
    List<String> keywords,
    List<List<String>> all,
    List<String> none,
    byte[] where,
    double withinRank,
    long after) {

  /**
   * Takes a subscribe's record apart. That is made for the engines, so the caller says what it
   * hides: without keywords, the first of {@code all} or the {@link ImpliedKeywords} stand in their
   * place, and an area narrows the cap.
   */
  public static AskedSearch of(
      byte[] subscribe, boolean hasKeywords, double withinRank, long after) {
    List<List<String>> runs = SpelledWords.of(subscribe).runs();
    boolean isImplied =
        ImpliedKeywords.is(
            subscribe, Records.wordsFrom(subscribe, 0), Records.wordsTo(subscribe, 0));
    return new AskedSearch(
        Records.latE7(subscribe, 0),
        Records.lonE7(subscribe, 0),
        hasKeywords ? runs.getFirst() : List.of(),
        runs.subList(hasKeywords || isImplied ? 1 : 0, runs.size() - 1),
        runs.getLast(),
        SubscribeFacts.of(subscribe, 0).where(),
        withinRank,
        after);
  }

  /** The fields that a post fails, as the API names them, escaped as for JSON. */
  public List<String> failedBy(long position, byte[] post) {
    var words = new SplitWords();
    words.take(post);
    Predicate<String> isMentioned =
        spelling -> words.mention(spelling.getBytes(ISO_8859_1), 0, spelling.length());
    List<String> barring =
        none.stream()
            .filter(isMentioned)
            .takeWhile(each -> !each.startsWith(HoldingMark.PREFIX))
            .toList();
    List<String> failed = new ArrayList<>();
    if ((!keywords.isEmpty() && keywords.stream().noneMatch(isMentioned))
        || barring.stream().anyMatch(AskedSearch::isMark)) {
      failed.add("keywords");
    }
    if (all.stream().anyMatch(entry -> entry.stream().noneMatch(isMentioned))) {
      failed.add("all");
    }
    if (!barring.stream().allMatch(AskedSearch::isMark)) {
      failed.add("none");
    }
    Where.failedBy(where, post)
        .forEach(name -> failed.add(name == null ? "area" : "where." + name));
    if (rank(post) > withinRank) {
      failed.add("within_m");
    }
    if (PostFacts.since(post, 0, position) < after) {
      failed.add("since");
    }
    return failed;
  }

  /** Of the post's distance from the pin. */
  public double rank(byte[] post) {
    return Sphere.rank(latE7, lonE7, Records.latE7(post, 0), Records.lonE7(post, 0));
  }

  /**
   * A restore that adds a store puts such a word into {@code none}, to keep out a post that lacked
   * the keywords by the rules of its time.
   */
  private static boolean isMark(String spelling) {
    return spelling.startsWith("@");
  }
}
