package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Extent;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.storage.Listing;
import org.nearwatch.storage.Pins;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoreProtocol;
import org.nearwatch.storage.StoreProtocol.Call;
import org.nearwatch.storage.StoreProtocol.Word;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.Contents;

/** Answers the {@code StoreClient}s, between ticks, and only from copies that are live. */
final class StoreServer implements LinkHandler {
  /** An ask waits so long for its position. A few ticks: a copy that needs more is slow. */
  private static final long WAIT_MILLIS = 100;

  /** The asks beyond so many that wait are refused. */
  private static final int MOST_WAITING = 10_000;

  /** After so much searching, the feed, heartbeats and all other asks get a turn. */
  private static final long SLICE_NANOS = 20_000_000;

  /** A search that has queued for longer is refused, since its asker is about to give it up. */
  private static final long QUEUE_MILLIS = 1000;

  /** A shard's page of subscribes ends once it has so much. */
  private static final int PAGE_BYTES = 256 << 10;

  private interface Answer {
    void write(Contents contents, WireWriter out) throws IOException;
  }

  /** The one kind of answer whose cost has no small bound. */
  private interface Searching extends Answer {}

  private record Nearest(Questions questions) implements Searching {
    @Override
    public void write(Contents contents, WireWriter out) {
      questions.write(out);
    }
  }

  private record Ask(
      Link link, long number, int shard, long leastPosition, Answer answer, long cameAtMillis) {
    boolean mayTakeLong() {
      return answer instanceof Nearest(Questions questions) && questions.atAnyCost;
    }
  }

  private final Loop loop;
  private final Map<Integer, ShardCopy> copies;
  private final long run;
  private List<Ask> waiting = new ArrayList<>();

  /** The searches that wait for the next slice, oldest first. */
  private final ArrayDeque<Ask> queued = new ArrayDeque<>();

  /** Those that may take any time. They take turns, one step to a turn of the loop. */
  private final ArrayDeque<Ask> lengthy = new ArrayDeque<>();

  private long reassuredAtMillis = Long.MIN_VALUE / 2;
  private long searchedNanos;
  private long answered;
  private long refused;

  StoreServer(Env env, Map<Integer, ShardCopy> copies) {
    this.copies = copies;
    loop = env.loop();
    run = loop.random().nextLong();
    env.network().serve(StoreProtocol.SERVICE, _ -> this);
  }

  @Override
  public void onOpen(Link link) {
    link.send(new WireWriter().varint(StoreProtocol.GREETING).i64(run));
  }

  @Override
  public void onMessage(Link link, WireReader in) {
    serve(new Ask(link, in.varlong(), in.varint(), in.varlong(), readCall(in), loop.nowMillis()));
  }

  /** Answers the asks whose positions have come, and refuses those that have waited too long. */
  void review() {
    if (!waiting.isEmpty()) {
      List<Ask> asks = waiting;
      waiting = new ArrayList<>();
      asks.forEach(this::serve);
    }
    if (loop.nowMillis() - reassuredAtMillis >= WAIT_MILLIS) {
      reassuredAtMillis = loop.nowMillis();
      lengthy.forEach(ask -> ask.link().send(Word.WORKING.on(ask.number())));
    }
  }

  private void serve(Ask ask) {
    ShardCopy copy = copies.get(ask.shard());
    if (copy == null || !copy.isLive() || !ask.link().isWritable()) {
      refuse(ask);
    } else if (copy.position() >= ask.leastPosition() && ask.mayTakeLong()) {
      admit(ask);
    } else if (copy.position() >= ask.leastPosition() && ask.answer() instanceof Searching) {
      search(ask, copy);
    } else if (copy.position() >= ask.leastPosition()) {
      answer(ask, copy, copy.position());
    } else if (loop.nowMillis() < ask.cameAtMillis() + WAIT_MILLIS
        && waiting.size() < MOST_WAITING) {
      waiting.add(ask);
    } else {
      refuse(ask);
    }
  }

  private void search(Ask ask, ShardCopy copy) {
    if (loop.nowMillis() > ask.cameAtMillis() + QUEUE_MILLIS || queued.size() >= MOST_WAITING) {
      refuse(ask);
    } else if (searchedNanos >= SLICE_NANOS) {
      queued.addLast(ask);
    } else {
      boolean over = false;
      while (!over && searchedNanos < SLICE_NANOS) {
        long began = loop.cpuNanos();
        over = step(ask, copy);
        searchedNanos += loop.cpuNanos() - began;
      }
      if (!over) {
        queued.addFirst(ask);
      }
      if (searchedNanos >= SLICE_NANOS) {
        loop.schedule(1, this::beginSlice);
      }
    }
  }

