package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Extent;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Runs;
import org.nearwatch.storage.BodyOrder;
import org.nearwatch.storage.ExpiredSearch;
import org.nearwatch.storage.Listing;
import org.nearwatch.storage.Lookup;
import org.nearwatch.storage.PastQuestion;
import org.nearwatch.storage.Pins;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoreProtocol;
import org.nearwatch.storage.StoreProtocol.Call;
import org.nearwatch.storage.StoreProtocol.Pace;
import org.nearwatch.storage.StoreProtocol.Word;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Foresight;
import org.nearwatch.store.index.View;

/**
 * Answers the {@code StoreClient}s, only from copies that are live. Searches run on other threads,
 * so that the feed and the lookups never wait for them. All else is answered between ticks.
 */
final class StoreServer implements LinkHandler {
  /** An ask waits so long for its position. A few ticks: a copy that needs more is slow. */
  private static final long WAIT_MILLIS = 100;

  /** The asks beyond so many that wait are refused. */
  private static final int MOST_WAITING = 10_000;

  /** So are searches beyond this part of the heap, since one may have 64 KiB. */
  private static final int SEARCHES_PART = 32;

  /** So many asks are searched for at once, and one more of those that may take any time. */
  private static final int SEARCHERS = 6;

  /** A turn that ends no step for so long is stuck, as on a disk that hangs. */
  private static final long TURN_MILLIS = 1000;

  /** Answers wait so long at most for the sweep of a post that only others of their ask name. */
  private static final long SWEEP_MILLIS = 2000;

  /** A shard's page of subscribes ends once it has so much. */
  private static final int PAGE_BYTES = 256 << 10;

  /** So much of bodies goes on a full link for one ask: a result or two of short posts. */
  private static final int FEW_BODIES_BYTES = 16 << 10;

  private sealed interface Task permits Answer, Bodies, LookUp, Nearest, Page {}

  private non-sealed interface Answer extends Task {
    void write(Contents contents, WireWriter out) throws IOException;
  }

  /** An answer that reads no more once it has filled its room. */
  private non-sealed interface Bodies extends Task {
    void write(Contents contents, int roomBytes, WireWriter out) throws IOException;
  }

  /** An answer on which an edit may rest. */
  private record LookUp(Answer answer) implements Task {}

  private record Nearest(Questions questions) implements Task {}

  /** An answer that takes the loop some milliseconds. */
  private record Page(Answer answer) implements Task {}

  /** Only a search may have more than one shard. */
  private record Ask(
      Link link,
      long number,
      List<Integer> shards,
      long leastPosition,
      Task task,
      long cameAtMillis,
      int searchBytes) {
    /**
     * The longest answer that may be sent just now. A backlog of fills can keep a link full, and
     * must not shut out the searches and bodies that readers wait for. Askers bound their calls.
     */
    int room() {
      return switch (task) {
        case Nearest _ when link.isOpen() -> Link.MAX_MESSAGE_BYTES;
        case Bodies _ when link.isOpen() && !link.isWritable() -> FEW_BODIES_BYTES;
        default -> link.isWritable() ? Link.MAX_MESSAGE_BYTES : 0;
      };
    }
  }

  private record Turn(boolean mayWait, long number, Ask ask) {}

  /** An ask whose answers name overdue posts, which are being swept. */
  private record Held(Ask ask, Questions questions, long sinceMillis) {}

  private final Loop loop;
  private final Map<Integer, ShardCopy> copies;
  private final long run;
  private final Supplier<Sweeper> sweeper;
  private final BooleanSupplier barsEdits;
  private final long mostSearchBytes = RoleHeap.bytes(Role.STORE) / SEARCHES_PART;
  private final Map<Link, Runs> askersRuns = new HashMap<>();
  private List<Ask> waiting = new ArrayList<>();
  private List<Held> held = new ArrayList<>();

  private final Lane brief = new Lane(SEARCHERS, TURN_MILLIS);
  private final Lane lengthy = new Lane(1, 10 * TURN_MILLIS);
  private final Lane pages = new Lane(1, TURN_MILLIS);
  private long reassuredAtMillis = Long.MIN_VALUE / 2;
  private long searchBytes;
  private long answered;
  private long refused;

