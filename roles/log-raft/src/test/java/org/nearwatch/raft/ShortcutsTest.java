package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.util.TimeDuration;
import org.apache.ratis.util.TimeoutExecutor;
import org.apache.ratis.util.function.CheckedRunnable;
import org.junit.jupiter.api.Test;

class ShortcutsTest {
  private long now;

  @Test
  void onlyASuccessThatOvertakesNothingIsHeardOnTheNetworksThread() {
    List<Long> heard = new ArrayList<>();
    ArrayDeque<Runnable> aside = new ArrayDeque<>();
    var listener =
        new ClientCall.Listener<AppendEntriesReplyProto>() {
          @Override
          public void onMessage(AppendEntriesReplyProto reply) {
            heard.add(reply.getNextIndex());
          }
        };
    var replies = new Shortcuts.Replies<>(listener, aside::add);

    replies.onMessage(reply(1, AppendResult.SUCCESS));
    replies.onMessage(reply(2, AppendResult.INCONSISTENCY));
    replies.onMessage(reply(3, AppendResult.SUCCESS));
    assertThat(heard).containsExactly(1L);

    while (!aside.isEmpty()) {
      aside.remove().run();
    }
    replies.onMessage(reply(4, AppendResult.SUCCESS));
    assertThat(heard).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void timeOutsShareWakeUpsAndNoneIsEarlyOrLost() throws Throwable {
    TreeMap<Long, CheckedRunnable<?>> wakeUps = new TreeMap<>();
    var timer =
        new TimeoutExecutor() {
          @Override
          public int getTaskCount() {
            return wakeUps.size();
          }

          @Override
          public <E extends Throwable> void onTimeout(
              TimeDuration after, CheckedRunnable<E> task, Consumer<E> failed) {
            wakeUps.put(now + after.toLong(TimeUnit.MILLISECONDS), task);
          }
        };
    Deadlines deadlines = new Deadlines(timer, () -> now);
    List<Long> waits = new ArrayList<>();
    for (; now < 1000; now += 5) {
      long sent = now;
      deadlines.onTimeout(TimeDuration.ONE_SECOND, () -> waits.add(now - sent), _ -> {});
    }
    for (var wakeUp : wakeUps.entrySet()) {
      now = wakeUp.getKey();
      wakeUp.getValue().run();
    }

    assertThat(wakeUps).hasSize(4);
    assertThat(waits)
        .hasSize(200)
        .allMatch(each -> each >= 1000 && each <= 1000 + Deadlines.SHARED_MILLIS);
  }

  private static AppendEntriesReplyProto reply(long number, AppendResult result) {
    return AppendEntriesReplyProto.newBuilder().setNextIndex(number).setResult(result).build();
  }
}
