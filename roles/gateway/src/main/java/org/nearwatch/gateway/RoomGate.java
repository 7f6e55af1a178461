package org.nearwatch.gateway;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.index.AlertIndex;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Terms;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.RoomSurvey.Limit;

/**
 * Decides which subscribes to refuse because the cluster has no room for them.
 *
 * <p>The nodes' figures are a second or more behind what gateways admit. So each gateway takes only
 * its equal share of what is left, and charges that with its own subscribes until the figures
 * include them. The gateways need not talk, and together cannot overshoot.
 */
final class RoomGate {
  /** A refused batch shows that the cluster is full. Its sender tries again within this time. */
  private static final long REFUSAL_MILLIS = 5000;

  /** The log may have split a full matcher's groups since this gateway's plan: into so many. */
  private static final int UNHEARD_GROUPS = 256;

  /**
   * Why subscribes may not be stored.
   *
   * @param groups those that it holds for; null if it holds for all
   */
  record Refusal(String reason, @Nullable List<Integer> groups) {}

  /**
   * Bytes of one copy of some subscriptions, in a router, and in a store node's alerts, erring
   * high.
   */
  record Price(long heap, long disk, long router, long store) {
    static final Price NOTHING = new Price(0, 0, 0, 0);

    /** What the nodes count for subscriptions whose keywords are all new to them. */
    static Price of(List<Write> writes) {
      long heap = 0;
      long disk = 0;
      long router = 0;
      long store = 0;
      for (Write write : writes) {
        byte[] record = Revision.searchOf(write.subject());
        if (RecordKind.SUBSCRIBE.isAt(record, 0)) {
          int k = Records.k(record, 0) + SubscribeFacts.spares(record, 0);
          int from = Records.wordsFrom(record, 0);
          int to = Records.wordsTo(record, 0);
          int spellings = 0;
          long terms = 0;
          for (int start = from, end; start < to; start = end + 1, spellings++) {
            end = Terms.fieldEnd(record, start, to);
            terms += Room.TERM_ON_ROUTER;
            terms += Phrases.isPhrase(record, start, end) ? Room.ofPhraseOnRouter(end - start) : 0;
          }
          heap +=
              60 * Math.max(Records.MAX_KEYWORDS, spellings)
                  + 26 * k
                  + 2 * (Records.bodyFrom(record, 0) - from);
          store += SubscribeFacts.alerts(record, 0) ? AlertIndex.mostBytesOf(record, spellings) : 0;
          router += Records.bringsKeywords(record, 0) ? terms : 0;
          disk += 300 + 82 * k + 2L * record.length;
        }
      }
      return new Price(heap, disk, router, store);
    }

    boolean isNothing() {
      return heap == 0;
    }

    long against(Limit limit) {
      if (limit.role() == Role.ROUTER) {
        return router;
      } else if (limit.role() == Role.STORE) {
        return store;
      }
      return limit.room() == Room.HEAP ? heap : disk;
    }

    Price plus(Price other) {
      return new Price(
          heap + other.heap, disk + other.disk, router + other.router, store + other.store);
    }

    Price minus(Price other) {
      return new Price(
          heap - other.heap, disk - other.disk, router - other.router, store - other.store);
    }
  }

  /** The part of {@link #charged} that the log has answered, by a position at or after it. */
  private final NavigableMap<Long, Price> answered = new TreeMap<>();

  private Price charged = Price.NOTHING;

  /** Empty until a survey includes all that this gateway may have admitted before it restarted. */
  private List<Limit> limits = List.of();

  /** Those of single matchers, for each kind of room, the tightest first. */
  private List<List<Limit>> matcherLimits = List.of();

  /** They bind only searches that alert. */
  private final StoreRoom storeRoom = new StoreRoom();

  private Plan plan = Plan.EMPTY;

  /** The last word of a router that was ready. It stands while none is. */
  private RoomSurvey.@Nullable Routers routers;

  /** Whether the nodes that must inform it are there, for all that it knows. */
  private boolean canHear = true;

