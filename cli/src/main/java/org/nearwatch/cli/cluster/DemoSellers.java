package org.nearwatch.cli.cluster;

import static java.util.Comparator.comparing;

import java.time.Instant;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.nearwatch.cli.cluster.Marketplace.Listing;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Post;
import org.nearwatch.client.Receipt;

/**
 * Posts the demo's listings, cuts their prices and sells them. The cluster expires the rest.
 * Confined to the traffic's thread, but for {@link #takeDown}.
 */
final class DemoSellers {
  /** With no post, a sale. */
  private record Edit(Instant at, String id, @Nullable Post post) {}

  private final Nearwatch client;

  /** At most two for each live listing. */
  private final Queue<Edit> planned = new PriorityQueue<>(comparing(Edit::at));

  private final Queue<String> reported = new ConcurrentLinkedQueue<>();

  DemoSellers(Nearwatch client) {
    this.client = client;
  }

  CompletableFuture<Receipt> offer(String id, Listing listing, Instant now)
      throws InterruptedException {
    Instant cut = now.plus(listing.untilCut());
    Instant sale = now.plus(listing.untilSale());
    Instant expiry = now.plus(listing.untilExpiry());
    Post post =
        Post.of(listing.location().lat(), listing.location().lon(), listing.text())
            .withId(id)
            .expiringAt(expiry);
    if (cut.isBefore(sale) && cut.isBefore(expiry)) {
      planned.add(new Edit(cut, id, priced(post, listing, listing.price() * 4 / 5)));
    }
    if (sale.isBefore(expiry)) {
      planned.add(new Edit(sale, id, null));
    }
    return client.post(priced(post, listing, listing.price()));
  }

  /** Withdraws a post at the next step, and sees that no price cut brings it back. */
  void takeDown(String id) {
    reported.add(id);
  }

  void act(Instant now) throws InterruptedException {
    while (!reported.isEmpty()) {
      String id = reported.remove();
      planned.removeIf(edit -> edit.id().equals(id));
      client.withdraw(id);
    }
    while (!planned.isEmpty() && planned.element().at().isBefore(now)) {
      Edit edit = planned.remove();
      if (edit.post() == null) {
        client.withdraw(edit.id());
      } else {
        client.put(edit.post());
      }
    }
  }

  private static Post priced(Post post, Listing listing, int price) {
    return post.withAttributes(Map.of("price", price, "condition", listing.condition()));
  }
}
