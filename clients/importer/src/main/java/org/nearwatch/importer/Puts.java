package org.nearwatch.importer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.nearwatch.client.Receipt;
import org.nearwatch.importer.Difference.Change;

/**
 * Puts rows, in their order. A gateway compares a put with the live post as it is spelled, and any
 * edit alerts. So a row that means the same as its live post is sent in that post's spelling.
 */
final class Puts implements AutoCloseable {
  /** Objects may each have members of their own, but memory is bounded. */
  private static final int MOST_COLUMNS = 1000;

  private static final int MOST_QUESTIONS = 20;
  private static final String EXPIRY = "expires_at";

  private final Destination destination;
  private final LivePosts live;
  private final DecimalColumns decimals;
  private final IgnoredColumns ignored;
  private final ExecutorService sender =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

  /** For each member of data, how often it changed in a post of which only data changed. */
  private final Map<String, Integer> editsOfData = new TreeMap<>();

  private long compared;

  Puts(Destination destination, LivePosts live, DecimalColumns decimals, IgnoredColumns ignored) {
    this.destination = destination;
    this.live = live;
    this.decimals = decimals;
    this.ignored = ignored;
  }

  CompletableFuture<Receipt> send(String id, ObjectNode row) throws InterruptedException {
    CompletableFuture<Optional<Destination.Live>> found = live.lookUp(id);
    return CompletableFuture.supplyAsync(
            () -> {
              try {
                return destination.send(
                    WriteKind.PUT,
                    found.join().map(post -> toSend(row, post.fields())).orElse(row));
              } catch (InterruptedException e) {
                throw new CompletionException(e);
              }
            },
            sender)
        .thenCompose(sent -> sent);
  }

  private ObjectNode toSend(ObjectNode row, ObjectNode post) {
    List<Change> changes = changesOf(row, post);
    List<DecimalColumns.Open> doubts = doubtsIn(changes);
    if (!doubts.isEmpty()) {
      throw new IllegalArgumentException(doubts.getFirst().question());
    }
    compared++;
    if (changes.stream().allMatch(Change::isOfData) && editsOfData.size() < MOST_COLUMNS) {
      changes.forEach(each -> editsOfData.merge(each.name(), 1, Integer::sum));
    }
    if (!changes.isEmpty()) {
      return row;
    } else if (Difference.isSameTime(row.path(EXPIRY).asText(), post.path(EXPIRY).asText())) {
      return post;
    }
    // A new expiry is no news to a gateway, if all else is spelled as before.
    ObjectNode same = post.deepCopy();
    same.remove(EXPIRY);
    return row.has(EXPIRY) ? same.set(EXPIRY, row.get(EXPIRY)) : same;
  }

  Difference differenceOf(ObjectNode row, ObjectNode post) {
    return new Difference(row, post, decimals);
  }

  /** Those that may alert. */
  private List<Change> changesOf(ObjectNode row, ObjectNode post) {
    return differenceOf(row, post).changes.stream()
        .filter(each -> !ignored.cover(each) && !each.field().equals(EXPIRY))
        .toList();
  }

  /** None matters beside a change that is certain. */
  private static List<DecimalColumns.Open> doubtsIn(List<Change> changes) {
    List<DecimalColumns.Open> doubts =
        changes.stream().flatMap(each -> Stream.ofNullable(each.doubt())).toList();
    return doubts.size() == changes.size() ? doubts : List.of();
  }

  /** Finds the columns that the user must decide, before any row is put. */
  final class Rehearsal {
    private final LivePosts.Search search = live.new Search();
    private final Map<String, String> questions = new ConcurrentSkipListMap<>();

    void add(String id, ObjectNode row) throws InterruptedException {
      if (questions.size() < MOST_QUESTIONS
          && decimals.hasUnknownFraction("data", Difference.dataOf(row))) {
        search.add(
            id,
            post -> {
              doubtsIn(changesOf(row, post.fields()))
                  .forEach(doubt -> questions.putIfAbsent(doubt.column(), doubt.question()));
              return false;
            });
      }
    }

    /** One for each column. */
    Collection<String> questions() {
      var _ = search.found();
      return questions.values();
    }
  }

  /**
   * Notes on the columns that alone made an edit of most posts. All puts must have been answered.
   */
  List<String> restlessColumns() {
    return editsOfData.entrySet().stream()
        .filter(each -> each.getValue() > Math.max(LoadPlan.FEW, compared / 2))
        .map(
            each ->
                ("%,d posts changed only in their data, where %s differs, and so alert again; if"
                        + " that is no edit, add --ignore-changes '%2$s'")
                    .formatted(each.getValue(), each.getKey()))
        .toList();
  }

  @Override
  public void close() {
    sender.shutdownNow();
  }
}
