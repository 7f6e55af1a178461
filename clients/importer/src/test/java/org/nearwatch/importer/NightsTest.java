package org.nearwatch.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Weeks of a site whose exports and loads fail in any way, and whose operator does as the manual
 * says.
 */
class NightsTest {
  private static final int NIGHTS = 20;

  /** Each listing's price, oldest first. */
  private final Map<String, Integer> forSale = new LinkedHashMap<>();

  private int listed;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("nights.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLivePostsEqualTheLastGoodExport(long seed, @TempDir Path folder) throws Exception {
    passNights(seed, folder, /* hasRestores= */ false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLedgerAlsoMendsRestoresOfAnyNightsBackup(long seed, @TempDir Path folder) throws Exception {
    passNights(seed, folder, /* hasRestores= */ true);
  }

  private void passNights(long seed, Path folder, boolean hasRestores) throws Exception {
    List<Map<String, ObjectNode>> backups = new ArrayList<>();
    var random = new SplittableRandom(seed);
    var site = new StandInSite(folder);
    Path ledger = Files.createDirectory(folder.resolve("ledger"));
    boolean isTable = random.nextBoolean();
    list(40, random);
    for (int night = 0; night <= NIGHTS; night++) {
      backups.add(Map.copyOf(site.posts));
      if (hasRestores && random.nextInt(4) == 0) {
        site.restore(backups.get(random.nextInt(backups.size())));
      }
      trade(random);
      boolean mayFail = night > 0 && night < NIGHTS;
      boolean isDamaged = mayFail && random.nextInt(3) == 0;
      boolean isDown = mayFail && random.nextInt(3) == 0;
      boolean hasBadRow = mayFail && random.nextInt(3) == 0;
      String whole = export(isTable, hasBadRow, random);
      Path export = site.save(isDamaged ? damaged(whole, random) : whole);
      List<String> options = new ArrayList<>(List.of("--ledger=" + ledger));
      options.add("--column=attributes=price");
      Map<String, Integer> before = pricesOn(site);
      // Half of the outages begin about when the withdrawals do.
      site.writesLeft =
          isDown
              ? random.nextInt(random.nextBoolean() ? 0 : forSale.size(), forSale.size() + 3)
              : Long.MAX_VALUE;

      int status = site.load(export, options.toArray(String[]::new));
      if (!isDamaged && site.err.toString().contains("add --max-withdrawals")) {
        // The sales of several nights have added up.
        options.add(site.err.toString().replaceAll("(?s).*(--max-withdrawals) (\\d+).*", "$1=$2"));
        status = site.load(export, options.toArray(String[]::new));
      }

      String said = "seed %d, night %d: %s".formatted(seed, night, site.err);
      Map<String, Integer> after = pricesOn(site);
      assertThat(site.alerts)
          .as(said)
          .allMatch(id -> !Objects.equals(forSale.get(id), before.get(id)));
      assertThat(before.keySet())
          .as(said)
          .allMatch(id -> after.containsKey(id) || !forSale.containsKey(id));
      if (isDamaged) {
        assertThat(status).as(said).isOne();
        assertThat(after).as(said).isEqualTo(before);
      } else if (!isDown || status == 0) {
        assertThat(status).as(said).isEqualTo(hasBadRow ? 1 : 0);
        assertThat(after).as(said).isEqualTo(forSale);
        assertThat(ledger.toFile().list()).as(said).hasSize(1);
      }
    }
  }

  private void list(int count, SplittableRandom random) {
    for (int i = 0; i < count; i++) {
      forSale.put("0" + (1000 + listed++), random.nextInt(1, 1000));
    }
  }

  private void trade(SplittableRandom random) {
    for (int i = random.nextInt(8); i > 0; i--) {
      // The newest sell best, and a load that failed may be the only one that has put them.
      int age = random.nextInt(random.nextBoolean() ? 4 : listed);
      String id = "0" + (1000 + listed - 1 - age);
      if (random.nextInt(3) == 0) {
        forSale.put(id, random.nextInt(1, 1000));
      } else {
        forSale.remove(id);
      }
    }
    list(random.nextInt(5), random);
  }

  /** In a form that proves that it is whole, and in a spelling of its own each night. */
  private String export(boolean isTable, boolean hasBadRow, SplittableRandom random) {
    String form =
        isTable ? "%s,1,2,car,%d%s" : "{'id':'%s','lat':1,'lon':2,'text':'car','price':%d%s}";
    String cents = random.nextBoolean() ? "" : ".0";
    List<String> rows = new ArrayList<>();
    if (hasBadRow) {
      rows.add(isTable ? "nowhere,,,car,1" : "{'id':'nowhere','location':'Ulm','text':'car'}");
    }
    forSale.forEach((id, price) -> rows.add(form.formatted(id, price, cents)));
    return isTable
        ? "id,lat,lon,text,price\n" + String.join("\n", rows) + "\nTotal: " + rows.size()
        : "[" + String.join(",\n", rows) + "]";
  }

  private static String damaged(String whole, SplittableRandom random) {
    return switch (random.nextInt(7)) {
      case 0 -> whole.substring(0, random.nextInt(whole.length()));
      case 1 -> whole.substring(0, whole.length() - random.nextInt(1, 50));
      case 2 -> whole.substring(0, random.nextInt(30));
      case 3 -> "{'id':'unauthorized','message':'The token has expired.'}";
      case 4 -> "<html><body>502 Bad Gateway</body></html>";
      case 5 -> whole.replaceAll("\\b0(1\\d{3})", "$1");
      default -> whole.replaceFirst("\\b01\\d{3}", random.nextBoolean() ? "" : "#N/A");
    };
  }

  private static Map<String, Integer> pricesOn(StandInSite site) {
    Map<String, Integer> prices = new TreeMap<>();
    site.posts.forEach(
        (id, post) ->
            prices.put(id, (int) Double.parseDouble(post.at("/attributes/price").toString())));
    return prices;
  }
}
