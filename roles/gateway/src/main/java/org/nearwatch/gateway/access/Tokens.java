package org.nearwatch.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.gateway.Problem;

/** The credentials that the API accepts. Without a key folder, everyone is an operator. */
public final class Tokens {
  /*
   * Bearer tokens are looked up by digest, so the time that a look-up takes says nothing about
   * them. A read token is "r1.EXPIRY.MAC", where the MAC covers the subscription's id and the
   * expiry, and is keyed by the bearer token that asked for it. So it needs no storage, is good on
   * every gateway, and dies when its issuer is rotated out. One for several subscriptions is
   * "r2.EXPIRY.ID.ID.MAC", and so says what to watch.
   */

  /** A read token cannot be revoked by itself, so it must expire. */
  public static final long LONGEST_READ_SECONDS = 7 * 24 * 3600;

  /** It covers a visit to a page, and a token that leaks is soon worthless. */
  public static final long USUAL_READ_SECONDS = 3600;

  /** How far the gateway that issued a read token may be ahead of this one. */
  private static final long CLOCKS_APART_SECONDS = 3600;

  private static final String READ_VERSION = "r1";
  private static final String SHARED_VERSION = "r2";

  /** Over 128 bits, and a multiple of three, which base64 spells without padding. */
  private static final int MAC_BYTES = 18;

  private static final String UNKNOWN =
      "the token in Authorization is not one that this cluster accepts";
  private static final String NOT_FOR_READING =
      "token has expired, or was not issued for this subscription";

  private static final String BEARER = "Bearer ";
  private static final Caller ANYONE = new Caller(Caller.NO_TOKEN, Long.MAX_VALUE);

  /** A token for one subscription, or for several. */
  public record ReadToken(String token, long expiresAtSeconds) {}

  /** Empty without keys. */
  private final Map<Right, TokenFile> files = new EnumMap<>(Right.class);

  private final InstantSource clock;

  public Tokens(@Nullable Keys keys, InstantSource clock) throws IOException {
    this(keys, clock, System::nanoTime);
  }

  Tokens(@Nullable Keys keys, InstantSource clock, LongSupplier nanos) throws IOException {
    this.clock = clock;
    if (keys != null) {
      Right.OF_FILES.forEach(
          right -> files.put(right, new TokenFile(keys.tokens(right.label()), nanos)));
    }
    var _ = reload();
    if (!faults().isEmpty()) {
      throw new IOException(String.join("; ", faults()));
    }
  }

  /**
   * Reads the token files again, and tells whether a token has left one. A missing file accepts no
   * one. One that cannot be read is among the {@link #troubles}, and soon accepts no one either.
   */
  public boolean reload() {
    boolean revoked = false;
    for (TokenFile file : files.values()) {
      revoked |= file.reload();
    }
    return revoked;
  }

  private List<String> faults() {
    return files.values().stream().map(TokenFile::fault).filter(Objects::nonNull).toList();
  }

  /** Why some files cannot be read, and what follows. */
  public List<String> troubles() {
    String harm =
        ": its tokens are refused from %d s after it was last read"
            .formatted(TokenFile.GRACE_SECONDS);
    return faults().stream().map(each -> each + harm).toList();
  }

  /** The caller behind an {@code Authorization} header. */
  public Caller bearer(@Nullable String authorization) {
    if (files.isEmpty()) {
      return ANYONE;
    }
    if (authorization == null
        || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new Problem(401, "this call needs the header Authorization: Bearer TOKEN");
    }
    String digest = TokenFile.digest(authorization.substring(BEARER.length()));
    if (rightsOf(digest).isEmpty()) {
      throw new Problem(401, UNKNOWN);
    }
    return new Caller(digest, Long.MAX_VALUE);
  }

  /** The same problem, with no token in its text. Refusals under overload quote no request. */
  public Problem takenOutOf(Problem problem) {
    return problem.status() >= 429
        ? problem
        : TokenMask.over(
            problem, files.values().stream().flatMap(each -> each.prints().stream()).toList());
  }

