package org.nearwatch.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.bench.http.BlockingClient;

/**
 * Lets the shares wait for each other through the cluster itself, since they cannot talk and nobody
 * knows beforehand how long loading will take.
 *
 * <p>Each share has a word of its own, to which all subscribe before the start. It announces a
 * stage by posting that word with a number, and the others read the subscription until the post
 * shows.
 */
final class Rendezvous {
  /** The points at which shares meet. */
  enum Stage {
    LOADED,
    WRITTEN
  }

  /** A meeting must outlast a fault, or the whole run is lost. */
  private static final Duration RETRY_PATIENCE = Duration.ofMinutes(2);

  /** Meetings are not timed, so they need add little load. */
  private static final Duration POLL = Duration.ofMillis(200);

  private final Context context;
  private final BlockingClient client;
  private final List<String> subscriptions = new ArrayList<>();

  Rendezvous(Context context, BlockingClient client) {
    this.context = context;
    this.client = client;
  }

  /** Tells whether a line of the feed is one of a rendezvous: no generated word has a digit. */
  static boolean isOwn(JsonNode feedLine) {
    return feedLine.path("keywords").path(0).asText().matches("share[0-9]+of.*");
  }

  void join() throws IOException, InterruptedException {
    for (int index = 0; index < context.share().count() && context.share().count() > 1; index++) {
      String body =
          """
          {"key":"%1$s","lat":0,"lon":0,"keywords":["%1$s"],"k":%2$d}\
          """
              .formatted(word(index), Stage.values().length);
      subscriptions.add(call("/v1/subscriptions", body).path("id").asText());
    }
  }

  /** Waits until every share has reached a stage, and returns the greatest of their values. */
  long meet(Stage stage, long value, Duration patience) throws IOException, InterruptedException {
    if (subscriptions.isEmpty()) {
      return value;
    }
    call(
        "/v1/posts",
        """
        {"id":"%1$s%2$s","lat":0,"lon":0,"keywords":["%1$s"],"data":%3$d}\
        """
            .formatted(word(context.share().index()), stage, value));
    long startNanos = System.nanoTime();
    long greatest = value;
    for (int index = 0; index < subscriptions.size(); index++) {
      JsonNode post = announcement(index, stage);
      while (post.isMissingNode()) {
        if (System.nanoTime() - startNanos > patience.toNanos()) {
          throw new IOException(
              "share %d did not reach the stage %s within %d s"
                  .formatted(index, stage, patience.toSeconds()));
        }
        Thread.sleep(POLL);
        post = announcement(index, stage);
      }
      greatest = Math.max(greatest, post.path("data").asLong());
    }
    return greatest;
  }

  /** Stores a post that no subscription wants, and returns its position. */
  long mark() throws IOException, InterruptedException {
    String post =
        """
        {"id":"%1$s","lat":0,"lon":0,"keywords":["%1$s"]}\
        """
            .formatted(word(context.share().index()) + "mark");
    return call("/v1/posts", post).path("position").asLong();
  }

  /** A share's posts are all at one location, so they rank in the order of the stages. */
  private JsonNode announcement(int index, Stage stage) throws IOException, InterruptedException {
    return call("/v1/subscriptions/" + subscriptions.get(index), "")
        .path("matches")
        .path(stage.ordinal());
  }

  private String word(int index) {
    return "share" + index + "of" + context.runId().replace("-", "");
  }

  private JsonNode call(String path, String body) throws IOException, InterruptedException {
    return AnswerParser.JSON.readTree(
        BlockingClient.bodyOf(client.insist(path, body, RETRY_PATIENCE)));
  }
}
