package org.nearwatch.feed;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /**
   * What came of asking.
   *
   * @param answers the word of each node that gave one
   * @param silent the nodes that took the call, but did not say what they have seen
   */
  public record Heard(List<List<History>> answers, List<Address> silent) {}

  private final Map<Link, Address> awaited = new LinkedHashMap<>();
  private final List<Address> silent = new ArrayList<>();
  private final List<List<History>> answers = new ArrayList<>();
  private final Consumer<Heard> done;
  private final Loop.Timer patience;

  private Testimony(Env env, Collection<Address> stores, Consumer<Heard> done) {
    this.done = done;
    patience = env.loop().schedule(PATIENCE_MILLIS, this::end);
    stores.forEach(store -> awaited.put(env.network().connect(store, SERVICE, this), store));
  }

  public static void gather(Env env, Collection<Address> stores, Consumer<Heard> done) {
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
  public void onOpen(Link link) {
    silent.add(Objects.requireNonNull(awaited.get(link)));
  }

  @Override
  public void onMessage(Link link, WireReader in) {
    answers.add(in.list(_ -> new History(Runs.read(in), in.list(Losses.Gap::read), in.varlong())));
    silent.remove(awaited.get(link));
    link.close();
    onClosed(link);
  }

  @Override
  public void onClosed(Link link) {
    if (awaited.remove(link) != null && awaited.isEmpty()) {
      end();
    }
  }

  private void end() {
    patience.cancel();
    awaited.keySet().forEach(Link::close);
    awaited.clear();
    done.accept(new Heard(answers, silent));
  }
}
