package org.nearwatch.faults.check;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nearwatch.faults.history.Write;

/**
 * Works out a result by measuring every post that mentions a keyword. Words fold to ASCII. Any
 * number of threads may ask at once.
 */
final class BruteForce {
  private static final Pattern GAP = Pattern.compile("[^a-z0-9]+");
  private static final Pattern ACCENT = Pattern.compile("\\p{Mn}");
  private static final Comparator<Known> EARLIER = Comparator.comparingLong(Known::position);

  /** A post, with the words of its text and of each of its keywords. */
  record Known(Write.Post post, long position, Geometry at, List<List<String>> fields) {
    Known(Write.Post post, long position) {
      this(
          post,
          position,
          Geometry.of(post.place()),
          Stream.concat(Stream.of(post.text()), post.keywords().stream())
              .map(BruteForce::words)
              .toList());
    }

    boolean mentions(List<String> phrase) {
      return fields.stream().anyMatch(field -> Collections.indexOfSubList(field, phrase) >= 0);
    }
  }

  private final Map<String, List<Known>> byWord = new HashMap<>();
  private final Map<String, List<Known>> byKeyword = new ConcurrentHashMap<>();

  BruteForce(Collection<Known> posts) {
    for (Known post : posts) {
      post.fields().stream()
          .flatMap(List::stream)
          .distinct()
          .forEach(word -> byWord.computeIfAbsent(word, _ -> new ArrayList<>()).add(post));
    }
  }

  /** The result from each position at which it changes, for posts in {@code (since, until]}. */
  NavigableMap<Long, List<Known>> changes(Write.Subscribe subscribe, long since, long until) {
    Geometry pin = Geometry.of(subscribe.place());
    Comparator<Known> nearer =
        Comparator.<Known>comparingDouble(post -> pin.chordSquared(post.at()))
            .thenComparingLong(Known::position);
    List<Known> candidates = new ArrayList<>();
    for (String keyword : subscribe.keywords()) {
      List<Known> posts = mentioning(keyword);
      int first = countThrough(posts, since);
      candidates.addAll(posts.subList(first, Math.max(first, countThrough(posts, until))));
    }
    candidates.sort(EARLIER);
    NavigableMap<Long, List<Known>> changes = new TreeMap<>(Map.of(Long.MIN_VALUE, List.of()));
    List<Known> result = List.of();
    // Of the k-th post. One that only ties with it came later, and so stays out.
    double reach = Double.POSITIVE_INFINITY;
    for (Known post : candidates) {
      if (pin.chordSquared(post.at()) < reach && !changes.containsKey(post.position())) {
        result =
            Stream.concat(result.stream(), Stream.of(post))
                .sorted(nearer)
                .limit(subscribe.k())
                .toList();
        changes.put(post.position(), result);
        if (result.size() == subscribe.k()) {
          reach = pin.chordSquared(result.getLast().at());
        }
      }
    }
    return changes;
  }

  boolean anyMentions(Write.Subscribe subscribe) {
    return subscribe.keywords().stream().anyMatch(keyword -> !mentioning(keyword).isEmpty());
  }

  /** In the order of their positions. */
  private List<Known> mentioning(String keyword) {
    return byKeyword.computeIfAbsent(
        keyword,
        _ -> {
          List<String> phrase = words(keyword);
          return byWord.getOrDefault(phrase.getFirst(), List.of()).stream()
              .filter(post -> post.mentions(phrase))
              .sorted(EARLIER)
              .toList();
        });
  }

  /** How many of the posts, which are in order, stand at or before a position. */
  private static int countThrough(List<Known> posts, long position) {
    int low = 0;
    int high = posts.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (posts.get(middle).position() <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static List<String> words(String text) {
    String plain = ACCENT.matcher(Normalizer.normalize(text, Normalizer.Form.NFKD)).replaceAll("");
    return GAP.splitAsStream(plain.toLowerCase(Locale.ROOT)).filter(w -> !w.isEmpty()).toList();
  }
}
