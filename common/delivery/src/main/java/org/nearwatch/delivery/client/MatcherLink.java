package org.nearwatch.delivery.client;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.record.Edition;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.DeliveryProtocol;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.delivery.WarmedMap;

/** One thread's end of its channel to one matcher: it writes requests and reads frames. */
final class MatcherLink implements LinkHandler {
  /** Six heartbeats missed in a row, which a pause of the collector does not explain. */
  private static final int SILENT_REVIEWS = 6;

  /** A machine that lost power closes no link, and may be back long before one times out. */
  private static final int REDIAL_REVIEWS = 12;

  /** As long as it takes for the roster to tell what became of a copy. */
  private static final int LINGERING_REVIEWS = 10;

  final String name;
  final Address address;
  final Offers offers = new Offers();

  private final Loop loop;
  private final Directory directory;
  private final PostCache posts;
  private final ClientTally tally;
  private final Redial redial;
  private final WireWriter out = new WireWriter();
  private final WarmedMap<Interest> asked = new WarmedMap<>();
  private final List<SharedPost> frameBodies = new ArrayList<>();

  /** Listed, but not offered to their sources until their positions are known. */
  private final List<RemoteCopy> newCopies = new ArrayList<>();

  /** The groups that the matcher has lately withdrawn, with the reviews since. */
  private final Int2IntMap withdrawn = new Int2IntLinkedOpenHashMap();

  private @Nullable Cut cut;
  private long ids;

  /** How many of those have been taken up by the matcher, or were lost with a link. */
  private long takenUp;

  private int quietReviews;
  private int quietReviewsOnLink;
  private Directory.@Nullable Pace told;
  private int resets;
  private boolean reachesStore = true;
  private boolean sendScheduled;

  /** The matcher is past a leap that the plan here lacks, so nothing that it says can be used. */
  private boolean pastUnknownLeap;

  MatcherLink(Env env, NodeSpec node, Directory directory, PostCache posts, ClientTally tally) {
    this.name = node.name();
    this.address = node.address();
    this.loop = env.loop();
    this.directory = directory;
    this.posts = posts;
    this.tally = tally;
    redial = new Redial(env, node::address, DeliveryProtocol.SERVICE, this);
  }

  boolean isSilent() {
    return quietReviews >= SILENT_REVIEWS;
  }

  boolean reachesStore() {
    return reachesStore;
  }

  long queued() {
    return isSilent() ? 0 : ids - takenUp;
  }

  /**
   * The groups on offer now or a moment ago. A parent is withdrawn before its heirs are offered,
   * and the roster may not list it yet if it has only just moved here.
   */
  int[] groups() {
    IntStream offered = offers.all().stream().mapToInt(copy -> copy.source.group);
    return IntStream.concat(offered, withdrawn.keySet().intStream()).toArray();
  }

  void review() {
    quietReviews = Math.min(quietReviews + 1, SILENT_REVIEWS);
    withdrawn.replaceAll((_, reviews) -> reviews + 1);
    withdrawn.values().removeIf(reviews -> reviews >= LINGERING_REVIEWS);
    if (redial.isOpen() && ++quietReviewsOnLink >= REDIAL_REVIEWS) {
      redial.redial();
      reset();
    }
    Directory.Pace pace = directory.pace();
    if (!pace.equals(told) && redial.isOpen()) {
      told = pace;
      out.u8(DeliveryProtocol.PACE).varint(pace.quietMillis()).varint(pace.creditBytes());
      send();
    }
  }

  void read(Interest interest, RemoteCopy copy, long floor) {
    ask(interest, DeliveryProtocol.READ, copy, floor);
    sendSoon();
  }

  void watch(Interest interest, RemoteCopy copy, long floor, long known, int flags, int width) {
    ask(interest, DeliveryProtocol.WATCH, copy, floor);
    out.varint(known).u8(flags).varint(width);
    sendSoon();
  }

  private void ask(Interest interest, int kind, RemoteCopy copy, long floor) {
    interest.id = ++ids;
    interest.asked = copy;
    asked.put(interest.id, interest);
    out.u8(kind).varint(interest.id).varint(copy.serial);
    out.varint(interest.key.position()).i32(interest.key.check()).varint(floor);
  }

