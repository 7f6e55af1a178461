package org.nearwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;

/** The usual producers' hashes. A key's partition is its hash modulo the count of partitions. */
enum KeyHash {
  JAVA,
  LIBRDKAFKA,
  SARAMA,
  /** As many custom partitioners do. Among two partitions it equals {@link #JAVA}. */
  JAVA_ABSOLUTE,
  SARAMA_REFERENCE;

  /** What a plain serializer makes of a key. Connect does not show the bytes that it read. */
  static byte[] bytesOf(Object key) {
    if (key instanceof byte[] bytes) {
      return bytes;
    } else if (key instanceof Long number) {
      return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    } else if (key instanceof Integer number) {
      return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }
    return key.toString().getBytes(UTF_8);
  }

  long of(byte[] key) {
    return switch (this) {
      case JAVA -> Utils.murmur2(key) & Integer.MAX_VALUE;
      case JAVA_ABSOLUTE -> Math.abs((long) Utils.murmur2(key));
      case LIBRDKAFKA -> {
        var crc = new CRC32();
        crc.update(key);
        yield crc.getValue();
      }
      case SARAMA, SARAMA_REFERENCE -> {
        int fnv1a = 0x811c9dc5;
        for (byte each : key) {
          fnv1a = (fnv1a ^ (each & 0xff)) * 0x01000193;
        }
        yield this == SARAMA ? Math.abs((long) fnv1a) : fnv1a & Integer.MAX_VALUE;
      }
    };
  }
}
