package org.nearwatch.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells the areas 72.50 and 72.5, which are the same, from the versions 1.10 and 1.1. A program
 * respells a whole column, while an edit leaves the other cells as they were. A file may have only
 * edited rows, so its style alone proves nothing: the column must be named as a measure, or the
 * live posts must show many of its numbers respelled. See journal/bug-last-zero-alerts.md.
 */
final class DecimalColumns {
  private static final Pattern NUMBER =
      Pattern.compile("-?(?:0|[1-9]\\d{0,14})(?:[.,](\\d{1,30}))?");
  private static final Pattern THOUSANDS = Pattern.compile("-?[1-9]\\d{0,2}[.,]\\d{3}");

  /** A data frame writes a whole column so, once one of its cells is empty or has decimals. */
  private static final Pattern WHOLE = Pattern.compile("-?\\d+(?:[.,]00?)?");

  private static final Pattern CODE =
      Pattern.compile(
          "(?i).*(?:version|firmware|release|revision).*"
              + "|(?:.*[ _.-])?(?:ver|rev|os|build|model|code|sku|id|no|nr|chapter|section)");

  private static final Pattern MEASURE =
      Pattern.compile(
          "(?iu)(?:.*[ _.-])?(?:area|weight|length|width|height|depth|distance|sqm|m2|kg|cm"
              + "|\\p{L}*(?:fläche|gewicht))(?:[ _.-].*)?");

  /** Different numbers of one column's live rows. A tenth of all numbers end in a zero. */
  private static final int SAMPLES = 256;

  /** So that the samples come from all over the file, whose first rows may all be new. */
  private static final Comparator<String> SHUFFLED =
      Comparator.<String>comparingInt(each -> HashCommon.murmurHash3(each.hashCode()))
          .thenComparing(each -> each);

  /** Nobody knows yet which rows are live, so up to this many cells are all kept. */
  private static final int ALL_CELLS = 50_000;

  private static final int MOST_CELLS = 3 * ALL_CELLS;

  /** Objects may each have members of their own, but memory is bounded. */
  private static final int MOST_COLUMNS = 10_000;

  private static final int UNEVEN = -1;

  /**
   * How all of a column's numbers are written.
   *
   * @param hasLastZero one has a needless zero that no data frame would write
   */
  private record Style(int places, boolean hasLastZero, boolean mayBeThousands) {
    static Style of(Matcher number) {
      String decimals = number.group(1) == null ? "" : number.group(1);
      return new Style(
          decimals.length(),
          decimals.length() > 1 && decimals.endsWith("0"),
          THOUSANDS.matcher(number.group()).matches());
    }

    Style and(Style other) {
      return new Style(
          places == other.places ? places : UNEVEN,
          hasLastZero || other.hasLastZero,
          mayBeThousands && other.mayBeThousands);
    }

    /** It drops all last zeroes, or gives every number as many places. */
    boolean isOfAProgram() {
      return !hasLastZero || (places != UNEVEN && !mayBeThousands);
    }
  }

  private final Map<String, Style> styles = new HashMap<>();

  /** For each column, some of its different numbers, each with the ids of rows that have it. */
  private final Map<String, TreeMap<String, List<String>>> samples = new HashMap<>();

  private final Map<String, Boolean> respelled = new HashMap<>();

  /** The posts that this load has changed, which no longer show how they were spelled. */
  private final Set<String> changed = new HashSet<>();

  private final LivePosts live;
  private int sampled;

  DecimalColumns(LivePosts live) {
    this.live = live;
  }

  /** Takes note of a row of today's export. */
  void see(String id, ObjectNode row) {
    forEachNumber(
        row,
        (name, number) -> {
          if (styles.size() < MOST_COLUMNS || styles.containsKey(name)) {
            styles.merge(name, Style.of(number), Style::and);
            sample(samples.computeIfAbsent(name, _ -> new TreeMap<>(SHUFFLED)), number.group(), id);
          }
        });
  }

  private void sample(NavigableMap<String, List<String>> column, String number, String id) {
    List<String> ids = column.computeIfAbsent(number, _ -> new ArrayList<>(1));
    ids.add(id);
    if (++sampled <= ALL_CELLS) {
      return;
    } else if (ids.size() > 2) {
      // The first stays, and the others drift towards the file's end.
      Collections.swap(ids, 1 + Math.floorMod(id.hashCode(), ids.size() - 1), ids.size() - 1);
      ids.removeLast();
      sampled--;
    } else if (column.size() > SAMPLES || sampled > MOST_CELLS) {
      sampled -= column.pollLastEntry().getValue().size();
    }
  }