  private void beginSlice() {
    searchedNanos = 0;
    while (searchedNanos < SLICE_NANOS && !queued.isEmpty()) {
      serve(queued.removeFirst());
    }
  }

  private void admit(Ask ask) {
    if (lengthy.size() >= MOST_WAITING) {
      refuse(ask);
      return;
    } else if (lengthy.isEmpty()) {
      loop.schedule(1, this::takeTurn);
    }
    lengthy.addLast(ask);
  }

  private void takeTurn() {
    Ask ask = lengthy.removeFirst();
    ShardCopy copy = copies.get(ask.shard());
    if (copy == null || !copy.isLive() || !ask.link().isWritable()) {
      refuse(ask);
    } else if (!step(ask, copy)) {
      lengthy.addLast(ask);
    }
    if (!lengthy.isEmpty()) {
      loop.schedule(1, this::takeTurn);
    }
  }

  /** Says whether the ask is now answered or refused. */
  private boolean step(Ask ask, ShardCopy copy) {
    if (!(ask.answer() instanceof Nearest(Questions questions)) || questions.areAnswered()) {
      answer(ask, copy, copy.position());
    } else if (!copy.read(contents -> questions.step(contents, copy.position()))
        || questions.beganAt() < ask.leastPosition()) {
      refuse(ask);
    } else if (questions.areAnswered()) {
      answer(ask, copy, questions.beganAt());
    } else {
      return false;
    }
    return true;
  }

  private void answer(Ask ask, ShardCopy copy, long position) {
    WireWriter out = Word.ANSWER.on(ask.number()).varint(position);
    if (copy.read(contents -> ask.answer().write(contents, out))
        && out.size() <= Link.MAX_MESSAGE_BYTES) {
      answered++;
      ask.link().send(out);
    } else {
      refuse(ask);
    }
  }

  private void refuse(Ask ask) {
    refused++;
    ask.link().send(Word.REFUSAL.on(ask.number()));
  }

  private static Answer readCall(WireReader in) {
    return switch (in.oneOf(Call.values())) {
      case LOOK_UP -> {
        byte[] id = in.bytes();
        yield (contents, out) -> out.list(contents.lookUp(id), Stored::write);
      }
      case NEAREST -> nearest(in.list(Question::read), in.bool());
      case BODIES -> bodies(in.longs());
      case LIST -> list(in);
      case PINS -> pins(Extent.read(in), Pins.Cursor.read(in));
    };
  }

  private static Searching nearest(List<Question> questions, boolean atAnyCost) {
    requireFew(questions.size());
    return new Nearest(new Questions(questions, atAnyCost));
  }

  private static Searching pins(Extent extent, Pins.Cursor after) {
    return (contents, out) -> contents.pins(extent, after, PAGE_BYTES).write(out);
  }

  private static Answer bodies(long[] positions) {
    requireFew(positions.length);
    return (contents, out) -> {
      List<Stored> found = new ArrayList<>();
      for (long position : positions) {
        byte[] record = contents.body(position);
        if (record != null) {
          found.add(new Stored(position, record));
        }
      }
      out.list(found, Stored::write);
    };
  }

  private static Answer list(WireReader in) {
    boolean owned = in.bool();
    byte[] owner = in.bytes();
    long after = in.varlong();
    long through = in.varlong();
    int limit = Math.clamp(in.varint(), 1, Listing.MAX_LIMIT);
    return (contents, out) -> {
      List<Stored> page = new ArrayList<>();
      int[] bytes = {0};
      Predicate<Stored> add =
          each -> {
            boolean fits = page.size() < limit && bytes[0] < PAGE_BYTES;
            bytes[0] += each.record().length;
            return fits && page.add(each);
          };
      boolean whole = contents.visitSubscribes(owned ? owner : null, after, through, add);
      new Listing(page, !whole).write(out);
    };
  }

  private static void requireFew(int items) {
    if (items > StoreProtocol.MAX_ITEMS) {
      throw new MalformedException("an ask cannot have " + items + " items");
    }
  }

  void report(NodeStatus.Builder status) {
    status.figure("asks_answered_total", answered).figure("asks_refused_total", refused);
  }
}
