package org.nearwatch.faults;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Valid batches at the API's limits, each made to cost some part of a node as much as it can. Their
 * keywords have no other spellings, so a search for the text between spaces finds every match.
 */
final class Shapes {
  private static final int LINES = 10_000;

  /** Leaves a write of 16 KiB room for its other fields. */
  private static final int TEXT_BYTES = 16_100;

  /** A subscribe if it has keywords, and otherwise a post, whose padding is its {@code data}. */
  record Write(
      String name, double lat, double lon, List<String> keywords, int k, String text, int padding) {
    boolean isPost() {
      return keywords.isEmpty();
    }

    String line() {
      String place = "\"lat\":" + lat + ",\"lon\":" + lon;
      return isPost()
          ? "{\"op\":\"post\",\"id\":\"%s\",%s,\"text\":\"%s\",\"data\":\"%s\"}"
              .formatted(name, place, text, "x".repeat(padding))
          : "{\"op\":\"subscribe\",\"key\":\"%s\",%s,\"k\":%d,\"keywords\":[\"%s\"]}"
              .formatted(name, place, k, String.join("\",\"", keywords));
    }
  }

  record Batch(String shape, List<Write> writes) {}

  private final Random random;
  private final List<String> crowdWords = words("q", 60);
  private final List<String> manyWords = words("", 4000);
  private final List<String> longWords = new ArrayList<>();

  /** Each sorted batch goes on from the last, nearer to the crowd than all before it. */
  private double frontLat = -80;

  private int names;

  Shapes(long seed) {
    random = new Random(seed);
  }

  /** One batch of each shape, in the seed's order. */
  List<Batch> subscribes() {
    return shuffled(
        batch("a crowd", LINES, _ -> crowdMember()),
        batch("many words", LINES, _ -> subscribe(_ -> pick(manyWords))),
        batch("phrases that repeat", 1000, _ -> subscribe(_ -> phrase(1 + random.nextInt(3)))),
        batch("phrases that differ", 1000, _ -> subscribe(_ -> phrase(64))),
        batch("long keywords", 2000, _ -> subscribe(_ -> longWord())));
  }

  List<Batch> posts() {
    String crowd = String.join(" ", crowdWords);
    return shuffled(
        batch("sorted posts", 2000, _ -> nearer(crowd, 0)),
        batch("long sorted posts", 1000, _ -> nearer(crowdWords.getFirst(), TEXT_BYTES)),
        batch("wordy posts", 300, _ -> post(fill(i -> manyWords.get((i + names) % 4000)))),
        batch("posts full of phrases", 60, _ -> post(phrase(1 + random.nextInt(3), 8000))),
        batch("posts of long words", 1000, _ -> post(fill(_ -> pick(longWords)))),
        batch("posts of many spellings", 100, _ -> post(fill(i -> "y-z-y-" + i + "z" + i % 7))),
        batch("short posts", LINES, _ -> post(pick(manyWords))));
  }

  private List<Batch> shuffled(Batch... batches) {
    List<Batch> all = new ArrayList<>(List.of(batches));
    Collections.shuffle(all, random);
    return all;
  }

  private static Batch batch(String shape, int count, IntFunction<Write> write) {
    return new Batch(shape, IntStream.range(0, count).mapToObj(write).toList());
  }

  private Write crowdMember() {
    return new Write(
        name(), degrees(70, 71), degrees(10, 11), List.of(pick(crowdWords)), 20, "", 0);
  }

  private Write subscribe(IntFunction<String> keyword) {
    List<String> keywords = IntStream.range(0, 5).mapToObj(keyword).distinct().toList();
    int k = random.nextBoolean() ? 20 : 1 + random.nextInt(20);
    return new Write(name(), degrees(-90, 90), degrees(-180, 180), keywords, k, "", 0);
  }

  private Write post(String text) {
    return new Write(name(), degrees(-90, 90), degrees(-180, 180), List.of(), 0, text, 0);
  }

  private Write nearer(String text, int padding) {
    frontLat += 1.0 / 512;
    return new Write(name(), Math.rint(frontLat * 1e6) / 1e6, 10.5, List.of(), 0, text, padding);
  }

  private String name() {
    return "%0128d".formatted(++names);
  }

  private double degrees(int from, int to) {
    return random.nextInt(from * 1_000_000, to * 1_000_000) / 1e6;
  }

  private String pick(List<String> words) {
    return words.get(random.nextInt(words.size()));
  }

  private String longWord() {
    longWords.add(random.ints(128, 'a', 'x').mapToObj(Character::toString).collect(joining()));
    return longWords.getLast();
  }

  private String phrase(int period) {
    return phrase(period, 7 + random.nextInt(58));
  }

  /** Words of one letter, so that a keyword holds 64, and a post mentions dozens at each word. */
  private String phrase(int period, int length) {
    int[] letters = random.ints(period, 'b', 'e').toArray();
    return IntStream.range(0, length)
        .mapToObj(i -> Character.toString(letters[i % period]))
        .collect(joining(" "));
  }

  private static String fill(IntFunction<String> word) {
    var text = new StringBuilder(word.apply(0));
    for (int i = 1; ; i++) {
      String next = word.apply(i);
      if (text.length() + next.length() >= TEXT_BYTES) {
        return text.toString();
      }
      text.append(' ').append(next);
    }
  }

  private static List<String> words(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> prefix + letter(i / 400) + letter(i / 20) + letter(i))
        .toList();
  }

  private static char letter(int number) {
    return (char) ('a' + number % 20);
  }
}
