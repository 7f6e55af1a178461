package org.nearwatch.importer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.testkit.KnownBug;

/** Which differences between two exports are edits. An apostrophe stands for a double quote. */
class UnchangedListingsTest {
  private final StandInSite site;

  UnchangedListingsTest(@TempDir Path folder) {
    site = new StandInSite(folder);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          0 | 'attributes':{'price':80}            | 'attributes':{'price':80.0}
          0 | 'attributes':{'price':79.9}          | 'attributes':{'price':79.900000000000006}
          0 | 'url':'a','seller':{'x':1,'y':[2]}   | 'seller':{'y':[2.0],'x':1},'url':'a'
          0 | 'url':'a'                            | 'url':'a','image':null
          0 | 'keywords':['red','oak']             | 'keywords':['oak','red']
          0 | 'expires_at':'2099-01-31T18:00:00Z'  | 'expires_at':'2099-01-31 19:00:00.000+01'
          0 | 'description':'Oak\\nCafé'           | 'description':'Oak\\r\\nCafe\\u0301 '
          0 | 'rooms':'3','pool':'True'            | 'rooms':'3.0','pool':'TRUE'
          0 | 'price':'79.90'                      | 'price':'79.9'
          1 | 'attributes':{'price':80}            | 'attributes':{'price':80.01}
          1 | 'attributes':{'price':80}            | 'attributes':{'price':'80'}
          1 | 'attributes':{'n':9007199254740992}  | 'attributes':{'n':9007199254740993}
          0 | 'made':'2026-12-01 12:00:00+01'      | 'made':'2026-12-01 11:00:00+00'
          0 | 'specs':'{\\'w\\':1,\\'h\\':2}'      | 'specs':'{\\'h\\':2,\\'w\\':1}'
          0 | 'attributes':{'zip':'10115','a':'ë'} | 'attributes':{'zip':'10115.0','a':'e\\u0308'}
          1 | 'attributes':{'zip':'10115.0'}       | 'attributes':{'zip':'10115'}
          1 | 'attributes':{'engine':'2'}          | 'attributes':{'engine':'2.0'}
          1 | 'version':'1.1'                      | 'version':'1.10'
          1 | 'zip':'1067'                         | 'zip':'01067'
          1 | 'km':'80'                            | 'km':'80.000'
          1 | 'images':['a','b']                   | 'images':['b','a']
          1 | 'url':'a','phone':'1'                | 'url':'a'
          1 | 'keywords':['red']                   | 'keywords':['red','oak']
          1 | 'expires_at':'2099-01-31T18:00:00Z'  | 'expires_at':null
          1 | 'expires_at':'2099-01-31T18:00:00Z'  | 'expires_at':'2099-01-31T18:00:00+01'
          """)
  void onlyAnotherMeaningIsAnEdit(int edits, String monday, String tuesday) throws Exception {
    String row = "{'id':'a','lat':1,'lon':2,'title':'Desk',%s}";
    assertThat(alerts(row.formatted(monday), row.formatted(tuesday))).hasSize(edits);
  }

  @Test
  void anAreaThatDropsItsLastZeroIsNoEdit() throws Exception {
    String table = "id,lat,lon,text,area\na,1,2,Flat,%s\n";
    assertThat(alerts(table.formatted("72.50"), table.formatted("72.5")))
        .as("the alerts for an area")
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0 | area    | 72.5 80 61.25     | 72.50 80.00 61.25
          0 | area    | 72.50 80.00 61.25 | 72.5 80.0 61.25
          0 | Fläche  | 72,50 80,00       | 72,5 80
          0 | weight  | 1.250 0.500 2.000 | 1.25 0.5 2.0
          0 | weight  | 1.25 0.5 2        | 1.250 0.500 2.000
          0 | price   | 79.9 80           | 79.9000 80.0000
          1 | area    | 72.50 80.00       | 72.5 80.5
          1 | python  | 3.1 3.9 3.11      | 3.10 3.9 3.11
          1 | python  | 3.10 3.10 3.9     | 3.1 3.10 3.9
          3 | room    | 2.10 3.10 4.20    | 2.1 3.1 4.2
          1 | room    | 2.1 2.11 2.12     | 2.10 2.11 2.12
          6 | room    | 2.10 2.10 2.10 2.10 2.10 2.10 | 2.1 2.1 2.1 2.1 2.1 2.1
          0 | yta     | 1.10 2.20 3.30 4.40 5.50 6.60 | 1.1 2.2 3.3 4.4 5.5 6.6
          1 | distance | 120,000          | 120
          2 | Version | 1.10 2.20         | 1.1 2.2
          1 | km      | 80 120.000        | 80.000 120.000
          1 | price   | 80.000 90         | 80 90
          """)
  void aProgramRespellsAWholeColumnAndAnEditOneCell(
      int edits, String name, String monday, String tuesday) throws Exception {
    assertThat(alerts(column(name, monday), column(name, tuesday))).hasSize(edits);
  }

