package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Respelling;

class LanguageTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          en | bike bikes, battery batteries, box boxes, couch couches, house houses, toy toys, tv TVs
          en | shelf shelves, knife knives, woman women, glass glasses, lens lenses, ebike E-Bikes
          de | Fahrrad Fahrräder, Fahrrad Fahrraeder, Stuhl Stühle, Stuhl Stuehle, Haus Haeuser
          de | Lampe Lampen, Tisch Tische, Auto Autos, Wohnung Wohnungen, Mantel Maentel, Bus Busse
          de | Küche Kueche, Küche Kuechen, Möbel MOEBEL, Tür Tueren, Kühlschrank Kuehlschraenke
          fr | cheval chevaux, vélo vélos, bateau bateaux, bijou bijoux, pneu pneus, travail travaux
          es | coche coches, motor motores, luz luces, sillón sillones, reloj relojes
          it | tavolo tavoli, bicicletta biciclette, motore motori, barca barche, armadio armadi
          nl | fiets fietsen, tafel tafels, stoel stoelen, kat katten, boot boten, huis huizen
          pt | carro carros, motor motores, colchão colchões, jornal jornais, homem homens
          es | router routers, dvd dvds, monitor monitores, jersey jerseys, póster pósters
          pt | freezer freezers, tv tvs, scanner scanners, dvd dvds
          it | computer computers, tv tvs
          nl | motor motoren, sensor sensoren, monnik monniken, pc pc's
          de | Rad Rädern, Rad Raedern, Stuhl Stuehlen, Haus Häusern, Kind Kindern, Bus Bussen
          """)
  void aSingularAndItsPluralFindEachOther(String code, String pairs) {
    for (String pair : pairs.split(", ", -1)) {
      String[] both = pair.split(" ", -1);
      assertThat(spellings(code, both[0])).as(pair).containsAnyElementsOf(spellings("", both[1]));
      assertThat(spellings(code, both[1])).as(pair).containsAnyElementsOf(spellings("", both[0]));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "en, bike, biker",
    "en, new, news",
    "en, is, i",
    "en, s21, s21s",
    "de, spiel, spieler",
    "de, feuer, feur",
    "en, kueche, kuche",
    "de, kanne, kann",
    "de, wanne, wann",
    "de, seite, seit",
    "de, die kanne, die kann",
    "en, doe, does",
    "en, gls, gl",
    "en, gl, gls",
    "es, paras, para",
    "fr, sons, son",
    "it, sole, solo",
    "nl, metten, met",
    "nl, bot, boten",
    "pt, comos, como"
  })
  void itFindsNoOtherWord(String code, String keyword, String other) {
    assertThat(spellings(code, keyword)).contains(keyword).doesNotContain(other);
  }

  @Test
  void eachWordOfAPhraseHasItsForms() {
    assertThat(spellings("en", "bikes rack"))
        .containsExactlyInAnyOrder("bike rack", "bike racks", "bikes rack", "bikes racks");
    assertThat(spellings("de", "aktuelle moebel")).contains("aktuelle mobel");
  }

  @Test
  void fewerWordsDifferAtOnceIfThereIsNoRoomForAll() {
    assertThat(spellings("de", "rote runde tisch lampe"))
        .hasSizeLessThanOrEqualTo(Records.MAX_SPELLINGS)
        .contains("roten runde tisch lampen", "rote runden tische lampe")
        .doesNotContain("roten runden tische lampen");
  }

  @Test
  void aPhraseTellsANounFromACommonWord() {
    assertThat(spellings("en", "jerry cans")).contains("jerry can");
  }

  @Test
  void noFormIsLongerThanAKeywordMayBe() {
    assertThat(spellings("en", "a".repeat(Respelling.REACH))).hasSize(1);
  }

  private static List<String> spellings(String code, String keyword) {
    byte[] run =
        SearchSpellings.of(List.of(List.of(keyword)), Language.of(code).orElse(null)).getFirst();
    return new String(run, UTF_8).lines().toList();
  }
}
