package org.nearwatch.words;

import static java.util.stream.Collectors.joining;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What {@code docs/reference/words.md} says, for scripts with spaces, done the slow way: every
 * reading of the whole post is compared with every reading of the keyword. It has no caps, and uses
 * nothing of the package that it checks. A reading is words between spaces, and no keyword begins
 * at a word that starts with "!", or ends at one that ends with "^".
 */
final class PlainWords {
  private static final String RUN = "(?:[\\p{L}\\d]|(?<=\\d)[.,](?=\\d))++";
  private static final Pattern WORD =
      Pattern.compile(
          "(?<!')[a-z](?:&(?=[a-z])%1$s|\\+\\+++|[+#](?![a-z]))|%1$s(?:(?<=[a-z])&[a-z](?![\\p{L}\\d]))?"
              .formatted(RUN));
  private static final String SIGNS = "(?:\\+\\+++|[+#](?![a-z]))";
  private static final Pattern PIECE = Pattern.compile("[\\d.,]++|[^\\d.,]++");
  private static final String DECIMAL = "(?:(?:\\d+|\\d{1,3}(?:\\.\\d{3})+),\\d\\d?|0,\\d+)";
  private static final String THOUSANDS =
      "(?:\\d{1,3}(?:,\\d{3})+|\\d\\d?(?:,\\d\\d)+,\\d{3})(?:\\.\\d+)?";
  private static final String METRIC = "(?:mm|cm|m)";
  private static final String LENGTH = "(?:mm|cm|m|inch|ft|zoll)";

  private PlainWords() {}

  static boolean finds(String keyword, String text) {
    Set<String> wanted = new HashSet<>();
    for (String one : withInitials(fold(spellSigns(keyword)))) {
      readings(one)
          .forEach(reading -> wanted.addAll(spellings(reading.replaceAll("[!^]", ""), one)));
    }
    Set<String> texts = withInitials(fold(spellSigns(text)));
    texts.add(fold(text));
    return texts.stream()
        .flatMap(one -> Stream.concat(Stream.of(asTyped(one)), readings(one).stream()))
        .anyMatch(reading -> wanted.stream().anyMatch(words -> holds(reading, words)));
  }

  private static String asTyped(String text) {
    return WORD.matcher(text).results().map(word -> word.group()).collect(joining(" ", " ", " "));
  }

  private static boolean holds(String reading, String words) {
    String all = reading.replaceAll("[!^]", " ").replaceAll(" +", " ");
    int more = words.strip().split(" ").length - 1;
    String[] marked = reading.strip().split(" ", -1);
    for (int at = 0, word = 0; word < marked.length; at = all.indexOf(' ', at + 1), word++) {
      if (!marked[word].startsWith("!")
          && all.startsWith(words, at)
          && !marked[word + more].endsWith("^")) {
        return true;
      }
    }
    return false;
  }

  private static String spellSigns(String text) {
    String apart = text.replaceAll("(?<=\\d)(?=[²³₂])|(?<=[²³₂])(?=\\d)", " ");
    return Normalizer.normalize(apart.replaceAll("[¼½¾㎡]", " $0 "), Normalizer.Form.NFKC);
  }

  private static String fold(String text) {
    String letters = text.replaceAll("[\\p{No}\\p{So}]", " ").replace('’', '\'');
    String plain =
        Normalizer.normalize(letters, Normalizer.Form.NFKD).replaceAll("(?<=[A-Za-z])\\p{M}+", "");
    return Normalizer.normalize(plain, Normalizer.Form.NFC)
        .toLowerCase(Locale.ROOT)
        .replace("ß", "ss");
  }

  private static Set<String> withInitials(String text) {
    String initials = "(?<![\\p{L}\\d&])([a-z][a-z]?) *& *([a-z][a-z]?)(?![\\p{L}\\d&])";
    return new HashSet<>(List.of(text, text.replaceAll(initials, "$1&$2")));
  }