  void forget(Interest interest) {
    if (asked.remove(interest.id) != null) {
      out.u8(DeliveryProtocol.FORGET).varint(interest.id);
      sendSoon();
    }
  }

  void close() {
    redial.close();
    reset();
  }

  @Override
  public void onClosed(Link link) {
    reset();
  }

  @Override
  public void onMessage(Link link, WireReader in) {
    if (pastUnknownLeap) {
      return;
    }
    quietReviews = 0;
    quietReviewsOnLink = 0;
    cut = null;
    Arrivals arrivals = new Arrivals(asked, tally);
    while (in.hasMore() && !pastUnknownLeap) {
      int kind = in.u8();
      if (kind != DeliveryProtocol.RESULT && kind != DeliveryProtocol.GAINED) {
        arrivals.handOver();
      }
      switch (kind) {
        case DeliveryProtocol.LEAPT -> pastUnknownLeap = in.varlong() > directory.leaptTo();
        case DeliveryProtocol.STORE -> reachesStore = in.bool();
        case DeliveryProtocol.COPIES -> readCopies(in);
        case DeliveryProtocol.POSITIONS -> readPositions(in);
        case DeliveryProtocol.CUT -> readCut(in);
        case DeliveryProtocol.RESULT, DeliveryProtocol.FOUND ->
            readResult(kind == DeliveryProtocol.FOUND, in, arrivals);
        case DeliveryProtocol.GAINED -> readGained(in, arrivals);
        case DeliveryProtocol.SAME -> tell(asked.get(in.varlong()), Interest::same);
        case DeliveryProtocol.HOLD -> tell(asked.get(in.varlong()), Interest::held);
        case DeliveryProtocol.GONE -> tell(asked.remove(in.varlong()), Interest::gone);
        case DeliveryProtocol.ENDED -> {
          Interest interest = asked.remove(in.varlong());
          long lostAt = in.varlong();
          tell(interest, (ended, at) -> ended.ended(at, lostAt));
        }
        case DeliveryProtocol.EXPIRED -> tell(asked.remove(in.varlong()), Interest::expired);
        case DeliveryProtocol.OTHER -> tell(asked.remove(in.varlong()), Interest::displaced);
        case DeliveryProtocol.MARK -> creditAfterTurns();
        case DeliveryProtocol.FULL -> {
          Interest interest = asked.remove(in.varlong());
          if (interest != null) {
            String what = interest instanceof Read ? "reads" : "watches";
            interest.refused("matcher %s serves as many %s as it may".formatted(name, what));
          }
        }
        default -> throw new MalformedException(kind + " is no kind of delivery entry");
      }
    }
    arrivals.handOver();
    tally.framesOfResults += cut == null ? 0 : 1;
    frameBodies.clear();
  }

  private void readCopies(WireReader in) {
    Int2ObjectMap<RemoteCopy> before = new Int2ObjectLinkedOpenHashMap<>();
    offers.all().forEach(copy -> before.put(copy.serial, copy));
    List<RemoteCopy> copies =
        in.list(
            _ -> {
              int serial = in.varint();
              int group = in.varint();
              RemoteCopy copy = before.remove(serial);
              if (copy == null) {
                copy = new RemoteCopy(this, serial, directory.source(group), directory.passes());
                newCopies.add(copy);
              }
              return copy;
            });
    offers.replace(copies);
    for (RemoteCopy copy : before.values()) {
      newCopies.remove(copy);
      withdrawn.put(copy.source.group, 0);
      copy.source.withdraw(copy);
    }
  }

  private void readPositions(WireReader in) {
    takenUp = Math.max(takenUp, in.varlong());
    long tick = in.varlong();
    long highest = in.varlong();
    directory.reached(tick, highest);
    offers.read(in, highest, loop.nowMillis());
    newCopies.forEach(copy -> copy.source.offer(copy));
    newCopies.clear();
  }

  private void readCut(WireReader in) {
    long tick = in.varlong();
    long position = in.varlong();
    cut = new Cut(tick, position - in.varlong(), position);
    directory.reached(tick, position);
  }

