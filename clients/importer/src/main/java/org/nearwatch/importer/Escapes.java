package org.nearwatch.importer;

import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;

/**
 * Reads those escapes of PostgreSQL and MySQL that the table's parser does not know. It would keep
 * them as text, and they could then not be told from an escaped backslash before a letter.
 */
final class Escapes extends Reader {
  /** Stands for the mark of a missing value. Unicode never assigns it. */
  static final String MISSING = "\uFFFE";

  private final PushbackReader in;

  /** The second character of an escape that is left to the parser, or -1. */
  private int escaped = -1;

  Escapes(Reader in) {
    this.in = new PushbackReader(in, 2);
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    for (int count = 0; count < length; count++) {
      int c = next();
      if (c < 0) {
        return count == 0 ? -1 : count;
      }
      into[offset + count] = (char) c;
    }
    return length;
  }

  private int next() throws IOException {
    if (escaped >= 0) {
      int second = escaped;
      escaped = -1;
      return second;
    }
    int c = in.read();
    // MySQL escapes only the second half of a text's Windows line break.
    if (c == '\r' && isBeforeEscapedLineFeed()) {
      return escape('r');
    } else if (c != '\\') {
      return c;
    }
    int second = in.read();
    return switch (second) {
      case 'N' -> MISSING.charAt(0);
      case 'v' -> 0x0b;
      case '0' -> 0;
      case 'Z' -> 0x1a;
      default -> escape(second);
    };
  }

  private int escape(int second) {
    escaped = second;
    return '\\';
  }

  private boolean isBeforeEscapedLineFeed() throws IOException {
    char[] ahead = new char[2];
    int count = Math.max(0, in.read(ahead));
    in.unread(ahead, 0, count);
    return ahead[0] == '\\' && ahead[1] == '\n';
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
