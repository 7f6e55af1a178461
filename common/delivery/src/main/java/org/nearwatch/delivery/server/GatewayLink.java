package org.nearwatch.delivery.server;

import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectFunction;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.delivery.DeliveryProtocol;
import org.nearwatch.delivery.server.FrameWriter.Outcome;
import org.nearwatch.delivery.server.Request.State;

/**
 * A matcher's end of the channel to one thread of a gateway, with all that it has asked for.
 *
 * <p>Dirty watches are sent together at a cut, as often as the link's {@link Credit} allows. Owed
 * ones are answered between cuts, while credit is left. One whose bodies are on the disk waits
 * apart, and holds up no other. So does one whose result is short.
 */
final class GatewayLink {
  /** A request whose body is not to be had, or not to be sent, tries again this often. */
  static final long RETRY_MILLIS = 250;

  private static final Long2ObjectFunction<byte[]> NOTHING_FETCHED = Long2ObjectMaps.emptyMap();

  /** One copy's dirty watches, and where it stood before the first of them changed. */
  private record Changes(long tick, long before, List<Request> watches) {}

  final int number;

  private final DeliveryServer server;
  private final Loop loop;
  private final Bodies bodies;
  private final ServerTally tally;
  private final Credit credit;
  private final FrameWriter frame;
  private final Long2ObjectOpenHashMap<Request> requests = new Long2ObjectOpenHashMap<>();
  private final Map<ServedCopy, Changes> dirty = new LinkedHashMap<>();
  private final Owed owed = new Owed();

  /** Owed too, and known to need the disk. */
  private final Owed cold = new Owed();

  private long lastId;
  private int fetches;
  private int quietMillis = DeliveryProtocol.QUIET_MILLIS;
  private boolean unreported;
  private boolean toldStoreIsReached = true;
  private int copiesVersion = -1;
  private long sentSteps;
  private long sentMillis;

  GatewayLink(
      DeliveryServer server,
      int number,
      Loop loop,
      Consumer<WireWriter> channel,
      Bodies bodies,
      ServerTally tally) {
    this.server = server;
    this.loop = loop;
    this.number = number;
    this.bodies = bodies;
    this.tally = tally;
    credit = new Credit(server.unpaid);
    frame = new FrameWriter(loop, channel, bodies, server.overdue(), credit, tally);
    frame.leapt(server.leaptTo());
  }

  void read(WireReader in) {
    while (in.hasMore()) {
      int kind = in.u8();
      switch (kind) {
        case DeliveryProtocol.WATCH, DeliveryProtocol.READ ->
            admit(kind == DeliveryProtocol.READ, in);
        case DeliveryProtocol.FORGET -> {
          Request request = requests.get(in.varlong());
          if (request != null) {
            forget(request);
          }
        }
        case DeliveryProtocol.PACE -> {
          quietMillis =
              Math.clamp(
                  in.varint(), DeliveryProtocol.QUIET_MILLIS, DeliveryProtocol.HEARTBEAT_MILLIS);
          credit.grant(in.varint());
        }
        case DeliveryProtocol.CREDIT -> {
          credit.repay();
          if (owed.size() + cold.size() > 0 || !dirty.isEmpty()) {
            server.wake();
          }
        }
        default -> throw new MalformedException(kind + " is no kind of delivery request");
      }
    }
  }

  void close() {
    server.closed(this);
    credit.close();
    List.copyOf(requests.values()).forEach(this::forget);
  }

  void owe(Request request) {
    request.copy.owe(request);
    owed.add(request);
    server.wake();
  }

  /**
   * Takes a watch that its copy's latest step has made dirty. If that is due it is written at once,
   * while the processor's cache has its result.
   */
  void changed(Request watch, ServedCopy.Step step) {
    if (isDue(watch.copy, step.fromTick(), stride(step.atMillis(), 1))) {
      sendChange(watch, step.fromPosition());
    } else {
      dirty
          .computeIfAbsent(
              watch.copy, _ -> new Changes(step.fromTick(), step.fromPosition(), new ArrayList<>()))
          .watches()
          .add(watch);
    }
  }

