package org.nearwatch.matcher.refill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.feed.Runs;
import org.nearwatch.matcher.disk.BodyStore;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.testkit.SimWorld;

class BorrowerTest {
  @ParameterizedTest
  @CsvSource({"-1, -1", "0, -1", "0, 1"})
  void aFetchIsAnsweredOnceWhicheverOfItsPostsCameByFills(int firstShard, int secondShard) {
    SimWorld world = new SimWorld(1);
    Env env = world.node(new Address("matcher", 1)).boot();
    List<Storage> opened = new ArrayList<>();
    Storage.open(env, opened::add);
    world.await("the disk", 1000, () -> !opened.isEmpty());
    BodyStore bodies = opened.getFirst().bodies();
    byte[][] posts = {{1}, {2}};
    bodies.stock(1, posts[0]);
    bodies.stock(2, posts[1]);
    Bodies own = Bodies.inMemory(env.loop(), bodies::peek);
    var borrower =
        new Borrower(
            env.loop(),
            new StoreClient(env, 1000, () -> Runs.NONE),
            own,
            bodies,
            new LongPosts(1 << 20));
    List<byte[][]> answers = new ArrayList<>();

    borrower.fetch(1, new long[] {1, 2}, new int[] {firstShard, secondShard}, answers::add);
    world.runFor(1000);

    assertThat(answers).singleElement().isEqualTo(posts);
  }
}