  /**
   * @param sweeper is asked only while there are copies
   * @param barsEdits says whether lookups must wait, as they do for their position
   */
  StoreServer(
      Env env,
      Map<Integer, ShardCopy> copies,
      Supplier<Sweeper> sweeper,
      BooleanSupplier barsEdits) {
    this.barsEdits = barsEdits;
    this.sweeper = sweeper;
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
    long number = in.varlong();
    if (number == StoreProtocol.GREETING) {
      askersRuns.put(link, Runs.read(in));
    } else {
      List<Integer> shards = new ArrayList<>(List.of(in.varint()));
      long leastPosition = in.varlong();
      Call call = in.oneOf(Call.values());
      if (call == Call.JOINT) {
        shards.addAll(in.list(WireReader::varint));
        call = in.oneOf(Call.values());
        if ((call != Call.NEAREST && call != Call.PAST)
            || Set.copyOf(shards).size() < shards.size()) {
          throw new MalformedException("shards " + shards + " cannot be asked for " + call);
        }
      }
      int bytes = call == Call.NEAREST || call == Call.PAST ? in.remaining() : 0;
      Task task = readCall(call, shards, in);
      var ask = new Ask(link, number, shards, leastPosition, task, loop.nowMillis(), bytes);
      boolean isFull = bytes > 0 && searchBytes >= mostSearchBytes;
      searchBytes += bytes;
      if (isFull) {
        refuse(ask);
      } else {
        serve(ask);
      }
    }
  }

  @Override
  public void onClosed(Link link) {
    askersRuns.remove(link);
  }

  /** Answers the asks whose positions have come, and refuses those that have waited too long. */
  void review() {
    if (!waiting.isEmpty()) {
      List<Ask> asks = waiting;
      waiting = new ArrayList<>();
      asks.forEach(this::serve);
    }
    boolean reassures = loop.nowMillis() - reassuredAtMillis >= WAIT_MILLIS;
    if (reassures) {
      reassuredAtMillis = loop.nowMillis();
      List.of(brief, lengthy, pages).forEach(Lane::reassure);
    }
    if (!held.isEmpty()) {
      List<Held> asks = held;
      held = new ArrayList<>();
      asks.forEach(reassures ? this::sweepAndAnswer : this::answerIfSwept);
    }
  }

  /** The overdue posts that it names are swept at once, so it waits for no backlog. */
  private void sweepAndAnswer(Held each) {
    Questions questions = each.questions();
    long overdue = sweeper.get().overdueMillis();
    Review review =
        (copy, contents) -> {
          UnsweptMatches unswept = questions.unsweptOf(copy.shard);
          unswept.review(contents, overdue);
          if (unswept.areAny()) {
            sweeper.get().hasten(copy, contents, unswept);
          }
        };
    boolean mayWait =
        questions.pace == Pace.AT_ANY_COST || loop.nowMillis() < each.sinceMillis() + SWEEP_MILLIS;
    if (holds(each, mayWait, review)) {
      each.ask().link().send(Word.WORKING.on(each.ask().number()));
    }
  }

  private void answerIfSwept(Held each) {
    long overdue = sweeper.get().overdueMillis();
    Review review =
        (copy, contents) -> each.questions().unsweptOf(copy.shard).dropSwept(contents, overdue);
    var _ = holds(each, /* mayWait= */ true, review);
  }

  private interface Review {
    void of(ShardCopy copy, Contents contents) throws IOException;
  }

  /** After a review of each of its shards, an ask is refused, answered or held. */
  private boolean holds(Held each, boolean mayWait, Review review) {
    Questions questions = each.questions();
    if (refusesUnless(
        each.ask(),
        copy ->
            copy.has(questions::searches) && copy.read(contents -> review.of(copy, contents)))) {
      return false;
    }
    if (mayWait && questions.awaitSweep()) {
      return held.add(each);
    }
    answer(each.ask(), questions.beganAt(), (_, out) -> questions.write(out));
    return false;
  }

  /** Refuses unless the asker can be told, and each shard has a live copy that passes a test. */
  private boolean refusesUnless(Ask ask, Predicate<ShardCopy> test) {
    Runs runs = askersRuns.getOrDefault(ask.link(), Runs.NONE);
    for (int shard : ask.shards()) {
      ShardCopy copy = copies.get(shard);
      if (copy == null
          || !copy.isLive()
          || copy.hasMissedOneOf(runs)
          || ask.room() == 0
          || !test.test(copy)) {
        refuse(ask, shard);
        return true;
      }
    }
    return false;
  }

