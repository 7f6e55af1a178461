package org.nearwatch.words;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Makes up a text and a keyword that spell the same things, or nearly, each in its own way. */
final class Listings {
  record Pair(String text, String keyword) {}

  /** Each line has ways to write one thing, parts of it, and things that it is easily taken for. */
  private static final List<List<String>> THINGS =
      """
      e-bike|E-Bike|ebike|e bike|bike|e|e - bike|bikes
      Kinder-T-Shirt|kinder tshirt|kindert-shirt|tshirt|kindertshirt|t shirt|kindershirt
      S21|s 21|S-21|s, 21|men’s 21|21|s|S21Ultra|s21 ultra
      A4|a 4|A-4|4|А4|а 4|a
      iPhone13|iphone 13|IPHONE-13|ｉｐｈｏｎｅ１３|iphone|13|iphone 13,128GB|128 gb
      205/55R16|205/55 R16|205 55 r 16|r16|55r16|16|55 R16,91W|55R16,91W|91w
      90x200|90 x200|90 x 200|90x 200|x200|200|90*200
      2m x 4m|2m x4m|2 m x 4 m|2mx4m|x4|4 m|2m x 4|2" x 4"|X 4
      L 2,5m|L2,5m|l 2.5 m|2,5 m|5 m|l2|2.5m|M 2,5 kg|5 kg
      1.9 TDI|1,9 TDI|1,9tdi|1.9TDI|9 tdi|19 tdi|1 9 tdi
      1,000|1.000|1000|1,250.50|1.250,50|000|1,20,000
      37,38,39|38|37,38|37.38|37, 38|37.38.39
      ¾ violin|3/4 violin|violin|½ violin|1½|1 1/2|1 ½|¾
      50 m²|50m2|50㎡|50 m|50m³|m²|50 m 2|10²|102|CO₂|co2
      H&M|H & M|h &m|h m|AT&T|at & t|h|Black & Decker|black&decker
      iPhone 6s|iphone 6|iPhone6S|6 s|6|S10e|s10|S 10e|320d|50m|50|2.0T|2.0
      Levi's|levis|Levi’s|levi|levi s|O'Neill|oneill|she'd|shed|we'll|well
      C++|c|C#|c++17|c + +|a+b|17
      Café|cafe|CAFÉ|l'hôtel|hotel|Straße|strasse|велосипед|ВЕЛОСИПЕД|мой|мои
      """
          .lines()
          .map(line -> List.of(line.split("\\|")))
          .toList();

  private static final List<String> GAPS = List.of(" ", " ", " ", " ", ", ", "-", " / ", " & ", "");

  private static final List<String> PARTS =
      List.of(
          "a b s x ab ba bike akku usb e t é ве S21 55R16 2m 2,5m L2,5m x4 2b ps5,2 21".split(" "));

  private Listings() {}

  static Stream<Pair> pairs(long seed) {
    var random = new Random(seed);
    return Stream.generate(() -> pair(random));
  }

  /** A text of mostly hyphens, and a keyword of some of its parts with other gaps. */
  static Stream<Pair> chains(long seed) {
    var random = new Random(seed);
    return Stream.generate(() -> chain(random));
  }

  private static Pair chain(Random random) {
    int count = 6 + random.nextInt(7);
    int first = random.nextInt(4);
    int last = count - 1 - random.nextInt(3);
    var text = new StringBuilder();
    var keyword = new StringBuilder();
    for (int i = 0; i < count; i++) {
      String part = pick(PARTS.subList(0, random.nextBoolean() ? 13 : PARTS.size()), random);
      text.append(part).append(random.nextInt(6) == 0 ? " " : "-");
      if (i >= first && i <= last) {
        keyword.append(i == first ? "" : pick(List.of("", "", "", " ", " ", "-"), random));
        keyword.append(part);
      }
    }
    return new Pair(text.toString(), keyword.toString());
  }

  private static Pair pair(Random random) {
    int count = 1 + random.nextInt(4);
    int first = random.nextInt(count);
    int last = first + random.nextInt(count - first);
    var text = new StringBuilder();
    var keyword = new StringBuilder();
    for (int i = 0; i < count; i++) {
      List<String> ways = pick(THINGS, random);
      String way = pick(ways, random);
      text.append(i == 0 ? "" : pick(GAPS, random)).append(way);
      if (i >= first && i <= last) {
        keyword.append(i == first ? "" : pick(GAPS, random));
        keyword.append(random.nextInt(3) == 0 ? way : pick(ways, random));
      }
    }
    return new Pair(text.toString(), keyword.toString());
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
