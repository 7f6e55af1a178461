package org.nearwatch.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nearwatch.importer.WriteKind.POST;
import static org.nearwatch.importer.WriteKind.SUBSCRIBE;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as other programs export them. An apostrophe here stands for a double quote. */
class ExportsTest {
  private static final String PROPERTIES =
      "'properties':{'title':'Desk','description':'Pine','size':'M'}";
  private static final String POINT = "'geometry':{'type':'Point','coordinates':[-9.14,38.72,12]}";
  private static final String FEATURE =
      "{'type':'Feature','id':31," + POINT + "," + PROPERTIES + "}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ID,DESCRIPTION,Title,size,Lat,Lng\n31,Pine,Desk,M,38.72,-9.14",
        "{'id':31,'Title':'Desk','description':'Pine','size':'M','Latitude':38.72,'lng':'-9.14'}",
        "{\n"
            + " 'id': 31, 'lat': 38.72, 'lon': -9.14,\n"
            + " 'text': 'Desk\\n"
            + "Pine', 'data': {'size': 'M'}\n"
            + "}",
        "{'id':'31','lat':38.72,'lon':-9.14,'text':'Desk\\n"
            + "Pine','data':{},'size':'M','keywords':null}",
        "{'id':31,'location':{'type':'Point','coordinates':[-9.14,38.72]},'text':'Desk\\n"
            + "Pine','size':'M'}",
        "{'id':31,'geometry':{'location':{'lat':38.72,'lng':-9.14}},'text':'Desk\\n"
            + "Pine','size':'M'}",
        "id,lat,lon,text,size\n31,N 38.72°,w9.14,'Desk\nPine',M",
        FEATURE,
        "\u001e" + FEATURE + "\n",
        "[" + FEATURE + "]",
        "{'type':'FeatureCollection','crs':{'name':'urn:ogc:def:crs:OGC:1.3:CRS84'},'features':["
            + FEATURE
            + "]}",
        "{'bbox':[1,2,3,4],\n'features':[\n" + FEATURE + "\n],'type':'FeatureCollection'}",
      })
  void everyFormatGivesTheSamePost(String file) throws Exception {
    assertThat(read(POST, file))
        .singleElement()
        .satisfies(
            row ->
                assertThat(row)
                    .contains(
                        "'id':'31'",
                        "'lat':38.72",
                        "'lon':-9.14",
                        "'text':'Desk\\nPine'",
                        "'data':{'size':'M'}"));
  }

  @Test
  void otherMembersJoinTheRowsOwnDataAsTheyAreSpelled() throws Exception {
    String file =
        """
        {'data':{'a':1.10},'features':[{'n':1}],'price':NaN}
        {'data':7,'b':1}
        {'data':{'b':1},'b':2}\
        """;
    assertThat(read(POST, file))
        .containsExactly(
            "1 {'data':{'a':1.10,'features':[{'n':1}],'price':null}}",
            "2 [b] would go into data, so data must be an object without those names",
            "3 [b] would go into data, so data must be an object without those names");
  }

  @Test
  void aTitleStaysInDataWhereTheReleasePutItThere() throws Exception {
    assertThat(read(POST, "lat,lon,text,title\n1,2,Pine,Desk"))
        .containsExactly("2 {'lat':1,'lon':2,'text':'Pine','data':{'title':'Desk'}}");
    assertThat(read(POST, "lat,lon,keywords,title\n1,2,pine,Desk"))
        .containsExactly(
            "2 {'lat':1,'lon':2,'text':'Desk','keywords':['pine'],'data':{'title':'Desk'}}");
  }

  @Test
  void anOptionNamesOtherColumns() throws Exception {
    String file = "Y;X;Inhalt;Kopf;id\n1;2;Kiefer;Tisch;4";
    assertThat(read(POST, file, "lat=y", "lon=X", "text=Kopf, Inhalt", "id="))
        .containsExactly("2 {'lat':1,'lon':2,'text':'Tisch\\nKiefer','data':{'id':'4'}}");
    assertThatThrownBy(() -> read(POST, file, "lat=Y", "lon=X", "text=Kopf,Rumpf"))
        .hasMessageStartingWith("line 1: no column is called rumpf");
    assertThatThrownBy(() -> read(POST, file, "Kopf")).hasMessageContaining("takes FIELD=NAME");
    assertThatThrownBy(() -> read(POST, "lat,latitude,lon,text\n"))
        .hasMessageContaining("lat is given twice");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "title,lat,lon,Keywords,K\nMine,1,2,desk,3",
        "{'lat':1,'lon':2,'keywords':['desk'],'k':3}"
      })
  void savedSearchesAreNotPosted(String file) throws Exception {
    assertThatThrownBy(() -> read(POST, file)).hasMessageContaining("use `nearwatch subscribe`");
    assertThat(read(POST, file, "keywords=keywords").getFirst()).contains("'keywords':['desk']");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      textBlock =
          """
          1,5 l kettle, tea pot   / 1,5 l kettle|tea pot
          desk,2,000 watt,lamp    / desk|2,000 watt|lamp
          pixel 8,pixel 9         / pixel 8|pixel 9
          41,42,43                / 41|42|43
          gtx 1060,1070; ps4,5    / gtx 1060|1070|ps4|5
          3, 5                    / 3|5
          """)
  void aCommaPartsKeywordsButNotANumber(String typed, String keywords) {
    assertThat(String.join("|", Keywords.in(typed))).isEqualTo(keywords);
  }

  @Test
  void aSearchsIdIsItsKeyAndItsKeywordsMayBeOneText() throws Exception {
    assertThat(
            read(
                SUBSCRIBE,
                "{'id':9,'keywords':'desk, lamp'}\n{'id':9,'key':'a','keywords':[26,'a, b']}"))
        .containsExactly(
            "1 {'key':'9','keywords':['desk','lamp']}", "2 {'key':'a','keywords':['26','a, b']}");
  }

  @Test
  void onlyPointsInDegreesAreTaken() throws Exception {
    String line = "{'type':'Feature','geometry':{'type':'LineString','coordinates':[[1,2],[3,4]]}}";
    assertThat(read(POST, line + "\n{'type':'Feature','geometry':null}"))
        .containsExactly(
            "1 the geometry must be a Point, got LineString",
            "2 the geometry must be a Point, got none");
    assertThatThrownBy(
            () -> read(POST, "{'type':'FeatureCollection','crs':'EPSG:25832','features':[]}"))
        .hasMessageContaining("export them as EPSG:4326");
  }

  @Test
  void aSlipIsToldInTheUsersTerms() throws Exception {
    assertThat(read(POST, "{'lat':NaN}\n{'lat':1,}\n{'text':'open\n{'text':['a']}\n{'lat':1}"))
        .satisfiesExactly(
            row ->
                assertThat(row).isEqualTo("1 lat must be decimal degrees such as 52.52, got NaN"),
            row -> assertThat(row).contains("it is not valid JSON near character 10;"),
            row -> assertThat(row).endsWith("but it ends too soon"),
            row -> assertThat(row).isEqualTo("4 text must be one plain value, got [\"a\"]"),
            row -> assertThat(row).isEqualTo("5 {'lat':1}"));
  }

  @Test
  void aDatabasesEscapesAreReadOnceTheUserSaysThatTheyAreSo() throws Exception {
    String file = "lat\tlon\ttext\n1\t2\tSale:\\nsofa\\tC:\\\\new\n";
    assertThat(RowsTest.refusal(file)).startsWith("line 2: \\n may be an escape");
    assertThat(read(POST, file, "--backslashes=escape"))
        .containsExactly("2 {'lat':1,'lon':2,'text':'Sale:\\nsofa\\tC:\\\\new'}");
    assertThat(read(POST, file, "--backslashes=text").getFirst()).contains("Sale:\\\\nsofa");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,2,'TV 32\\', black\\\nnew'\n", "1,2,TV 32'\\, black\\\nnew\n"})
  void mySqlsEscapesOfQuotesDelimitersAndLineBreaksAreRead(String row) throws Exception {
    String file = "lat,lon,text\n" + row;
    assertThat(RowsTest.refusal(file.replace('\'', '"'))).contains("--backslashes escape");
    assertThat(read(POST, file, "--backslashes=escape"))
        .containsExactly("2 {'lat':1,'lon':2,'text':'TV 32\\', black\\nnew'}");
  }

  @Test
  void anEscapedLineBreakInsideQuotesIsAskedAboutToo() {
    assertThat(RowsTest.refusal("lat,lon,text\n1,2,\"Oak\\\ndesk\"\n"))
        .contains("may be an escape");
  }

  @Test
  void aTableThatIsLaidOutForReadingIsRefusedSinceItWrapsValues() {
    assertThat(RowsTest.refusal("|lat|lon|text|\n|---|---|---|\n|1|2|Oak|\n|||desk|\n"))
        .startsWith("line 2: a rule shows");
  }

  @Test
  void backslashesThatNoDatabaseWritesAreText() throws Exception {
    assertThat(read(POST, "lat,lon,text\n1,2,'C:\\new\nb'").getFirst()).contains("C:\\\\new");
    assertThat(read(POST, "lat,lon,text\n1,2,C:\\new\n1,2,AC\\DC").getFirst())
        .contains("C:\\\\new");
    assertThat(read(POST, "lat,lon,text,data\n1,2,a,'{''b'':''c\\nd''}'").getFirst())
        .contains("'data':{'b':'c\\nd'}");
  }

  @Test
  void aNullMarkIsNeverStoredForATextUnlessItIsOne() throws Exception {
    String file = "id,lat,lon,text,note\nNULL,1,2,'NULL',\\N\n";
    assertThat(RowsTest.refusal(file.replace('\'', '"'))).startsWith("line 2: NULL may be");
    assertThat(read(POST, file, "--null=missing"))
        .containsExactly("2 {'lat':1,'lon':2,'text':'NULL'}");
    assertThat(read(POST, file, "--null=text", "--ids=text").getFirst())
        .contains("'id':'NULL'")
        .doesNotContain("note");
    assertThat(read(POST, "id,lat,lon,text\n\\N,1,2,null"))
        .containsExactly("2 {'lat':1,'lon':2,'text':'null'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[\"m\\u00f6bel\", \"a, b\", null]",
        "['möbel', 'a, b']",
        "('möbel', 'a, b')",
        "c(\"möbel\", \"a, b\")",
        "{möbel,\"a, b\",NULL}"
      })
  void aListInOneCellGivesItsElements(String list) throws Exception {
    assertThat(
            RowsTest.read(
                SUBSCRIBE, "lat,lon,k,keywords\n1,2,3,\"" + list.replace("\"", "\"\"") + "\""))
        .containsExactly("2 {'lat':1,'lon':2,'keywords':['möbel','a, b'],'k':3}");
  }

  @Test
  void onlyKeywordsAreTakenForAListAndABrokenOneIsRejected() throws Exception {
    String file = "lat;lon;text;keywords\n1;2;[a, b];[new] sofa [red]\n1;2;a;{}\n1;2;a;['a' 'b']";
    assertThat(read(POST, file))
        .satisfiesExactly(
            row -> assertThat(row).endsWith("'text':'[a, b]','keywords':['[new] sofa [red]']}"),
            row -> assertThat(row).endsWith("'text':'a','keywords':[]}"),
            row -> assertThat(row).startsWith("4 keywords looks like a list"));
  }

  @Test
  void aCompassLetterMayHaveAColumnOfItsOwn() throws Exception {
    String file =
        "lat,N/S,lon,GPSLongitudeRef,text\n1,S,2,West,a\n-1,S,2,E,b\n-1,N,2,E,c\n1,N,2,O,d";
    assertThat(read(POST, file))
        .satisfiesExactly(
            row -> assertThat(row).startsWith("2 {'lat':-1,'lon':-2,"),
            row -> assertThat(row).startsWith("3 {'lat':-1,'lon':2,"),
            row -> assertThat(row).contains("disagree"),
            row -> assertThat(row).contains("got \"2 O\""));
    assertThat(read(POST, "lat,size,lon,text\n1,S,2,a").getFirst()).startsWith("2 {'lat':1,");
  }

  @Test
  void aNestedLocationMustSayWhichNumberIsWhichAndBeTheOnlyOne() throws Exception {
    String file =
        """
        {'location':[1,2]}
        {'geo':{'lat':1,'lon':2},'position':{'lat':3,'lon':4}}
        {'location':{'lat':1,'lon':2,'city':'Ulm'}}
        {'lat':3,'lon':4,'location':'Ulm'}
        """;
    assertThat(read(POST, file))
        .satisfiesExactly(
            row -> assertThat(row).startsWith("1 location must be a GeoJSON Point"),
            row -> assertThat(row).startsWith("2 the row has several locations"),
            row -> assertThat(row).startsWith("3 {'lat':1,'lon':2,").contains("Ulm"),
            row -> assertThat(row).startsWith("4 {'lat':3,'lon':4,"));
    assertThat(read(POST, "{'Seller':{'y':1,'x':2}}", "lat=Seller.y", "lon=Seller.x").getFirst())
        .startsWith("1 {'lat':1,'lon':2,");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "],'crs':'EPSG:4269'}",
        ",{'type':'Feature','geometry':{'type':'Point','crs':'EPSG:4269','coordinates':[1,2]}}]}"
      })
  void anotherSystemRefusesTheFeaturesAboveItToo(String rest) {
    String file = "{'type':'FeatureCollection','features':[" + FEATURE + rest;
    assertThat(RowsTest.refusal(file.replace('\'', '"'))).contains("export them as EPSG:4326");
  }

  private static List<String> read(WriteKind kind, String file, String... choices)
      throws IOException, InterruptedException {
    return RowsTest.read(kind, file.replace('\'', '"'), choices);
  }
}