  private void readResult(boolean ofRead, WireReader in, Arrivals arrivals) {
    Cut at = cut();
    long id = in.varlong();
    byte[] subscribe = ofRead ? in.bytes() : null;
    if (subscribe != null) {
      Records.check(RecordKind.SUBSCRIBE, subscribe, 0, subscribe.length);
    }
    int head = in.u8();
    int count = head & ~(DeliveryProtocol.DATED | DeliveryProtocol.REVISED);
    long changedAt = head == count ? 0 : at.position() - in.varlong();
    Edition edition =
        (head & DeliveryProtocol.REVISED) == 0 ? null : Edition.read(in, at.position());
    long[] order = new long[count];
    for (int rank = 0; rank < count; rank++) {
      order[rank] = at.position() - in.varlong();
    }
    @Nullable SharedPost[] bodies = readBodies(in, order);
    Whole version =
        head == count
            ? Whole.result(at.tick(), order, bodies)
            : Whole.dated(at.tick(), changedAt, order, bodies);
    version.edition = edition;
    tally.changes++;
    if (!ofRead) {
      arrivals.add(id, at, version);
      return;
    }
    Interest interest = asked.remove(id);
    if (interest != null) {
      interest.result(at, subscribe, version);
    }
  }

  private void readGained(WireReader in, Arrivals arrivals) {
    Cut at = cut();
    long id = in.varlong();
    int count = in.u8();
    int ranks = readMask(in, count);
    SharedPost[] gained = new SharedPost[Integer.bitCount(ranks)];
    for (int i = 0; i < gained.length; i++) {
      gained[i] = readBody(in);
    }
    tally.changes++;
    arrivals.add(id, at, new Gain(at.tick(), count, ranks, gained));
  }

  private @Nullable SharedPost[] readBodies(WireReader in, long[] order) {
    @Nullable SharedPost[] bodies = new SharedPost[order.length];
    for (int left = readMask(in, order.length); left != 0; left &= left - 1) {
      int rank = Integer.numberOfTrailingZeros(left);
      SharedPost body = readBody(in);
      if (body.position() != order[rank]) {
        throw new MalformedException("body " + body.position() + " came for post " + order[rank]);
      }
      bodies[rank] = body;
    }
    return bodies;
  }

  private static int readMask(WireReader in, int count) {
    int mask = in.varint();
    if (count > Records.MAX_K || mask >>> count != 0) {
      throw new MalformedException("a result cannot have " + count + " posts and mask " + mask);
    }
    return mask;
  }

  private SharedPost readBody(WireReader in) {
    int number = in.varint();
    if (number == 0) {
      frameBodies.add(posts.read(cut().position() - in.varlong(), in));
      return frameBodies.getLast();
    }
    if (number > frameBodies.size()) {
      throw new MalformedException("this frame has no body " + number);
    }
    return frameBodies.get(number - 1);
  }

  private void tell(@Nullable Interest interest, BiConsumer<Interest, Cut> news) {
    Cut at = cut();
    if (interest != null) {
      news.accept(interest, at);
    }
  }

  /** The streams that the frames so far have woken go first, so credit comes at their pace. */
  private void creditAfterTurns() {
    int resetsBefore = resets;
    directory.afterTurns.execute(
        () -> {
          if (resets == resetsBefore) {
            out.u8(DeliveryProtocol.CREDIT);
            sendSoon();
          }
        });
  }

  private Cut cut() {
    if (cut == null) {
      throw new MalformedException("an entry came before its frame's first cut");
    }
    return cut;
  }

  private void sendSoon() {
    if (out.size() >= DeliveryProtocol.FRAME_BYTES) {
      send();
    } else if (!sendScheduled) {
      sendScheduled = true;
      loop.execute(
          () -> {
            sendScheduled = false;
            send();
          });
    }
  }

  private void send() {
    if (out.size() > 0) {
      redial.send(out);
      out.clear();
    }
  }

  private void reset() {
    List<RemoteCopy> lost = offers.all();
    offers.replace(List.of());
    withdrawn.clear();
    newCopies.clear();
    frameBodies.clear();
    lost.forEach(copy -> copy.source.withdraw(copy));
    asked.clear();
    takenUp = ids;
    out.clear();
    told = null;
    reachesStore = true;
    pastUnknownLeap = false;
    resets++;
    quietReviewsOnLink = 0;
  }
}
