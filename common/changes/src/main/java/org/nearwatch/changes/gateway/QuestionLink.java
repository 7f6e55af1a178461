package org.nearwatch.changes.gateway;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.protocol.ChangeProtocol;
import org.nearwatch.changes.protocol.ChangeProtocol.Reply;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.PageQuestion;
import org.nearwatch.changes.protocol.Withheld;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** The link to one matcher, and the questions that it has yet to answer. */
final class QuestionLink implements LinkHandler {
  /** Ten lists of marks have failed to come, which is longer than a collector's pause. */
  static final long SILENCE_MILLIS = 10L * ChangeProtocol.MARKS_MILLIS;

  /** A page may wait seconds for a slow disk. After this the disk is taken to hang. */
  private static final long PATIENCE_MILLIS = 30_000;

  private static final Reply[] REPLIES = Reply.values();

  private record Open(PageQuestion question, long askedAtMillis, Consumer<@Nullable Page> done) {}

  private final Loop loop;
  private final Redial link;
  private final Long2ObjectLinkedOpenHashMap<Open> open = new Long2ObjectLinkedOpenHashMap<>();
  private final WireWriter out = new WireWriter();
  private Set<Long> toldAims = Set.of();
  private NavigableSet<Long> marks = new TreeSet<>();
  private long ids = ChangeProtocol.AIMS;
  private long heardAtMillis;

  QuestionLink(Env env, Address address) {
    loop = env.loop();
    link = new Redial(env, () -> address, ChangeProtocol.SERVICE, this);
  }

  /** Calls back once, later: with null if the matcher refuses, or is lost. */
  void ask(PageQuestion wanted, Consumer<@Nullable Page> done) {
    Withheld withheld = wanted.withheld();
    PageQuestion question =
        (withheld.areAny() && withheld.areTooMany()) ? wanted.owingAll() : wanted;
    open.put(++ids, new Open(question, loop.nowMillis(), done));
    question.write(out.clear().varint(ids), link.version());
    link.send(out);
  }

  /** Whether the matcher speaks, and has any copy. */
  boolean isServed() {
    return !marks.isEmpty();
  }

  /**
   * The mark of a copy that was last heard of at a position. If that is before all marks, it is old
   * news, since no copy is behind the least.
   */
  long markOf(long position) {
    return Objects.requireNonNullElse(marks.floor(position), marks.first());
  }

  int openQuestions() {
    return open.size();
  }

  /** Tells the matcher which aims to hold, and drops the link if it is silent or hangs. */
  void review(Set<Long> aims) {
    if (link.isOpen() && !aims.equals(toldAims)) {
      toldAims = aims;
      link.send(out.clear().varint(ChangeProtocol.AIMS).list(aims, (aim, to) -> to.varint(aim)));
    }
    long now = loop.nowMillis();
    boolean hangs =
        !open.isEmpty() && now - open.get(open.firstLongKey()).askedAtMillis > PATIENCE_MILLIS;
    if (link.isOpen() && (hangs || now - heardAtMillis > SILENCE_MILLIS)) {
      link.redial();
      lost();
    }
  }

  void close() {
    link.close();
    lost();
  }

  @Override
  public void onOpen(Link opened) {
    toldAims = Set.of();
    heardAtMillis = loop.nowMillis();
  }

  @Override
  public void onMessage(Link from, WireReader in) {
    heardAtMillis = loop.nowMillis();
    Reply reply = in.oneOf(REPLIES);
    if (reply == Reply.MARKS) {
      marks = new TreeSet<>(in.list(WireReader::varlong));
      return;
    }
    long id = in.varlong();
    Open asked = open.get(id);
    if (asked == null) {
      throw new MalformedException("a matcher answers a question that is not open");
    }
    Page page =
        reply == Reply.REFUSAL ? null : Page.read(asked.question, reply == Reply.COLD_PAGE, in);
    open.remove(id);
    asked.done.accept(page);
  }

  @Override
  public void onClosed(Link closed) {
    lost();
  }

  private void lost() {
    marks.clear();
    List<Open> unanswered = List.copyOf(open.values());
    open.clear();
    unanswered.forEach(each -> each.done.accept(null));
  }
}
