package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.record.Respelling;

class SpellingsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          iphone 6s     | iPhone6S, 32GB
          iphone 6 s    | iPhone 6s
          iphone 6      | iPhone 6 16GB
          akku 36       | Akku 36V
          levis         | Levi’s 501
          levi's        | Levis 501
          mens bike     | Men's bike
          loreal        | L'Oréal
          loreal        | l'oreal
          d'une         | Près d’une gare
          iphone 3g     | iPhone 3 G
          iphone 3 gs   | iPhone3GS
          gold 5 g      | Gold 5g
          hefe 7        | Hefe 7g
          men's levi's t-shirt v-neck x-large | Men's Levi's Tshirt Vneck X-Large
          pixel         | Pixel8 in its box
          pixel 8       | Pixel8 in its box
          pixel8        | Pixel 8, black
          gtx1660       | with a GTX-1660
          s23           | Galaxy S-23
          s23           | Galaxy S 23
          s 23          | Galaxy S23
          s23 ultra     | Galaxy S23Ultra
          a4            | Audi A-4
          500 ml        | Flask 500ml
          500ml         | Flask 500 ml
          90x200        | Mattress 90 x 200cm
          1,5 l         | Kettle 1,5l
          5,000 mah     | Battery 5,000mAh
          2,5 zimmer    | 2,5-Zimmer-Wohnung
          42            | Sizes 41,42,43
          41.5          | Sizes 41,41.5
          2021          | Fits 2020,2021
          pixel 8       | Pixel 8,256GB,black
          256 gb        | Pixel 8,256 GB
          64gb          | iPad 9,64GB
          xbox360       | Xbox360,3 games
          2018          | هيلكس ٢٠١٨
          ۴۰۵           | پژو405
          15            | ไอโฟน ๑๕
          3 bhk         | ३BHK
          اثاث          | أثاث مستعمل
          ثلاجه         | ثلاجة كبيرة
          يخچال         | یخچال نو
          كتاب          | کتاب درسی
          tshirt        | Blue T-shirt
          t-shirt       | Blue tshirt
          t-shirt       | Blue t shirt
          visualc++ 6   | Visual-C++ 6
          visual-c#     | VisualC# book
          hifi          | Hi‑Fi tower
          red ebike     | a red e-bike
          escooter      | E-Scooter-Akku
          escooterakku  | E-Scooter-Akku
          usb-c 65w     | USBC 65 W charger
          kinder escooter       | Kinder-E-Scooter
          escooter akku         | E-Scooter-Akku
          rote kinder tshirts   | Drei rote Kinder-T-Shirts
          kinder escooter akku  | Neu-Kinder-E-Scooter-Akku-Ladekabel
          pixel a7              | Pixel-A-7
          escooter hi fi        | E-Scooter, Hi-Fi
          e-scooter hi-fi       | escooter hi fi
          205/55 r16            | Tyres 205/55R16
          205/55r16             | Tyres 205/55 R16
          r16                   | Tyres 205/55R16
          90x200                | Mattress 90 x200
          90 x200               | Mattress 90x200
          90 x 200              | Mattress 90 x200
          90 x200               | Mattress 90 x 200
          s23                   | 2023 S 23
          s23                   | the 'S 23' model
          pirelli 225/45r17 94w | Pirelli 225/45 R17 94W
          shelf 60x25x180 cm    | Shelf 60 x25 x180 cm
          usb-c hi-fi 30w 3m    | USBC Hi-Fi 30W 3m
          pixel8 pro xl 128gb bay blue | Pixel8 Pro XL 128 GB Bay Blue
          r17                   | 225/45R17,91W
          zr17                  | 225/45ZR17,91W
          r16                   | 205/55R16,16 Zoll
          2,5 zoll              | 2 x2,5 Zoll
          91w                   | 225/45R17,91W
          225/45r17,91w         | 225/45 R17 91W
          r17 91w runflat       | 225/45R17 91W Run-Flat
          x4                    | 2019 BMW X 4
          x4                    | Year 2019, X 4
          x4                    | 128GB X-4
          x4                    | 2m x 4m, for an X4
          x5 m                  | 2019 X5M
          2m x4m                | Rug 2m x 4m
          2m x 4m               | Rug 2m x4m
          2m x2,5m              | Rug 2m x 2,5m
          2,5 m                 | Rug 2m x2,5m
          1,80 m                | Armoire H1,80m
          s23                   | Galaxy S ٢٣
          60x25x180cm 10x12 e-bike | 60 x25 x180 cm 10x 12 e bike
          usbc 65w hi fi tshirt s23 | USB-C 65W Hi-Fi T-Shirt S 23
          ¾ violin              | 3/4 Violin
          3/4 violin            | ¾ violin with bow
          1½ inch               | Pipe, 1 1/2 inch
          ½                     | Size ½
          50 m²                 | Flat, 50m2
          50m2                  | 中古 50㎡
          co₂ laser             | CO2-Laser
          a 50 m²               | Flat & a 50 m² garden
          h&m                   | Zara & H & M dress
          at & t                | AT&T
          at & t                | AT & T
          1.9 tdi               | Golf 1,9 TDI
          1,9tdi 2.5t           | Golf 1.9 TDI 2.5 t
          1,250.50              | 1.250,50 euros
          1.5x2.5x3.5           | Box 1,5 x2,5 x 3,5
          """)
  void aKeywordFindsAnotherSpelling(String keyword, String text) {
    assertThat(Stored.mentions(Stored.post(text), Stored.keywords(keyword))).isTrue();
  }

  @Test
  void aKeywordFindsAnotherSpellingThatTakesMoreThanSixWords() {
    String post = Stored.post("zx410 kw 220 mm 64 gb 900");
    assertThat(Stored.mentions(post, Stored.keywords("zx410kw220mm64gb900"))).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          iphone 6    | iPhone 6s
          iphone 6    | iPhone6S, 32GB
          6           | Pixel 6a
          iphone 3    | iPhone 3G
          iphone 3    | iPhone3GS, 16GB
          dune        | Près d'une gare
          deux        | L’un d’eux
          lame        | L'âme du quartier
          l'âme       | Lame de scie
          loro        | Compro l'oro
          galaxy s10  | Galaxy S 10e
          s10         | Galaxy-S10e
          mens bike   | Women's bike
          shed        | she'd sell it
          pixel 8     | Pixel7 80 euros
          gtx166      | GTX1660
          5 l         | Kettle 1,5l
          5 zimmer    | 2,5 Zimmer
          5 m         | Rug 3x2,5m
          500         | 1,500 euros
          50          | 1.250,50 euros
          20          | Rs 1,20,000
          125         | 0,125 l
          1012        | ages 10-12
          a4          | a 4 seater
          s10         | Men's 10
          x4          | 2 x 4
          x4          | Jeep 4x4
          s10         | Men`s 10
          4           | 2018 A4
          5 m         | Rug 3b2,5m
          kinderscooter | Kinder-E-Scooter
          w           | Mercedes W124
          tshirt      | t shirt
          forest      | for est.
          hotdog      | hot - dog
          wi fi       | wifi
          ٢٠١٨        | 2019
          پر          | بر
          x4          | Rug 2m x 4m
          x4          | Rug 2 m x 4 m
          x4          | Plank 2" x 4"
          x4          | Plank 2” x 4”
          x4          | Plank 2 in. x 4 in.
          x4          | Plank 2ft x 4in
          x4          | Ковёр 2м x 4м
          x40         | Foil 2m x 40cm x 1mm
          x5          | 30L x 5H
          x3          | 2.5W x 3H
          5           | Plank 2" x 2,5"
          x4          | ٢ x ٤
          x4          | ٢m x ٤m
          x5 m        | Rug 3m x 5m
          5 m         | Rug 2m x 2,5m
          5 m         | Rug 2m x2,5m
          5 m         | Cable USB-C 2,5m
          38          | L 2,38 m
          5           | Cable 3G1,5
          5           | BMW 2019 X5
          1012        | ١٠-١٢
          ¾ violin    | Full size violin
          ¾ violin    | ½ violin
          50 m²       | 50 m cable
          50 m²       | 50 m³
          102         | 10²
          11          | 1½
          h&m         | H, M
          1.2.3       | 1,2,3
          """)
  void differentWordsStayApart(String keyword, String text) {
    assertThat(Stored.mentions(Stored.post(text), Stored.keywords(keyword))).isFalse();
  }

  @Test
  void aKeywordMayLeaveOutFourHyphensAndBeginInsideAChain() {
    String post = Stored.post("Kinder-T-Shirt, E-Bike, Hi-Fi, USB-C");
    assertThat(Stored.mentions(post, Stored.keywords("tshirt ebike hifi usbc"))).isTrue();
  }

  @Test
  void aKeywordMayLeaveOutSomeHyphensBesideASizeInAPostThatIsFullOfBoth() {
    assertThat(missedInAListOfTyres(15_000)).isEmpty();
  }

  @Test
  void theSpellingsOfAListOfTyresTakeLittleMoreThanItsText() {
    assertThat(Stored.post(tyres(4_000))).hasSizeLessThan(10_000);
    assertThat(missedInAListOfTyres(4_000)).isEmpty();
  }

  @Test
  void aKeywordMayLeaveOutSomeHyphensBesideASizeAtTheStartOfAPostThatIsFullOfBoth() {
    var text = new StringBuilder("205/55R16 Run-Flat-Reifen");
    for (int n = 0; text.length() < 15_000; n++) {
      text.append(" ab-cd-a%db%d".formatted(n % 9, n));
    }
    byte[] stored = new Spellings().ofPost(Stored.words(text.toString()), Respelling.HOLD_LEVEL);
    assertThat(Stored.mentions(new String(stored, UTF_8), Stored.keywords("r16 runflat"))).isTrue();
  }

  private static String tyres(int length) {
    var text = new StringBuilder();
    for (int n = 100; text.length() < length; n++) {
      text.append("%d 205/55R16 Run-Flat-Reifen S 21 S 22 E-Bike-Akku 90 x200, ".formatted(n));
    }
    return text.append("end").toString();
  }

  private static List<String> missedInAListOfTyres(int length) {
    String text = tyres(length);
    byte[] stored = new Spellings().ofPost(Stored.words(text), Respelling.HOLD_LEVEL);
    assertThat(stored).hasSizeLessThanOrEqualTo(448 << 10);
    String post = new String(stored, UTF_8);
    return Stream.of(
            "r16 runflat", "ebike akku 90x200 150", "133 205/55 r16 run flatreifen s21 s 22 ebike")
        .filter(keyword -> !Stored.mentions(post, Stored.keywords(keyword)))
        .toList();
  }

  @Test
  void aCodeIsFoundWithAllItsHyphensOrNone() {
    var random = new Random(1);
    for (int i = 0; i < 1000; i++) {
      String code = new UUID(random.nextLong(), random.nextLong()).toString();
      for (String typed : List.of(code, code.replace("-", ""))) {
        assertThat(finders("Order " + typed + ", paid", typed)).hasSize(1);
      }
    }
    assertThat(finders("abcd1e2f3a4b5c6", "ab-cd1e2f3a4b5c6", "ab-cd1e2f3a4b5c7"))
        .containsExactly("ab-cd1e2f3a4b5c6");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          q8bp1i9rtw10 a7k2m9x1 b3c4d5e6 | Keys: q8bp1i9rtw10, a7k2m9x1, b3c4d5e6
          e-bike s 21 a1b2c3d4e5f6a7b8   | ebike S21 A1B2C3D4E5F6A7B8
          order 1b9d6bcd-bbfd-4b2d-9b5d-ab8dfbbd4bed, | Order 1b9d6bcd-bbfd-4b2d-9b5d-ab8dfbbd4bed
          how-to-fix-a-bike-chain        | How to fix a bike chain
          how-to-fix-a-bike-chain        | #howtofixabikechain
          shop.example/küche-mit-herd-und-spüle-neu | shop.example/küche-mit-herd-und-spüle-neu
          """)
  void aPhraseMayHoldCodesAndSlugs(String keyword, String text) {
    assertThat(finders(text, keyword, keyword + "z")).containsExactly(keyword);
  }

  @Test
  void whatMayBeASizeOrAModelIsFoundAsBoth() {
    assertThat(finders("бумага А4", "4", "а4")).hasSize(2);
    assertThat(finders("с10 до 18", "10", "с10")).hasSize(2);
    assertThat(finders("2m x4m", "x4", "2m x 4m")).hasSize(2);
    assertThat(finders("2m x 4", "x4", "4")).hasSize(2);
    assertThat(finders("M 2,5 kg", "m2", "5 kg", "2,5 kg")).hasSize(3);
  }

  private static Stream<String> finders(String text, String... keywords) {
    return Stream.of(keywords)
        .filter(one -> Stored.mentions(Stored.post(text), Stored.keywords(one)));
  }

  /** The middle column is how 0.2.0 stored the keyword. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          x3        | x3        | BMW 2.0T X 3
          x5        | x5        | BMW 3,0L X 5
          x5m       | x5 m      | BMW 3L X 5 M
          x5m       | x5 m      | 20 Zoll X 5 M Felgen
          x5        | x5        | 80000 km X 5 M
          x1 carbon | x1 carbon | Lenovo 14 inch X 1 Carbon
          x1        | x1        | Lenovo 14" X 1 Carbon
          x1        | x1        | 14 inch X 1 in black
          x6        | x6        | Bj. 2019. X 6
          x6        | x6        | 2019 – X 6
          x5        | x5        | ٢٠١٩,X 5
          x5        | x5        | 2019 X5,20 Zoll
          x2,5m     | x2 5 m    | Rug 2m x2,5m
          2 jahre   | 2 jahre   | Galaxy S 9,2 Jahre alt
          19 zoll   | 19 zoll   | Audi A4,19 Zoll
          2 in box  | 2 in box  | S21,2 in box
          1,5٢12,5  | 1 5212 5  | s 1,5٢12,5
          1,5٢12,5m | 1 5212 5 m | 2m x 1,5٢12,5m
          """)
  void whatOnlyLooksLikeASizeIsFound(String keyword, String stored, String text) {
    assertThat(Stored.mentions(Stored.post(text), Stored.keywords(keyword))).isTrue();
    assertThat(Stored.mentions(Stored.post(text), stored)).isTrue();
  }

  @Test
  void aKeywordOfManySizesAndModelsFindsAnyMixOfTheirGapsOrIsRefused() {
    String post = Stored.post("2 m x 4 m, S21, S, 22, S23");
    assertThat(Stored.mentions(post, Stored.keywords("2 m x 4 m s 21 s 22 s 23"))).isTrue();
    assertThat(Stored.refusal("2 m x 4 m 2,5kg s 21 s 22")).contains("16 spellings");
  }

  @Test
  void aLongKeywordFindsAnotherSpellingInAPostThatIsFullOfHyphensAndSizes() {
    var text = new StringBuilder();
    for (int n = 0; text.length() < 15_000; n++) {
      text.append("ab-cd-a%db%d ".formatted(n % 9, n));
    }
    text.append("oo ".repeat(9)).append("64GB as new and never used at all");
    byte[] stored = new Spellings().ofPost(Stored.words(text.toString()), Respelling.HOLD_LEVEL);
    String keyword = Stored.keywords("64 gb as new and never used at all");
    assertThat(Stored.mentions(new String(stored, UTF_8), keyword)).isTrue();
  }

  /** The spellings that earlier versions stored for these keywords. */
  @Test
  void aStoredKeywordFindsASizeThatItSpellsAsAModel() {
    assertThat(Stored.mentions(Stored.post("Rug 2m x 4m"), "2 m x4 m")).isTrue();
    assertThat(Stored.mentions(Stored.post("Rug 2m x 2,5m"), "2 m x2 5 m")).isTrue();
    assertThat(Stored.mentions(Stored.post("L 2,5m ebike"), "l2 5 m ebike")).isTrue();
  }

  @Test
  void theLongestKeywordFindsAnotherSpellingAtEitherEnd() {
    String far = "oo ".repeat(60);
    String between = " " + "ab ".repeat(37);
    String post = Stored.post(far + "e-bike" + between + "usb-c 64GB " + far);
    for (String first : List.of("ebike", "e bike", "bike")) {
      for (String last : List.of("usbc 64 gb", "usb c 64 gb", "usb")) {
        assertThat(Stored.mentions(post, Stored.keywords(first + between + last))).isTrue();
      }
    }
  }

  @Test
  void sizesModelsHyphensAndBarsMix() {
    String text = "Run-Flat-Reifen 205/55R16 e-bike-akku 2m x 4m S 21 90 x200";
    assertThat(finders(text, "runflat reifen", "r16 ebikeakku", "s21 90x200", "x4"))
        .containsExactly("runflat reifen", "r16 ebikeakku", "s21 90x200");
  }

  @Test
  void aPostGainsOnlyItsJointsAndTheWordsThatReadOtherwise() {
    assertThat(Stored.post("E-Bike 36V, Kinder-S21, 2m x 4m", "26 inch", "hi-fi"))
        .isEqualTo(
            "e bike 36v kinder s21 2m x 4m\n26 inch\nhi fi\n"
                + "1- 1= 36 v 2= s21|-s_21 1= 2 m 1: !x4|x_4 m 5- /");
    assertThat(new Spellings().ofPost(Stored.words("Sofa, 3 seats, 2,5 m"), Respelling.HOLD_LEVEL))
        .isNull();
  }

  @Test
  void aSignAddsAllThatAKeywordCanCoverBesideItAndNoMore() {
    String chain = "ab-".repeat(200) + "ab";
    String text = chain + " ½ " + chain;
    assertThat(finders(text, "ab".repeat(63) + "½", "½" + "ab".repeat(63))).hasSize(2);
    assertThat(Stored.post(text).lines().toList().get(1)).hasSize(2 * 3 * 64 + 3);
  }

  @Test
  void aKeywordMayCloseSomeHyphensOfAPostThatIsFullOfThem() {
    var text = new StringBuilder();
    for (char one = 'a'; one <= 'z'; one++) {
      for (char other = 'a'; other <= 'z'; other++) {
        text.append("chain-of-%c%cparts-".formatted(one, other));
      }
    }
    byte[] stored = new Spellings().ofPost(Stored.words(text.toString()), Respelling.HOLD_LEVEL);
    assertThat(Stored.mentions(new String(stored, UTF_8), "chain ofmmparts chain")).isTrue();
    assertThat(Stored.mentions(new String(stored, UTF_8), "chain ofmmpartschain")).isTrue();
  }

  @Test
  void aKeywordMayCloseAnyHyphensOfALongChain() {
    List<String> parts = List.of("ab cd ef gh ij kl mn op qr st uv".split(" "));
    String post = Stored.post(String.join("-", parts));
    for (int from = 0; from + 8 <= parts.size(); from++) {
      for (int mix = 0; mix < 1 << 7; mix++) {
        var keyword = new StringBuilder(parts.get(from));
        for (int i = 0; i < 7; i++) {
          keyword.append((mix >> i & 1) == 0 ? " " : "").append(parts.get(from + i + 1));
        }
        assertThat(Stored.mentions(post, Stored.keywords(keyword.toString())))
            .as(keyword::toString)
            .isTrue();
      }
    }
  }
}
