package org.nearwatch.storage;

import java.util.List;
import java.util.Optional;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** One ask of a shard about its past. */
record PastQuery(int shard, List<PastQuestion> questions, StoreProtocol.Pace pace)
    implements StoreQuery<List<Optional<PastAnswer>>> {
  @Override
  public WireWriter toAsk() {
    return new WireWriter()
        .u8(StoreProtocol.Call.PAST.ordinal())
        .list(questions, PastQuestion::write)
        .u8(pace.ordinal());
  }

  @Override
  public int answerBytes() {
    return 0;
  }

  @Override
  public List<Optional<PastAnswer>> readAnswer(WireReader in) {
    return questions.stream().map(_ -> readOne(in)).toList();
  }

  private Optional<PastAnswer> readOne(WireReader in) {
    return in.bool() ? Optional.of(PastAnswer.read(shard, in)) : Optional.empty();
  }
}
