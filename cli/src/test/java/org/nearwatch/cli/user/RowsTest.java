package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.testkit.KnownBug;

class RowsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon,keywords,k\n52.52,-13.4,\"bike, coffee table\",5",
        "\uFEFFLatitude;Longitude;Keywords;K\r\n52,52;-13,4;bike, coffee table;5,0\r\n;;;\r\n",
        "sep=;\nlat;lon;keywords;k\n52.52;−13.4;bike|coffee table;5\n",
        "My \"pins\n\n lat \tlng\tkeyword\tk\t\n52.52° N\t13.4 W\tbike; coffee table\t 5\t\n",
        """
        \uFEFF\r
        {"lat":52.52,"lon":-13.4,"keywords":["bike","coffee table"],"k":5}\r
        """,
        """
        # my pins
        ```json
        {"lat":"52,52","lon":"-13.4","keywords":["bike","coffee table"],"k":"5"}
        ```\
        """,
        """
        [
          {"lat": 52.52, "lon": -13.4,
           "keywords": ["bike", "coffee table"], "k": 5}
        ]\
        """,
      })
  void aFileReadsTheSameHoweverItWasSaved(String file) throws Exception {
    assertThat(read(WriteKind.SUBSCRIBE, file))
        .singleElement()
        .asString()
        .endsWith(" {'lat':52.52,'lon':-13.4,'keywords':['bike','coffee table'],'k':5}");
  }

  @Test
  void aBadRowFailsAloneAndNamesItsLine() throws Exception {
    String file =
        "Sale\nlat,lon,text,price\n1,2,\"two\nlines\",80\n\n13.4 E,52 N,x\n1,2,a,b,c\n3,4,y";
    assertThat(read(WriteKind.POST, file))
        .containsExactly(
            "3 {'lat':1,'lon':2,'text':'two\\nlines','data':{'price':'80'}}",
            "6 lat cannot be \"13.4 E\"; are latitude and longitude swapped?",
            "7 the row has 5 cells and the header 4; put quotes round a value with a \",\" in it",
            "8 {'lat':3,'lon':4,'text':'y'}");
  }

  @Test
  void jsonLinesKeepLongNumbersAndRefuseAnotherOp() throws Exception {
    String file = "{\"data\":12345678901234567890123.10}\n{\"op\":\"subscribe\"}\n[1]";
    assertThat(read(WriteKind.POST, file))
        .containsExactly(
            "1 {'data':12345678901234567890123.10}",
            "2 op must be \"post\" here, got \"subscribe\"",
            "3 each row must be one JSON object");
  }

  @Test
  void dataIsSentAsItStandsInEveryFormat() throws Exception {
    String data = "{'a':1e9999999999,'a':-0.0,'n':" + "7".repeat(2000) + "}";
    String row = "{'data':" + data + "}";
    assertThat(read(WriteKind.POST, row.replace('\'', '"'))).containsExactly("1 " + row);
    assertThat(read(WriteKind.POST, "[" + row.replace('\'', '"') + "]"))
        .containsExactly("1 " + row);
    assertThat(
            read(WriteKind.POST, "lat,lon,text,data\n1,2,x,\"" + data.replace("'", "\"\"") + "\""))
        .containsExactly("2 {'lat':1,'lon':2,'text':'x','data':" + data + "}");
    assertThat(read(WriteKind.POST, "{\"lat\":1,\"lat\":2}").getFirst())
        .contains("two columns are called lat");
  }

  @Test
  void anArrayNamesItsLinesAndStopsWhereItIsBroken() throws Exception {
    String file = "[{'k':1},\n{'lat':'n/a'},\nnull,\n{'k':2},\n{'k':3} {'k':4}]".replace('\'', '"');
    assertThat(read(WriteKind.SUBSCRIBE, file))
        .hasSize(6)
        .startsWith(
            "1 {'k':1}",
            "2 lat must be decimal degrees such as 52.52, got \"n/a\"",
            "3 each row must be one JSON object",
            "4 {'k':2}",
            "5 {'k':3}")
        .last()
        .asString()
        .startsWith("5 the file is broken here");
    assertThat(read(WriteKind.SUBSCRIBE, "[{}")).last().asString().contains("broken here");
  }

  @Test
  void anEmptyFileOrAMissingColumnIsOneError() {
    assertThatThrownBy(() -> read(WriteKind.POST, "\n")).hasMessage("the file is empty");
    assertThatThrownBy(() -> read(WriteKind.POST, "lat,lon,Name\n1,2,bike\n"))
        .hasMessage(
            "line 1: a column must be called text, title, description or keywords, got [lat, lon,"
                + " Name]; or name one with --column text=NAME");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,2,\"27\" screen\"\n",
        "1,2,\"27\" wide, black\"\n",
        "1,2,\"bike\n1,2,lamp\n",
        "1,2,\"27\" wide, 12\"\n",
        "1,2,\"TV 32\\\" from 2019\"\n",
        "1,2,\"The \"Best\" TV, 32\"\n"
      })
  void aStrayQuoteNamesTheLineWhereItsRowBegins(String rest) {
    assertThatThrownBy(() -> read(WriteKind.POST, "Sale\n\nlat,lon,text\n1,2,\"a\nb\"\n" + rest))
        .hasMessageStartingWith("line 6: a quote");
  }

  @ParameterizedTest
  @ValueSource(strings = {",", "\t"})
  void aValueMayBeginWithQuotedWordsInATableWithoutQuoting(String delimiter) throws Exception {
    String table = "lat,lon,text\r\n1,2,\"Like new\" sofa\r\n3,4,b\r\n".replace(",", delimiter);
    assertThat(read(WriteKind.POST, table))
        .containsExactly(
            "2 {'lat':1,'lon':2,'text':'\\'Like new\\' sofa'}", "3 {'lat':3,'lon':4,'text':'b'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {",", "\t"})
  void quotedWordsMayStandBesideInches(String delimiter) throws Exception {
    String rows = "1,2,\"Like new\" TV,32\"\n3,4,\"Like new\" TV 32\"\n5,6,\"TV\n32\"\n";
    assertThat(read(WriteKind.POST, ("lat,lon,text,size\n" + rows).replace(",", delimiter)))
        .containsExactly(
            "2 {'lat':1,'lon':2,'text':'\\'Like new\\' TV','data':{'size':'32\\''}}",
            "3 {'lat':3,'lon':4,'text':'\\'Like new\\' TV 32\\''}",
            "4 {'lat':5,'lon':6,'text':'TV\\n32'}");
  }

  @Test
  @KnownBug(
      value = "a quote that opens a value and is not closed ends the import",
      failsWith = "line 2: a quote is not closed")
  void aValueMayBeginWithALoneQuoteInATableWithoutQuoting() throws Exception {
    assertThat(read(WriteKind.POST, "lat\tlon\ttext\n1\t2\t\"Old bike\n3\t4\tb\n"))
        .filteredOn(row -> row.contains("'lat':"))
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lat,lon,text\n", "# mine\n{}\n", "[\n  {}"})
  @Timeout(60)
  void aPipeIsReadWithoutWaitingForMore(String start) throws IOException {
    try (var writer = new PipedOutputStream();
        var pipe = new PipedInputStream(writer)) {
      writer.write(start.getBytes(UTF_8));
      assertThat(
              Rows.in(
                  pipe,
                  true,
                  new Columns(WriteKind.POST, List.of(), new PrintWriter(Writer.nullWriter()))))
          .isInstanceOf(start.startsWith("lat") ? CsvRows.class : JsonRows.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lat,lon,text,size\n1,2,Desk,\n", "lat,lon,text\r\n1,2,Desk\r\n"})
  @Timeout(60)
  void aWholeRowDoesNotWaitForTheNextOnASlowPipe(String table) throws IOException {
    try (var writer = new PipedOutputStream();
        var pipe = new PipedInputStream(writer)) {
      writer.write(table.getBytes(UTF_8));
      var columns = new Columns(WriteKind.POST, List.of(), new PrintWriter(Writer.nullWriter()));
      var stopAtOnce =
          new Rows.Sink() {
            @Override
            public void accept(Rows.Row row) throws IOException {
              throw new IOException("took line " + row.line());
            }

            @Override
            public void reject(long line, String cause) {}
          };
      assertThatThrownBy(() -> Rows.in(pipe, true, columns).readInto(stopAtOnce))
          .hasMessage("took line 2");
    }
  }

  @Test
  void aHeadingMayHaveALineBreak() throws Exception {
    assertThat(read(WriteKind.POST, "Sale\nid,\"Size\n(cm)\",lat,lon,text,who\nb,40,1,2,Desk,\n"))
        .containsExactly("4 {'id':'b','lat':1,'lon':2,'text':'Desk','data':{'Size\\n(cm)':'40'}}");
  }

  @Test
  void aRowWithMoreCellsThanTheHeaderIsRejectedEvenIfTheLastIsEmpty() throws Exception {
    assertThat(read(WriteKind.POST, "text,size,lat,lon,who\nDesk, oak,40,1,2,\n"))
        .singleElement(STRING)
        .startsWith("2 the row has 6 cells and the header 5");
  }

  @Test
  void aRowAboveTheHeaderIsRejectedAndATitleIsNot() throws Exception {
    assertThat(read(WriteKind.POST, "Rows,2\ndesk,1,2\nlamp,,2\ntext,lat,lon\nvase,3,4\n"))
        .containsExactly(
            "2 the row stands above the header, which is on line 4",
            "3 the row stands above the header, which is on line 4",
            "5 {'lat':3,'lon':4,'text':'vase'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"lon,lat,text", "\uFEFF\"Lng\",\"Latitude\",\"title\"", "lon,lat,text,who"})
  void anotherHeaderHoldsForTheRowsBelowIt(String header) throws Exception {
    assertThat(read(WriteKind.POST, "lat,lon,text\n1,2,a\n" + header + "\n4,3,b\n"))
        .containsExactly("2 {'lat':1,'lon':2,'text':'a'}", "4 {'lat':3,'lon':4,'text':'b'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\nx,y,text", "lon,lat,text", "id,lon,lat,text"})
  void anotherHeaderThatCannotBeReadEndsTheFile(String header) {
    assertThatThrownBy(() -> read(WriteKind.POST, "lat,lon,text\n1,2,a" + header + "\n4,3,b\n"))
        .hasMessageContaining("seems to hold another header");
  }

  @Test
  void aRowThatOnlyMentionsColumnsIsNoHeader() throws Exception {
    String file = "lat,lon,text,keywords\n1,2,lat,long\ndeg,deg,,\nn/a,n/a,a,long\n3,4,b,\n";
    assertThat(read(WriteKind.POST, file))
        .hasSize(4)
        .startsWith("2 {'lat':1,'lon':2,'text':'lat','keywords':['long']}")
        .endsWith("5 {'lat':3,'lon':4,'text':'b'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {",,a,Garden,Pool", "N/A,N/A,a,Garden,Pool", "1,x,a,Garden,Pool"})
  void aBadRowWhoseTickedBoxesRepeatTheirHeadingsStopsNoOther(String bad) throws Exception {
    String file = "lat,lon,text,Garden,Pool\n1,2,a,,Pool\n" + bad + "\n3,4,b,Garden,\n";
    assertThat(read(WriteKind.POST, file)).hasSize(3).last(STRING).startsWith("4 {'lat':3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NA,NA,Pool,NA",
        "NA,NA,Pool, heated,NA",
        "NA,NA,lat,long",
        "unknown,n/a,desk,Pool"
      })
  void aRowWithoutALocationStopsNoOther(String bad) throws Exception {
    String file = "lat,lon,text,Pool\n1,2,a,yes\n" + bad + "\n3,4,b,no\n";
    assertThat(read(WriteKind.POST, file)).hasSize(3).last(STRING).startsWith("4 {'lat':3");
  }

  @Test
  void aRowOfLabelsUnderTheHeaderStopsNoOther() throws Exception {
    String file = "title,lat,lon,price\nTitle,North (deg),East (deg),Price\na,1,2,5\n";
    assertThat(read(WriteKind.POST, file)).hasSize(2).last(STRING).startsWith("3 {'lat':1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(2 rows)\n",
        "(2 rows)\nTime: 0.412 ms\n",
        "(2 rows)\n\nHamburg\nlat,lon,text\n(0 rows)\n",
        "(2 Zeilen)",
        "\r\n(2 rows affected)\r\n\r\n",
        "\n2 rows selected.\n",
        "  2 record(s) selected.\n",
        "2 rows in set (0.00 sec)\n",
        "Total: 2\n"
      })
  void aFooterThatCountsTheRowsIsSkipped(String footer) throws Exception {
    String table = "lat,lon,text\n1,2,a\n3,4,b\n";
    assertThat(read(WriteKind.POST, table + footer)).isEqualTo(read(WriteKind.POST, table));
    var pipe = new ByteArrayInputStream((table + footer + "\n").getBytes(UTF_8));
    assertThat(read(WriteKind.POST, pipe, true)).isEqualTo(read(WriteKind.POST, table));
  }

  @Test
  void eachTableHasItsOwnFooterWhichCountsBadAndCutRowsToo() throws Exception {
    String first = "text|lat|lon\na|1|2\n(1 row)\n";
    String second = "lat|lon|text\n||b\n1|2|Oak\ndesk\n3|4|c\n(3 rows)\n";
    assertThat(read(WriteKind.POST, first + second))
        .hasSize(5)
        .filteredOn(row -> row.contains("'lat':"))
        .containsExactly("2 {'lat':1,'lon':2,'text':'a'}", "8 {'lat':3,'lon':4,'text':'c'}");
  }

  @Test
  void aCountAboveALineThatCannotBeReadIsNoFooter() {
    List<Long> rejected = new ArrayList<>();
    var bytes = new ByteArrayInputStream("lat,lon,text\n1,2,a\n(1 row)\n\"b\n".getBytes(UTF_8));
    var columns = new Columns(WriteKind.POST, List.of(), new PrintWriter(Writer.nullWriter()));
    var sink =
        new Rows.Sink() {
          @Override
          public void accept(Rows.Row row) {}

          @Override
          public void reject(long line, String cause) {
            rejected.add(line);
          }
        };
    assertThatThrownBy(() -> Rows.in(bytes, false, columns).readInto(sink))
        .hasMessageStartingWith("line 4: a quote");
    assertThat(rejected).containsExactly(2L, 3L);
  }

  /** The same bytes are also one row whose price has a line break in it. */
  @Test
  void aShortRowAboveASubtotalIsRejectedWithBothCuresAndReadOnceThatIsDeleted() throws Exception {
    String table = "lat,lon,text,price,note\n1,2,desk,86\n";
    assertThat(read(WriteKind.POST, table + "Total,86\n"))
        .first(STRING)
        .contains("2 the row seems to go on in line 3", "put quotes", "delete it");
    assertThat(read(WriteKind.POST, table)).singleElement(STRING).startsWith("2 {'lat':1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon,text,price,note\n1,2,desk,86\nTotal,86\n",
        "lat,lon,text\n1,2,desk\nFurniture\n"
      })
  @KnownBug(
      value = "a good row has the same bytes as one that a line break has cut",
      failsWith = "2 the row seems to go on in line 3")
  void aRowAboveASubtotalOrAHeadingIsRead(String table) throws Exception {
    assertThat(read(WriteKind.POST, table)).first(STRING).startsWith("2 {'lat':1");
  }

  @Test
  @KnownBug(
      value = "a row below a heading has the same bytes as one that is cut in its first column",
      failsWith = "Expected size: 2 but was: 1")
  void aRowBelowAHeadingIsRead() throws Exception {
    assertThat(read(WriteKind.POST, "text,lat,lon\na,1,2\nFurniture\nb,3,4\n"))
        .filteredOn(row -> row.contains("'lat':"))
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon,text\n1,2,Oak\ndesk\n5,6,Vase\n",
        "lat,lon,text\n1,2,Oak\r\n\r\ndesk, oiled\r\ncheap\n5,6,Vase\n",
        "lat,lon,text\n5,6,Vase\n1,2,Call\n0301234",
        "lat,lon,text\n5,6,Vase\n1,2,Cinema seats\n(3 rows)\n",
        "lat,lon,text\n5,6,Vase\n1,2,Sofa\n(2 seats)\n",
        "lat,lon,text\n1,2,Cinema seats\n(1 row)\n5,6,Vase\n",
        "lat,lon,text\n5,6,Vase\n1,2,Cinema seats\n(2 rows)\nin red\n",
        "lat,lon,text,address\n1,2,Desk,Main Street\nBerlin\n5,6,Vase,\n",
        "text,lat,lon\nOak\ndesk,1,2\nVase,5,6\n",
        "text,lat,lon\nVase,5,6\nOak, oiled\n\nwide\ndesk,1,2\n",
        "text,lat,lon,note\nOak\ndesk,1,2,Ask\nAda\nLamp,3,4,\nVase,5,6,\n",
      })
  void noPartOfARowThatIsCutInItsFirstOrLastColumnIsRead(String table) throws Exception {
    assertThat(read(WriteKind.POST, table))
        .filteredOn(row -> row.contains("{"))
        .singleElement(STRING)
        .contains("'lat':5,'lon':6,'text':'Vase'");
    var pipe = new ByteArrayInputStream(table.getBytes(UTF_8));
    assertThat(read(WriteKind.POST, pipe, true)).isEqualTo(read(WriteKind.POST, table));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon,text\n1,2,Desk\nwide, low, oiled\n",
        "lat,lon,text,price,note\n1,2,Boots in size\n42,30,new\n",
        "lat,lon,text,address\n1,2,Desk,12\nMain Street\n"
      })
  @KnownBug(
      value = "the parts of a cut row have the same bytes as rows of their own",
      failsWith = "this element did: \"2 {'lat':1")
  void noPartOfARowIsReadIfItsRestLooksLikeARow(String table) throws Exception {
    assertThat(read(WriteKind.POST, table)).noneMatch(row -> row.contains("{"));
  }

  @Test
  @KnownBug(
      value = "a row with all its cells is sent once its pipe pauses",
      failsWith = "this element did: \"2 {'lat':1,'lon':2,'text':'Oak'}")
  void noPartOfARowIsReadIfItsPipePausesAtTheBreak() throws Exception {
    assertThat(read(WriteKind.POST, "lat,lon,text\n1,2,Oak\ndesk\n", true))
        .noneMatch(row -> row.contains("{"));
  }

  @Test
  void theFirstHalfOfARowThatALineBreakCutsIsRejectedToo() throws Exception {
    assertThat(read(WriteKind.POST, "lat,lon,text,size\n1,2,Oak\ndesk,40\n3,4,Lamp\n5,6,Vase\n"))
        .hasSize(4)
        .endsWith("4 {'lat':3,'lon':4,'text':'Lamp'}", "5 {'lat':5,'lon':6,'text':'Vase'}")
        .first(STRING)
        .startsWith("2 the row seems to go on in line 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void aPipeThatEndsInsideARowLosesOnlyThatRow(String end) throws Exception {
    String table = String.join(end, "text,lat,lon", "a,1,2", "b,3,4");
    assertThat(read(WriteKind.POST, table, true))
        .hasSize(2)
        .startsWith("2 {'lat':1,'lon':2,'text':'a'}")
        .last(STRING)
        .startsWith("3 the input ends without a line break");
    assertThat(read(WriteKind.POST, table + end, true))
        .isEqualTo(read(WriteKind.POST, table))
        .endsWith("3 {'lat':3,'lon':4,'text':'b'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,text,lat,lon,price\n2,Desk\nsolid pine,52.5,13.4,80\n9,Vase,5,6,7\n",
        "id,text,lat,lon,price\n2,Desk\nbig, old\n\npine,52.5,13.4,80\n9,Vase,5,6,7\n",
        "id,lat,lon,text,sqm,rooms,city\n3,52.5,13.4,Flat\nsunny,80,2,Berlin\n9,5,6,Vase\n",
        "id,text,lat,lon,price\n9,Vase,5,6\n2,Desk\nsolid pine,52.5,13.4,80\n",
        "id,text,lat,lon,price\n2,Desk, pine, oiled\nwide, low\nold,52.5,13.4,80\n9,Vase,5,6,7\n",
        "lat,lon,text,price\n52.5,13.4,Sofa\nred,80\n5,6,Vase\n",
        "lat,lon,text,price\n52.5,13.4,Sofa\nred, like new,eighty\n5,6,Vase,7\n",
        "lat,lon,text,price\n52.5,13.4,Call me on\n01712345678,80\n5,6,Vase,7\n",
        "lat,lon,text,price,note\n5,6,Vase,7,\n52.5,13.4,Boots in size\n42,30,new\n",
        "id,text,lat,lon\n2,Sofa\nblue, like new,52.6,13.5\n9,Vase,5,6\n",
        "lat\tlon\ttext\n1\t2\t\"Old bike\n1\t2\tSofa\n1\t2\tScreen 27\"\n5\t6\tVase\n",
        "text\tlat\tlon\n\"Old bike\t1\t2\nScreen 27\"\t3\t4\nVase\t5\t6\n",
      })
  void noPartOfARowThatIsCutOrEnclosesOthersIsRead(String table) throws Exception {
    for (boolean isPipe : List.of(false, true)) {
      assertThat(read(WriteKind.POST, table, isPipe))
          .filteredOn(row -> row.contains("{"))
          .singleElement(STRING)
          .contains("'lat':5,'lon':6,'text':'Vase'");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon,text,price,note\n1,2,a\n3,4,b\n",
        "text,lat,lon,price,url\na,1,2\nb,3,4\n",
        "id,lat,lon,text,price\nx,1,2,a\ny,3,4,b\n",
        "id,text,lat,lon\nx,a,1,2\nFurniture\ny,b,3,4\n",
        "lat,lon,text,price\n1,2,a,5\n3,4,b,6\n2 rows\n",
        "lat,lon,text\n1,2,a\nFurniture,,\n3,4,b\nTotal,86\n",
        "lat,lon,text\n1,2,\"Sizes\n38,40,42\"\n3,4,b\n",
        "lat\tlon\ttext\n1\t2\t\"two\nlines\"\n3\t4\tb\n"
      })
  void shortRowsAndQuotedLineBreaksAreRead(String table) throws Exception {
    assertThat(read(WriteKind.POST, table)).filteredOn(row -> row.contains("'lat':")).hasSize(2);
  }

  @Test
  void aTableThatGzipHasClosedMayStillEndInsideARow() throws Exception {
    var packed = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(packed)) {
      gzip.write("text,lat,lon\nSofa,48.137,1".getBytes(UTF_8));
    }
    assertThat(read(WriteKind.POST, packed.toByteArray(), true))
        .singleElement(STRING)
        .startsWith("2 the input ends without a line break");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lat,lon,text\n1,2,a\n", "{}\n"})
  void gzipThatIsCutAnywhereInALaterMemberIsRefused(String rows) throws Exception {
    var packed = new ByteArrayOutputStream();
    List<Integer> ends = new ArrayList<>();
    for (String member : List.of(rows, "", rows)) {
      try (var gzip = new GZIPOutputStream(packed)) {
        gzip.write(member.getBytes(UTF_8));
      }
      ends.add(packed.size());
    }
    for (boolean isPipe : List.of(false, true)) {
      assertThat(read(WriteKind.POST, packed.toByteArray(), isPipe)).hasSize(2);
      for (int size = ends.getFirst(); size < packed.size(); size++) {
        byte[] cut = Arrays.copyOf(packed.toByteArray(), size);
        if (ends.contains(size)) {
          assertThat(read(WriteKind.POST, cut, isPipe)).hasSize(1);
        } else {
          assertThatThrownBy(() -> read(WriteKind.POST, cut, isPipe), "cut at %d", size)
              .isInstanceOfAny(ZipException.class, EOFException.class);
        }
      }
    }
  }

  @Test
  void aTableWithoutAHeaderIsRefused() {
    assertThatThrownBy(() -> read(WriteKind.POST, "1,2,bike\n")).hasMessageContaining("header row");
  }

  static List<String> read(WriteKind kind, String file, String... choices)
      throws IOException, InterruptedException {
    return read(kind, file, false, choices);
  }

  private static List<String> read(WriteKind kind, String file, boolean isPipe, String... choices)
      throws IOException, InterruptedException {
    return read(kind, file.getBytes(UTF_8), isPipe, choices);
  }

  /** A pipe gives one byte at a time, and never has the next one ready. */
  private static List<String> read(WriteKind kind, byte[] file, boolean isPipe, String... choices)
      throws IOException, InterruptedException {
    var bytes =
        new ByteArrayInputStream(file) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            return super.read(into, offset, isPipe ? Math.min(length, 1) : length);
          }

          @Override
          public synchronized int available() {
            return isPipe ? 0 : super.available();
          }
        };
    return read(kind, bytes, isPipe, choices);
  }

  private static List<String> read(
      WriteKind kind, InputStream bytes, boolean isPipe, String... choices)
      throws IOException, InterruptedException {
    List<String> rows = new ArrayList<>();
    PrintWriter notes = new PrintWriter(Writer.nullWriter());
    Rows.in(bytes, isPipe, new Columns(kind, List.of(choices), notes))
        .readInto(
            new Rows.Sink() {
              @Override
              public void accept(Rows.Row row) {
                rows.add(row.line() + " " + row.fields().toString().replace('"', '\''));
              }

              @Override
              public void reject(long line, String cause) {
                rows.add(line + " " + cause);
              }
            });
    return rows;
  }
}
