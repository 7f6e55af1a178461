package org.nearwatch.storage;

import java.util.List;
import java.util.Optional;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** One ask of a shard about its past. A node that speaks version 1 has none. */
record PastQuery(int shard, List<PastQuestion> questions, StoreProtocol.Pace pace)
    implements StoreQuery<List<Optional<PastAnswer>>> {
  @Override
  public WireWriter toAsk(int version) {
    return version == 1
        ? StoreProtocol.askForNothing()
        : new WireWriter()
            .u8(StoreProtocol.Call.PAST.ordinal())
            .list(questions, PastQuestion::write)
            .u8(pace.ordinal());
  }

  @Override
  public int answerBytes(int version) {
    return 0;
  }

  @Override
  public List<Optional<PastAnswer>> readAnswer(WireReader in, int version) {
    return questions.stream()
        .map(_ -> version == 1 ? Optional.of(PastAnswer.FORGOTTEN) : readOne(in))
        .toList();
  }

  private Optional<PastAnswer> readOne(WireReader in) {
    return in.bool() ? Optional.of(PastAnswer.read(shard, in)) : Optional.empty();
  }
}
