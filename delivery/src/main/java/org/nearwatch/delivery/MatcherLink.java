package org.nearwatch.delivery;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** A gateway's end of the link to one matcher: it writes requests and reads frames. */
final class MatcherLink implements LinkHandler {
  private static final int SILENT_REVIEWS = 6;

  /** A machine that lost power closes no link, and may be back long before one times out. */
  private static final int REDIAL_REVIEWS = 12;

  /** As long as it takes for the roster to tell what became of a copy. */
  private static final int LINGERING_REVIEWS = 10;

  final String name;
  final Address address;

  private final Loop loop;
  private final Directory directory;
  private final PostCache posts;
  private final ClientTally tally;
  private final Redial redial;
  private final WireWriter out = new WireWriter();
  private final Long2ObjectOpenHashMap<Interest> asked = new Long2ObjectOpenHashMap<>();
  private final List<Post> frameBodies = new ArrayList<>();
  private final List<Post> added = new ArrayList<>();
  private List<RemoteCopy> copies = List.of();

  /** Listed, but not offered to their sources until their positions are known. */
  private final List<RemoteCopy> newCopies = new ArrayList<>();

  /** The groups that the matcher has lately withdrawn, with the reviews since. */
  private final Int2IntMap withdrawn = new Int2IntLinkedOpenHashMap();

  private @Nullable Step step;
  private long ids;
  private int quietReviews;
  private int quietReviewsOnLink;
  private int toldPressure;
  private int toldQuietMillis = Protocol.FRAME_MILLIS;
  private boolean sendScheduled;

  MatcherLink(Env env, NodeSpec node, Directory directory, PostCache posts, ClientTally tally) {
    this.name = node.name();
    this.address = node.address();
    this.loop = env.loop();
    this.directory = directory;
    this.posts = posts;
    this.tally = tally;
    redial = new Redial(env, node::address, Protocol.SERVICE, this);
  }

  boolean isSilent() {
    return quietReviews >= SILENT_REVIEWS;
  }

  /**
   * The groups on offer now or a moment ago. A parent is withdrawn before its heirs are offered,
   * and the roster may not list it yet if it has only just moved here.
   */
  int[] groups() {
    IntStream offered = copies.stream().mapToInt(copy -> copy.source.group);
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
    if (tally.quietMillis != toldQuietMillis && redial.isOpen()) {
      toldQuietMillis = tally.quietMillis;
      out.u8(Protocol.QUIET).varint(toldQuietMillis);
      send();
    }
    if (tally.pressure != toldPressure && redial.isOpen()) {
      toldPressure = tally.pressure;
      out.u8(Protocol.PRESSURE).u8(toldPressure);
      send();
    }
  }

  void ask(Interest interest, int kind, RemoteCopy copy, long floor, long known) {
    interest.id = ++ids;
    interest.asked = copy;
    asked.put(interest.id, interest);
    out.u8(kind).varint(interest.id).varint(copy.serial);
    out.varint(interest.key.position()).varint(floor);
    if (kind != Protocol.READ) {
      out.bool(tally.places.isPacked(interest.key)).varint(known);
    }
    sendSoon();
  }

