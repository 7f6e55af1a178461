package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Runs;
import org.nearwatch.fuzz.Target;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;
import org.nearwatch.log.SimLog;

/** What log nodes tell each other beside Raft. A question is made of the same parts. */
public final class StandingTarget implements Target {
  @Override
  public List<byte[]> seeds() {
    List<Peer> peers = SimLog.threeNodes().stream().map(Peer::founder).toList();
    Descent descent = Descent.FIRST.then(new Descent.Recovery(new LogPoint(1, 4), 2));
    FeedSpan feed =
        new FeedSpan(new LogPoint(3, 7), Runs.NONE.with(5, 2), List.of(new Losses.Gap(3, 90)), 99);
    Standing standing = new Standing(peers.getFirst(), 3, new LogPoint(3, 9), peers, descent);
    return List.of(
        bytesOf(
            new Answer(
                standing, new LogPoint(2, 5), true, 8, 7, 6, true, new ClusterId(5), true, feed)));
  }

  @Override
  public void run(byte[] input) {
    Answer answer;
    try {
      answer = Answer.read(new WireReader(input));
    } catch (MalformedException e) {
      return;
    }
    assertThat(Answer.read(new WireReader(bytesOf(answer)))).isEqualTo(answer);
    List<Peer> members = answer.standing().members();
    assertThat(Peer.successor(SimLog.threeNodes().getFirst(), members, 2).name())
        .isEqualTo("log-1");
  }

  private static byte[] bytesOf(Answer answer) {
    WireWriter out = new WireWriter();
    answer.write(out);
    return out.toBytes();
  }
}