  /**
   * Each gap that may be closed is open in some readings, and closed in the others. A closed hyphen
   * stays until sizes and commas have been judged, as "~" if a number comes before it in its chain.
   */
  private static Set<String> readings(String text) {
    Set<String> readings = Set.of("");
    int end = 0;
    boolean chainHasNumber = false;
    for (Matcher word = WORD.matcher(text); word.find(); end = word.end()) {
      String before = text.substring(0, end);
      String gap = text.substring(end, word.start());
      String after = text.substring(word.start());
      List<String> ways = new ArrayList<>(List.of(" " + word.group()));
      if (isHyphen(before, gap, after)) {
        ways.add((chainHasNumber ? "~" : "-") + word.group());
      } else if (isModelGap(before, gap, after)) {
        ways.add((isTimes(before, gap, after) ? "*" : "_") + word.group());
      } else {
        chainHasNumber = false;
      }
      chainHasNumber |= word.group().matches(".*\\d.*");
      readings = extend(readings, ways);
    }
    Set<String> parted = new HashSet<>();
    for (String reading : readings) {
      parted(reading).forEach(one -> parted.add(one.replace("-", "").replace("~", "")));
    }
    return parted;
  }

  private static boolean isHyphen(String before, String gap, String after) {
    boolean isApostrophe = gap.equals("'") && !after.matches("(?:d|ll|re)(?![\\p{L}\\d]).*");
    return (gap.equals("-") || isApostrophe)
        && before.matches(".*\\p{L}")
        && after.matches("\\p{L}.*");
  }

  private static boolean isModelGap(String before, String gap, String after) {
    return before.matches("(?:.*[^\\p{L}\\d])?(?<![\\p{L}\\d]'|[a-z]&)[a-z]")
        && after.matches("\\d.*")
        && (gap.equals("-") || (gap.equals(" ") && !before.matches(".*(?:[aeiouy]|\\d.x)")));
  }

  private static boolean isTimes(String before, String gap, String after) {
    return List.of(" ?" + METRIC, "(?: ?(?:inch|ft|zoll)|\")", "[whlbt]").stream()
        .anyMatch(
            unit ->
                gap.equals(" ")
                    && before.matches(".*\\d" + unit + "\\.? *x")
                    && after.matches("\\d[\\d.,]*+" + unit + "(?!\\p{L}).*"));
  }

  /** Letters apart from numbers, in each way that the words allow. */
  private static Set<String> parted(String reading) {
    Set<String> readings = Set.of(" ");
    for (Matcher word = Pattern.compile("[^ ]++").matcher(reading); word.find(); ) {
      boolean isTimes = word.group().startsWith("x*");
      boolean hadGap = word.group().matches(".*[*_].*");
      Matcher piece = PIECE.matcher(word.group().replaceAll("[*_]", ""));
      List<String> pieces = piece.results().map(found -> found.group()).toList();
      for (int i = 0; i < pieces.size(); i++) {
        String next = i + 1 < pieces.size() ? pieces.get(i + 1) : "";
        if (pieces.get(i).matches("\\d.*") || next.isEmpty()) {
          String hold = hold(pieces.get(i), String.join("", pieces.subList(i + 1, pieces.size())));
          readings = extend(readings, List.of(number(pieces.get(i), next, false) + hold + " "));
          continue;
        }
        String letters = pieces.get(i++);
        String rest = String.join("", pieces.subList(i + 1, pieces.size()));
        String after = rest.isEmpty() ? reading.substring(word.end()).strip() : rest;
        String before = hadGap ? "" : reading.substring(0, word.start());
        var both = new LettersAndNumber(letters, next, rest, after);
        List<String> ways =
            i > 1 && !letters.contains("~") ? both.inside() : both.first(before, isTimes);
        String hold = hold(next, rest);
        readings = extend(readings, ways.stream().map(way -> way.strip() + hold + " ").toList());
      }
    }
    return readings;
  }

