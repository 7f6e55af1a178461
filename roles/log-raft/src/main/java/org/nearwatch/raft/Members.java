package org.nearwatch.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.LogPoint;

/**
 * How the log nodes ask each other where they stand. It runs beside Ratis, on the nodes' own ports,
 * so it works before Ratis has started and whichever peers the nodes are.
 *
 * <pre>
 *   question   round, visit:8, the asker's standing, a floor to hold, whether it gets no entries,
 *              its address
 *   answer     round, an {@link Answer}
 * </pre>
 *
 * <p>A node draws a new visit for each stay at the gate, and whoever hears of that raises its
 * {@link Fence} before it answers. Three nodes need no fence, and their visit is 0.
 */
final class Members {
  private static final Format SERVICE = new Format("log-members", 5);

  /** A running node asks four times in this time. */
  private static final long RECENT_MILLIS = 1000;

  /** A leader swaps in a starved asker that is no member yet. */
  record Question(Standing asker, LogPoint floor, boolean starved, Address from) {}

  interface Listener {
    /** It may answer later, or never. */
    void asked(Question question, Consumer<Answer> reply);

    void answered(Answer answer, @Nullable Answer before, long silenceMillis);
  }

  private final Env env;
  private final Listener listener;
  private final List<Redial> links = new ArrayList<>();
  private final NavigableMap<String, Answer> answers = new TreeMap<>();
  private final SortedMap<String, Long> heardAtMillis = new TreeMap<>();
  private final Map<Address, Long> visits = new HashMap<>();
  private final Fence fence = new Fence();
  private final AllowedLag allowedLag = new AllowedLag();
  private @Nullable Question lastQuestion;
  private long visit;
  private long round;
  private long oldestRound;

  Members(Env env, List<NodeSpec> others, Listener listener) {
    this.env = env;
    this.listener = listener;
    env.network().serve(SERVICE, _ -> this::hearQuestion);
    for (NodeSpec other : others) {
      links.add(new Redial(env, other::address, SERVICE, (_, in) -> hearAnswer(other.name(), in)));
    }
  }

  /** From now on only answers to later questions count. */
  void forget() {
    oldestRound = ++round;
    answers.clear();
    lastQuestion = null;
    if (links.size() + 1 >= StartGate.LEAST_TO_SPARE_ONE) {
      visit = env.loop().random().nextLong() | 1;
      fence.raise(round);
    }
  }

  Fence fence() {
    return fence;
  }

  void ask(Question question) {
    lastQuestion = question;
    WireWriter out = new WireWriter().varint(round).i64(visit);
    question.asker().write(out);
    question.floor().write(out);
    question.from().write(out.bool(question.starved()));
    links.stream().filter(Redial::isWritable).forEach(link -> link.send(out));
  }

  /** The latest answer of each node, by name. */
  SortedMap<String, Answer> answers() {
    return answers;
  }

  /** The answers of those of the wanted nodes that are still answering. */
  List<Answer> recentAnswers(Predicate<String> wanted) {
    long since = env.loop().nowMillis() - RECENT_MILLIS;
    return answers.keySet().stream()
        .filter(name -> wanted.test(name) && heardAtMillis.getOrDefault(name, since) > since)
        .map(answers::get)
        .toList();
  }

  /**
   * The answers of the nodes that have applied more than their {@link AllowedLag} past an index.
   */
  Stream<Answer> farAheadOf(long applied) {
    return answers.entrySet().stream()
        .filter(each -> each.getValue().appliedIndex() > applied + allowedLag.of(each.getKey()))
        .map(Map.Entry::getValue);
  }

  /** Whether every other node is still answering. */
  boolean allAnswer() {
    return recentAnswers(_ -> true).size() == links.size();
  }

  private void hearQuestion(Link link, WireReader in) {
    long asked = in.varlong();
    long visiting = in.i64();
    var question = new Question(Standing.read(in), LogPoint.read(in), in.bool(), Address.read(in));
    if (visiting != 0 && !Objects.equals(visits.put(question.from(), visiting), visiting)) {
      fence.raise(++round);
      if (lastQuestion != null) {
        // At once, since an election may be waiting for the answers.
        ask(lastQuestion);
      }
    }
    listener.asked(
        question,
        answer -> {
          WireWriter out = new WireWriter().varint(asked);
          answer.write(out);
          link.send(out);
        });
  }

  private void hearAnswer(String name, WireReader in) {
    long asked = in.varlong();
    if (asked < oldestRound) {
      return;
    }
    Answer answer = Answer.read(in);
    fence.hear(name, asked, answer.standing().term());
    long now = env.loop().nowMillis();
    long silenceMillis = now - heardAtMillis.getOrDefault(name, now);
    heardAtMillis.put(name, now);
    Answer before = answers.put(name, answer);
    long advance = before == null ? 0 : answer.appliedIndex() - before.appliedIndex();
    allowedLag.advanced(name, advance, silenceMillis);
    listener.answered(answer, before, silenceMillis);
  }
}
