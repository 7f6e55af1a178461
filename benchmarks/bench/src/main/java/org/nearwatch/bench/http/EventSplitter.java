package org.nearwatch.bench.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Cuts a stream of bytes into server-sent events, without decoding their data. */
public final class EventSplitter {
  /** It holds a result of twenty of the longest posts, and bounds a stream that ends no event. */
  private static final int MAX_EVENT_BYTES = 1 << 20;

  private static final byte NEWLINE = '\n';
  private static final byte[] EVENT = "event:".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] ID = "id:".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] DATA = "data:".getBytes(StandardCharsets.US_ASCII);

  /** Takes the events that have data. */
  public interface Listener {
    /** Takes one. Its {@code id} is -1 if it has none; its data is valid only during the call. */
    void onEvent(String type, long id, byte[] bytes, int dataOffset, int dataLength)
        throws IOException;
  }

  private final Listener listener;

  /** Holds the unfinished event, from its first byte, so that offsets into it stay valid. */
  private byte[] bytes = new byte[512];

  private int size;
  private int lineStart;
  private String type = "";
  private long id = -1;
  private int dataOffset;
  private int dataLength;

  /** Makes a splitter for one connection. */
  public EventSplitter(Listener listener) {
    this.listener = listener;
  }

  /** Takes the next bytes, and passes on the events that they complete. */
  public void add(ByteBuf more) throws IOException {
    int scanFrom = size;
    size += more.readableBytes();
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, size + size / 2);
    }
    more.readBytes(bytes, scanFrom, size - scanFrom);
    int eventStart = 0;
    // Netty looks at eight bytes at a time, and a line of results has thousands.
    ByteBuf all = Unpooled.wrappedBuffer(bytes);
    for (int i = all.indexOf(scanFrom, size, NEWLINE);
        i >= 0;
        i = all.indexOf(i + 1, size, NEWLINE)) {
      int lineEnd = i > lineStart && bytes[i - 1] == '\r' ? i - 1 : i;
      if (lineEnd > lineStart) {
        readField(lineEnd);
      } else {
        dispatch();
        eventStart = i + 1;
      }
      lineStart = i + 1;
    }
    size -= eventStart;
    lineStart -= eventStart;
    dataOffset -= eventStart;
    System.arraycopy(bytes, eventStart, bytes, 0, size);
    if (size > MAX_EVENT_BYTES) {
      throw new IOException("an event is longer than " + MAX_EVENT_BYTES + " bytes");
    }
  }

  private void readField(int end) throws IOException {
    if (isField(DATA, end)) {
      dataOffset = valueStart(DATA, end);
      dataLength = end - dataOffset;
    } else if (isField(EVENT, end)) {
      int from = valueStart(EVENT, end);
      type = new String(bytes, from, end - from, StandardCharsets.ISO_8859_1);
    } else if (isField(ID, end)) {
      id = 0;
      for (int i = valueStart(ID, end); i < end; i++) {
        if (bytes[i] < '0' || bytes[i] > '9') {
          throw new IOException("an event's id is not a position");
        }
        id = id * 10 + bytes[i] - '0';
      }
    }
  }

  private boolean isField(byte[] field, int end) {
    int after = lineStart + field.length;
    return after <= end && Arrays.equals(bytes, lineStart, after, field, 0, field.length);
  }

  private int valueStart(byte[] field, int end) {
    int after = lineStart + field.length;
    return after < end && bytes[after] == ' ' ? after + 1 : after;
  }

  private void dispatch() throws IOException {
    if (dataLength > 0) {
      listener.onEvent(type, id, bytes, dataOffset, dataLength);
    }
    type = "";
    id = -1;
    dataOffset = 0;
    dataLength = 0;
  }
}
