package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.util.Arrays;
import java.util.HexFormat;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;

/**
 * A reusable buffer of JSON text for the hot paths, where most of an answer is copied from bytes
 * that are JSON already. The caller writes the punctuation.
 */
public final class JsonOut {
  private byte[] data = new byte[256];
  private int size;

  public byte[] array() {
    return data;
  }

  public int size() {
    return size;
  }

  public JsonOut clear() {
    size = 0;
    return this;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(data, size);
  }

  @Override
  public String toString() {
    return new String(data, 0, size, UTF_8);
  }

  public JsonOut raw(char ascii) {
    ensure(1);
    data[size++] = (byte) ascii;
    return this;
  }

  @SuppressWarnings("deprecation") // Exact for ASCII, and the only copy that makes no garbage.
  public JsonOut raw(String ascii) {
    ensure(ascii.length());
    ascii.getBytes(0, ascii.length(), data, size);
    size += ascii.length();
    return this;
  }

  public JsonOut raw(byte[] bytes) {
    return raw(bytes, 0, bytes.length);
  }

  public JsonOut raw(byte[] bytes, int from, int length) {
    ensure(length);
    System.arraycopy(bytes, from, data, size, length);
    size += length;
    return this;
  }

  /** All that is left to read, which stays so. */
  JsonOut raw(WireReader bytes) {
    return raw(bytes.array(), bytes.offset(), bytes.remaining());
  }

  /** Text that is JSON already, in any script. */
  JsonOut json(String text) {
    return raw(text.getBytes(UTF_8));
  }

  /** A string's {@link #escaped} content. */
  static String escape(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (!isPlain(text.charAt(at))) {
        return new JsonOut().escaped(text.toCharArray(), 0, text.length()).toString();
      }
    }
    return text;
  }

  private static boolean isPlain(char c) {
    return (char) (c - ' ') < 0x80 - ' ' && c != '"' && c != '\\';
  }

  public JsonOut number(long value) {
    ensure(24);
    size = NumberOutput.outputLong(value, data, size);
    return this;
  }

  /** A mark, and then a number that is not negative and mostly has one or two digits. */
  JsonOut count(char before, int value) {
    if (value >= 100) {
      return raw(before).number(value);
    }
    ensure(3);
    // Without a branch, since the number of digits cannot be foretold.
    int last = size + 1 + ((9 - value) >>> 31);
    data[size] = (byte) before;
    data[size + 1] = (byte) ('0' + value / 10);
    data[last] = (byte) ('0' + value % 10);
    size = last + 1;
    return this;
  }

  /** A coordinate, with no trailing zeros. */
  public JsonOut degrees(int e7) {
    if (e7 < 0) {
      raw('-');
    }
    int magnitude = Math.abs(e7);
    number(magnitude / 10_000_000);
    int fraction = magnitude % 10_000_000;
    if (fraction > 0) {
      int point = size;
      // The leading 1 keeps the fraction's zeros, and gives way to the point.
      number(10_000_000L + fraction);
      data[point] = '.';
      while (data[size - 1] == '0') {
        size--;
      }
    }
    return this;
  }

  /** A value that is not negative, to one decimal. */
  public JsonOut tenths(double value) {
    long tenths = Math.round(value * 10);
    return number(tenths / 10).raw('.').raw((char) ('0' + tenths % 10));
  }

  public JsonOut string(String text) {
    return raw('"').escaped(text.toCharArray(), 0, text.length()).raw('"');
  }

  /**
   * A string's content in its one canonical spelling, so that a retry is recognised however its
   * client escapes. Half a surrogate pair, as left by cutting text in JavaScript, stays an escape.
   */
  public JsonOut escaped(char[] text, int from, int count) {
    ensure(6 * count);
    int to = from + count;
    for (int at = plain(text, from, to); at < to; at = plain(text, at + 1, to)) {
      char c = text[at];
      if (c >= 0x80) {
        int codePoint = Character.codePointAt(text, at, to);
        at += Character.charCount(codePoint) - 1;
        encode(codePoint);
      } else if (c == '"' || c == '\\' || c == '\n') {
        data[size++] = '\\';
        data[size++] = (byte) (c == '\n' ? 'n' : c);
      } else {
        escape(c);
      }
    }
    return this;
  }

  /** Copies ASCII that needs no escape, and returns where that ends. */
  private int plain(char[] text, int from, int to) {
    byte[] out = data;
    int shift = size - from;
    int at = from;
    for (; at < to; at++) {
      char c = text[at];
      if (!isPlain(c)) {
        break;
      }
      out[at + shift] = (byte) c;
    }
    size = at + shift;
    return at;
  }

  /** Valid JSON without the white space between its tokens, so that it fits on one line. */
  public JsonOut compacted(byte[] json, int from, int to) {
    ensure(to - from);
    boolean inString = false;
    for (int at = from; at < to; at++) {
      byte b = json[at];
      if (inString || b > ' ') {
        data[size++] = b;
      }
      if (b == '\\') {
        data[size++] = json[++at];
      } else if (b == '"') {
        inString = !inString;
      }
    }
    return this;
  }

  /**
   * The JSON so far, with U+0085, U+2028 and U+2029 escaped. Some line readers, such as Python's,
   * end a line at them. They can only stand in strings, so the value stays the same.
   */
  public byte[] toBytesForLineReaders() {
    JsonOut line = null;
    int copied = 0;
    for (int at = nextBeyondAscii(0); at < size; at = nextBeyondAscii(at + 1)) {
      boolean nextLine = data[at] == (byte) 0xc2 && data[at + 1] == (byte) 0x85;
      boolean separator =
          data[at] == (byte) 0xe2 && data[at + 1] == (byte) 0x80 && (data[at + 2] & 0xfe) == 0xa8;
      if (nextLine || separator) {
        line = line == null ? new JsonOut() : line;
        line.raw(data, copied, at - copied);
        line.escape(nextLine ? '\u0085' : (char) (0x2000 | (data[at + 2] & 0x3f)));
        copied = at + (nextLine ? 2 : 3);
      }
    }
    return line == null ? toBytes() : line.raw(data, copied, size - copied).toBytes();
  }

  private int nextBeyondAscii(int from) {
    int at = from;
    while (at + Long.BYTES <= size && (Bytes.getLong(data, at) & 0x8080808080808080L) == 0) {
      at += Long.BYTES;
    }
    while (at < size && data[at] >= 0) {
      at++;
    }
    return at;
  }

  private void encode(int codePoint) {
    if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
      escape((char) codePoint);
      return;
    }
    int tail = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    data[size++] = (byte) ((0xff80 >> tail) | (codePoint >> (6 * tail)));
    for (int shift = 6 * (tail - 1); shift >= 0; shift -= 6) {
      data[size++] = (byte) (0x80 | ((codePoint >> shift) & 0x3f));
    }
  }

  private void escape(char c) {
    raw("\\u").raw(HexFormat.of().toHexDigits(c));
  }

  private void ensure(int more) {
    if (size + more > data.length) {
      data = Arrays.copyOf(data, Math.max(size + more, 2 * data.length));
    }
  }
}
