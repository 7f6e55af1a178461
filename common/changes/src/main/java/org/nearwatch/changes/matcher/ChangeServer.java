package org.nearwatch.changes.matcher;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.protocol.ChangeProtocol;
import org.nearwatch.changes.protocol.ChangeProtocol.Reply;
import org.nearwatch.changes.protocol.PageQuestion;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.delivery.Hindsight;
import org.nearwatch.delivery.server.DeliveryServer;
import org.nearwatch.delivery.server.OverdueMatches;
import org.nearwatch.engine.DatedResult;

/** Answers gateways' questions about changes, a page at a time. Confined to the matcher's loop. */
public final class ChangeServer {
  /** Histories outlast the last gateway's link by this much, so that a consumer can restart. */
  private static final long LINGER_MILLIS = 120_000;

  /**
   * A turn of the loop answers this many, in about 2 ms. Then steps and watches go on. Longer turns
   * only delayed the watches: see journal/changes-pages.md.
   */
  private static final int PAGES_A_TURN = 4;

  /**
   * Pages of one lane that wait for the disk. More would only hold up the matcher's other chores.
   */
  private static final int MAX_FETCHES = 8;

  /** A gateway's windows come to far fewer. */
  private static final int MAX_WAITING = 1 << 16;

  /** Several pages' worth. A run that is longer has large posts, and its page is cut short. */
  private static final int RUN_BYTES = 1 << 20;

  /** A fetch has no limit in bytes, so its page ends with the result that brings it to so many. */
  private static final int FETCHED_RECORDS = 16;

  /** The same for a fetch from the store, if the heap can take so many of the longest. */
  private static final int BORROWED_RECORDS = 64;

  /** A reader that lacks what is older than this is catching up. */
  private static final int IN_STEP_MILLIS = 5000;

  /** Reads records from files in one go, giving way to all that someone watches. */
  public interface Archive {
    /** Calls back later with the first of them, up to so many bytes or one that is missing. */
    void read(long[] positions, int from, int bytes, Consumer<List<byte[]>> done);
  }

  private record Asked(long id, PageQuestion question, long atNanos) {}

  /** Readers that catch up have a lane to themselves, since nearly all their pages are slow. */
  private static final class Lane {
    int fetches;
  }

  /** What one gateway waits for in one lane. */
  private record Line(Link link, Lane lane, ArrayDeque<Runnable> waiting) {
    boolean mayMove() {
      return !waiting.isEmpty() && link.isWritable() && lane.fetches < MAX_FETCHES;
    }
  }

  private final Loop loop;
  private final Bodies bodies;
  private final Archive archive;
  private final Hindsight hindsight;
  private final OverdueMatches overdue;

  private final Histories histories;
  private final RecordCache cache;
  private final List<Gateway> gateways = new ArrayList<>();
  private final WireWriter out = new WireWriter();

  /** From here on every progress is of this release, which passes over no short result. */
  private long upgradedAt = Long.MAX_VALUE;

  private final Lane inStep = new Lane();
  private final Lane catchingUp = new Lane();
  private final List<Line> lines = new ArrayList<>();

  /** How far the copies had come at each of the last patrols. */
  private final ArrayDeque<Long> positions = new ArrayDeque<>(List.of(0L));

  private final int mostFetched;
  private long linkedAtMillis;
  private boolean awake;
  private int turn;

  /** How many matches fill a page, going by the last. It spares reading records that do not fit. */
  private int matchesAPage = 1;

  private ObjIntConsumer<Integer> tally = (_, _) -> {};
  private long pages;
  private long refusals;
  private long changes;
  private long bytes;
  private long cpuNanos;
  private long queueNanos;
  private long fileNanos;
  private long fileRecords;

  /**
   * Starts to accept gateways, and serves them the copies that {@code delivery} offers.
   *
   * @param historyBytes for all copies together. Records read from files may take as much again,
   *     and a fetch half.
   * @param spareBytes what slow readers' rounds may hold besides, for as long as it is spare
   */
  public ChangeServer(
      Env env,
      DeliveryServer delivery,
      Bodies bodies,
      Archive archive,
      long historyBytes,
      LongSupplier spareBytes) {
    loop = env.loop();
    this.bodies = bodies;
    this.archive = archive;
    hindsight = delivery.hindsight();
    overdue = delivery.overdue();

    histories = new Histories(loop, historyBytes, spareBytes);
    delivery.observe(histories);
    cache = new RecordCache(historyBytes);
    mostFetched = Math.clamp(historyBytes / 2 / Bodies.MOST_RECORD_BYTES, 1, BORROWED_RECORDS);
    loop.every(ChangeProtocol.MARKS_MILLIS, this::patrol);
    env.network().serve(ChangeProtocol.SERVICE, Gateway::new);
  }

