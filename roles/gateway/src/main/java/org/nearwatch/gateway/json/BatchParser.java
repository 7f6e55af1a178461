package org.nearwatch.gateway.json;

import io.netty.util.internal.SWARUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Problem;

/** Parses NDJSON piece by piece as it arrives, holding at most one unfinished line. */
public final class BatchParser {
  /** By about this much a batch's records may outgrow their JSON at any one time. */
  public static final int EXCESS_BYTES = 1 << 20;

  /** A line, with room for a byte-order mark and a carriage return. */
  private static final int HELD_BYTES = Limits.LINE_BYTES + 4;

  /** What a line costs besides its bytes: its objects, and its answer or its error. */
  private static final int LINE_BYTES = 300;

  private final WriteParser parser;
  private final Consumer<Op> permit;
  private final Consumer<Op> admit;
  private final Supplier<Keeping> keeping;
  private final List<Line> lines = new ArrayList<>();
  private final WireWriter held = new WireWriter();
  private long excessBytes;
  private long jsonBytes;
  private long heldLength;
  private boolean blankOverflow = true;

  /**
   * Starts a batch.
   *
   * @param permit throws a problem for a kind of write that this caller may not make
   */
  public BatchParser(WriteParser parser, Consumer<Op> permit) {
    this(parser, permit, _ -> {}, () -> Keeping.STORE);
  }

  /** {@code admit} hears of each good line, and throws a problem to refuse the whole batch. */
  public BatchParser(
      WriteParser parser, Consumer<Op> permit, Consumer<Op> admit, Supplier<Keeping> keeping) {
    this.keeping = keeping;
    this.admit = admit;
    this.parser = parser;
    this.permit = permit;
  }

  /**
   * Takes the next bytes, and does not keep the array.
   *
   * @throws Problem if the batch has too many lines, or is not admitted
   */
  public void accept(byte[] bytes, int from, int to) {
    int start = from;
    for (int at = lineEnd(bytes, from, to); at < to; at = lineEnd(bytes, start, to)) {
      if (heldLength == 0) {
        line(bytes, start, at);
      } else {
        hold(bytes, start, at);
        heldLine();
      }
      start = at + 1;
    }
    hold(bytes, start, to);
  }

  private static int lineEnd(byte[] bytes, int from, int to) {
    int at = from;
    long pattern = SWARUtil.compilePattern((byte) '\n');
    while (at + Long.BYTES <= to && SWARUtil.applyPattern(Bytes.getLong(bytes, at), pattern) == 0) {
      at += Long.BYTES;
    }
    while (at < to && bytes[at] != '\n') {
      at++;
    }
    return at;
  }

  /** The memory that the lines so far take, beyond what their length foretells. */
  public long extraBytes() {
    return excessBytes + jsonBytes + (long) LINE_BYTES * lines.size();
  }

  /** Ends the batch, and gives each line that is not blank. */
  public List<Line> finish() {
    heldLine();
    return lines;
  }

  private void hold(byte[] bytes, int from, int to) {
    int kept = Math.min(to - from, HELD_BYTES - held.size());
    held.raw(bytes, from, kept);
    blankOverflow &= isBlank(bytes, from + kept, to);
    heldLength += to - from;
  }

  private void heldLine() {
    if (heldLength == held.size()) {
      line(held.array(), 0, held.size());
    } else if (!blankOverflow || !isBlank(held.array(), 0, held.size())) {
      add(new Line.Bad(WriteParser.tooLong(heldLength + " bytes")));
    }
    held.clear();
    heldLength = 0;
    blankOverflow = true;
  }

  private void line(byte[] bytes, int from, int to) {
    int start = ObjectReader.afterByteOrderMark(bytes, from, to);
    if (isBlank(bytes, start, to)) {
      return;
    }
    Line line;
    try {
      int end = bytes[to - 1] == '\r' ? to - 1 : to;
      Keeping rules = keeping.get();
      Line.Good good = parser.parse(null, bytes, start, end);
      good.write().preparedFor(rules.level());
      permit.accept(good.op());
      int excess = good.excessBytes(to - start);
      if (parser.wasCheck()) {
        line = new Line.Checked(good.id());
      } else if (excess > 0 && excessBytes >= EXCESS_BYTES) {
        line = new Line.Swollen(Arrays.copyOfRange(bytes, start, end));
      } else {
        excessBytes += excess;
        jsonBytes += rules.mayRise() ? end - start : 0;
        line = rules.mayRise() ? good.withJson(Arrays.copyOfRange(bytes, start, end)) : good;
      }
    } catch (Problem problem) {
      line = new Line.Bad(problem);
    }
    add(line);
  }

  private void add(Line line) {
    if (lines.size() == Limits.BATCH_LINES) {
      throw new Problem(
          413, "a batch must have at most " + Limits.BATCH_LINES + " lines, got more");
    }
    lines.add(line);
    if (line instanceof Line.Good good) {
      admit.accept(good.op());
    }
  }

  private static boolean isBlank(byte[] bytes, int from, int to) {
    for (int at = from; at < to; at++) {
      if (bytes[at] != ' ' && bytes[at] != '\t' && bytes[at] != '\r') {
        return false;
      }
    }
    return true;
  }
}
