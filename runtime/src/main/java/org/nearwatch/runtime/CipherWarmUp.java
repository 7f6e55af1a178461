package org.nearwatch.runtime;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Runs the links' cipher over blank records. The JDK uses the processor's AES instructions only in
 * code that the optimising compiler has seen, and under load that compiler's queue is long.
 */
public final class CipherWarmUp {
  private static final int RECORDS = 30_000;
  private static final int RECORD_BYTES = 500;
  private static final int HEADER_BYTES = 5;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  private CipherWarmUp() {}

  /** Blocks for under a second. */
  public static void run() {
    SecretKey key = new SecretKeySpec(new byte[16], "AES");
    ByteBuffer plain = ByteBuffer.allocateDirect(RECORD_BYTES);
    ByteBuffer sealed = ByteBuffer.allocateDirect(RECORD_BYTES + TAG_BYTES);
    byte[] header = new byte[HEADER_BYTES];
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      for (int number = 0; number < RECORDS; number++) {
        byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putInt(number).array();
        GCMParameterSpec parameters = new GCMParameterSpec(Byte.SIZE * TAG_BYTES, nonce);
        cipher.init(Cipher.ENCRYPT_MODE, key, parameters);
        cipher.updateAAD(header);
        cipher.doFinal(plain.clear(), sealed.clear());
        cipher.init(Cipher.DECRYPT_MODE, key, parameters);
        cipher.updateAAD(header);
        cipher.doFinal(sealed.flip(), plain.clear());
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK cannot run AES-GCM", e);
    }
  }
}