  /** Notes the plan's format level, and the position of its last change. */
  public void levelIs(int level, long position) {
    upgradedAt = level == FormatLevel.FIRST ? Long.MAX_VALUE : Math.min(upgradedAt, position);
  }

  /** Whether a gateway is linked for a reader just now. */
  public boolean isRead() {
    return !gateways.isEmpty();
  }

  /** Has the group and the number of changes of each page told, once it is sent. */
  public void countWith(ObjIntConsumer<Integer> counter) {
    tally = counter;
  }

  /** Notes the step of the plan that ends a group, before the group is removed. */
  public void retires(int group, Step step) {
    histories.retires(group, step);
  }

  public void report(NodeStatus.Builder status) {
    status
        .figure("change_history_bytes", histories.bytes())
        .figure("change_pages_total", pages)
        .figure("change_refusals_total", refusals)
        .figure("changes_found_total", changes)
        .figure("change_page_bytes_total", bytes)
        .figure("change_file_records_total", fileRecords)
        .figure("change_file_seconds_total", (double) fileNanos / 1e9)
        .figure("change_queue_seconds_total", (double) queueNanos / 1e9)
        .figure("change_cpu_seconds_total", (double) cpuNanos / 1e9);
  }

  private void patrol() {
    positions.add(histories.highest());
    if (positions.size() > IN_STEP_MILLIS / ChangeProtocol.MARKS_MILLIS) {
      positions.removeFirst();
    }
    if (!gateways.isEmpty()) {
      linkedAtMillis = loop.nowMillis();
      sendMarks(gateways);
    } else if (loop.nowMillis() - linkedAtMillis > LINGER_MILLIS) {
      histories.keep(false);
      cache.clear();
    }
    histories.trim(ChangeProtocol.newest(gateways.stream().flatMap(each -> each.aims.stream())));
  }

  private void sendMarks(List<Gateway> to) {
    out.clear()
        .u8(Reply.MARKS.ordinal())
        .list(histories.marks(), (mark, list) -> list.varint(mark));
    to.stream().filter(each -> each.link.isWritable()).forEach(each -> each.link.send(out));
  }

  private void wake() {
    if (!awake) {
      awake = true;
      loop.schedule(0, this::answerSome);
    }
  }

  /** Lines take turns. */
  private void answerSome() {
    awake = false;
    long before = loop.cpuNanos();
    int answered = 0;
    for (int idle = 0; idle < lines.size() && answered < PAGES_A_TURN; ) {
      turn = (turn + 1) % lines.size();
      if (!lines.get(turn).mayMove()) {
        idle++;
      } else {
        lines.get(turn).waiting().removeFirst().run();
        answered++;
        idle = 0;
      }
    }
    if (answered == PAGES_A_TURN) {
      wake();
    }
    cpuNanos += loop.cpuNanos() - before;
  }

  private void answer(Line line, Asked asked) {
    queueNanos += loop.nowNanos() - asked.atNanos();
    PageSearch.Found found =
        histories.search(asked.question(), matchesAPage, recalling(asked.question()));
    if (found == null) {
      refuse(line.link(), asked);
    } else if (found.hidden().isEmpty()) {
      draft(line, asked, found);
    } else {
      recall(
          found,
          whole -> {
            line.waiting().addFirst(() -> draft(line, asked, whole));
            wake();
          });
    }
  }

  private PageSearch.Recalling recalling(PageQuestion question) {
    if (!hindsight.isPromptForAll()) {
      return PageSearch.Recalling.NONE;
    }
    // A progress of 0.4.0 may have passed over a short result, which its reader then lacks.
    return question.after() < upgradedAt
        ? PageSearch.Recalling.SHORT
        : PageSearch.Recalling.SHORT_AND_TOLD;
  }

  private void recall(PageSearch.Found found, Consumer<PageSearch.Found> done) {
    @Nullable DatedResult[] recalled = new DatedResult[found.hidden().size()];
    int[] open = {recalled.length};
    for (int i = 0; i < recalled.length; i++) {
      int index = i;
      hindsight.recall(
          found.hidden().get(i).retrospect(),
          result -> {
            recalled[index] = result;
            if (--open[0] == 0) {
              done.accept(found.with(recalled));
            }
          });
    }
  }

