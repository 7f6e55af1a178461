package org.nearwatch.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Turns 24 bytes into a text that only this cluster can make or read: their AES key wrap (RFC 3394)
 * in base64url. Key wrap is deterministic, so every gateway makes the same text, and authenticated,
 * so a guess passes once in 2^64 tries. Safe on any thread.
 */
final class Wrap {
  static final int PLAIN_BYTES = 24;
  static final int CHARS = 43;

  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

  private record Ciphers(Cipher sealer, Cipher opener) {}

  @SuppressWarnings("ThreadLocalUsage") // A process has two wraps, and a cipher serves one thread.
  private final ThreadLocal<Ciphers> ciphers;

  /** Takes the secret that the log made for this cluster. Each purpose gets a key of its own. */
  Wrap(byte[] secret, String purpose) {
    MessageDigest digest = Bytes.sha256();
    digest.update(purpose.getBytes(UTF_8));
    var key = new SecretKeySpec(digest.digest(secret), "AES");
    ciphers =
        ThreadLocal.withInitial(
            () -> new Ciphers(cipher(Cipher.ENCRYPT_MODE, key), cipher(Cipher.DECRYPT_MODE, key)));
  }

  String seal(WireWriter plain) {
    try {
      return BASE64.encodeToString(ciphers.get().sealer().doFinal(plain.array(), 0, PLAIN_BYTES));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot wrap", e);
    }
  }

  /** What was sealed, or null if this cluster never made the text in just that spelling. */
  @Nullable WireReader open(String text) {
    if (text.length() != CHARS) {
      return null;
    }
    try {
      byte[] sealed = Base64.getUrlDecoder().decode(text);
      // The last character has two spare bits, which a decoder ignores.
      return BASE64.encodeToString(sealed).equals(text)
          ? new WireReader(ciphers.get().opener().doFinal(sealed))
          : null;
    } catch (IllegalArgumentException | IllegalBlockSizeException forged) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot unwrap", e);
    }
  }

  private static Cipher cipher(int mode, SecretKeySpec key) {
    try {
      Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
      cipher.init(mode, key);
      return cipher;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks AES key wrap", e);
    }
  }
}