  private static void forEachNumber(ObjectNode row, BiConsumer<String, Matcher> visitor) {
    if (row.has("data")) {
      try {
        forEachNumber("data", Difference.treeOf(row).path("data"), visitor);
      } catch (IllegalArgumentException _) {
        // The row is rejected when it is sent.
      }
    }
  }

  private static void forEachNumber(
      String name, JsonNode value, BiConsumer<String, Matcher> visitor) {
    if (value.isObject()) {
      value.forEachEntry((member, each) -> forEachNumber(member, each, visitor));
    } else if (value.isArray()) {
      value.forEach(each -> forEachNumber(name, each, visitor));
    } else if (value.isTextual()) {
      Matcher number = NUMBER.matcher(value.textValue().strip());
      if (number.matches()) {
        visitor.accept(name, number);
      }
    }
  }

  /** Takes note of a row that is put as it is written today. */
  void change(String id) {
    if (!samples.isEmpty() && changed.size() < MOST_CELLS) {
      changed.add(id);
    }
  }

  /** Whether two texts of this column are one number. */
  boolean areSame(String name, String now, String before) {
    if (!NUMBER.matcher(now).matches()
        || !NUMBER.matcher(before).matches()
        || valueOf(now).compareTo(valueOf(before)) != 0) {
      return false;
    } else if (WHOLE.matcher(now).matches() && WHOLE.matcher(before).matches()) {
      return true;
    }
    boolean mayBeThousands = THOUSANDS.matcher(now).matches();
    if (THOUSANDS.matcher(before).matches()) {
      // 1,500 for 1.500, or 80 for 80.000, may well mend a slip.
      if (mayBeThousands || AttributeColumns.isPrice(name)) {
        return false;
      }
    } else if (!mayBeThousands && AttributeColumns.isPrice(name)) {
      return true;
    }
    boolean mayLoseThousands = THOUSANDS.matcher(before).matches() && valueOf(now).scale() == 0;
    Style style = styles.get(name);
    return style != null
        && style.isOfAProgram()
        && !CODE.matcher(name).matches()
        && (AttributeColumns.isPrice(name)
            || (MEASURE.matcher(name).matches() && !mayLoseThousands)
            || respelled.computeIfAbsent(name, this::hasManyRespelled));
  }

  /** It is asked before the first row is put that depends on it. */
  private boolean hasManyRespelled(String name) {
    Queue<Rows> open = new ArrayDeque<>();
    samples
        .getOrDefault(name, new TreeMap<>())
        .forEach(
            (number, ids) ->
                open.add(
                    new Rows(number, ids.stream().filter(id -> !changed.contains(id)).iterator())));
    open.removeIf(rows -> !rows.ids().hasNext());
    int respellings = 0;
    for (int judged = 0; judged < SAMPLES && !open.isEmpty() && respellings <= LoadPlan.FEW; ) {
      for (var answer : readSome(open, SAMPLES - judged)) {
        Rows rows = answer.getKey();
        var post = answer.getValue().join();
        if (post.isPresent()) {
          judged++;
          respellings += respells(post.get().fields(), name, rows.number()) ? 1 : 0;
        } else if (rows.ids().hasNext()) {
          open.add(rows);
        }
      }
    }
    return respellings > LoadPlan.FEW;
  }

  /** Those with one number that are yet to be read. */
  private record Rows(String number, Iterator<String> ids) {}

  private List<Map.Entry<Rows, CompletableFuture<Optional<Destination.Live>>>> readSome(
      Queue<Rows> open, int most) {
    List<Map.Entry<Rows, CompletableFuture<Optional<Destination.Live>>>> answers =
        new ArrayList<>();
    try {
      while (answers.size() < most && !open.isEmpty()) {
        Rows rows = open.remove();
        answers.add(Map.entry(rows, live.lookUp(rows.ids().next())));
      }
    } catch (InterruptedException e) {
      throw new CompletionException(e);
    }
    return answers;
  }

  private static boolean respells(ObjectNode post, String column, String now) {
    Set<String> spellings = new HashSet<>();
    forEachNumber(
        post,
        (name, number) -> {
          if (name.equals(column) && valueOf(number.group()).compareTo(valueOf(now)) == 0) {
            spellings.add(number.group());
          }
        });
    return !spellings.isEmpty() && !spellings.contains(now);
  }

  private static BigDecimal valueOf(String number) {
    return new BigDecimal(number.replace(',', '.'));
  }
}