  /** Takes up the next request that is owed, if there is credit, and says whether there was one. */
  boolean answerOne() {
    if (!credit.isLeft()) {
      return false;
    }
    Request request = server.places.mayFetch(fetches) ? cold.poll() : null;
    request = request == null ? owed.poll() : request;
    if (request != null) {
      answer(request, NOTHING_FETCHED, _ -> false);
    }
    return request != null;
  }

  void forgetChanges(ServedCopy copy) {
    dirty.remove(copy);
  }

  /**
   * Sends what is due. Never call it while a step is being reported.
   *
   * @param early a packet is leaving anyway, so what has waited half its time is due as well
   * @return when the positions of these steps will be due, if they have not been sent
   */
  long flush(
      Collection<ServedCopy> copies, int version, long steps, long nowMillis, boolean early) {
    if (toldStoreIsReached != server.isStoreReached()) {
      toldStoreIsReached = server.isStoreReached();
      frame.store(toldStoreIsReached);
    }
    int share = early ? 2 : 1;
    int stride = stride(nowMillis, share);
    dirty.entrySet().removeIf(each -> writeIfDue(each.getKey(), each.getValue(), stride));
    boolean news = !dirty.isEmpty() || (steps != sentSteps && !requests.isEmpty());
    long due = sentMillis + (news ? quietMillis : DeliveryProtocol.HEARTBEAT_MILLIS) / share;
    if (!unreported && frame.isEmpty() && version == copiesVersion && nowMillis < due) {
      return news ? sentMillis + quietMillis : Long.MAX_VALUE;
    }
    if (version != copiesVersion) {
      frame.copies(copies);
      copiesVersion = version;
    }
    frame.positions(Math.max(0, lastId - owed.size() - cold.size()), copies, this::sentThrough);
    frame.send();
    unreported = false;
    sentSteps = steps;
    sentMillis = nowMillis;
    return Long.MAX_VALUE;
  }

  private long sentThrough(ServedCopy copy) {
    Changes changes = dirty.isEmpty() ? null : dirty.get(copy);
    return changes == null ? copy.position : changes.before();
  }

  /** A gateway that asks for few frames gets its changes at every second cut. */
  private int stride(long nowMillis, int share) {
    boolean hasWaited = nowMillis - sentMillis >= quietMillis / share;
    boolean mayWait = quietMillis > DeliveryProtocol.QUIET_MILLIS && !hasWaited;
    return Math.max(credit.stride(nowMillis), mayWait ? 2 : 1);
  }

  private static boolean isDue(ServedCopy copy, long sinceTick, int linksStride) {
    int stride = Math.max(copy.stride, linksStride);
    return stride == 1 || copy.tick / stride != sinceTick / stride;
  }

  private boolean writeIfDue(ServedCopy copy, Changes changes, int stride) {
    if (!isDue(copy, changes.tick(), stride)) {
      return false;
    }
    for (Request watch : changes.watches()) {
      sendChange(watch, changes.before());
    }
    unreported = true;
    return true;
  }

  private void sendChange(Request watch, long before) {
    if (watch.state != State.DIRTY) {
      return;
    }
    unreported = true;
    boolean isOverdrawn = credit.isOverdrawn();
    if (isOverdrawn || !settle(watch, frame.answer(watch, before, NOTHING_FETCHED))) {
      frame.hold(watch, before);
      watch.copy.drop(watch);
      watch.flags |= DeliveryProtocol.RESUMES;
      owe(watch);
      if (!isOverdrawn) {
        // Its wait for the disk begins in the queues, and not only with its fetch.
        watch.copy.recalls.add(watch);
      }
    }
  }

