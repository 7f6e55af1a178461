package org.nearwatch.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.values.Notation;

/** No imported search loses its area, its expiry or its pause. An apostrophe is a double quote. */
class UnusedLimitsTest {
  private static final String SEARCH = "{'lat':1,'lon':2,'keywords':['flat'],'alert':true";

  private final List<String> taken = new ArrayList<>();
  private final Path folder;

  UnusedLimitsTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          geometry       | {'type':'Polygon','coordinates':[]}           | area
          zone           | 'SRID=4326;MULTIPOLYGON(((1 2,3 4,5 6)))'     | area
          geom           | '0103000020E610000001000000050000000000000000000000000000' | area
          drawn          | [[13.3,52.4],[13.5,52.4],[13.5,52.6]]         | area
          path           | [{'lat':1,'lng':2},{'lat':3,'lng':4}]         | area
          map            | {'north':2,'south':1,'east':2,'west':1}       | area
          region         | '13.3,52.4,13.5,52.6'                         | area
          min_lat        | 52.4                                          | area
          radius_km      | 5                                             | within_m
          radius         | 5                                             | within_m
          max_distance   | '5 km'                                        | within_m
          valid_until    | '2020-01-05'                                  | expires_at
          expirationDate | 1578182400                                    | expires_at
          snoozed_until  | '2040-01-05'                                  | paused
          is_paused      | true                                          | paused
          pausedAt       | '2020-01-05'                                  | paused
          active         | 0                                             | paused
          alerts_enabled | 'f'                                           | paused
          status         | 'Paused'                                      | paused
          """)
  void aFileWithSuchAValueIsRefusedUntilItsFieldIsNamed(String name, String value, String field)
      throws Exception {
    String file = SEARCH + "}\n" + SEARCH + ",'" + name + "':" + value + "}\n";

    assertThatThrownBy(() -> read(file, false))
        .isInstanceOf(Refusal.class)
        .hasMessageContainingAll("line 2: " + name, "--column " + field + "=");
    assertThat(taken).isEmpty();
    read(file, false, field + "=");
    assertThat(taken).containsExactly("row", "row");
  }

  @Test
  void soIsATable() {
    assertThatThrownBy(() -> read("lat,lon,keywords,alert,muted\n1,2,flat,true,yes\n", false))
        .hasMessageContaining("--column 'paused=muted'");
  }

  @Test
  void aLiveFeedRejectsOnlyThatRow() throws Exception {
    read(SEARCH + ",'enabled':false}\n" + SEARCH + "}\n", true);
    assertThat(taken).containsExactly("rejected", "row");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'paused':false,'deleted':true                 | deleted     | key=
          'is_paused':false,'deleted_at':'2020-01-05'   | deleted_at  | paused=is_paused
          'expires_at':null,'valid_until':'2020-01-05'  | valid_until | key=
          'within_m':null,'radius_km':5                 | radius_km   | key=
          """)
  void aColumnForTheFieldSettlesNoRowThatItLeavesUnlimited(
      String members, String doubted, String choice) {
    assertThatThrownBy(() -> read(SEARCH + "," + members + "}", false, choice))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("line 1: " + doubted);
  }

  @Test
  void butItSettlesOneThatItLimits() throws Exception {
    read(
        SEARCH
            + ",'paused':true,'active':false,'within_m':5000,'radius_km':5,"
            + "'expires_at':'2040-01-05T00:00:00Z','valid_until':'2040-01-05'}",
        false);
    assertThat(taken).containsExactly("row");
  }

  @Test
  void valuesThatLimitNothingPass() throws Exception {
    read(
        SEARCH
            + ",'is_paused':false,'active':true,'state':'OH','email':'n@example.org','bbox':null,'expired':false,'geom':{'type':'Point','coordinates':[2,1]},'name':'Box"
            + " (small)','ids':[1,2,3,4]}\n",
        false);
    assertThat(taken).containsExactly("row");
  }

  private void read(String file, boolean isPipe, String... choices) throws Exception {
    var notes = new PrintWriter(Writer.nullWriter());
    var columns = new ColumnMapping(WriteKind.SUBSCRIBE, List.of(choices), new Notation(), notes);
    var bytes = new ByteArrayInputStream(file.replace('\'', '"').getBytes(UTF_8));
    var sink =
        new Rows.Sink() {
          @Override
          public void accept(Rows.Row row) {
            taken.add("row");
          }

          @Override
          public void reject(long line, @Nullable String id, String cause) {
            taken.add("rejected");
          }
        };
    new Rows(columns, new SyntaxMarks()).read(bytes, isPipe, folder, sink);
  }
}