  /** A letter that ends a word and is no unit stays on a whole number. */
  private static String hold(String number, String rest) {
    return (number + " " + rest).matches("(?:\\d+ [a-z&&[^ghklmvwx]]|[345] g|3 gs)(?:[-~].*)?")
        ? "^"
        : "";
  }

  /** After them come the {@code rest} of their word, or if there is none, the words after it. */
  private record LettersAndNumber(String letters, String digits, String rest, String after) {
    private boolean isDecimal() {
      return digits.matches(DECIMAL) && number(digits, rest, false).equals(digits);
    }

    private boolean isIn(String units) {
      return isDecimal() && after.matches(units + "(?![\\p{L}&+#]).*");
    }

    private String model() {
      return letters + (letters.matches("[a-z]") ? "" : " ") + number(digits, rest, true) + " ";
    }

    private String apart() {
      return letters + " " + number(digits, rest, false) + " ";
    }

    List<String> inside() {
      boolean hasDecimals = isIn(METRIC) || (isDecimal() && digits.matches("\\d,.*"));
      boolean isModel = letters.matches(digits.matches("\\d+,.*") ? "[a-z]?[a-wyz]" : "[a-wyz]");
      return isModel && !hasDecimals ? List.of(apart(), model()) : List.of(apart());
    }

    List<String> first(String before, boolean isTimes) {
      boolean isOneLetter = letters.matches("(?:.*[-~])?[a-z]");
      boolean isLength = isOneLetter && isIn(LENGTH);
      String model = model();
      if ((isOneLetter && isIn(METRIC)) || (isTimes && isDecimal())) {
        model = model.replaceAll(" (?=.)", " !");
      }
      List<String> ways = new ArrayList<>(List.of(isTimes ? "!" + model : model));
      if (isLength || letters.matches(".*~[^-]*")) {
        ways.add(apart());
      }
      boolean isAfterSize = before.matches(".*\\d(?: ?" + LENGTH + "|[whlbt])? ");
      if (!isLength && letters.equals("x") && isAfterSize) {
        ways.add("!" + apart().replaceFirst(" ", " !"));
      }
      return ways;
    }
  }

  /** A comma that marks neither thousands nor decimals separates numbers. */
  private static String number(String number, String unit, boolean isModel) {
    boolean isMemory =
        (number + unit).matches("[1-9].*,(?:(?:128|256|512)(?:[^\\d.,].*)?|(?:16|32|64)gb.*)");
    boolean isOne = number.matches(THOUSANDS) || (!isModel && number.matches(DECIMAL));
    return isOne && !isMemory ? number : number.replace(',', ' ');
  }

  /** A keyword's letter between numbers is on or off the second, and a number has either mark. */
  private static Set<String> spellings(String reading, String keyword) {
    List<String> words =
        List.of(reading.replaceAll("(?<=\\d [a-wyz])(?=\\d)", " ").strip().split(" "));
    Set<String> spellings = Set.of("");
    for (int i = 0; i < words.size(); i++) {
      String word = words.get(i);
      List<String> ways = new ArrayList<>(List.of(" " + word));
      if (word.matches(".*\\p{L}[a-z][+#]*")) {
        ways.add(" " + word.replaceAll("[+#]+$", ""));
        Pattern.compile(Pattern.quote(word) + "(?<![+#])" + SIGNS)
            .matcher(keyword)
            .results()
            .forEach(signed -> ways.add(" " + signed.group()));
      } else if (word.matches("\\d.*")) {
        String other = word.replace('.', ';').replace(',', '.').replace(';', ',');
        if (number(other, "", false).equals(other)) {
          ways.add(" " + other);
        }
        if (i > 1 && words.get(i - 1).matches("[a-wyz]") && words.get(i - 2).matches(".*\\d")) {
          ways.add(word);
        }
      }
      spellings = extend(spellings, ways);
    }
    return extend(spellings, List.of(" "));
  }

  private static Set<String> extend(Set<String> starts, List<String> ways) {
    Set<String> longer = new HashSet<>();
    starts.forEach(start -> ways.forEach(way -> longer.add(start + way)));
    return longer;
  }
}