  private GroupSizes sizes = new GroupSizes(Room.HEAP);
  private GroupSizes diskSizes = new GroupSizes(Room.DISK);
  private long firstFeedEnd;
  private int gateways = 1;
  private double used;
  private long nowMillis;
  private Price refused = Price.NOTHING;
  private long refusedAtMillis;

  /**
   * To be called a few times a second.
   *
   * @param closed the groups in which subscribes are refused anyway
   * @param feedEnd the end of the feed, or 0 until that is known
   */
  void review(Plan plan, Roster roster, List<Integer> closed, long feedEnd, long nowMillis) {
    firstFeedEnd = firstFeedEnd == 0 ? feedEnd : firstFeedEnd;
    this.nowMillis = nowMillis;
    this.plan = plan;
    gateways = Math.max(1, plan.withRole(Role.GATEWAY).size());
    if (nowMillis - refusedAtMillis > REFUSAL_MILLIS) {
      refused = Price.NOTHING;
    }
    var matchers = RoomSurvey.matchers(plan, roster).values();
    sizes = sizes.next(plan, matchers);
    diskSizes = diskSizes.next(plan, matchers);
    // While most groups have no live copy, too little is known of the matchers' room.
    boolean blind = 2 * sizes.uncounted().size() >= plan.groups().size();
    RoomSurvey.Routers ready = RoomSurvey.Routers.of(plan, roster);
    routers = ready == null ? routers : ready;
    boolean routed = !plan.withRole(Role.ROUTER).isEmpty();
    canHear = roster.sightings().isEmpty() || (!blind && (ready != null || !routed));
    long counted =
        Math.min(sizes.position(), routers == null ? Long.MAX_VALUE : routers.position());
    if (blind || (routed && routers == null) || firstFeedEnd == 0 || counted < firstFeedEnd) {
      return;
    }
    RoomSurvey survey = RoomSurvey.of(plan, roster, sizes, diskSizes);
    used = survey.used();
    limits =
        new ArrayList<>(survey.limits().stream().filter(each -> each.matcher() == null).toList());
    limits.sort(Comparator.comparing(Limit::room));
    matcherLimits = Stream.of(Room.values()).map(room -> tightestFirst(survey, room)).toList();
    if (routers != null) {
      limits.add(routers.limit());
    }
    storeRoom.review(plan, roster, firstFeedEnd);
    // Any subscribe may have gone to a group that takes them although nobody counts it.
    if (Set.copyOf(closed).containsAll(sizes.uncounted())) {
      var seen = answered.headMap(counted, true).values();
      charged = seen.stream().reduce(charged, Price::minus);
      seen.clear();
    }
  }

  boolean isInformed() {
    return !limits.isEmpty();
  }

  /**
   * Whether it will be informed in a moment, and so is better left alone. While the nodes that
   * would inform it are down, it is wanted for requests without subscribes, as the other gateways
   * are.
   */
  boolean isStarting() {
    return !isInformed() && canHear;
  }

  /** Null if these subscribes may be stored, whatever their groups. */
  @Nullable Refusal refusal(Price price) {
    if (price.isNothing()) {
      return null;
    }
    if (!isInformed()) {
      return new Refusal(
          "this gateway has yet to hear from the matchers and routers how much room they have;"
              + " nothing was stored",
          null);
    }
    if (price.store > 0 && storeRoom.isUnknown()) {
      return new Refusal(
          "this gateway has yet to hear from the store nodes how much room they have for searches"
              + " that alert; nothing was stored",
          null);
    }
    Price owed = charged.plus(price);
    owed = new Price(owed.heap, owed.disk, owed.router, storeRoom.charged() + price.store);
    List<Limit> exceeded = exceededBy(owed, price);
    if (exceeded.isEmpty()) {
      return null;
    }
    List<Integer> groups = groupsBoundBy(exceeded);
    if (groups != null && groups.isEmpty()) {
      return null;
    }
    if (groups != null) {
      IntStream.range(0, UNHEARD_GROUPS).forEach(i -> groups.add(plan.nextGroupId() + i));
    }
    List<Limit> full = exceededBy(price, price);
    if (full.isEmpty()) {
      Limit limit = exceeded.getFirst();
      if (limit.role() == Role.STORE && storeRoom.areDown()) {
        return new Refusal(
            Room.NONE_LEFT
                + ": the store nodes are down, and what they had left for searches that alert has"
                + " been given out; nothing was stored",
            groups);
      }
      return new Refusal(
          "subscribes are coming too fast for the %s that the %ss have left; nothing was stored"
              .formatted(limit.room().label(), limit.role().label()),
          groups);
    }
    refused = price;
    refusedAtMillis = nowMillis;
    return new Refusal(words(full.getFirst()) + "; nothing was stored", groups);
  }

