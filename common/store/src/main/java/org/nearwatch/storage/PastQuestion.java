package org.nearwatch.storage;

import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Asks for the nearest matches as of a recent position, and for what became of nearer ones just
 * before.
 *
 * @param from the posts that were removed after this position are of interest
 * @param to the position as of which the question is put
 */
public record PastQuestion(Question question, long from, long to) {
  public PastQuestion {
    if (from < 0 || from > to) {
      throw new MalformedException("no span leads from " + from + " to " + to);
    }
  }

  void write(WireWriter out) {
    question.write(out);
    out.varint(from).varint(to);
  }

  public static PastQuestion read(WireReader in) {
    return new PastQuestion(Question.read(in), in.varlong(), in.varlong());
  }
}
