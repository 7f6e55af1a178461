package org.nearwatch.store;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Tells the other store nodes this one's digests, and gives theirs to each copy's {@link
 * Comparison}.
 *
 * <pre>
 *   to whoever dials, once a second:  for each copy:  shard  its marks
 * </pre>
 */
final class DigestExchange implements LinkHandler {
  private static final Format SERVICE = new Format("nearwatch-shard-digests", 1);

  private final Env env;
  private final String self;
  private final SortedMap<Integer, ShardCopy> copies;
  private final Set<Link> listeners = new LinkedHashSet<>();
  private final Map<NodeSpec, Redial> others = new LinkedHashMap<>();

  DigestExchange(Env env, String self, SortedMap<Integer, ShardCopy> copies) {
    this.env = env;
    this.self = self;
    this.copies = copies;
    env.network().serve(SERVICE, _ -> this);
    env.loop().every(1000, this::tell);
  }

  void onPlan(Plan plan) {
    List<NodeSpec> stores = plan.nodes(Role.STORE);
    for (NodeSpec gone : List.copyOf(others.keySet())) {
      if (!stores.contains(gone)) {
        Objects.requireNonNull(others.remove(gone)).close();
        copies.values().forEach(copy -> copy.comparison().forget(gone.name()));
      }
    }
    for (NodeSpec store : stores) {
      if (!store.name().equals(self) && !store.address().equals(Address.NOWHERE)) {
        others.computeIfAbsent(
            store,
            _ -> new Redial(env, store::address, SERVICE, (_, in) -> hear(store.name(), in)));
      }
    }
  }

  private void tell() {
    WireWriter word = new WireWriter();
    word.list(
        copies.values().stream().filter(ShardCopy::exists).toList(),
        (copy, out) ->
            out.varint(copy.shard).list(copy.comparison().marks(), Comparison.Mark::write));
    listeners.stream().filter(Link::isWritable).toList().forEach(link -> link.send(word));
  }

  private void hear(String store, WireReader in) {
    Map<Integer, List<Comparison.Mark>> marks = new HashMap<>();
    for (int left = in.count(2); left > 0; left--) {
      marks.put(in.varint(), in.list(Comparison.Mark::read));
    }
    for (ShardCopy copy : copies.values()) {
      List<Comparison.Mark> theirs = marks.get(copy.shard);
      if (theirs == null) {
        copy.comparison().forget(store);
      } else {
        copy.comparison().hear(store, theirs);
      }
    }
  }

  @Override
  public void onOpen(Link link) {
    listeners.add(link);
  }

  @Override
  public void onMessage(Link link, WireReader in) {}

  @Override
  public void onClosed(Link link) {
    listeners.remove(link);
  }
}
