package org.nearwatch.importer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
          0 | 'attributes':{'a':['x',1]}           | 'attributes':{'a':[1.0,'x']}
          1 | 'attributes':{'a':['x',1]}           | 'attributes':{'a':['x']}
          1 | 'attributes':{'a':'x'}               | 'attributes':{'a':['x']}
          1 | 'version':'1.1'                      | 'version':'1.10'
          1 | 'zip':'1067'                         | 'zip':'01067'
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
          0 | area     | 72.5 80 61.25     | 72.50 80.00 61.25  |
          0 | area     | 72.50 80.00 61.25 | 72.5 80.0 61.25    |
          0 | Fläche   | 72,50 80,00       | 72,5 80            |
          0 | weight   | 1.250 0.500 2.000 | 1.25 0.5 2.0       | --decimal=point
          0 | weight   | 1.25 0.5 2        | 1.250 0.500 2.000  | --decimal=point
          0 | price    | 79.9 80           | 79.9000 80.0000    |
          1 | area     | 72.50 80.00       | 72.5 80.5          |
          1 | python   | 3.1 3.9 3.11      | 3.10 3.9 3.11      | --texts=Python
          1 | python   | 3.10              | 3.1                | --texts=python
          1 | area     | 1.10              | 1.1                | --texts=area
          0 | yta      | 1.10 2.20         | 1.1 2.2            | --numbers=yta
          0 | model    | 1.10              | 1.1                | --numbers=model
          0 | room     | 2.10              | 2.1                | --ignore-changes=room
          1 | distance | 120,000           | 120                | --decimal=point
          2 | Version  | 1.10 2.20         | 1.1 2.2            |
          1 | price    | 80.000 90         | 80 90              | --decimal=comma
          """)
  void anOptionOrItsNameSaysWhetherAColumnHasNumbers(
      int edits, String name, String monday, String tuesday, @Nullable String option)
      throws Exception {
    String[] options = Stream.ofNullable(option).toArray(String[]::new);
    assertThat(alerts(column(name, monday), column(name, tuesday), options)).hasSize(edits);
  }

  @ParameterizedTest
  @CsvSource({"km, 80.000, --numbers", "price, 80.000, --decimal"})
  void aMarkThatMayStandBetweenThousandsIsNotGuessed(String name, String cell, String option)
      throws Exception {
    assertThat(site.load(site.save(column(name, "80")))).isZero();
    assertThat(site.load(site.save(column(name, cell)))).isOne();
    assertThat(site.err.toString()).contains(option);
    assertThat(site.alerts).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"200, 200", "1048576, 120000"})
  void aRespellingThatNothingDecidesRefusesTheLoadHoweverManyRowsAreNew(int numbers, int added)
      throws Exception {
    String heading = "id,lat,lon,text,rating\n";
    assertThat(site.load(site.save(heading + rated(0, 60, numbers, false)))).isZero();
    Path tuesday =
        site.save(heading + rated(60, 60 + added, numbers, true) + rated(0, 60, numbers, true));

    assertThat(site.load(tuesday)).isOne();
    assertThat(site.err.toString())
        .contains("--numbers 'rating'", "--texts 'rating'", "nothing was sent");
    assertThat(site.alerts).isEmpty();

    assertThat(site.load(tuesday, "--numbers=rating")).isZero();
    assertThat(site.alerts.size()).isEqualTo(added);
    assertThat(site.load(tuesday, "--numbers=rating")).isZero();
    assertThat(site.alerts).isEmpty();
  }

  @Test
  void aRespellingBesideAnEditNeedsNoOption() throws Exception {
    assertThat(alerts(column("room", "2.10"), column("room", "2.1").replace("Flat", "Loft")))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"expires_at", "Title", "text", "price", "lat", "data", "veiws", "seller.views"})
  void aNameWhoseChangesCannotBeIgnoredIsRefused(String name) throws Exception {
    Path export =
        site.save(
            "{'id':'a','lat':1,'lon':2,'title':'Desk','price':1,'views':1,'seller':{'views':1},'expires_at':'2099-01-01T00:00Z'}");
    assertThat(site.load(export, "--column=attributes=price", "--ignore-changes=views," + name))
        .isOne();
    assertThat(site.err.toString())
        .contains("--ignore-changes takes only")
        .containsIgnoringCase(name);
    assertThat(site.posts).isEmpty();
  }

  @Test
  void anEmptyColumnAndAMemberOfDataCanBeIgnored() throws Exception {
    String row = "{'id':'a','lat':1,'lon':2,'text':'Desk','data':{'views':%d}}";
    assertThat(alerts(row.formatted(1), row.formatted(2), "--ignore-changes=views")).isEmpty();
    assertThat(alerts(column("views", "1"), column("views", ""), "--ignore-changes=views"))
        .isEmpty();
  }

  /** Only then does a gateway take it for a renewal. */
  @Test
  void aNewExpiryIsSentWithTheRestAsItWasSpelled() throws Exception {
    String table = "id,lat,lon,text,area,views,expires_at\na,1,2,Flat,%s,%d,%d-01-01T00:00:00Z\n";
    var _ =
        alerts(
            table.formatted("72.50", 1, 2098),
            table.formatted("72.5", 2, 2099),
            "--ignore-changes=views");
    assertThat(site.posts.toString()).contains("2099-01-01", "\"72.50\"", "\"views\":\"1\"");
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
