package org.nearwatch.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.gateway.Problem;

/** The credentials that the API accepts. Without a key folder, everyone is an operator. */
public final class Tokens {
  /*
   * Bearer tokens are looked up by digest, so the time that a look-up takes says nothing about
   * them. A read token is "r1.EXPIRY.MAC", where the MAC covers the subscription's id and the
   * expiry, and is keyed by the bearer token that asked for it. So it needs no storage, is good on
   * every gateway, and dies when its issuer is rotated out.
   */

  /** A read token cannot be revoked by itself, so it must expire. */
  public static final long LONGEST_READ_SECONDS = 7 * 24 * 3600;

  /** How far the gateway that issued a read token may be ahead of this one. */
  private static final long CLOCKS_APART_SECONDS = 3600;

  private static final String READ_VERSION = "r1";

  /** Over 128 bits, and a multiple of three, which base64 spells without padding. */
  private static final int MAC_BYTES = 18;

  private static final String BEARER = "Bearer ";
  private static final Caller ANYONE =
      new Caller(Set.of(Right.OPERATE), Caller.NO_TOKEN, Long.MAX_VALUE);

  /** A token for one subscription. */
  public record ReadToken(String token, long expiresAtSeconds) {}

  private final @Nullable Keys keys;
  private final InstantSource clock;
  private volatile Map<String, Set<Right>> rightsByDigest = Map.of();
  private volatile List<String> faults = List.of();

  public Tokens(@Nullable Keys keys, InstantSource clock) throws IOException {
    this.keys = keys;
    this.clock = clock;
    var _ = reload();
    if (!faults.isEmpty()) {
      throw new IOException(String.join("; ", faults));
    }
  }

  /**
   * Reads the token files again, and tells whether anything has changed. A missing file accepts no
   * one. One that cannot be read keeps its tokens, and is among the {@link #faults}.
   */
  public boolean reload() {
    if (keys == null) {
      return false;
    }
    Map<String, Set<Right>> loaded = new HashMap<>();
    List<String> failed = new ArrayList<>();
    for (Right right :
        List.of(Right.POST, Right.SUBSCRIBE, Right.CHANGES, Right.SCRAPE, Right.OPERATE)) {
      Path file = keys.tokens(right.label());
      List<String> digests;
      try {
        digests = read(file).stream().map(Tokens::digest).toList();
      } catch (IOException e) {
        failed.add("cannot read %s (%s)".formatted(file.getFileName(), e));
        digests = holders(right);
      }
      digests.forEach(
          each -> loaded.computeIfAbsent(each, _ -> EnumSet.noneOf(Right.class)).add(right));
    }
    boolean changed = !loaded.equals(rightsByDigest);
    rightsByDigest = loaded;
    faults = failed;
    return changed;
  }

  private List<String> holders(Right right) {
    return rightsByDigest.entrySet().stream()
        .filter(each -> each.getValue().contains(right))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Why some files could not be read the last time. */
  public List<String> faults() {
    return faults;
  }

  /** The caller behind an {@code Authorization} header. */
  public Caller bearer(@Nullable String authorization) {
    if (keys == null) {
      return ANYONE;
    }
    if (authorization == null
        || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new Problem(401, "this call needs the header Authorization: Bearer TOKEN");
    }
    String digest = digest(authorization.substring(BEARER.length()));
    Set<Right> rights = rightsByDigest.get(digest);
    if (rights == null) {
      throw new Problem(401, "the token in Authorization is not one that this cluster accepts");
    }
    return new Caller(rights, digest, Long.MAX_VALUE);
  }

  /** The caller behind a read token that was shown for a subscription. */
  public Caller reader(String token, String id) {
    if (keys == null) {
      return ANYONE;
    }
    String[] parts = token.split("\\.", 3);
    if (parts.length == 3 && parts[1].matches("\\d{1,12}")) {
      long expiry = Long.parseLong(parts[1]);
      for (String issuer : rightsByDigest.keySet()) {
        var caller = new Caller(Set.of(Right.READ), issuer, expiry);
        if (MessageDigest.isEqual(sign(issuer, id, expiry).getBytes(UTF_8), token.getBytes(UTF_8))
            && stillHas(caller, Right.SUBSCRIBE)
            && secondsLeft(caller) <= LONGEST_READ_SECONDS + CLOCKS_APART_SECONDS) {
          return caller;
        }
      }
    }
    throw new Problem(401, "token has expired, or was not issued for this subscription");
  }

  public ReadToken issue(Caller issuer, String id, long seconds) {
    long expiry = clock.instant().getEpochSecond() + seconds;
    return new ReadToken(sign(issuer.issuer(), id, expiry), expiry);
  }

  /** How long a caller's token lasts, rounded up. */
  public long secondsLeft(Caller caller) {
    return caller.expiresAtSeconds() - clock.instant().getEpochSecond();
  }

  /** Whether the token that a caller showed, or that signed its read token, still has a right. */
  public boolean stillHas(Caller caller, Right right) {
    if (keys == null) {
      return true;
    }
    Set<Right> rights = rightsByDigest.getOrDefault(caller.issuer(), Set.of());
    return (rights.contains(right) || rights.contains(Right.OPERATE))
        && clock.instant().getEpochSecond() < caller.expiresAtSeconds();
  }

  /**
   * The tokens in a file, without comments, blank lines or a byte-order mark. None if it is
   * missing. Comments may be in any encoding.
   */
  public static List<String> read(Path file) throws IOException {
    try {
      List<String> tokens =
          new String(Files.readAllBytes(file), UTF_8)
              .replaceFirst("^\uFEFF", "")
              .lines()
              .map(String::strip)
              .filter(line -> !line.isEmpty() && !line.startsWith("#"))
              .toList();
      if (tokens.stream().anyMatch(token -> token.contains("\uFFFD") || token.contains("\0"))) {
        throw new IOException("a token is not UTF-8 text");
      }
      return tokens;
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  private static String sign(String issuer, String id, long expiry) {
    String head = READ_VERSION + "." + expiry + ".";
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(issuer.getBytes(UTF_8), "HmacSHA256"));
      byte[] signature = Arrays.copyOf(mac.doFinal((head + id).getBytes(UTF_8)), MAC_BYTES);
      return head + Base64.getUrlEncoder().encodeToString(signature);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks HMAC", e);
    }
  }

  private static String digest(String token) {
    return HexFormat.of().formatHex(Bytes.sha256().digest(token.strip().getBytes(UTF_8)));
  }
}