  @Test
  void anEditIsOneThoughTheFileHasNoOtherRow() throws Exception {
    assertThat(alerts(column("python", "3.10"), column("python", "3.1")))
        .as("the alerts for an edit")
        .hasSize(1);
  }

  /** The new rows have the old ones' numbers, or far more of their own. */
  @ParameterizedTest
  @CsvSource({"200, 200", "100000, 5000"})
  void newRowsDoNotHideThatOldOnesAreRespelled(int numbers, int added) throws Exception {
    String heading = "id,lat,lon,text,rating\n";
    String monday = heading + rated(0, 200, numbers, false);
    String tuesday =
        heading + rated(200, 200 + added, numbers, true) + rated(0, 200, numbers, true);
    assertThat(alerts(monday, tuesday)).hasSize(added);
  }

  @Test
  @KnownBug(
      value = "a large file is only sampled, and the sample can lack its few old rows",
      failsWith = "[alerts]")
  void norDoTheyInALargeFile() throws Exception {
    String heading = "id,lat,lon,text,rating\n";
    int added = 120_000;
    String tuesday = heading + rated(60, 60 + added, 1 << 20, true) + rated(0, 60, 1 << 20, true);

    assertThat(alerts(heading + rated(0, 60, 1 << 20, false), tuesday).size())
        .as("alerts")
        .isEqualTo(added);
  }

  @Test
  @KnownBug(
      value = "rows that were stored in the new way count against a column's having been respelled",
      failsWith = "[alerts]")
  void norDoTheyOnceTheyAreLive() throws Exception {
    String heading = "id,lat,lon,text,rating\n";
    String tuesday = heading + rated(200, 400, 200, true) + rated(0, 200, 200, true);
    assertThat(alerts(heading + rated(0, 200, 200, false), tuesday)).hasSize(200);

    assertThat(site.load(site.save(tuesday))).isZero();

    assertThat(site.alerts.size()).as("alerts").isEqualTo(200);
  }

  private static String rated(int from, int to, int numbers, boolean dropsZeroes) {
    var rows = new StringBuilder();
    for (int n = from; n < to; n++) {
      var rating = BigDecimal.valueOf(100 + n % numbers, 2);
      rows.append(
          "n%d,1,2,Flat,%s\n"
              .formatted(n, (dropsZeroes ? rating.stripTrailingZeros() : rating).toPlainString()));
    }
    return rows.toString();
  }

  private static String column(String heading, String cells) {
    String[] each = cells.split(" ", -1);
    return IntStream.range(0, each.length)
        .mapToObj(n -> "n%d;1;2;Flat;%s\n".formatted(n, each[n]))
        .collect(joining("", "id;lat;lon;text;" + heading + "\n", ""));
  }

  @Test
  void aMoveIsAnEdit() throws Exception {
    String table = "id,lat,lon,text\na,%s,2,Desk\n";
    assertThat(alerts(table.formatted("1.5"), table.formatted("1.5000001"))).hasSize(1);
  }

  @Test
  void aDataFramesRowNumbersAreNoEdit() throws Exception {
    assertThat(alerts(numbered("", 1), numbered("", 0))).isEmpty();
    assertThat(alerts(numbered("Unnamed: 0", 1), numbered("Unnamed: 0", 0))).isEmpty();
  }

  @Test
  void aColumnThatAloneEditsMostPostsIsNamedWithTheOptionThatIgnoresIt() throws Exception {
    assertThat(alerts(numbered("Views", 0), numbered("Views", 1))).hasSize(10);
    assertThat(site.err.toString()).contains("add --ignore-changes 'Views'");
    assertThat(alerts(numbered("Views", 1), numbered("Views", 2), "--ignore-changes=views"))
        .isEmpty();
  }

  private static String numbered(String heading, int first) {
    return IntStream.range(0, 10)
        .mapToObj(n -> "%d,n%d,1,2,Desk\n".formatted(first + n, n))
        .collect(joining("", heading + ",id,lat,lon,text\n", ""));
  }

  private List<String> alerts(String monday, String tuesday, String... options) throws Exception {
    assertThat(site.load(site.save(monday), options)).isZero();
    assertThat(site.load(site.save(tuesday), options)).isZero();
    return site.alerts;
  }
}
