package org.nearwatch.storage;

import java.util.function.Function;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** What one ask wants, in each version of the {@link StoreProtocol} that a node may speak. */
interface StoreQuery<T> {
  /** The call and its content. */
  WireWriter toAsk(int version);

  /** What the answer counts against a node's budget while it is owed. With 0 it never waits. */
  int answerBytes(int version);

  T readAnswer(WireReader in, int version);

  /** One that all versions ask alike, and whose caller bounds the answers. */
  record Plain<T>(WireWriter content, Function<WireReader, T> read) implements StoreQuery<T> {
    @Override
    public WireWriter toAsk(int version) {
      return content;
    }

    @Override
    public int answerBytes(int version) {
      return 0;
    }

    @Override
    public T readAnswer(WireReader in, int version) {
      return read.apply(in);
    }
  }
}
