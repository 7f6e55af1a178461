package org.nearwatch.feed;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Asks store nodes which feeds their copies have followed, for a log node that is about to be
 * forced on. Confined to its loop.
 *
 * <pre>
 *   to whoever dials, once:  for each copy:  its runs  the gaps that it has crossed  its position
 * </pre>
 */
public final class Testimony implements LinkHandler {
  public static final Format SERVICE = new Format("nearwatch-testimony", 1);

  /** A node that has just started reads its checkpoints first. A lost machine refuses no call. */
  private static final long PATIENCE_MILLIS = 5000;

  private final Set<Link> awaited = new LinkedHashSet<>();
  private final List<List<History>> answers = new ArrayList<>();
  private final Consumer<List<List<History>>> done;
  private final Loop.Timer patience;

  private Testimony(Env env, Collection<Address> stores, Consumer<List<List<History>>> done) {
    this.done = done;
    patience = env.loop().schedule(PATIENCE_MILLIS, this::end);
    stores.forEach(store -> awaited.add(env.network().connect(store, SERVICE, this)));
  }

  /** Later gives the word of each node that has answered. */
  public static void gather(
      Env env, Collection<Address> stores, Consumer<List<List<History>>> done) {
    var _ = new Testimony(env, stores, done);
  }

  /** A store node's answer. */
  public static WireWriter of(Collection<History> seen) {
    return new WireWriter()
        .list(
            seen,
            (each, out) -> {
              each.runs().write(out);
              out.list(each.gaps(), Losses.Gap::write).varint(each.end());
            });
  }

  @Override
  public void onMessage(Link link, WireReader in) {
    answers.add(in.list(_ -> new History(Runs.read(in), in.list(Losses.Gap::read), in.varlong())));
    link.close();
    onClosed(link);
  }

  @Override
  public void onClosed(Link link) {
    if (awaited.remove(link) && awaited.isEmpty()) {
      end();
    }
  }

  private void end() {
    patience.cancel();
    awaited.forEach(Link::close);
    awaited.clear();
    done.accept(answers);
  }
}
