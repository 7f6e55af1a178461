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
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nearwatch.faults.history.ClientWrite;

/**
 * Works out a result by measuring every post that mentions a keyword. Words fold to ASCII. Any
 * number of threads may ask at once.
 */
final class TrueResults {
  private static final Pattern GAP = Pattern.compile("[^a-z0-9]+");
  private static final Pattern ACCENT = Pattern.compile("\\p{Mn}");

  static final long NEVER = Long.MAX_VALUE;

  /** A post, with where it was removed, and the words of its text and of each of its keywords. */
  record Known(
      ClientWrite.Post post, long position, long until, Geometry at, List<List<String>> fields) {
    Known(ClientWrite.Post post, long position, long until) {
      this(
          post,
          position,
          until,
          Geometry.of(post.location()),
          Stream.concat(Stream.of(post.text()), post.keywords().stream())
              .map(TrueResults::words)
              .toList());
    }

    boolean isLiveAt(long when) {
      return position <= when && when < until;
    }

    boolean mentions(List<String> phrase) {
      return fields.stream().anyMatch(field -> Collections.indexOfSubList(field, phrase) >= 0);
    }
  }

  /** Every post that may ever have been in one subscription's result. */
  static final class Changes {
    private final int k;
    private final long since;

    /** Where the result may have changed. */
    private final long[] positions;

    private final List<Known> nearestFirst;

    private Changes(Geometry pin, int k, long since, List<Known> entered) {
      this.k = k;
      this.since = since;
      positions =
          entered.stream()
              .flatMapToLong(post -> LongStream.of(Math.max(since, post.position()), post.until()))
              .filter(at -> at != NEVER)
              .sorted()
              .distinct()
              .toArray();
      nearestFirst =
          entered.stream()
              .sorted(
                  Comparator.<Known>comparingDouble(post -> pin.chordSquared(post.at()))
                      .thenComparingLong(Known::position))
              .toList();
    }

    List<Known> resultAt(long position) {
      List<Known> result = new ArrayList<>(k);
      for (int i = 0; position >= since && i < nearestFirst.size() && result.size() < k; i++) {
        if (nearestFirst.get(i).isLiveAt(position)) {
          result.add(nearestFirst.get(i));
        }
      }
      return result;
    }

    /** The position of its last change up to this one, or else of the subscribe. */
    long lastThrough(long position) {
      for (int i = countThrough(positions, position) - 1; i >= 0; i--) {
        if (!resultAt(positions[i]).equals(resultAt(positions[i] - 1))) {
          return positions[i];
        }
      }
      return since;
    }

    long nextAfter(long position, long otherwise) {
      List<Known> result = resultAt(position);
      for (int i = countThrough(positions, position);
          i < positions.length && positions[i] < otherwise;
          i++) {
        if (!resultAt(positions[i]).equals(result)) {
          return positions[i];
        }
      }
      return otherwise;
    }
  }

  /** One keyword's posts in order. Arrays keep what is read a billion times close together. */
  private static final class Mentions {
    final List<Known> posts;
    final long[] positions;
    private final double[] vectors;

    Mentions(List<Known> posts) {
      this.posts = posts;
      positions = posts.stream().mapToLong(Known::position).toArray();
      vectors =
          posts.stream()
              .map(Known::at)
              .flatMapToDouble(at -> DoubleStream.of(at.x(), at.y(), at.z()))
              .toArray();
    }

    Geometry at(int index) {
      return new Geometry(vectors[3 * index], vectors[3 * index + 1], vectors[3 * index + 2]);
    }
  }

  private final Map<String, List<Known>> byWord = new HashMap<>();
  private final Map<String, Mentions> byKeyword = new ConcurrentHashMap<>();

  TrueResults(Collection<Known> posts) {
    for (Known post : posts) {
      post.fields().stream()
          .flatMap(List::stream)
          .distinct()
          .forEach(word -> byWord.computeIfAbsent(word, _ -> new ArrayList<>()).add(post));
    }
  }

  /** How the result changes, from {@code since} to {@code until}. */
  Changes changes(ClientWrite.Subscribe subscribe, long since, long until) {
    Geometry pin = Geometry.of(subscribe.location());
    Mentions[] lists = subscribe.keywords().stream().map(this::mentioning).toArray(Mentions[]::new);
    long after = subscribe.existing() ? 0 : since;
    int[] next = Stream.of(lists).mapToInt(list -> countThrough(list.positions, after)).toArray();
    List<Known> entered = new ArrayList<>();
    // The k least distances so far of posts that stay. One that ties with the greatest is later,
    // and loses.
    PriorityQueue<Double> nearest = new PriorityQueue<>(Comparator.reverseOrder());
    double reach = Double.POSITIVE_INFINITY;
    for (int word = earliest(lists, next, until); word >= 0; word = earliest(lists, next, until)) {
      int index = next[word]++;
      double distance = pin.chordSquared(lists[word].at(index));
      if (distance < reach) {
        Known post = lists[word].posts.get(index);
        // A post that mentions two keywords comes by twice.
        if (entered.isEmpty() || entered.getLast().position() != post.position()) {
          entered.add(post);
          if (post.until() == NEVER) {
            nearest.add(distance);
          }
          if (nearest.size() > subscribe.k()) {
            nearest.remove();
          }
          reach = nearest.size() == subscribe.k() ? nearest.element() : reach;
        }
      }
    }
    return new Changes(pin, subscribe.k(), since, entered);
  }

  boolean anyMentions(ClientWrite.Subscribe subscribe) {
    return subscribe.keywords().stream().anyMatch(keyword -> !mentioning(keyword).posts.isEmpty());
  }

  /** The list whose next post is the earliest, or -1 if none has another by {@code until}. */
  private static int earliest(Mentions[] lists, int[] next, long until) {
    int found = -1;
    long least = until;
    for (int i = lists.length - 1; i >= 0; i--) {
      if (next[i] < lists[i].positions.length && lists[i].positions[next[i]] <= least) {
        found = i;
        least = lists[i].positions[next[i]];
      }
    }
    return found;
  }

  private Mentions mentioning(String keyword) {
    return byKeyword.computeIfAbsent(
        keyword,
        _ -> {
          List<String> phrase = words(keyword);
          List<Known> withRarestWord =
              phrase.stream()
                  .map(word -> byWord.getOrDefault(word, List.of()))
                  .min(Comparator.comparingInt(List::size))
                  .orElseThrow();
          return new Mentions(
              withRarestWord.stream()
                  .filter(post -> post.mentions(phrase))
                  .sorted(Comparator.comparingLong(Known::position))
                  .toList());
        });
  }

  /** How many of the positions, which are in order, are at most this one. */
  private static int countThrough(long[] positions, long position) {
    int low = 0;
    int high = positions.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (positions[middle] <= position) {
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
