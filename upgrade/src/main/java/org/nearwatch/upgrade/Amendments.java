package org.nearwatch.upgrade;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.nearwatch.core.record.HoldingMark;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Respelling;
import org.nearwatch.core.record.SpelledWords;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireWriter;

/**
 * Keeps old results as they were, although posts and keywords are split by today's rules.
 *
 * <p>Where the rules disagree about a subscription and a post, both get a <em>mark</em>, a word
 * that nobody can type. If the subscription holds the post, it has that {@link HoldingMark} among
 * its keywords and in each of its filters. If it passed the post over, it has the mark in {@code
 * none}. So no other pair is affected. Subscriptions that had the same words share their marks,
 * since the same posts matched them, unless a respell parted them.
 */
final class Amendments {
  private final Map<Long, String> holding = new HashMap<>();
  private final Map<Long, String> passing = new HashMap<>();
  private final Map<Long, Set<String>> ofPosts = new HashMap<>();

  /** What a subscription's old words are known by, given the terms that its keywords had. */
  static long kindOf(int[] oldTerms, byte[] subscribe) {
    int filters = Records.keywordsTo(subscribe, 0);
    int[] all = SubscribeFacts.of(subscribe, 0).all();
    WireWriter out = new WireWriter();
    out.ints(oldTerms, oldTerms.length).ints(all, all.length);
    out.raw(subscribe, filters, Records.wordsTo(subscribe, 0) - filters);
    return Records.idHash(out.toBytes());
  }

  /** The post must match the subscription. Says whether that is news. */
  boolean require(long subscription, long kind, long post) {
    if (ofPosts.getOrDefault(post, Set.of()).contains(passing.getOrDefault(subscription, ""))) {
      // Another of its kind was respelled later, and passed this post over.
      passing.put(subscription, "@s" + HexFormat.of().toHexDigits(subscription));
      return true;
    }
    return mark(holding, subscription, HoldingMark.PREFIX + HexFormat.of().toHexDigits(kind), post);
  }

  /** The post must not match the subscription. Says whether that is news. */
  boolean forbid(long subscription, long kind, long post) {
    return mark(passing, subscription, "@p" + HexFormat.of().toHexDigits(kind), post);
  }

  private boolean mark(Map<Long, String> marks, long subscription, String mark, long post) {
    String known = marks.putIfAbsent(subscription, mark);
    Set<String> ofPost = ofPosts.computeIfAbsent(post, _ -> new TreeSet<>());
    return ofPost.add(known == null ? mark : known) || known == null;
  }

  int posts() {
    return ofPosts.size();
  }

  /** A post's words with its marks, which go before any {@link Respelling}. */
  byte[] ofPost(long post, byte[] words) {
    return withMarks(words, ofPosts.getOrDefault(post, Set.of()));
  }

  static byte[] withMarks(byte[] words, Collection<String> marks) {
    if (marks.isEmpty()) {
      return words;
    }
    List<String> fields = fields(words, 0, words.length);
    boolean isRespelled = words.length > 0 && words[words.length - 1] == Respelling.END;
    fields.addAll(fields.size() - (isRespelled ? 1 : 0), marks);
    return joined(fields);
  }

  /** A subscribe as the store gets it: with spares, and with those of its marks that fit. */
  byte[] ofSubscribe(long subscription, byte[] subscribe) {
    List<List<String>> runs = runsOf(subscribe);
    String held = holding.get(subscription);
    if (held != null) {
      // An empty none needs no mark.
      runs.stream().filter(run -> !run.isEmpty()).forEach(run -> addIfItFits(held, run, runs));
    }
    if (passing.containsKey(subscription)) {
      // It comes before a holding mark, which the post may have for another of this kind.
      addIfItFits(passing.get(subscription), runs.getLast(), runs);
    }
    byte[] marked = withRuns(subscribe, runs);
    return SubscribeFacts.withSpares(
        marked, joined(runs.stream().flatMap(List::stream).toList()), runs.getFirst().size());
  }

  private static void addIfItFits(String mark, List<String> run, List<List<String>> runs) {
    if (runs.stream().mapToInt(List::size).sum() < Records.MAX_TERMS
        && (run.size() < Records.MAX_SPELLINGS || !run.equals(runs.getFirst()))) {
      run.addFirst(mark);
    }
  }

  /** Its spellings, divided as in {@link SpelledWords}. */
  static List<List<String>> runsOf(byte[] subscribe) {
    SubscribeFacts facts = SubscribeFacts.of(subscribe, 0);
    List<String> left =
        fields(subscribe, Records.wordsFrom(subscribe, 0), Records.wordsTo(subscribe, 0));
    List<List<String>> runs = new ArrayList<>();
    for (int size :
        IntStream.concat(IntStream.of(facts.keywords()), IntStream.of(facts.all())).toArray()) {
      runs.add(new ArrayList<>(left.subList(0, size)));
      left.subList(0, size).clear();
    }
    runs.add(left);
    return runs;
  }

  static byte[] withRuns(byte[] subscribe, List<List<String>> runs) {
    byte[] words = joined(runs.stream().flatMap(List::stream).toList());
    int[] all = runs.subList(1, runs.size() - 1).stream().mapToInt(List::size).toArray();
    return SubscribeFacts.withWords(
        subscribe, new SpelledWords(words, runs.getFirst().size(), all));
  }

  static List<String> marksOf(byte[] words) {
    return fields(words, 0, words.length).stream().filter(field -> field.startsWith("@")).toList();
  }

  static List<String> fields(byte[] data, int from, int to) {
    List<String> fields = new ArrayList<>();
    for (int start = from, end; start < to; start = end + 1) {
      end = Terms.fieldEnd(data, start, to);
      fields.add(new String(data, start, end - start, ISO_8859_1));
    }
    return fields;
  }

  static byte[] joined(List<String> fields) {
    return String.join("\n", fields).getBytes(ISO_8859_1);
  }
}