  private List<Right> rightsOf(String digest) {
    return files.entrySet().stream()
        .filter(each -> each.getValue().held(digest))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * The caller behind a read token that was shown for a subscription, or with "" for all of its
   * own.
   */
  public Caller reader(String token, String id) {
    if (files.isEmpty()) {
      return ANYONE;
    }
    String[] parts = token.split("\\.", 3);
    List<String> ids = idsIn(token);
    boolean isForIt = ids.isEmpty() || id.isEmpty() || ids.contains(id);
    if (isForIt && parts.length == 3 && parts[1].matches("\\d{1,12}")) {
      long expiry = Long.parseLong(parts[1]);
      for (String issuer : issuers()) {
        var caller = new Caller(issuer, expiry);
        String due = ids.isEmpty() ? sign(issuer, id, expiry) : sign(issuer, ids, expiry);
        if (MessageDigest.isEqual(due.getBytes(UTF_8), token.getBytes(UTF_8))
            && secondsLeft(caller) > 0
            && secondsLeft(caller) <= LONGEST_READ_SECONDS + CLOCKS_APART_SECONDS) {
          return caller;
        }
      }
    }
    throw new Problem(401, NOT_FOR_READING);
  }

  /** Those that a token for several subscriptions names, whether it is good or not; else none. */
  public static List<String> idsIn(String token) {
    List<String> parts = List.of(token.split("\\.", -1));
    return parts.size() > 3 && parts.getFirst().equals(SHARED_VERSION)
        ? parts.subList(2, parts.size() - 1).stream().distinct().toList()
        : List.of();
  }

  private List<String> issuers() {
    return Stream.of(Right.SUBSCRIBE, Right.OPERATE)
        .flatMap(right -> Objects.requireNonNull(files.get(right)).digests().stream())
        .toList();
  }

  public ReadToken issue(Caller issuer, String id, long seconds) {
    long expiry = clock.instant().getEpochSecond() + seconds;
    return new ReadToken(sign(issuer.issuer(), id, expiry), expiry);
  }

  /** The ids must be this cluster's, which have no dots, and must not repeat. */
  public ReadToken issue(Caller issuer, List<String> ids, long seconds) {
    long expiry = clock.instant().getEpochSecond() + seconds;
    return new ReadToken(sign(issuer.issuer(), ids, expiry), expiry);
  }

  /** How long a caller's token lasts, rounded up. */
  public long secondsLeft(Caller caller) {
    return caller.expiresAtSeconds() - clock.instant().getEpochSecond();
  }

  /**
   * Why a caller may not now do what needs one of these rights, or null if it may. A read token has
   * the rights of the token that signed it, so take one only where {@link Right#READ} will do.
   */
  public @Nullable Problem refusal(Caller caller, List<Right> anyOf) {
    if (files.isEmpty()) {
      return null;
    }
    if (secondsLeft(caller) <= 0) {
      return new Problem(401, NOT_FOR_READING);
    }
    Problem doubt = null;
    for (var each : files.entrySet()) {
      TokenFile file = each.getValue();
      if ((each.getKey() == Right.OPERATE || anyOf.contains(each.getKey()))
          && file.held(caller.issuer())) {
        if (!file.isStale()) {
          return null;
        }
        // Most of its holders are sound, and this sends them to another gateway.
        doubt =
            Problem.unavailable(
                "this gateway cannot tell whether the token still holds: it " + file.fault());
      }
    }
    if (doubt != null) {
      return doubt;
    }
    List<Right> rights = rightsOf(caller.issuer());
    return rights.isEmpty()
        ? new Problem(401, UNKNOWN)
        : new Problem(
            403,
            "this call needs a token to %s, got one to %s"
                .formatted(
                    anyOf.getFirst().label(),
                    rights.stream().map(Right::label).collect(Collectors.joining(" and "))));
  }

  private static String sign(String issuer, String id, long expiry) {
    return withMac(issuer, READ_VERSION + "." + expiry + ".", id);
  }

  private static String sign(String issuer, List<String> ids, long expiry) {
    return withMac(issuer, SHARED_VERSION + "." + expiry + "." + String.join(".", ids) + ".", "");
  }

  private static String withMac(String issuer, String head, String unshown) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(issuer.getBytes(UTF_8), "HmacSHA256"));
      byte[] signature = Arrays.copyOf(mac.doFinal((head + unshown).getBytes(UTF_8)), MAC_BYTES);
      return head + Base64.getUrlEncoder().encodeToString(signature);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks HMAC", e);
    }
  }
}
