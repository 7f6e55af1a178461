package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.SplittableRandom;
import org.nearwatch.gateway.Seal;

/**
 * Parses made-up writes, and stores none. A gateway gets its full share of the load the moment that
 * it is ready, and cannot keep up with that while its parser is still being compiled.
 */
public final class ParserWarmUp {
  /** Enough calls for the compiler to optimise the parser before the first user's batch. */
  static final int BATCHES = 2000;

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

  private ParserWarmUp() {}

  /** Blocks for about a second, and returns how many lines were good. */
  public static long run() {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder text = new StringBuilder();
    for (int line = 0; line < LINES; line++) {
      double lat = random.nextInt(800_000_000) / 1e7;
      double lon = random.nextInt(1_800_000_000) / -1e7;
      String post = line % 10 == 1 ? LISTING : POST;
      text.append((line % 5 == 0 ? SUBSCRIBE : post).formatted(random.nextInt(), lat, lon));
    }
    byte[] bytes = text.toString().getBytes(UTF_8);
    WriteParser parser = new WriteParser(random, ParserWarmUp::noSeal);
    long good = 0;
    for (int round = 0; round < BATCHES; round++) {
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
