package org.nearwatch.storage;

import java.util.function.Function;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** What one ask wants. */
interface StoreQuery<T> {
  /** The call and its content. */
  WireWriter toAsk();

  /** What the answer counts against a node's budget while it is owed. With 0 it never waits. */
  int answerBytes();

  T readAnswer(WireReader in);

  /** One whose caller bounds the answers. */
  record Plain<T>(WireWriter content, Function<WireReader, T> read) implements StoreQuery<T> {
    @Override
    public WireWriter toAsk() {
      return content;
    }

    @Override
    public int answerBytes() {
      return 0;
    }

    @Override
    public T readAnswer(WireReader in) {
      return read.apply(in);
    }
  }
}