  private void draft(Line line, Asked asked, PageSearch.Found found) {
    Link link = line.link();
    PageQuestion question = asked.question();
    LongFunction<byte @Nullable []> memory = post -> inMemory(question.group(), post);
    PageDraft draft = new PageDraft(question, found, memory, Integer.MAX_VALUE, mostFetched);
    if (draft.missing().length == 0) {
      send(link, asked, draft, Reply.PAGE);
      return;
    }
    line.lane().fetches++;
    long readAtNanos = loop.nowNanos();
    Consumer<PageDraft> supplied =
        page -> {
          line.lane().fetches--;
          fileNanos += loop.nowNanos() - readAtNanos;
          send(link, asked, page, Reply.COLD_PAGE);
          wake();
        };
    long[] kept = draft.missing(/* borrowed= */ false);
    Consumer<List<byte[]>> read =
        run -> {
          byte[][] records = run.toArray(byte[][]::new);
          remember(kept, records);
          if (run.size() == kept.length) {
            draft.supply(kept, records);
            fetch(question.group(), draft, draft.missing(/* borrowed= */ true), supplied);
          } else {
            PageDraft shorter =
                new PageDraft(
                    question, found, memory, Math.min(FETCHED_RECORDS, mostFetched), mostFetched);
            // A fetch also tells damage from a record that is no longer needed.
            fetch(question.group(), shorter, shorter.missing(), supplied);
          }
        };
    if (kept.length == 0) {
      read.accept(List.of());
    } else {
      archive.read(kept, 0, RUN_BYTES, read);
    }
  }

  private void fetch(int group, PageDraft draft, long[] posts, Consumer<PageDraft> supplied) {
    if (posts.length == 0) {
      supplied.accept(draft);
      return;
    }
    bodies.fetch(
        group,
        posts,
        draft.shardsOf(posts),
        records -> {
          remember(posts, records);
          draft.supply(posts, records);
          supplied.accept(draft);
        });
  }

  private void remember(long[] positions, byte[] @Nullable [] records) {
    fileRecords += records.length;
    for (int i = 0; i < records.length; i++) {
      cache.put(positions[i], records[i]);
    }
  }

  private byte @Nullable [] inMemory(int group, long post) {
    byte[] record = cache.get(post);
    return record != null ? record : bodies.peek(group, post);
  }

  /** A post that has left its result since may no longer be stored. */
  private void send(Link link, Asked asked, PageDraft draft, Reply kind) {
    if (!draft.write(out.clear().u8(kind.ordinal()).varint(asked.id()), overdue)) {
      refuse(link, asked);
      return;
    }
    link.send(out);
    matchesAPage = draft.matchesAPage(matchesAPage);
    pages++;
    changes += draft.changes();
    tally.accept(asked.question().group(), draft.changes());
    bytes += out.size();
  }

  private void refuse(Link link, Asked asked) {
    refusals++;
    link.send(out.clear().u8(Reply.REFUSAL.ordinal()).varint(asked.id()));
  }

  private final class Gateway implements LinkHandler {
    final Link link;
    final Line prompt;
    final Line behind;
    List<Long> aims = List.of();

    Gateway(Link link) {
      this.link = link;
      prompt = new Line(link, inStep, new ArrayDeque<>());
      behind = new Line(link, catchingUp, new ArrayDeque<>());
    }

    @Override
    public void onOpen(Link opened) {
      gateways.add(this);
      lines.addAll(List.of(prompt, behind));
      linkedAtMillis = loop.nowMillis();
      histories.keep(true);
      sendMarks(List.of(this));
    }

    @Override
    public void onMessage(Link from, WireReader in) {
      long id = in.varlong();
      if (id == ChangeProtocol.AIMS) {
        aims = in.list(WireReader::varlong);
        return;
      }
      if (prompt.waiting().size() + behind.waiting().size() >= MAX_WAITING) {
        throw new MalformedException("a gateway has asked over " + MAX_WAITING + " questions");
      }
      var asked = new Asked(id, PageQuestion.read(in, link.version()), loop.nowNanos());
      Line line = asked.question().after() < positions.getFirst() ? behind : prompt;
      line.waiting().add(() -> answer(line, asked));
      wake();
    }

    @Override
    public void onWritable(Link drained) {
      wake();
    }

    @Override
    public void onClosed(Link closed) {
      gateways.remove(this);
      lines.removeAll(List.of(prompt, behind));
    }
  }
}
