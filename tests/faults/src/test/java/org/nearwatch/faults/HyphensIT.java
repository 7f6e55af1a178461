package org.nearwatch.faults;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.client.Match;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Post;
import org.nearwatch.client.Subscription;

/** Routers, matchers and the store agree on keywords that leave out any of a post's hyphens. */
class HyphensIT {
  private static final int K = 2;

  /** Every post has these, with other gaps. Each has its own first letter. */
  private static final List<String> PARTS =
      List.of("az b cz d ez f gz h iz j kz l mz n".split(" "));

  private final Random random = new Random(1);

  /** The live posts' texts by their ids, nearest first. */
  private final Map<Integer, String> posts = new TreeMap<>();

  private final Map<String, Predicate<String>> subscriptions = new LinkedHashMap<>();

  @Test
  void postsAreFoundAsTheyComeAndGoAndFromTheStore() throws Exception {
    try (var cluster = Cluster.start("hyphens", Cluster.SMALLEST + " --stores 2");
        Nearwatch client = Nearwatch.at(cluster.urls.getFirst().toString()).connect()) {
      subscribe(client);
      for (int id = 0; id < 600; id++) {
        posts.put(id, withGaps(0, PARTS.size(), "-", 10));
        client.put(Post.of(52 + 0.001 * id, 13, posts.get(id)).withId("" + id));
      }
      assertResults(client);
      subscribe(client);
      assertResults(client);
      for (int id = 0; id < 400; id++) {
        posts.remove(id);
        client.withdraw("" + id);
      }
      assertResults(client);
    }
  }

  private void subscribe(Nearwatch client) throws InterruptedException {
    for (int i = 0; i < 40; i++) {
      String keyword = keyword();
      var subscription = Subscription.of(52, 13, K, keyword).withExisting();
      Predicate<String> wanted = mentions(keyword);
      if (i % 2 == 0) {
        String all = keyword();
        String none = keyword();
        subscription = subscription.withAll(all).withNone(none);
        wanted = wanted.and(mentions(all)).and(mentions(none).negate());
      }
      subscriptions.put(client.subscribe(subscription).join().id(), wanted);
    }
  }

  private String keyword() {
    return withGaps(random.nextInt(5), PARTS.size() - random.nextInt(5), "", 6);
  }

  private String withGaps(int from, int to, String usual, int spaceOneIn) {
    return IntStream.range(from, to)
        .mapToObj(
            i -> (i == from ? "" : random.nextInt(spaceOneIn) == 0 ? " " : usual) + PARTS.get(i))
        .collect(joining());
  }

  private static Predicate<String> mentions(String keyword) {
    String gaps = keyword.replaceAll("(?<=[a-z])(?=[a-y])", "-").replace(" ", "[ -]");
    return Pattern.compile(gaps).asPredicate();
  }

  private void assertResults(Nearwatch client) throws InterruptedException {
    // Writes are stored in order, so this one waits for the others.
    client.withdraw("none").join();
    int full = 0;
    for (var subscription : subscriptions.entrySet()) {
      List<String> expected =
          posts.entrySet().stream()
              .filter(post -> subscription.getValue().test(post.getValue()))
              .limit(K)
              .map(post -> "" + post.getKey())
              .toList();
      assertThat(client.read(subscription.getKey()).matches())
          .extracting(Match::id)
          .isEqualTo(expected);
      full += expected.size() == K ? 1 : 0;
    }
    assertThat(full).isGreaterThan(subscriptions.size() / 2);
  }
}
