package org.nearwatch.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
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

  private static final String KEY_WRAP = "AES/KW/NoPadding";

  // Of RFC 3394: the first half of each first block, and how often it goes over the plain words.
  private static final long INITIAL_VALUE = 0xa6a6a6a6a6a6a6a6L;
  private static final int ROUNDS = 6;
  private static final int WORDS = PLAIN_BYTES / Long.BYTES;
  private static final int BLOCK_BYTES = 2 * Long.BYTES;

  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

  private record Ciphers(Cipher sealer, Cipher opener, Cipher blocks) {}

  @SuppressWarnings("ThreadLocalUsage") // A process has two wraps, and a cipher serves one thread.
  private final ThreadLocal<Ciphers> ciphers;

  /** Takes the secret that the log made for this cluster. Each purpose gets a key of its own. */
  Wrap(byte[] secret, String purpose) {
    MessageDigest digest = Bytes.sha256();
    digest.update(purpose.getBytes(UTF_8));
    var key = new SecretKeySpec(digest.digest(secret), "AES");
    ciphers =
        ThreadLocal.withInitial(
            () ->
                new Ciphers(
                    cipher(KEY_WRAP, Cipher.ENCRYPT_MODE, key),
                    cipher(KEY_WRAP, Cipher.DECRYPT_MODE, key),
                    cipher("AES/ECB/NoPadding", Cipher.ENCRYPT_MODE, key)));
  }

  String seal(WireWriter plain) {
    try {
      return BASE64.encodeToString(ciphers.get().sealer().doFinal(plain.array(), 0, PLAIN_BYTES));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot wrap", e);
    }
  }

  /**
   * Gives what {@link #seal} would for each {@link #PLAIN_BYTES}, as {@link #CHARS} of ASCII each.
   * A wrap is a chain of 18 encryptions, each of which waits for the last. So this takes the steps
   * of RFC 3394 itself, for all the chains side by side.
   */
  byte[] sealAll(WireWriter plain) {
    int count = plain.size() / PLAIN_BYTES;
    ByteBuffer words = ByteBuffer.wrap(plain.toBytes());
    ByteBuffer in = ByteBuffer.allocate(count * BLOCK_BYTES);
    ByteBuffer out = ByteBuffer.allocate(count * BLOCK_BYTES);
    for (int i = 0; i < count; i++) {
      in.putLong(i * BLOCK_BYTES, INITIAL_VALUE);
    }
    for (int step = 0; step < ROUNDS * WORDS; step++) {
      int word = step % WORDS * Long.BYTES;
      for (int i = 0; i < count; i++) {
        in.putLong(i * BLOCK_BYTES + Long.BYTES, words.getLong(i * PLAIN_BYTES + word));
      }
      encryptBlocks(in.array(), out.array());
      for (int i = 0; i < count; i++) {
        in.putLong(i * BLOCK_BYTES, out.getLong(i * BLOCK_BYTES) ^ (step + 1));
        words.putLong(i * PLAIN_BYTES + word, out.getLong(i * BLOCK_BYTES + Long.BYTES));
      }
    }
    byte[] texts = new byte[count * CHARS];
    byte[] sealed = new byte[Long.BYTES + PLAIN_BYTES];
    byte[] text = new byte[CHARS];
    for (int i = 0; i < count; i++) {
      System.arraycopy(in.array(), i * BLOCK_BYTES, sealed, 0, Long.BYTES);
      System.arraycopy(words.array(), i * PLAIN_BYTES, sealed, Long.BYTES, PLAIN_BYTES);
      System.arraycopy(text, 0, texts, i * CHARS, BASE64.encode(sealed, text));
    }
    return texts;
  }

  private void encryptBlocks(byte[] in, byte[] out) {
    try {
      ciphers.get().blocks().doFinal(in, 0, in.length, out);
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

  private static Cipher cipher(String name, int mode, SecretKeySpec key) {
    try {
      Cipher cipher = Cipher.getInstance(name);
      cipher.init(mode, key);
      return cipher;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks " + name, e);
    }
  }
}
