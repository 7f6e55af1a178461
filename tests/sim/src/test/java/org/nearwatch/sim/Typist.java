package org.nearwatch.sim;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Draws the members of searches and posts as JSON, with single quotes. They have so few words,
 * values and places that every clause often holds, and often fails on its very edge.
 */
record Typist(Dice dice) {
  private static final List<String> WORDS =
      List.of(
          "bike,bikes,E-Bike,ebike,red bike,Stuhl,Stühle,iPhone 6s,iphone 6,iPhone 3G,iphone 3,Levi’s,levis,d’une,dune,2.5 kg,sofa"
              .split(","));
  private static final List<String> TAGS = List.of("'lift'", "'loft'", "'yard'", "1", "1.0", "2");
  private static final int SIDE = 8;

  String search() {
    List<String> members = new ArrayList<>();
    maybe(members, 3, 4, () -> "'keywords':" + list(3, this::word));
    maybe(
        members,
        1,
        3,
        () -> "'all':" + list(2, () -> dice.oneIn(2) ? word() : list(4, this::word)));
    maybe(members, 1, 3, () -> "'where':{%s}".formatted(dice.oneIn(3) ? price() : tags()));
    maybe(members, 1, 4, () -> "'area':" + area());
    maybe(members, members.isEmpty() ? 4 : 1, 4, () -> "'within_m':" + dice.between(1, 900) * 1000);
    maybe(members, 1, 3, () -> "'none':" + list(2, this::word));
    maybe(members, 1, 3, () -> "'language':" + dice.any(List.of("'en'", "'de'")));
    members.add(place());
    return String.join(",", members);
  }

  String post() {
    List<String> attributes = new ArrayList<>();
    maybe(attributes, 3, 4, () -> "'tags':" + (dice.oneIn(2) ? tag() : list(3, this::tag)));
    maybe(attributes, 3, 4, () -> "'price':" + dice.below(5));
    String text = some(5, () -> dice.any(WORDS)).collect(joining(dice.oneIn(2) ? " " : ", "));
    return "%s,'text':'%s','keywords':%s,'attributes':{%s}"
        .formatted(place(), text, list(2, this::word), String.join(",", attributes));
  }

  private String tags() {
    return "'tags':"
        + dice.any(List.of("%s", "{'all':%s}", "{'all':%s}", "{'not':%s}"))
            .formatted(list(2, this::tag));
  }

  private String price() {
    return "'price':{'%s':%d}".formatted(dice.oneIn(2) ? "min" : "max", dice.below(5));
  }

  private String area() {
    int west = dice.below(SIDE / 2);
    int south = dice.below(SIDE / 2);
    int east = west + dice.between(1, SIDE);
    int north = south + dice.between(1, SIDE);
    return (dice.oneIn(2)
            ? "{'bbox':[%d,%d,%d,%d]}"
            : "{'type':'Polygon','coordinates':[[[%1$d,%2$d],[%3$d,%2$d],[%1$d,%4$d]]]}")
        .formatted(west, south, east, north);
  }

  private String place() {
    return "'lat':%d,'lon':%d".formatted(dice.below(SIDE), dice.below(SIDE));
  }

  private String word() {
    return "'" + dice.any(WORDS) + "'";
  }

  private String tag() {
    return dice.any(TAGS);
  }

  private String list(int most, Supplier<String> element) {
    return some(most, element).collect(joining(",", "[", "]"));
  }

  private Stream<String> some(int most, Supplier<String> element) {
    return Stream.generate(element).limit(dice.between(1, most));
  }

  private void maybe(List<String> members, int times, int outOf, Supplier<String> member) {
    if (dice.below(outOf) < times) {
      members.add(member.get());
    }
  }
}
