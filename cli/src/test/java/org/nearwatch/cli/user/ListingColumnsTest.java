package org.nearwatch.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.cli.user.WriteKind.POST;
import static org.nearwatch.cli.user.WriteKind.SUBSCRIBE;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The columns that give attributes, expiries and filters. */
class ListingColumnsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          80                 |                 | {'price':80}
          -0.125             |                 | {'price':-0.125}
          79,90 €            |                 | {'price':79.90}
          $1,299.00          |                 | {'price':1299.00}
          1.299,00           |                 | {'price':1299.00}
          1 299              |                 | {'price':1299}
          1.250.000          |                 | {'price':1250000}
          1e+05              |                 | {'price':1E+5}
          1.299              |                 | could be 1.299 or 1299, got "1.299"; add --decimal
          1.299              | --decimal=comma | {'price':1299}
          1.299              | --decimal=point | {'price':1.299}
          TRUE               |                 | {'price':true}
          01067              |                 | {'price':'01067'}
          123456789012345678 |                 | {'price':'123456789012345678'}
          64GB               |                 | {'price':'64GB'}
          """)
  void aTablesCellGetsTheTypeThatItShows(String cell, @Nullable String option, String expected)
      throws Exception {
    assertThat(post("Price", cell, "attributes=price", option)).contains(expected);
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
          01/02/2030                | --zone=UTC           | must be a time such as
          """)
  void anExpiryIsReadAsDatabasesWriteIt(String cell, @Nullable String option, String expected)
      throws Exception {
    assertThat(post("expires_at", cell, option)).contains(expected);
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

  private static String post(String column, String cell, @Nullable String... options)
      throws Exception {
    String[] given = Stream.of(options).filter(Objects::nonNull).toArray(String[]::new);
    return RowsTest.read(POST, "lat;lon;text;" + column + "\n1;2;a;" + cell + "\n", given)
        .getFirst();
  }
}