  /**
   * How many of these writes to take. Each spelling is priced as new to the routers, so a batch may
   * cost a hundred times what it takes. It is then cut to a beginning that could fit, if any can.
   */
  int fitting(List<Write> writes, Price price) {
    int count = writes.size();
    Price part = price;
    while (!part.isNothing() && canNeverFit(part)) {
      count /= 2;
      part = Price.of(writes.subList(0, count));
    }
    return part.isNothing() ? writes.size() : count;
  }

  private boolean canNeverFit(Price price) {
    List<Limit> exceeded = exceededBy(price, price);
    return !exceeded.isEmpty() && exceeded.getFirst().role() == Role.ROUTER;
  }

  /** Null stands for all. */
  private @Nullable List<Integer> groupsBoundBy(List<Limit> some) {
    if (some.getFirst().matcher() == null) {
      return null;
    }
    Set<String> matchers = some.stream().map(Limit::matcher).collect(toSet());
    List<Integer> groups = new ArrayList<>();
    for (Group group : plan.groups().values()) {
      if (!Collections.disjoint(matchers, group.matchers())) {
        groups.add(group.id());
      }
    }
    return groups.size() == plan.groups().size() ? null : groups;
  }

  /** Counts subscribes that are about to be sent, and gives the callback to send them with. */
  <T> Consumer<T> charge(Price price, LongSupplier feedEnd, Consumer<T> done) {
    if (price.isNothing()) {
      return done;
    }
    charged = charged.plus(price);
    storeRoom.charge(price.store);
    return outcomes -> {
      storeRoom.onAnswered(price.store, feedEnd.getAsLong());
      answered.merge(feedEnd.getAsLong(), price, Price::plus);
      done.accept(outcomes);
    };
  }

  void report(NodeStatus.Builder status) {
    status.figure("room_used", used);
    List<Limit> full = exceededBy(refused, refused);
    if (!full.isEmpty()) {
      Limit limit = full.getFirst();
      String which =
          limit.role() == Role.STORE
              ? "Subscribes that alert"
              : groupsBoundBy(full) == null ? "Subscribes" : "Subscribes to its groups";
      status.trouble(
          Trouble.Harm.NO_SUBSCRIBES,
          words(limit) + ". " + which + " are refused: " + limit.remedy());
    }
  }

  /**
   * A limit that bounds all groups, or else those of single matchers. {@code own} is the request's
   * part.
   */
  private List<Limit> exceededBy(Price price, Price own) {
    for (Limit limit :
        own.store == 0
            ? limits
            : Stream.concat(limits.stream(), storeRoom.limits().stream()).toList()) {
      if (exceeds(price, limit)) {
        return List.of(limit);
      }
    }
    List<Limit> exceeded = new ArrayList<>();
    for (List<Limit> sorted : matcherLimits) {
      for (int i = 0; i < sorted.size() && exceeds(price, sorted.get(i)); i++) {
        exceeded.add(sorted.get(i));
      }
    }
    return exceeded;
  }

  private boolean exceeds(Price price, Limit limit) {
    return (double) price.against(limit) > limit.leftBytes() / gateways;
  }

  private static List<Limit> tightestFirst(RoomSurvey survey, Room room) {
    return survey.limits().stream()
        .filter(limit -> limit.matcher() != null && limit.room() == room)
        .sorted(Comparator.comparingDouble(Limit::leftBytes))
        .toList();
  }

  private static String words(Limit limit) {
    return Room.NONE_LEFT + ": " + limit.cause();
  }
}
