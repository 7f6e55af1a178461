package org.nearwatch.lab.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.workload.GeneratedSubscription;

/**
 * The ticks that routers are to route, and the narrowings that come before each. A newcomer's terms
 * are narrowed at its group's next turn, and again as it ages; a leaver's are sent once.
 */
final class RoutingScript {
  static final int TICKS_A_SECOND = 100;

  /** A matcher narrows a group about once in so many ticks. */
  private static final int TURN_TICKS = 4;

  /** The ages in turns at which a newcomer's boxes are sent, if they have changed. */
  private static final int[] AGES = {1, 5, 20, 80, 320, 1280};

  /** One group's narrowings. */
  record Narrowing(int group, IntArrayList terms, LongArrayList boxes) {}

  record Scene(List<Narrowing> narrowings, Tick tick) {}

  final List<Scene> scenes = new ArrayList<>();
  final int postsATick;

  private final Model model;
  private final List<Map<Integer, Narrowing>> due;

  /** By group, from 1: the last box that was sent for a term. */
  private final List<Int2LongMap> sent;

  private long position;
  private long changes;

  /** After these ticks come a few with no changes, in which every newcomer is narrowed. */
  RoutingScript(Model model, int ticks) {
    this.model = model;
    postsATick = model.workload.options().postRate / TICKS_A_SECOND;
    int all = ticks + TURN_TICKS + 1;
    due = Stream.<Map<Integer, Narrowing>>generate(TreeMap::new).limit(all).toList();
    sent =
        Stream.<Int2LongMap>generate(Int2LongOpenHashMap::new).limit(model.groups.count).toList();
    List<WireWriter> posts = IntStream.range(0, all).parallel().mapToObj(this::posts).toList();
    for (int tick = 0; tick < all; tick++) {
      addScene(posts.get(tick), tick < ticks ? model.workload.options().churn / TICKS_A_SECOND : 0);
    }
  }

  private WireWriter posts(int tick) {
    WireWriter out = new WireWriter();
    for (int i = 0; i < postsATick; i++) {
      out.bytes(model.record((long) tick * postsATick + i));
    }
    return out;
  }

  private void addScene(WireWriter out, int churn) {
    List<Narrowing> narrowings = List.copyOf(due.get(scenes.size()).values());
    for (Narrowing each : narrowings) {
      for (int i = 0; i < each.terms().size(); i++) {
        sent.get(each.group() - 1).put(each.terms().getInt(i), each.boxes().getLong(i));
      }
    }
    for (int i = 0; i < churn; i++, changes++) {
      out.bytes(
          arrive(model.workload.subscription(model.workload.options().subscriptions + changes)));
      out.bytes(leave(model.workload.subscription(changes)));
    }
    int count = postsATick + 2 * churn;
    position += count;
    Tick tick = new Tick(scenes.size() + 1, position, 0, count, out.array(), 0, out.size());
    scenes.add(new Scene(narrowings, tick));
  }

  private byte[] arrive(GeneratedSubscription newcomer) {
    int group = model.groups.groupOf(newcomer);
    int[] terms = Model.terms(newcomer);
    long last = Box.EMPTY;
    for (int age : AGES) {
      long box = model.box(newcomer, terms, group, (double) age * TURN_TICKS * postsATick);
      if (box != last) {
        send(group, terms, box, age);
      }
      last = box;
    }
    byte[] keywords = String.join("\n", newcomer.keywords()).getBytes(UTF_8);
    return stamped(
        Records.subscribe(newcomer.latE7(), newcomer.lonE7(), newcomer.k(), keywords, new byte[0]),
        group);
  }

  private byte[] leave(GeneratedSubscription leaver) {
    int group = model.groups.groupOf(leaver);
    send(group, Model.terms(leaver), Box.EMPTY, 1);
    return stamped(
        Records.unsubscribe(new SubscriptionKey(1, leaver.latE7(), leaver.lonE7(), 0, 0)), group);
  }

  private static byte[] stamped(byte[] record, int group) {
    Records.stamp(record, 0, 0, 0, group);
    return record;
  }

  private void send(int group, int[] terms, long box, int turns) {
    int tick = scenes.size() + turns * TURN_TICKS - (scenes.size() + group) % TURN_TICKS;
    if (tick < due.size()) {
      Narrowing narrowing =
          due.get(tick)
              .computeIfAbsent(
                  group, _ -> new Narrowing(group, new IntArrayList(4), new LongArrayList(4)));
      for (int term : terms) {
        narrowing.terms().add(term);
        narrowing.boxes().add(Box.union(box, model.summary(group).get(term)));
      }
    }
  }

  /** The group's box for a term, at the last tick. */
  long lastBox(int group, int term) {
    return sent.get(group - 1).getOrDefault(term, model.summary(group).get(term));
  }
}
