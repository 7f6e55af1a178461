package org.nearwatch.delivery.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.nearwatch.delivery.client.Inbox.News;

class InboxTest {
  private final Queue<Runnable> wakings = new ArrayDeque<>();
  private final Inbox inbox = new Inbox(wakings::add);
  private final List<News> heard = new ArrayList<>();

  private void add(News news) {
    inbox.add(() -> heard.add(news), news);
  }

  @Test
  void whatIsWorthAWakingBringsAlongWhatCameBeforeIt() {
    inbox.wakeFor(News.LINK);
    add(News.RESULTS);
    add(News.POSITIONS);
    assertThat(wakings).isEmpty();

    add(News.LINK);
    wakings.remove().run();
    assertThat(heard).containsExactly(News.RESULTS, News.POSITIONS, News.LINK);
  }

  @Test
  void aThreadThatBeginsToWaitHearsWhatHasComeAlready() {
    inbox.wakeFor(News.RESULTS);
    add(News.POSITIONS);
    inbox.wakeFor(News.POSITIONS);
    wakings.remove().run();
    assertThat(heard).containsExactly(News.POSITIONS);
  }
}
