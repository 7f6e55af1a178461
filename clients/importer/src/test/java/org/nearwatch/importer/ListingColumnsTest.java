package org.nearwatch.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nearwatch.importer.WriteKind.POST;
import static org.nearwatch.importer.WriteKind.SUBSCRIBE;

import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The columns that give attributes, expiries and filters. */
class ListingColumnsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          80                 |                 | {'value':80}
          -0.125             |                 | {'value':-0.125}
          79,90 €            |                 | {'value':79.90}
          $1,299.00          |                 | {'value':1299.00}
          1.299,00           |                 | {'value':1299.00}
          1 299              |                 | {'value':1299}
          1.250.000          |                 | {'value':1250000}
          1e+05              |                 | {'value':1E+5}
          1.299              |                 | could be 1.299 or 1299, got "1.299"; add --decimal
          1.299              | --decimal=comma | {'value':1299}
          1.299              | --decimal=point | {'value':1.299}
          TRUE               |                 | {'value':true}
          01067              |                 | {'value':'01067'}
          123456789012345678 |                 | {'value':'123456789012345678'}
          64GB               |                 | {'value':'64GB'}
          `#REF!`            |                 | an error of the program
          TOP10              |                 | {'value':'TOP10'}
          99 ¢               |                 | {'value':'99 ¢'}
          79.90 USD          |                 | name it as value:number, or as value:text
          [red, blue]        |                 | {'value':['red','blue']}
          {38,40}            |                 | {'value':[38,40]}
          ['38', 'XL']       |                 | {'value':['38','XL']}
          {true,01067}       |                 | {'value':['true','01067']}
          """)
  void aTablesCellGetsTheTypeThatItShows(String cell, @Nullable String option, String expected)
      throws Exception {
    assertThat(post("Value", cell, "attributes=value", option)).contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          79.90 USD    | 79.90
          EUR 1.299,00 | 1299.00
          R$ 80,50     | 80.50
          US $80       | 80
          Fr. 1’200.–  | 1200
          80,- €       | 80
          1 299 kr     | 1299
          ₹12,50,000   | 1250000
          5000円       | 5000
          .5           | 0.5
          0080         | 80
          """)
  void aPriceThatWouldBeATextNeedsItsType(String cell, String number) throws Exception {
    assertThat(post("price", cell, "attributes=price")).contains("name it as price:number");
    assertThat(post("price", cell, "attributes=price:number")).endsWith(":" + number + "}}");
    assertThat(post("price", cell, "attributes=price:text")).endsWith(":'" + cell + "'}}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'price':'79.90'                   | price               | name it as price:number
          'price':'80'                      | price               | name it as price:number
          'price':'79.90'                   | price:number        | {'price':79.90}
          'price':'80 to 90'                | price:number        | must be one amount
          'price':'250 K€'                  | price:number        | must be one amount
          'price':'5 M$'                    | price:number        | must be one amount
          'price':'99¢'                     | price:number        | must be one amount
          'price':'on request'              | price:number        | 'attributes':{}
          'fee':{'amount':5,'currency':'€'} | fee                 | name it as fee.amount
          'fee':{'amount':'5'}              | fee.amount:number   | {'fee.amount':5}
          'fee':{'amount':5}                | fee:members         | 'attributes':{'amount':5}
          'a':{'gb':1},'b':{'gb':2}         | a,b                 | gb is given twice
          'tags':['red']                    | tags                | {'tags':['red']}
          'tags':['red',null,2.50]          | tags                | {'tags':['red',2.50]}
          'tags':[['red']]                  | tags                | each of tags must be one plain value
          'tags':[]                         | tags                | 'attributes':{}
          'tags':'{\\'a b\\',c}'            | tags                | {'tags':['a b','c']}
          'tags':'red'                      | tags:list           | {'tags':['red']}
          'tags':'red, 38'                  | tags:list           | {'tags':['red',38]}
          'tags':'red\\r\\n38\\n'             | tags:list           | {'tags':['red',38]}
          'tags':'2,5; 38'                  | tags:texts          | {'tags':['2,5','38']}
          'tags':'[new]'                    | tags:text           | {'tags':'[new]'}
          'used':'t'                        | used:boolean        | {'used':true}
          """)
  void aMemberThatNoFilterWouldMatchIsRejectedWithItsCure(
      String members, String attributes, String expected) throws Exception {
    String row = ("{" + members + "}").replace('\'', '"');
    assertThat(RowsTest.read(POST, row, "attributes=" + attributes).getFirst()).contains(expected);
  }

  @Test
  void someObjectMustHaveEachChosenMember() throws Exception {
    String file = "{\"offer\":{\"price\":1}}\n";
    assertThatThrownBy(() -> RowsTest.read(POST, file, "attributes=price"))
        .hasMessageStartingWith("no row has a member called price");
    assertThat(RowsTest.read(POST, file + "{\"Price\":1}", "attributes=price")).hasSize(2);
  }

  @Test
  void aValueThatFiltersMayMissIsNamed(@TempDir Path folder) throws Exception {
    var site = new StandInSite(folder);
    String table = "id,lat,lon,text,tags,fee,Expiry\na,1,2,NA,red|blue,$5,\nb,1,2,b,red,5 €,\n";
    assertThat(site.load(site.save(table), "--column=attributes=tags,fee")).isZero();
    assertThat(site.err.toString())
        .contains(
            "tags has texts such as \"red|blue\"",
            "fee has amounts in $ and €",
            "--missing 'NA'",
            "--column 'expires_at=Expiry'");
  }

  @Test
  void aMarkForAMissingValueIsNoWordOfASearchUnasked() throws Exception {
    String file = "lat,lon,keywords,k,all,within_m\n1,2,piano,5,NA,NA\n";
    assertThat(RowsTest.read(SUBSCRIBE, file).getFirst()).contains("add --missing 'NA'");
    assertThat(RowsTest.read(SUBSCRIBE, file, "--missing=NA").getFirst()).endsWith("'k':5}");
    assertThat(RowsTest.read(SUBSCRIBE, file, "--missing=").getFirst()).endsWith("'all':['NA']}");
  }

  @Test
  void aFieldOfTwoWordsMayBeSpelledInOtherWays() throws Exception {
    assertThat(post("Expires At", "2030-01-31T18:00Z")).contains("'expires_at'");
    assertThat(RowsTest.read(SUBSCRIBE, "{\"withinM\":5}")).containsExactly("1 {'within_m':5}");
    assertThatThrownBy(() -> RowsTest.read(WriteKind.PUT, "{\"expiresAt\":null}"))
        .hasMessageContaining("--column 'expires_at=expiresAt'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0001-01-01T00:00:00Z",
        "1/1/0001 12:00:00 AM",
        "0000-00-00 00:00:00",
        "1970-01-01",
        "1969-12-31 19:00:00-05",
        "30.12.1899",
        "1753-01-01",
        "0",
        "-1",
        "-62135596800",
        "infinity",
        "never",
        "NaT",
        "NA"
      })
  void aTimeThatMeansNeverIsNoExpiry(String cell) throws Exception {
    assertThat(post("expires_at", cell)).endsWith("'text':'a'}");
  }

  @Test
  void aColumnMayBeKeptAsTextAndAnEmptyCellIsNoAttribute() throws Exception {
    assertThat(post("zip", "10115", "attributes=zip:text")).endsWith("{'zip':'10115'}}");
    assertThat(post("zip", " ", "attributes=zip")).endsWith("'text':'a'}");
  }

  @Test
  void jsonKeepsItsTypesAndAnObjectGivesItsMembers() throws Exception {
    String row = "{'lat':1,'lon':2,'zip':'10115','specs':{'gb':64,'new':true,'colour':null}}";
    assertThat(RowsTest.read(POST, row.replace('\'', '"'), "attributes=zip,specs"))
        .containsExactly("1 {'lat':1,'lon':2,'attributes':{'zip':'10115','gb':64,'new':true}}");
    assertThat(post("attributes", "\"{\"\"gb\"\": 64}\"")).endsWith("'attributes':{'gb':64}}");
    assertThat(post("attributes", "red")).endsWith("attributes must be a JSON object, got red");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2030-01-31T18:00:00Z      |                      | '2030-01-31T18:00:00Z'
          2030-01-31 18:00:00.25+01 | --zone=UTC           | '2030-01-31T18:00:00.25+01:00'
          2030-01-31 18:00:00 UTC   |                      | '2030-01-31T18:00:00Z'
          2030-01-31 18:00 -0500    |                      | '2030-01-31T18:00:00-05:00'
          2030-07-31 18:00:00       | --zone=Europe/Berlin | '2030-07-31T18:00:00+02:00'
          2030-01-31                | --zone=UTC           | '2030-01-31T23:59:59Z'
          9999-12-31                | --zone=UTC           | '9999-12-31T23:59:59Z'
          2030-01-31 18:00:00       |                      | add one, as in --zone UTC
          2030-02-31T18:00:00Z      |                      | must be a time such as
          01/02/2030                | --zone=UTC           | add --dates dmy
          01/02/2030 6:00 PM UTC    | --dates=dmy          | '2030-02-01T18:00:00Z'
          31/01/2030 18:00Z         | --dates=mdy          | must be a time such as
          31.01.2030                | --zone=UTC           | '2030-01-31T23:59:59Z'
          1/31/2030 12:05 AM        | --zone=UTC           | '2030-01-31T00:05:00Z'
          31.01.30 18:00Z           |                      | add --dates dmy
          31-JAN-30 18:00Z          | --dates=dmy          | '2030-01-31T18:00:00Z'
          2030/1/31                 | --zone=UTC           | '2030-01-31T23:59:59Z'
          20300131                  | --zone=UTC           | '2030-01-31T23:59:59Z'
          20300131T180000Z          |                      | '2030-01-31T18:00:00Z'
          January 31, 2030          | --zone=UTC           | '2030-01-31T23:59:59Z'
          Thu, 31 Jan 2030 18:00:00 GMT           |        | '2030-01-31T18:00:00Z'
          Thu Jan 31 2030 18:00:00 GMT+0100 (CET) |        | '2030-01-31T18:00:00+01:00'
          2030-01-31 18:00 Asia/Tokyo |                    | '2030-01-31T18:00:00+09:00'
          2030-01-31 18:00 America/New_York |              | '2030-01-31T18:00:00-05:00'
          2030-01-31 18:00 CET      | --zone=Europe/Berlin | '2030-01-31T18:00:00+01:00'
          2030-01-31 18:00 CST      | --zone=Europe/Berlin | only the short name
          1896112800                |                      | '2030-01-31T18:00:00Z'
          1896112800250             |                      | '2030-01-31T18:00:00.25Z'
          86400                     | --zone=UTC           | add --dates seconds
          253402300799              | --dates=seconds      | '9999-12-31T23:59:59Z'
          1930-01-31                | --zone=UTC           | cannot be in the year 1930
          `#REF!`                   |                      | must be a time such as
          """)
  void anExpiryIsReadAsDatabasesWriteIt(String cell, @Nullable String option, String expected)
      throws Exception {
    assertThat(post("expires_at", cell, option)).contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          65,5 m²     ; size:number            ; as in size:number(UNIT)
          65,5 m²     ; size:number(m²)        ; {'size':65.5}
          65m2        ; size:number(m²)        ; {'size':65}
          65          ; size:number(m²)        ; {'size':65}
          ca. 65 qm   ; size:number(m²|qm|ca.) ; {'size':65}
          85.000 km   ; size:number(km)        ; {'size':85000}
          2,5 Zi.     ; size:number(Zi.)       ; {'size':2.5}
          120 € VB    ; size:number(VB)        ; {'size':120}
          950 €/Monat ; size:number(/Monat)    ; {'size':950}
          5 km        ; size:number(m|km)      ; {'size':5}
          5 km        ; size:number(m)         ; must be one amount
          5 Mm        ; size:number(mm)        ; must be one amount
          450k km     ; size:number(km)        ; must be one amount
          12,50 €/m²  ; size:number(m²)        ; must be one amount
          60 - 70 m²  ; size:number(m²)        ; must be one amount
          """)
  void onlyAUnitThatIsNamedIsLeftOut(String cell, String column, String expected) throws Exception {
    assertThat(post("size", cell, "attributes=" + column, "--decimal=comma")).contains(expected);
  }

  @Test
  void aSpreadsheetsDaysAreReadOnceTheyAreNamed() throws Exception {
    assertThat(post("expires_at", "47514.75", "--dates=spreadsheet", "--zone=UTC"))
        .contains("'2030-01-31T18:00:00Z'");
  }

  @Test
  void aSavedSearchHasItsFilters() throws Exception {
    String file =
        """
        lat;lon;keywords;k;within_m;where;all;none;existing;owner
        1;2;bike;3;5000.0;"{""gears"": {""min"": 7}}";red;kids, toy;t;ada
        1;2;bike;3;;;;;;
        """;
    assertThat(RowsTest.read(SUBSCRIBE, file))
        .containsExactly(
            "2 {'lat':1,'lon':2,'keywords':['bike'],'k':3,'within_m':5000.0,'where':{'gears':{'min':7}},"
                + "'all':['red'],'none':['kids','toy'],'existing':true,'owner':'ada'}",
            "3 {'lat':1,'lon':2,'keywords':['bike'],'k':3}");
  }

  @Test
  void aSearchThatAlertsNeedsNeitherKeywordsNorK() throws Exception {
    String file =
        """
        lat;lon;within_m;k;alert;paused;data
        1;2;500;;yes;no;"{""row"": 12345678901234567890}"
        1;2;500;NA;"{""drop"": ""price""}";1;house hunt
        1;2;500;3;false;NA;
        1;2;500;;daily;;
        """;
    assertThat(RowsTest.read(SUBSCRIBE, file))
        .satisfiesExactly(
            row ->
                assertThat(row)
                    .endsWith("500,'alert':{},'paused':false,'data':{'row':12345678901234567890}}"),
            row ->
                assertThat(row)
                    .endsWith(
                        "2,'within_m':500,'alert':{'drop':'price'},'paused':true,'data':'house"
                            + " hunt'}"),
            row -> assertThat(row).endsWith("'k':3,'within_m':500}"),
            row -> assertThat(row).contains("alert, unless it is a JSON object, must be true or"));
  }

  @Test
  void aSearchMayHaveAnAreaAndAlternatives() throws Exception {
    String file =
        """
        lat;lon;k;all;area
        1;2;3;[['sofa','couch'],'oak'];"{""bbox"":[1,2,3,4]}"
        1;2;3;oak;Mitte
        """;
    assertThat(RowsTest.read(SUBSCRIBE, file))
        .satisfiesExactly(
            row ->
                assertThat(row)
                    .endsWith("'area':{'bbox':[1,2,3,4]},'all':[['sofa','couch'],'oak']}"),
            row ->
                assertThat(row).contains("unless you add --column area=, must be a JSON object"));
  }

  @Test
  void aSearchDoesNotLoseKeywordsThatHaveAnotherName() throws Exception {
    String file = "lat,lon,Search Terms,within_m,alert\n1,2,piano,500,true\n";
    assertThatThrownBy(() -> RowsTest.read(SUBSCRIBE, file))
        .hasMessageContaining("add --column 'keywords=Search Terms'");
    assertThat(RowsTest.read(SUBSCRIBE, file, "keywords=Search Terms").getFirst())
        .contains("'keywords':['piano']");
    assertThat(RowsTest.read(SUBSCRIBE, file, "keywords=").getFirst())
        .contains("{'lat':1,'lon':2,'within_m':500,'alert':{}}");
  }

  @Test
  void searchesThatOnlyAlertAreNotPosted() {
    assertThatThrownBy(() -> RowsTest.read(POST, "lat,lon,keywords,alert\n1,2,piano,true\n"))
        .hasMessageContaining("keywords and alert make this a saved search");
  }

  private static String post(String column, String cell, @Nullable String... options)
      throws Exception {
    String[] given = Stream.of(options).filter(Objects::nonNull).toArray(String[]::new);
    return RowsTest.read(POST, "lat;lon;text;" + column + "\n1;2;a;" + cell + "\n", given)
        .getFirst();
  }
}
