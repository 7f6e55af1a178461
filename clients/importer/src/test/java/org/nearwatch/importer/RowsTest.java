package org.nearwatch.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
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
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.values.Notation;
import picocli.CommandLine;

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
  void aChangeOfASearchNeedsItsId() throws Exception {
    assertThat(read(WriteKind.RESUBSCRIBE, "id,lat,lon,keywords,k,paused\ns1,1,2,bike,5,true"))
        .containsExactly("2 {'id':'s1','lat':1,'lon':2,'keywords':['bike'],'k':5,'paused':true}");
    assertThatThrownBy(() -> read(WriteKind.RESUBSCRIBE, "lat,lon,keywords,k\n1,2,bike,5"))
        .hasMessageContaining("id");
  }

  @Test
  void aBadRowFailsAloneAndNamesItsLine() throws Exception {
    String file = "Sale\nlat,lon,text,price\n1,2,\"two\nlines\",80\n\nn/a,52 E,x,\n\n3,4,y,";
    assertThat(read(WriteKind.POST, file))
        .containsExactly(
            "3 {'lat':1,'lon':2,'text':'two\\nlines','data':{'price':'80'}}",
            "6 lat must be decimal degrees such as 52.52, got \"n/a\"",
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
  void anArrayNamesItsLinesAndIsRefusedIfItIsBroken() throws Exception {
    String file = "[{'k':1},\n{'lat':'n/a'},\nnull,\n{'k':2},\n{'k':3}".replace('\'', '"');
    assertThat(read(WriteKind.SUBSCRIBE, file + "]"))
        .containsExactly(
            "1 {'k':1}",
            "2 lat must be decimal degrees such as 52.52, got \"n/a\"",
            "3 each row must be one JSON object",
            "4 {'k':2}",
            "5 {'k':3}");
    assertThat(refusal(file + " {}]")).startsWith("line 5: the file is broken here");
    assertThat(refusal("// mine\n[{}]")).contains("no comment");
    assertThat(refusal("[{}")).contains("it ends too soon");
    assertThat(refusal("[{}] {}")).contains("nothing may follow");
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
        "1,2,\"bike\n",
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
    String table = "lat,lon,text,size\n1,2,\"Like new\" TV,32\"\n".replace(",", delimiter);
    assertThat(read(WriteKind.POST, table))
        .containsExactly("2 {'lat':1,'lon':2,'text':'\\'Like new\\' TV','data':{'size':'32\\''}}");
    String mayBeQuoted = table + "3,4,\"Like new\" TV 32\",\n".replace(",", delimiter);
    assertThat(refusal(mayBeQuoted)).contains("--quotes text");
    assertThat(read(WriteKind.POST, mayBeQuoted, "--quotes=text"))
        .endsWith("3 {'lat':3,'lon':4,'text':'\\'Like new\\' TV 32\\''}");
  }

  @Test
  void aValueMayBeginWithALoneQuoteInATableWithoutQuoting() throws Exception {
    assertThat(read(WriteKind.POST, "lat\tlon\ttext\n1\t2\t\"Old bike\n3\t4\tb\n"))
        .containsExactly(
            "2 {'lat':1,'lon':2,'text':'\\'Old bike'}", "3 {'lat':3,'lon':4,'text':'b'}");
  }

  @Test
  void aHeadingMayHaveALineBreak() throws Exception {
    assertThat(read(WriteKind.POST, "Sale\nid,\"Size\n(cm)\",lat,lon,text,who\nb,40,1,2,Desk,\n"))
        .containsExactly("4 {'id':'b','lat':1,'lon':2,'text':'Desk','data':{'Size\\n(cm)':'40'}}");
  }

  @Test
  void aRowWithMoreCellsThanTheHeaderIsRefusedEvenIfTheLastIsEmpty() throws Exception {
    assertThat(refusal("text,size,lat,lon,who\nDesk, oak,40,1,2,\n"))
        .startsWith("line 2: the row has 6 cells and the header 5");
  }

  @Test
  void aRowAboveTheHeaderIsRefusedAndATitleIsNot() throws Exception {
    assertThat(refusal("Rows,2\ndesk,1,2\nlamp,,2\ntext,lat,lon\nvase,3,4\n").lines())
        .containsExactly(
            "line 2: the row stands above the header, which is on line 4; move the header to the"
                + " top",
            "line 3: the row stands above the header, which is on line 4; move the header to the"
                + " top");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"lon,lat,text", "\uFEFF\"Lng\",\"Latitude\",\"title\"", "lon,lat,text,who"})
  void anotherHeaderHoldsForTheRowsBelowIt(String header) throws Exception {
    assertThat(
            read(
                WriteKind.POST,
                "lat,lon,text\n1,2,a\n"
                    + header
                    + (header.endsWith("who") ? "\n4,3,b,\n" : "\n4,3,b\n")))
        .containsExactly("2 {'lat':1,'lon':2,'text':'a'}", "4 {'lat':3,'lon':4,'text':'b'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\nx,y,text", "lon,lat,text", "id,lon,lat,text"})
  void anotherHeaderThatCannotBeReadRefusesTheFile(String header) {
    assertThat(refusal("lat,lon,text\n1,2,a" + header + "\n4,3,b\n"))
        .startsWith(header.startsWith("\n") ? "line 3: lat must be" : "line 2: the row has");
  }

  @Test
  void aRowThatOnlyMentionsColumnsIsNoHeader() throws Exception {
    String file = "lat,lon,text,keywords\n1,2,lat,long\n-,-,,\nn/a,n/a,a,long\n3,4,b,\n";
    assertThat(read(WriteKind.POST, file))
        .hasSize(4)
        .startsWith("2 {'lat':1,'lon':2,'text':'lat','keywords':['long']}")
        .endsWith("5 {'lat':3,'lon':4,'text':'b'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {",,a,Garden,Pool", "N/A,N/A,a,Garden,Pool", "1,,a,Garden,Pool"})
  void aBadRowWhoseTickedBoxesRepeatTheirHeadingsStopsNoOther(String bad) throws Exception {
    String file = "lat,lon,text,Garden,Pool\n1,2,a,,Pool\n" + bad + "\n3,4,b,Garden,\n";
    assertThat(read(WriteKind.POST, file)).hasSize(3).last(STRING).startsWith("4 {'lat':3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"NA,NA,Pool,NA", "NULL,\\N,Pool,no", "NA,NA,lat,long", "unknown,n/a,desk,Pool"})
  void aRowWithoutALocationStopsNoOther(String bad) throws Exception {
    String file = "lat,lon,text,Pool\n1,2,a,yes\n" + bad + "\n3,4,b,no\n";
    assertThat(read(WriteKind.POST, file)).hasSize(3).last(STRING).startsWith("4 {'lat':3");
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
    String delimiter = footer.contains("Zeilen") ? "|" : ",";
    boolean mayBeText = footer.matches("(?s)\\(2 rows\\)\n(?!Time).*|Total.*");
    String table =
        (mayBeText ? "text,lat,lon\na,1,2\nb,3,4\n" : "lat,lon,text\n1,2,a\n3,4,b\n")
            .replace(",", delimiter);
    assertThat(read(WriteKind.POST, table + footer))
        .hasSize(2)
        .isEqualTo(read(WriteKind.POST, table));
    assertThat(read(WriteKind.POST, table + footer + "\n", true))
        .isEqualTo(read(WriteKind.POST, table));
  }

  @Test
  void eachTableHasItsOwnFooterWhichCountsBadRowsToo() throws Exception {
    String first = "text|lat|lon\na|1|2\n(1 row)\n";
    String second = "lat|lon|text\n||b\n3|4|c\n(2 rows)\n";
    assertThat(read(WriteKind.POST, first + second, "--unplaced=reject"))
        .containsExactly(
            "2 {'lat':1,'lon':2,'text':'a'}", "5 {'text':'b'}", "6 {'lat':3,'lon':4,'text':'c'}");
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
    assertThat(refusal(table)).startsWith("line ").contains("quote");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon,text\n1,2,Desk\nwide, low, oiled\n",
        "lat,lon,text\n1,2,Desk\n120,80,oiled\n",
        "lat,lon,text\n1,2,\"Sizes\n38,40,42\"\n1,2,\"Like new\" sofa\n",
        "lat,lon,text\n1,2,Oak\ndesk\n",
        "lat,lon,text,size\n1,2,Oak\ndesk,40\n3,4,Lamp,\n",
        "lat,lon,text\n1,2,a\n13.4 E,52 N,x\n",
        "lat,lon,text\n1,2,a\n1,x,b\n",
        "lat,lon,text\n5,6,Vase\n1,2,Cinema seats\n(2 rows)\n",
        "lat,lon,text\n1,2,Cinema seats\n(1 row)\nlat,lon,text\n5,6,Vase\n",
        "lat|lon|text\n1|2|Cinema seats\n(1 row)\n(1 row)\n",
        "lat,lon,text,price,note\n1,2,Boots in size\n42,30,new\n",
        "lat,lon,text,address\n1,2,Desk,12\nMain Street\n"
      })
  void noPartOfARowIsReadIfItsRestLooksLikeARow(String table) throws Exception {
    assertThat(refusal(table)).startsWith("line ").contains("quote");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void aPipeThatEndsInsideARowIsRefused(String end) throws Exception {
    String table = String.join(end, "text,lat,lon", "a,1,2", "b,3,4");
    assertThat(refusal(table.getBytes(UTF_8), true))
        .startsWith("line 3: the input ends without a line break");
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
        "lat;lon;text\n52,5;13,4;\"Old bike\n52,6;13,4;Sofa\n52,7;13,4;Screen 27\"\n",
        "lat,lon,text\n52.5,13.4,\"Old bike\n52.7,13.4,Screen 27\"\n",
        "text\tlat\tlon\n\"Old bike\t1\t2\nScreen 27\"\t3\t4\nVase\t5\t6\n",
      })
  void noPartOfARowThatIsCutOrEnclosesOthersIsRead(String table) throws Exception {
    assertThat(refusal(table)).startsWith("line ").contains("quote");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon,text\n1,2,\"Sizes\n38,40,42\"\n3,4,b\n",
        "lat\tlon\ttext\n1\t2\t\"two\nlines\"\n3\t4\tb\n"
      })
  void quotedLineBreaksAreRead(String table) throws Exception {
    assertThat(read(WriteKind.POST, table)).filteredOn(row -> row.contains("'lat':")).hasSize(2);
  }

  @Test
  void aTableThatGzipHasClosedMayStillEndInsideARow() throws Exception {
    var packed = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(packed)) {
      gzip.write("text,lat,lon\nSofa,48.137,1".getBytes(UTF_8));
    }
    assertThat(refusal(packed.toByteArray(), true))
        .startsWith("line 2: the input ends without a line break");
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon,text,price,note\n1,2,a,5,\n1,2,desk,86\nTotal,86\n",
        "lat,lon,text\n1,2,desk\nFurniture\n",
        "text,lat,lon\na,1,2\nFurniture\nb,3,4\n",
        "title,lat,lon\n\nTitle,North (deg),East (deg)\na,1,2\n",
        "lat,lon,text\n1,2,a\n(1 row)\n\"b\n"
      })
  void aLineThatIsNoRowIsNamedWithItsCure(String table) {
    assertThat(refusal(table))
        .containsPattern("line [34]: ")
        .containsAnyOf("delete", "a quote is not closed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon,text\n1,2,Oak desk with\n,,two drawers\n3,4,b\n",
        "id,lat,lon,title,description,price\n7,1,2,Oak,With,80\n, ,,desk,drawers,\n8,3,4,b,,5\n",
        "lat,lon,keywords\n1,2,oak\n,,desk\n3,4,b\n"
      })
  void aRowOfTextAloneMayGoOnFromAnotherSoItIsAskedAbout(String table) throws Exception {
    assertThat(refusal(table)).startsWith("line 3: ").contains("join", "--unplaced reject");
    assertThat(read(WriteKind.POST, table, "--unplaced=reject"))
        .hasSize(3)
        .filteredOn(row -> row.contains("'lat':"))
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {",,b,5", "n/a,n/a,b,", "1,,b,", "#VALUE!,#REF!,b,", "#NAME?,#DIV/0!,b,"})
  void aRowThatShowsThatItLacksOnlyItsLocationStopsNoOther(String row) throws Exception {
    assertThat(read(WriteKind.POST, "lat,lon,text,price\n1,2,a,4\n" + row + "\n"))
        .hasSize(2)
        .startsWith("2 {'lat':1,'lon':2,'text':'a','data':{'price':'4'}}");
  }

  @Test
  void allEscapesOfDatabasesAreRead() throws Exception {
    String table =
        """
        lat\tlon\ttext\tnote
        1\t2\ta\\vb\\0c\\Zd\\\\v\t\\\\N
        3\t4\ttwo\r\\
        lines\t\\N
        """;
    assertThat(read(WriteKind.POST, table, "--backslashes=escape"))
        .containsExactly(
            "2 {'lat':1,'lon':2,'text':'a\\u000Bb\\u0000c\\u001Ad\\\\v','data':{'note':'\\\\N'}}",
            "3 {'lat':3,'lon':4,'text':'two\\r\\nlines'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"13.4 E,52 N,x", "120,2,x"})
  void aRefusalAsksWhetherDegreesAreSwapped(String row) {
    assertThat(refusal("lat,lon,text\n" + row + "\n"))
        .startsWith("line 2: lat")
        .contains("swapped");
  }

  @Test
  void aRefusalNamesTheFirstTenLines() {
    assertThat(refusal("lat,lon,text\n" + "1,2,a\n1,2\n".repeat(50)).lines())
        .hasSize(11)
        .allMatch(
            line ->
                line.matches(
                    "line \\d+: the row has 2 cells and the header 3;.*|the lines from 22 on .*"));
  }

  @Test
  void aQuoteThatIsNeverClosedDoesNotFillMemory() {
    assertThat(refusal("lat,lon,text\n1,2,\"" + "word\n".repeat(1_000_000)))
        .startsWith("line 2: the row is far too long, or a quote is not closed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"# mine\n{}\n", "{\n}\n"})
  @Timeout(60)
  void aFeedOfObjectsIsReadWithoutWaitingForMore(String start, @TempDir Path folder)
      throws IOException {
    try (var writer = new PipedOutputStream();
        var pipe = new PipedInputStream(writer)) {
      writer.write(start.getBytes(UTF_8));
      var stopAtOnce =
          new Rows.Sink() {
            @Override
            public void accept(Rows.Row row) throws IOException {
              throw new IOException("took a row");
            }

            @Override
            public void reject(long line, @Nullable String id, String cause) {}
          };
      assertThatThrownBy(() -> reader(WriteKind.POST).read(pipe, true, folder, stopAtOnce))
          .hasMessage("took a row");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void aByteOrderMarkNamesTheEncoding(String encoding) throws Exception {
    byte[] file = "\uFEFFlat\tlon\ttext\r\n1\t2\tCafé\r\n".getBytes(Charset.forName(encoding));
    assertThat(read(WriteKind.POST, file, true))
        .containsExactly("2 {'lat':1,'lon':2,'text':'Café'}");
  }

  @Test
  void anotherEncodingIsRefusedWithItsLine() {
    byte[] file = ("{}\n".repeat(5000) + "{\"text\":\"Café\"}").getBytes(ISO_8859_1);
    assertThatThrownBy(() -> read(WriteKind.POST, file, false))
        .hasMessageStartingWith("line 5001: the file is not UTF-8");
  }

  /** Why a file of posts is refused, which must come before any row, and be the same for a pipe. */
  static String refusal(String file, String... options) {
    String cause = refusal(file.getBytes(UTF_8), false, options);
    assertThat(refusal(file.getBytes(UTF_8), true, options)).startsWith(cause);
    return cause;
  }

  private static String refusal(byte[] file, boolean isPipe, String... options) {
    List<String> rows = new ArrayList<>();
    Refusal refusal =
        catchThrowableOfType(
            Refusal.class,
            () ->
                read(
                    reader(WriteKind.POST, options), new ByteArrayInputStream(file), isPipe, rows));
    assertThat(rows).isEmpty();
    return String.valueOf(refusal.getMessage());
  }

  /**
   * Each option is one of {@link SyntaxMarks} or {@link Notation}, or a value of {@code --column}.
   */
  private static Rows reader(WriteKind kind, String... options) {
    var marks = new SyntaxMarks();
    var notation = new Notation();
    new CommandLine(marks)
        .addMixin("notation", notation)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(Stream.of(options).filter(each -> each.startsWith("--")).toArray(String[]::new));
    List<String> choices = Stream.of(options).filter(each -> !each.startsWith("--")).toList();
    return new Rows(
        new ColumnMapping(kind, choices, notation, new PrintWriter(Writer.nullWriter())), marks);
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
    return read(reader(kind, choices), bytes, isPipe, new ArrayList<>());
  }

  private static List<String> read(
      Rows reader, InputStream bytes, boolean isPipe, List<String> rows)
      throws IOException, InterruptedException {
    reader.read(
        bytes,
        isPipe,
        Path.of(System.getProperty("java.io.tmpdir")),
        new Rows.Sink() {
          @Override
          public void accept(Rows.Row row) {
            rows.add(row.line() + " " + row.fields().toString().replace('"', '\''));
          }

          @Override
          public void reject(long line, @Nullable String id, String cause) {
            rows.add(line + " " + cause);
          }
        });
    return rows;
  }
}
