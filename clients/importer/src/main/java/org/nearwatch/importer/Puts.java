package org.nearwatch.importer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.nearwatch.client.Receipt;
import org.nearwatch.importer.Difference.Change;

/**
 * Puts rows, in their order. A gateway compares a put with the live post as it is spelled, and any
 * edit alerts. So a row that means the same as its live post is sent in that post's spelling.
 */
final class Puts implements AutoCloseable {
  /** The headings under which pandas and R write their row numbers, or read them back. */
  private static final Pattern ROW_NUMBERS =
      Pattern.compile("|" + RowLayout.unnamed(0) + "|Unnamed: 0(?:\\.\\d)?|\\.\\.\\.1");

  /** Objects may each have members of their own, but memory is bounded. */
  private static final int MOST_COLUMNS = 1000;

  private final Destination destination;
  private final LivePosts live;
  private final DecimalColumns decimals;
  private final List<String> ignored;
  private final ExecutorService sender =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

  /** For each member of data, how often it changed in a post of which only data changed. */
  private final Map<String, Integer> editsOfData = new TreeMap<>();

  private long compared;

  Puts(Destination destination, LivePosts live, DecimalColumns decimals, List<String> ignored) {
    this.destination = destination;
    this.live = live;
    this.decimals = decimals;
    this.ignored = ignored.stream().map(ColumnMapping::plain).toList();
  }

  CompletableFuture<Receipt> send(String id, ObjectNode row) throws InterruptedException {
    CompletableFuture<Optional<Destination.Live>> found = live.lookUp(id);
    return CompletableFuture.supplyAsync(
            () -> {
              try {
                Destination.Live same =
                    found.join().filter(post -> isSame(row, post.fields())).orElse(null);
                if (same == null) {
                  decimals.change(id);
                }
                return destination.send(WriteKind.PUT, same == null ? row : same.fields());
              } catch (InterruptedException e) {
                throw new CompletionException(e);
              }
            },
            sender)
        .thenCompose(sent -> sent);
  }

  private boolean isSame(ObjectNode row, ObjectNode post) {
    List<Change> changes =
        new Difference(row, post, decimals)
            .changes.stream().filter(each -> !isIgnored(each)).toList();
    compared++;
    if (changes.stream().allMatch(Change::isOfData) && editsOfData.size() < MOST_COLUMNS) {
      changes.forEach(each -> editsOfData.merge(each.name(), 1, Integer::sum));
    }
    return changes.isEmpty();
  }

  private boolean isIgnored(Change change) {
    return change.isOfData()
        && (ignored.contains(ColumnMapping.plain(change.name()))
            || (ROW_NUMBERS.matcher(change.name()).matches()
                && (change.now().asText() + change.before().asText()).matches("\\d++")));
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
