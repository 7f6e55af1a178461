package org.nearwatch.gateway.access;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nearwatch.gateway.Problem;

/** Takes the tokens that a request has misplaced out of the errors that quote it. */
public final class TokenMask {
  /*
   * A bearer token has no fixed shape, so it is known by its digest, and only if the request has all
   * of it. To mask whatever begins like a token would let a caller guess one letter by letter.
   */

  private static final String HIDDEN = "[token]";

  /** A read token, even one that is cut short, and whatever is labelled as a token. */
  private static final Pattern EVIDENT =
      Pattern.compile("r1\\.\\d+\\.[\\w-]+|(?<=(?i:token)(=|%3D))[^\"\\s]+");

  /** A token in base 64 may hold some of the signs that part a URL. */
  private static final List<Pattern> SEPARATORS =
      List.of(Pattern.compile("%\\p{XDigit}{2}|[^\\w-]"), Pattern.compile("[\\s\"',;&?]"));

  /** Anything shorter could be one of the message's own words. */
  private static final int SHORTEST = 16;

  private final List<String> secrets;

  /** Looks for bearer tokens in a request's URL and in its headers' values. */
  public TokenMask(Tokens tokens, Stream<String> texts) {
    secrets =
        texts
            .flatMap(text -> SEPARATORS.stream().flatMap(each -> each.splitAsStream(text)))
            .filter(word -> word.length() >= SHORTEST)
            .distinct()
            .filter(tokens::knows)
            .toList();
  }

  /** Whether a problem may repeat what its caller sent. Refusals under overload never do. */
  public static boolean concerns(Problem problem) {
    return problem.status() < 429;
  }

  public Problem over(Problem problem) {
    String detail = problem.detail();
    for (String secret : secrets) {
      detail = detail.replace(secret, HIDDEN);
      for (int cut = secret.length() - 1; cut > 0; cut--) {
        detail = detail.replace(secret.substring(0, cut) + Problem.CUT, HIDDEN);
      }
    }
    return problem.saying(EVIDENT.matcher(detail).replaceAll(HIDDEN));
  }
}