  void forget(Interest interest) {
    if (asked.remove(interest.id) != null) {
      out.u8(Protocol.FORGET).varint(interest.id);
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
    quietReviews = 0;
    quietReviewsOnLink = 0;
    step = null;
    while (in.hasMore()) {
      int kind = in.u8();
      switch (kind) {
        case Protocol.COPIES -> readCopies(in);
        case Protocol.POSITIONS -> readPositions(in);
        case Protocol.STEP -> readStep(in);
        case Protocol.RESULT -> readResult(in);
        case Protocol.FOUND -> readFound(in);
        case Protocol.HOLD -> {
          tally.changes++;
          tally.holds++;
          if (asked.get(in.varlong()) instanceof Watch watch) {
            watch.held(step());
          }
        }
        case Protocol.GONE -> {
          Step at = step();
          Interest interest = asked.remove(in.varlong());
          if (interest != null) {
            interest.gone(at);
          }
        }
        case Protocol.FULL -> {
          Interest interest = asked.remove(in.varlong());
          if (interest != null) {
            interest.refused("matcher %s serves as many watches as it may".formatted(name));
          }
        }
        default -> throw new MalformedException(kind + " is no kind of delivery entry");
      }
    }
    frameBodies.clear();
  }

  private void readCopies(WireReader in) {
    Int2ObjectMap<RemoteCopy> before = new Int2ObjectLinkedOpenHashMap<>();
    copies.forEach(copy -> before.put(copy.serial, copy));
    copies =
        in.list(
            _ -> {
              int serial = in.varint();
              int group = in.varint();
              RemoteCopy copy = before.remove(serial);
              if (copy == null) {
                copy = new RemoteCopy(this, serial, directory.source(group));
                newCopies.add(copy);
              }
              return copy;
            });
    for (RemoteCopy copy : before.values()) {
      newCopies.remove(copy);
      withdrawn.put(copy.source.group, 0);
      copy.source.withdraw(copy);
    }
  }

  private void readPositions(WireReader in) {
    long highest = in.varlong();
    for (RemoteCopy copy : copies) {
      long position = highest - in.varlong();
      if (position < copy.position) {
        throw new MalformedException("the position of group " + copy.source.group + " fell");
      }
      copy.position = position;
      if (copy.slot != Frontier.NO_SLOT) {
        tally.frontier.set(copy.slot, copy);
      }
    }
    directory.reached(highest);
    newCopies.forEach(copy -> copy.source.offer(copy));
    newCopies.clear();
  }

  private void readStep(WireReader in) {
    long tick = in.varlong();
    long position = in.varlong();
    step = new Step(tick, position - in.varlong(), position);
    directory.reached(position);
  }

  private void readResult(WireReader in) {
    Interest interest = asked.get(in.varlong());
    int count = in.u8();
    int mask = readBodies(in, count);
    tally.changes++;
    if (interest instanceof Watch watch) {
      watch.result(step(), count, mask, added);
    }
  }

  private void readFound(WireReader in) {
    long id = in.varlong();
    byte[] subscribe = in.bytes();
    Records.check(Records.SUBSCRIBE, subscribe, 0, subscribe.length);
    int count = in.u8();
    readBodies(in, count);
    if (added.size() != count) {
      throw new MalformedException("the answer to a read lacks bodies");
    }
    Step at = step();
    if (asked.get(id) instanceof Read read) {
      asked.remove(id);
      read.found(at, subscribe, List.copyOf(added));
    }
  }

  /** Reads a mask, which it returns, and the bodies that it counts into {@link #added}. */
  private int readBodies(WireReader in, int count) {
    int mask = in.varint();
    if (count > Records.MAX_K || mask >>> count != 0) {
      throw new MalformedException("a result cannot have " + count + " posts and mask " + mask);
    }
    added.clear();
    for (int left = Integer.bitCount(mask); left > 0; left--) {
      int number = in.varint();
      if (number > frameBodies.size()) {
        throw new MalformedException("this frame has no body " + number);
      }
      if (number == 0) {
        frameBodies.add(posts.read(in));
        number = frameBodies.size();
      }
      added.add(frameBodies.get(number - 1));
    }
    return mask;
  }

  private Step step() {
    if (step == null) {
      throw new MalformedException("an entry came before its frame's first step");
    }
    return step;
  }

  private void sendSoon() {
    if (out.size() >= Protocol.FRAME_BYTES) {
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
    List<RemoteCopy> lost = copies;
    copies = List.of();
    withdrawn.clear();
    newCopies.clear();
    frameBodies.clear();
    lost.forEach(copy -> copy.source.withdraw(copy));
    asked.clear();
    out.clear();
    toldPressure = 0;
    toldQuietMillis = Protocol.FRAME_MILLIS;
    quietReviewsOnLink = 0;
  }
}