  private ShardCopy copy(int shard) {
    return Objects.requireNonNull(copies.get(shard));
  }

  /** The least of its copies', which are live. */
  private long position(Ask ask) {
    long least = Long.MAX_VALUE;
    for (int shard : ask.shards()) {
      least = Math.min(least, copy(shard).position());
    }
    return least;
  }

  private void serve(Ask ask) {
    boolean mayWait =
        loop.nowMillis() < ask.cameAtMillis() + WAIT_MILLIS && waiting.size() < MOST_WAITING;
    boolean isBarred = ask.task() instanceof LookUp && barsEdits.getAsBoolean();
    if (refusesUnless(
        ask, copy -> mayWait || (!isBarred && copy.position() >= ask.leastPosition()))) {
      return;
    }
    long position = position(ask);
    if (isBarred || position < ask.leastPosition()) {
      waiting.add(ask);
      return;
    }
    switch (ask.task()) {
      case Answer answer -> answer(ask, position, answer);
      case LookUp(Answer answer) -> answer(ask, position, answer);
      case Bodies bodies ->
          answer(ask, position, (from, out) -> bodies.write(from, ask.room(), out));
      case Nearest(Questions questions) ->
          (questions.pace == Pace.AT_ANY_COST ? lengthy : brief).add(ask);
      case Page _ -> pages.add(ask);
    }
  }

  /**
   * Asks that take turns, the prompt and then the oldest first. One that needs another turn goes to
   * the back. None is refused while the queue moves: askers bound their calls, and one refusal
   * would waste the work of all shards.
   */
  private final class Lane {
    private final Queue<Turn> queued =
        new PriorityQueue<>(Comparator.comparing(Turn::mayWait).thenComparingLong(Turn::number));

    private long turns;

    /** With the time at which each is stuck. */
    private final Map<Ask, Long> running = new LinkedHashMap<>();

    private final int width;
    private final long turnMillis;

    Lane(int width, long turnMillis) {
      this.width = width;
      this.turnMillis = turnMillis;
    }

    void add(Ask ask) {
      if (queued.size() >= MOST_WAITING) {
        refuse(ask);
      } else {
        enqueue(ask);
        advance();
      }
    }

    private void enqueue(Ask ask) {
      boolean isPrompt = ask.task() instanceof Nearest(Questions all) && all.pace == Pace.PROMPT;
      queued.add(new Turn(!isPrompt, turns++, ask));
    }

    void reassure() {
      long now = loop.nowMillis();
      running.replaceAll(
          (ask, stuckAt) ->
              ask.task() instanceof Nearest(Questions all) && all.takeMoved()
                  ? now + turnMillis
                  : stuckAt);
      List<Ask> moving =
          running.entrySet().stream()
              .filter(each -> now < each.getValue())
              .map(Map.Entry::getKey)
              .toList();
      while (moving.isEmpty() && !queued.isEmpty()) {
        refuse(queued.remove().ask());
      }
      Stream.concat(moving.stream(), queued.stream().map(Turn::ask))
          .filter(ask -> now - ask.cameAtMillis() >= WAIT_MILLIS / 2)
          .forEach(ask -> ask.link().send(Word.WORKING.on(ask.number())));
    }

    private void advance() {
      while (!queued.isEmpty() && running.size() < widthFor(queued.element())) {
        Ask ask = queued.remove().ask();
        List<Contents> contents = new ArrayList<>();
        if (!refusesUnless(
            ask, copy -> copy.position() >= ask.leastPosition() && copy.read(contents::add))) {
          beginTurn(ask, contents);
        }
      }
    }

    /** A backlog leaves threads for the prompt. */
    private int widthFor(Turn turn) {
      return turn.mayWait() ? width - width / 3 : width;
    }

    private void beginTurn(Ask ask, List<Contents> contents) {
      running.put(ask, loop.nowMillis() + turnMillis);
      if (ask.task() instanceof Nearest(Questions questions)) {
        search(ask, questions, questions.view(contents, position(ask)));
      } else if (ask.task() instanceof Page(Answer page)) {
        answer(ask, position(ask), page);
        loop.schedule(0, () -> endTurn(ask));
      }
    }

    private void search(Ask ask, Questions questions, View view) {
      loop.offload(
          () -> {
            questions.takeTurn(view);
            return questions;
          },
          _ -> onSearched(ask, questions, view, null),
          damage -> onSearched(ask, questions, view, damage));
    }

