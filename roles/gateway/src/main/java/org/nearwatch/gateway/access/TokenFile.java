package org.nearwatch.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.Bytes;

/** The tokens of one kind, as their file held them when it was last read. */
public final class TokenFile {
  /**
   * How long a reading is trusted. It outlasts a file that is copied first and given its owner
   * afterwards, and lets the cause reach {@code status} before callers are refused.
   */
  static final int GRACE_SECONDS = 30;

  private record Reading(Set<String> digests, List<TokenMask.Print> prints, long nanos) {}

  private final Path path;
  private final LongSupplier nanos;
  private volatile Reading last = new Reading(Set.of(), List.of(), 0);
  private volatile @Nullable IOException failure;

  TokenFile(Path path, LongSupplier nanos) {
    this.path = path;
    this.nanos = nanos;
  }

  /** Reads the file again, and tells whether a token has left it. */
  boolean reload() {
    Reading before = last;
    long began = nanos.getAsLong();
    try {
      List<String> tokens = read(path);
      last =
          new Reading(
              tokens.stream().map(TokenFile::digest).collect(toUnmodifiableSet()),
              tokens.stream().map(TokenMask.Print::of).toList(),
              began);
      failure = null;
    } catch (IOException e) {
      failure = e;
    }
    return !last.digests().containsAll(before.digests());
  }

  Set<String> digests() {
    return last.digests();
  }

  List<TokenMask.Print> prints() {
    return last.prints();
  }

  boolean held(String digest) {
    return last.digests().contains(digest);
  }

  /** Whether any of its tokens might have been revoked long ago, unseen. */
  boolean isStale() {
    return NANOSECONDS.toSeconds(nanos.getAsLong() - last.nanos()) >= GRACE_SECONDS;
  }

  /** Why the last reading may be out of date, or null. */
  @Nullable String fault() {
    IOException cause = failure;
    return cause == null && !isStale()
        ? null
        : "cannot read %s (%s)"
            .formatted(path.getFileName(), cause == null ? "no reading has ended in time" : cause);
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

  static String digest(String token) {
    return HexFormat.of().formatHex(Bytes.sha256().digest(token.strip().getBytes(UTF_8)));
  }
}