  private void admit(boolean isRead, WireReader in) {
    long id = in.varlong();
    lastId = id;
    ServedCopy copy = server.copy(in.varint());
    long subscription = in.varlong();
    int check = in.i32();
    // A copy that has not reached the subscribe would take it for gone.
    long floor = Math.max(subscription, in.varlong());
    long known = isRead ? 0 : in.varlong();
    int flags = isRead ? 0 : in.u8();
    int width = isRead ? 0 : in.varint();
    if (requests.containsKey(id) || known > floor) {
      throw new MalformedException("request " + id + " is a repeat, or knows more than it asks");
    }
    if (copy == null) {
      return; // The list of copies that says so is on its way.
    }
    Request request = new Request(this, id, isRead, copy, subscription, check, floor);
    request.known = known;
    request.flags = flags;
    request.width = width;
    if (server.places.take(request)) {
      requests.put(id, request);
      tally.requests++;
      if (floor > copy.position) {
        copy.awaitFloor(request);
      } else if (owed.size() == 0 && credit.isLeft()) {
        copy.owe(request);
        answer(request, NOTHING_FETCHED, _ -> false);
        server.wake();
      } else {
        owe(request);
      }
    } else {
      tally.refusals++;
      frame.full(id);
      server.wake();
    }
  }

  /** {@code unavailable} are the positions that its fetch, which has just ended, did not get. */
  private void answer(
      Request request, Long2ObjectFunction<byte[]> fetched, LongPredicate unavailable) {
    Outcome outcome = frame.answer(request, request.copy.position, fetched);
    if (outcome == Outcome.DORMANT) {
      readFromStore(request);
    } else if (settle(request, outcome)) {
      unreported = true;
    } else if (frame.metOverdue() || Arrays.stream(frame.missing()).anyMatch(unavailable)) {
      // A recalled post may have been erased since, and no sweep takes one out of the past.
      request.copy.recalls.forget(request);
      request.recalled = null;
      request.datedThrough = 0;
      retryLater(request);
    } else if (server.places.mayFetch(fetches)) {
      fetch(request, frame.stillNeeded(request, fetched));
    } else {
      request.state = State.OWED;
      cold.add(request);
    }
  }

  private void readFromStore(Request read) {
    read.state = State.FETCHING;
    if (read.copy.recalls.read(read, () -> oweIfFetching(read))) {
      tally.dormantReads++;
    } else {
      frame.hold(read, read.copy.position);
      retryLater(read);
    }
  }

  private void retryLater(Request request) {
    request.state = State.FETCHING;
    loop.schedule(RETRY_MILLIS, () -> oweIfFetching(request));
  }

  private void oweIfFetching(Request request) {
    if (request.state == State.FETCHING) {
      owe(request);
    }
  }

  /** Moves a request on unless it lacks bodies, and says whether it did. */
  private boolean settle(Request request, Outcome outcome) {
    if (outcome == Outcome.COLD) {
      return false;
    }
    if (outcome == Outcome.SHORT) {
      request.flags |= request.state == State.DIRTY ? DeliveryProtocol.RESUMES : 0;
      request.copy.awaitFill(request);
    } else if (outcome == Outcome.RECALLED) {
      owe(request);
    } else if (outcome == Outcome.GONE || request.isRead) {
      forget(request);
    } else {
      request.copy.keepUp(request);
    }
    return true;
  }

  /** The result may change meanwhile, so it is looked at afresh when the bodies have come. */
  private void fetch(Request request, Long2ObjectMap<byte[]> earlier) {
    long[] positions = frame.missing();
    request.state = State.FETCHING;
    if (request.has(DeliveryProtocol.RESUMES)) {
      request.copy.recalls.add(request);
    }
    int held = positions.length + earlier.size();
    server.places.fetchBegan(++fetches, held);
    bodies.fetch(
        request.copy.group,
        positions,
        frame.missingShards(),
        records -> {
          server.places.fetchEnded(--fetches, held);
          server.goesLast(this);
          if (request.state == State.FETCHING) {
            Long2ObjectMap<byte[]> fetched = new Long2ObjectArrayMap<>(positions, records);
            answer(
                request,
                at -> fetched.getOrDefault(at, earlier.get(at)),
                at -> fetched.containsKey(at) && fetched.get(at) == null);
          }
          if (fetches == 0 || cold.size() > 0) {
            server.wake();
          } else {
            server.wakeSoon();
          }
        });
  }

  void forget(Request request) {
    if (request.state == State.OWED) {
      owed.remove(request);
      cold.remove(request);
    }
    request.copy.drop(request);
    request.state = State.DONE;
    request.copy.recalls.forget(request);
    requests.remove(request.id);
    server.places.give(request);
    tally.requests--;
  }
}
