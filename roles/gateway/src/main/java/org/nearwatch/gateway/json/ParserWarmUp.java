package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.SplittableRandom;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Seal;

/**
 * Parses made-up writes, and stores none. A gateway gets its full share of the load the moment that
 * it is ready, and cannot keep up with that while its parser is still being compiled.
 */
public final class ParserWarmUp {
  /** Enough calls for the compiler to optimise the parser before the first user's batch. */
  public static final int BATCHES = 2000;

  /** Enough for the quick compiler. */
  public static final int FEW_BATCHES = 60;

  /** Enough to make the loop over a batch's lines hot. */
  static final int LINES = 50;

  private static final String POST =
      """
      {"op":"post","id":"p%s","lat":%s,"lon":%s,"text":"red bike for sale","data":{"price":120,"seller":"u1"}}
      """;
  private static final String LISTING =
      POST.replace(
          "red bike for sale",
          "Red bike for sale, 3.5 years old.\\n"
              + "It’s in GOOD shape (see the photos). Call us at the shop!");
  private static final String SUBSCRIBE =
      """
      {"op":"subscribe","key":"s%s","lat":%s,"lon":%s,"keywords":["bike","red"],"k":10}
      """;
  private static final String FILTERED =
      SUBSCRIBE.replace(
          "10}",
          "10,\"existing\":true,\"within_m\":5000,"
              + "\"where\":{\"condition\":[\"new\",\"used\"],\"price\":{\"max\":100}}}");
  private static final String PUT =
      """
      {"op":"put","id":"p%s","key":"k1","lat":%s,"lon":%s,"text":"blue bike",\
      "attributes":{"price":120,"condition":"used"},"expires_at":"2099-01-31T18:00:00.250Z"}
      """;
  private static final String WITHDRAW =
      """
      {"op":"withdraw","id":"p%s","key":"k2"}
      """;
  private static final List<String> MIX =
      List.of(SUBSCRIBE, LISTING, POST, PUT, POST, FILTERED, POST, WITHDRAW, POST, POST);

  private ParserWarmUp() {}

  /** Blocks, and returns how many lines were good. */
  public static long run(int batches) {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder text = new StringBuilder();
    for (int line = 0; line < LINES; line++) {
      double lat = random.nextInt(800_000_000) / 1e7;
      double lon = random.nextInt(1_800_000_000) / -1e7;
      text.append(MIX.get(line % MIX.size()).formatted(random.nextInt(), lat, lon));
    }
    byte[] bytes = text.toString().getBytes(UTF_8);
    WriteParser parser = new WriteParser(random, ParserWarmUp::noSeal, () -> Keeping.STORE);
    long good = 0;
    for (int round = 0; round < batches; round++) {
      BatchParser batch = new BatchParser(parser, _ -> {});
      batch.accept(bytes, 0, bytes.length);
      good += batch.finish().stream().filter(Line.Good.class::isInstance).count();
    }
    return good;
  }

  private static Seal noSeal() {
    throw new IllegalStateException("only an unsubscribe needs the seal");
  }
}
