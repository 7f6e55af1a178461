package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A growing array of words, and the ways to step through one. */
final class Buffer {
  byte[] bytes = new byte[256];
  int length;

  void add(int b) {
    reserve(1);
    bytes[length++] = (byte) b;
  }

  void add(byte[] source, int from, int to) {
    reserve(to - from);
    System.arraycopy(source, from, bytes, length, to - from);
    length += to - from;
  }

  void startField() {
    if (length > 0) {
      add('\n');
    }
  }

  void reserve(int more) {
    if (bytes.length < length + more) {
      bytes = Arrays.copyOf(bytes, 2 * (length + more));
    }
  }

  /** Whether the bytes from {@code at} to the end are these. */
  boolean endsWith(int at, byte[] other, int from, int to) {
    return Arrays.equals(bytes, at, length, other, from, to);
  }

  byte[] toBytes() {
    return Arrays.copyOf(bytes, length);
  }

  static int wordStart(byte[] words, int least, int inside) {
    int at = inside;
    while (at > least && !isGap(words[at - 1])) {
      at--;
    }
    return at;
  }

  static int wordEnd(byte[] words, int inside, int to) {
    int at = inside;
    while (at < to && !isGap(words[at])) {
      at++;
    }
    return at;
  }

  /** Whether this byte belongs to a digit of any script. */
  static boolean isDigitAt(byte[] words, int inside) {
    if (words[inside] >= 0) {
      return Words.isDigit(words[inside]);
    }
    int at = inside;
    while (!startsCharacter(words[at])) {
      at--;
    }
    int length = Integer.numberOfLeadingZeros(~words[at] << 24);
    return Character.isDigit(new String(words, at, length, UTF_8).codePointAt(0));
  }

  static boolean startsCharacter(byte b) {
    return (b & 0xc0) != 0x80;
  }

  static boolean isGap(byte b) {
    return b == ' ' || b == '\n';
  }
}
