package org.nearwatch.cli.forward;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs requests as Standard Webhooks says. No message of its quotes a secret. */
public final class WebhookSigner {
  private static final String PREFIX = "whsec_";
  private static final String ALGORITHM = "HmacSHA256";

  /** The standard's least. */
  private static final int LEAST_KEY_BYTES = 24;

  private static final int MOST_FILE_BYTES = 4096;

  private final List<Mac> keys = new ArrayList<>();

  /** The file has a secret on each line: one, or two while a receiver changes over. */
  public WebhookSigner(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw refusal(file, "it is a folder");
    }
    byte[] bytes;
    try (InputStream in = Files.newInputStream(file)) {
      bytes = in.readNBytes(MOST_FILE_BYTES + 1);
    }
    if (bytes.length > MOST_FILE_BYTES) {
      throw refusal(file, "it has over " + MOST_FILE_BYTES + " bytes");
    }
    for (String line : new String(bytes, UTF_8).replace("\ufeff", "").lines().toList()) {
      if (!line.isBlank()) {
        keys.add(keyOf(line.strip(), file));
      }
    }
    if (keys.isEmpty()) {
      throw refusal(file, "it is empty");
    }
  }

  private static Mac keyOf(String secret, Path file) throws IOException {
    if (!secret.startsWith(PREFIX)) {
      throw refusal(file, "a line begins otherwise");
    }
    try {
      byte[] key = Base64.getDecoder().decode(secret.substring(PREFIX.length()));
      if (key.length < LEAST_KEY_BYTES) {
        throw refusal(file, "a secret has only " + key.length + " bytes");
      }
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      return mac;
    } catch (IllegalArgumentException _) {
      throw refusal(file, "a secret is not base64");
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform has " + ALGORITHM, e);
    }
  }

  private static IOException refusal(Path file, String why) {
    return new IOException(
        "%s must hold %s and then %d or more random bytes in base64, but %s"
            .formatted(file, PREFIX, LEAST_KEY_BYTES, why));
  }

  /** The header {@code webhook-signature}. */
  synchronized String sign(String id, long epochSeconds, byte[] body) {
    var signatures = new StringJoiner(" ");
    for (Mac key : keys) {
      key.update((id + "." + epochSeconds + ".").getBytes(UTF_8));
      signatures.add("v1," + Base64.getEncoder().encodeToString(key.doFinal(body)));
    }
    return signatures.toString();
  }
}