    private void onSearched(Ask ask, Questions questions, View view, @Nullable IOException damage) {
      view.close();
      if (!refusesUnless(ask, copy -> copy.has(questions::searches))) {
        if (damage != null && !goesOnDespite(damage, copy(view.shardOf(damage)), questions)) {
          refuse(ask, view.shardOf(damage));
        } else if (questions.areAnswered()) {
          sweepAndAnswer(new Held(ask, questions, loop.nowMillis()));
        } else {
          enqueue(ask);
        }
      }
      endTurn(ask);
    }

    /** While some copy is sound, it is quicker to let that one answer them all. */
    private static boolean goesOnDespite(IOException damage, ShardCopy copy, Questions questions) {
      copy.onDamage(damage);
      return copy.isSourceless && questions.passOver();
    }

    private void endTurn(Ask ask) {
      running.remove(ask);
      advance();
    }
  }

  private void answer(Ask ask, long position, Answer answer) {
    ShardCopy copy = copy(ask.shards().getFirst());
    WireWriter out = Word.ANSWER.on(ask.number()).varint(position);
    if (copy.read(contents -> answer.write(contents, out)) && out.size() <= ask.room()) {
      answered++;
      searchBytes -= ask.searchBytes();
      ask.link().send(out);
    } else {
      refuse(ask);
    }
  }

  private void refuse(Ask ask) {
    refuse(ask, ask.shards().getFirst());
  }

  private void refuse(Ask ask, int shard) {
    refused++;
    searchBytes -= ask.searchBytes();
    WireWriter refusal = Word.REFUSAL.on(ask.number());
    ask.link().send(ask.shards().size() > 1 ? refusal.varint(shard) : refusal);
  }

  private static Task readCall(Call call, List<Integer> shards, WireReader in) {
    return switch (call) {
      case JOINT -> throw new MalformedException("a joint ask has no call");
      case LOOK_UP -> new LookUp(lookUp(Lookup.read(in)));
      case NEAREST -> nearest(shards, in.list(Question::read), in.oneOf(Pace.values()));
      case PAST -> past(shards, in.list(PastQuestion::read), in.oneOf(Pace.values()));
      case BODIES -> allBodies(in.longs());
      case SOME_BODIES -> someBodies(BodyOrder.read(in));
      case SWEPT -> swept(in.i64());
      case LIST -> list(in);
      case EXPIRED ->
          new Page((contents, out) -> out.list(contents.expired(), ExpiredSearch::write));
      case PINS -> pins(Extent.read(in), Pins.Cursor.read(in));
    };
  }

  private static Answer lookUp(Lookup lookup) {
    return (contents, out) -> {
      Foresight foresight = contents.foresight();
      lookup.ids().forEach(foresight::lookUp);
      foresight.fetch();
      lookup
          .answer(lookup.takesStandIns() ? contents::lookUpToEdit : contents::lookUp)
          .forEach(live -> out.list(live, Stored::write));
    };
  }

  private static Answer swept(long wallMillis) {
    return (contents, out) -> out.i64(contents.sweptThrough(wallMillis));
  }

  private static Task nearest(List<Integer> shards, List<Question> questions, Pace pace) {
    requireFew(questions.size());
    return new Nearest(Questions.ofThePresent(shards, questions, pace));
  }

  private static Task past(List<Integer> shards, List<PastQuestion> questions, Pace pace) {
    requireFew(questions.size());
    return new Nearest(Questions.ofThePast(shards, questions, pace));
  }

  private static Task pins(Extent extent, Pins.Cursor after) {
    return new Page((contents, out) -> contents.pins(extent, after, PAGE_BYTES).write(out));
  }

  private static Bodies someBodies(BodyOrder order) {
    return (contents, roomBytes, out) -> order.answer(contents::body, roomBytes, out);
  }

  /** An answer that is cut short here is beyond its room, and so is refused. */
  private static Bodies allBodies(long[] positions) {
    requireFew(positions.length);
    return (contents, roomBytes, out) -> {
      List<Stored> found = new ArrayList<>();
      for (int i = 0; i < positions.length && Stored.bytes(found) <= roomBytes; i++) {
        byte[] record = contents.body(positions[i]);
        if (record != null) {
          found.add(new Stored(positions[i], Records.asShown(record)));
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
