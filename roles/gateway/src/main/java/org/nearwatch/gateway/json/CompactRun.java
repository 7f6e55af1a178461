package org.nearwatch.gateway.json;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.delivery.SharedPost;

/**
 * Writes a run of results at one position as a single {@code results} event. A result is given by
 * its insertions, and a post that enters many of them is sent once. After a removal, delivery gives
 * all matches from that rank on as insertions, which push the removed post past the result's end.
 *
 * <pre>
 *   {"position": P, "changes": [[subscription, size, rank, post, distance, rank, …], …], "posts": […]}
 * </pre>
 *
 * <p>An event refers to no other, so neither end remembers which posts were sent.
 */
final class CompactRun {
  /** An event ends past this size, which bounds both ends' buffers. A surge's run is 5 to 30 KB. */
  private static final int EVENT_BYTES = 48 << 10;

  private final List<Rendering> posts = new ArrayList<>();
  private final long position;
  private final int start;
  private int postBytes;
  private boolean empty = true;

  CompactRun(JsonOut out, long position) {
    this.position = position;
    start = out.size();
    out.raw("event: results\nid: ").number(position);
    out.raw("\ndata: {\"position\":").number(position).raw(",\"changes\":[");
  }

  int postBytes() {
    return postBytes;
  }

  boolean hasRoom(JsonOut out, long at) {
    return at == position && out.size() - start + postBytes < EVENT_BYTES;
  }

  /** Adds a result, as seen from {@code pins[3 * index]}. The added posts are in its order. */
  void add(
      JsonOut out,
      Results results,
      int index,
      long[] order,
      List<SharedPost> added,
      double[] pins) {
    if (!empty) {
      out.raw(',');
    }
    empty = false;
    out.count('[', index).count(',', order.length);
    int rank = 0;
    for (int i = 0; i < added.size(); i++) {
      SharedPost post = added.get(i);
      while (order[rank] != post.position()) {
        rank++;
      }
      Rendering rendering = results.rendering(post);
      out.count(',', rank).count(',', numberOf(rendering));
      out.raw(',').tenths(rendering.metersTo(pins, 3 * index));
    }
    out.raw(']');
  }

  void finish(JsonOut out) {
    out.raw("],\"posts\":[");
    for (int i = 0; i < posts.size(); i++) {
      if (i > 0) {
        out.raw(',');
      }
      out.raw(posts.get(i).streamed).raw('}');
    }
    out.raw("]}\n\n");
  }

  @SuppressWarnings("ReferenceEquality") // A number left by another run points to another post.
  private int numberOf(Rendering post) {
    if (post.numberInRun >= posts.size() || posts.get(post.numberInRun) != post) {
      post.numberInRun = posts.size();
      posts.add(post);
      postBytes += post.streamed.length;
    }
    return post.numberInRun;
  }
}
