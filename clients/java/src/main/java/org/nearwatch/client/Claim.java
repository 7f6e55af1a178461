package org.nearwatch.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The right to write for a source, until anybody claims it again. From then on these writes fail as
 * {@linkplain NearwatchException#isFenced fenced}, also those that were under way.
 *
 * <p>Once a write has failed that may yet be stored, the later ones fail too, since it could undo
 * them. Claim again to go on.
 */
public final class Claim {
  private final Nearwatch client;
  private final WriteBatcher writes;
  private final long epoch;
  final String fence;
  volatile boolean isSpent;

  Claim(Nearwatch client, WriteBatcher writes, String source, long epoch) {
    this.client = client;
    this.writes = writes;
    this.epoch = epoch;
    fence = Claiming.fence(source, epoch);
  }

  /** Always true, since claiming fails where the cluster cannot fence. */
  public boolean isEnforced() {
    return true;
  }

  /** Its position in the feed. */
  public long epoch() {
    return epoch;
  }

  /**
   * The post with an id, as the source's earlier writers left it, or as of any time since. Unlike
   * {@link Nearwatch#livePost(String)}, it need not wait for the log.
   */
  public Optional<Match> livePost(String id) throws InterruptedException {
    return client.livePost(id, "?min_position=" + epoch);
  }

  public CompletableFuture<Receipt> put(Post post) throws InterruptedException {
    return put(Json.MAPPER.<ObjectNode>valueToTree(post));
  }

  /** Puts a post that is already in the API's form, which may have a {@code key}. */
  public CompletableFuture<Receipt> put(ObjectNode post) throws InterruptedException {
    return writes.add("put", "key", post, this);
  }

  public CompletableFuture<Receipt> withdraw(String postId, @Nullable String key)
      throws InterruptedException {
    return writes.withdraw(postId, key, this);
  }
}
