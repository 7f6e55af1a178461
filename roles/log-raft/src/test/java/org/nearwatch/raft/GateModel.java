package org.nearwatch.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.log.LogPoint;
import org.nearwatch.raft.PlainRaft.Message;

/**
 * One random history of {@link GatedNode}s. It goes in phases. Each harms or starts some nodes, and
 * opens some of the links for a while. A message may wait on a closed link for many phases, and
 * arrive out of order or after its sender has died.
 *
 * <p>Chance alone almost never finds a forgotten vote that matters. So a phase may end in an
 * ambush: a node forgets the vote or acknowledgement that it has just sent, and the receiver is cut
 * off.
 */
final class GateModel {
  /** The gate as it is, and with one of its rules taken away. */
  enum Rules {
    REAL,
    /** A node starts on any three answers, as if the fourth were from an empty disk. */
    THREE_OF_FOUR,
    NO_FENCE,
    /** Followers cover a node though they lack some of what their leader had. */
    NO_CATCHING_UP,
    NO_FLOOR,
    /** A node that all answer hands a floor round, without first waiting for a cover. */
    HASTY_FLOOR,
    /** As in Ratis by itself, a candidate gets no vote from a node that has not seen it join. */
    NO_VOTE_FOR_STRANGERS,
    /** The gate takes a sole member to need votes as soon as a second one begins to join. */
    SOLE_MEMBERS_ONLY
  }

  private static final int PHASES = 30;
  private static final int MOST_STEPS = 250;
  private static final int CALM_ROUNDS = 150;

  /** The oldest message on a link is lost when there are more. */
  private static final int QUEUED = 6;

  private final SplittableRandom random;
  private final Rules rules;
  private final boolean recovered;
  private final List<NodeSpec> specs;
  private final PlainRaft.Judge judge;
  private final List<Machine> machines = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final List<Runnable> delayed = new ArrayList<>();
  private List<Machine> victims = List.of();
  private PlainRaft.Kind ambushAt;
  private Machine deceived;
  private boolean writing;
  private long nowMillis;

  /** How often a node has passed the gate without some other's answer. */
  int passedWithoutAll;

  /**
   * The nodes that are not {@code founders} start on empty disks, so the log grows. One founder is
   * the survivor of a forced recovery, and disks then also go back to each step of a change of
   * members.
   */
  GateModel(long seed, Rules rules, int founders, int nodes) {
    random = new SplittableRandom(seed);
    this.rules = rules;
    recovered = founders == 1;
    specs = LogHost.spec(nodes, 7000, 0, 10).nodes();
    PlainRaft.Log first = GatedNode.foundedBy(specs.subList(0, founders));
    judge = new PlainRaft.Judge(first);
    specs.forEach(spec -> machines.add(new Machine(spec, GatedNode.firstDisk(spec, first))));
    for (Machine from : machines) {
      for (Machine to : from.others()) {
        from.raftLinks.put(to, new Link(from, to));
        from.gateLinks.put(to, new Link(from, to));
      }
    }
    machines.subList(0, recovered ? nodes : founders).forEach(Machine::start);
    if (!calmsDown()) {
      throw new IllegalStateException("the founders elect nobody");
    }
    machines.forEach(Machine::start);
  }

  /**
   * Any node may crash at any time, and a minority of the disks may have forgotten at once.
   *
   * @throws PlainRaft.UnsafeException if a committed entry is lost
   */
  void harmAll() {
    victims = machines;
    for (int phase = 0; phase < PHASES; phase++) {
      runPhase(/* millisPerStep= */ random.nextInt(40));
    }
  }

  /**
   * Only so many nodes are harmed, and they may stay down. No time passes meanwhile, so the gate
   * does not give up waiting for a cover.
   *
   * @return whether the log then commits again, on all the nodes that are up
   */
  boolean survivesHarmTo(int count) {
    victims =
        random.ints(0, machines.size()).distinct().limit(count).mapToObj(machines::get).toList();
    for (int phase = random.nextInt(PHASES / 2); phase >= 0; phase--) {
      runPhase(0);
    }
    victims.stream().filter(_ -> random.nextBoolean()).forEach(Machine::kill);
    links.stream().filter(link -> link.from.node == null).forEach(link -> link.queue.clear());
    return calmsDown();
  }

  private void runPhase(int millisPerStep) {
    machines.forEach(Machine::takeImage);
    boolean quiet = deceived != null || random.nextInt(3) == 0;
    writing = !quiet && random.nextBoolean();
    ambushAt = quiet ? null : pick(List.of(PlainRaft.Kind.values()));
    if (quiet) {
      cutOffTheDeceived();
    } else {
      stir();
    }
    for (int step = quiet ? MOST_STEPS : random.nextInt(MOST_STEPS / 2);
        step > 0 && deceived == null;
        step--) {
      nowMillis += millisPerStep;
      if (random.nextInt(20) == 0 || !deliverOne()) {
        pick(machines).tick();
      }
    }
  }

  private void stir() {
    while (random.nextInt(6) == 0) {
      Machine victim = pick(victims);
      victim.kill();
      if (random.nextBoolean() && mayForget(victim)) {
        victim.goBackTo(random.nextInt(4) == 0 ? new PlainRaft.Disk() : pick(victim.images));
      }
    }
    machines.stream().filter(_ -> random.nextBoolean()).forEach(Machine::start);
    partition();
    if (!delayed.isEmpty() && random.nextBoolean()) {
      delayed.removeFirst().run();
    }
    while (random.nextInt(5) < 2) {
      pick(machines).withRaft(PlainRaft::stand);
    }
  }

  private void cutOffTheDeceived() {
    boolean answers = random.nextInt(3) == 0;
    for (Link link : links) {
      boolean own = link.from.equals(deceived) || link.to.equals(deceived);
      link.open = !own || (answers && link.isForTheGate());
    }
    if (deceived == null && machines.stream().noneMatch(Machine::leads)) {
      pick(machines).withRaft(PlainRaft::stand);
    }
    deceived = null;
    machines.forEach(Machine::start);
  }

  private boolean mayForget(Machine victim) {
    long forgetful = machines.stream().filter(each -> each.forgot && !each.equals(victim)).count();
    return victims.contains(victim) && 2 * (forgetful + 1) < fewestMembers();
  }

  /** A log has grown only once every sound disk says so. */
  private int fewestMembers() {
    return machines.stream()
        .filter(each -> !each.forgot && each.settledMembers > 0)
        .mapToInt(each -> each.settledMembers)
        .min()
        .orElseThrow();
  }

  private void partition() {
    List<Machine> apart =
        random.ints(random.nextInt(4), 0, machines.size()).mapToObj(machines::get).toList();
    boolean ragged = random.nextInt(4) == 0;
    for (Link link : links) {
      boolean together = apart.contains(link.from) == apart.contains(link.to);
      link.open = together != (ragged && random.nextInt(4) == 0);
    }
  }

  private boolean deliverOne() {
    int first = random.nextInt(links.size());
    for (int i = 0; i < links.size(); i++) {
      Link link = links.get((first + i) % links.size());
      if (link.open && !link.queue.isEmpty()) {
        // Ratis has several channels to a peer. The gate has one.
        link.queue.remove(link.isForTheGate() ? 0 : random.nextInt(link.queue.size())).run();
        return true;
      }
    }
    return false;
  }

  private boolean calmsDown() {
    links.forEach(link -> link.open = true);
    writing = true;
    ambushAt = null;
    for (int round = 0; round < CALM_ROUNDS; round++) {
      nowMillis += 100;
      PlainRaft.Log before = judge.committed();
      machines.forEach(Machine::tick);
      while (deliverOne()) {}
      if (judge.committed().equals(before)) {
        pick(machines).withRaft(PlainRaft::stand);
        while (deliverOne()) {}
      } else if (round > 0 && machines.stream().allMatch(Machine::isAtRest)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return machines.toString();
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private Machine named(String name) {
    return machines.stream().filter(each -> each.spec.name().equals(name)).findAny().orElseThrow();
  }

  private final class Link {
    final Machine from;
    final Machine to;
    final List<Runnable> queue = new ArrayList<>();
    boolean open;

    Link(Machine from, Machine to) {
      this.from = from;
      this.to = to;
      links.add(this);
    }

    boolean isForTheGate() {
      return equals(from.gateLinks.get(to));
    }

    void send(Runnable arrival) {
      queue.add(arrival);
      if (queue.size() > QUEUED) {
        queue.removeFirst();
      }
    }
  }

  /** It asks and answers as {@link Members} does. */
  private final class Machine {
    final NodeSpec spec;
    final Map<Machine, Link> raftLinks = new HashMap<>();
    final Map<Machine, Link> gateLinks = new HashMap<>();
    final List<PlainRaft.Disk> images = new ArrayList<>();
    final Map<String, Answer> answers = new TreeMap<>();
    final Map<Machine, GatedNode> visits = new HashMap<>();
    PlainRaft.Disk disk;
    GatedNode node;
    Fence fence;
    long round;
    int settledMembers;

    /** Its disk has forgotten, and it has not been ready since. */
    boolean forgot;

    Machine(NodeSpec spec, PlainRaft.Disk disk) {
      this.spec = spec;
      this.disk = disk;
    }

    List<Machine> others() {
      return machines.stream().filter(each -> !each.equals(this)).toList();
    }

    void start() {
      if (node == null) {
        node = new GatedNode(spec, specs, disk, judge, this::send);
        answers.clear();
        visits.clear();
        fence = new Fence();
        raiseFence();
      }
    }

    @Override
    public String toString() {
      String state = node == null ? "down" : node.raft == null ? "at the gate" : "running";
      return "%n%s is %s in term %d at %s, with the floor %s and the members %s"
          .formatted(
              disk.peer == null ? spec.name() : disk.peer.id(),
              state,
              disk.term,
              disk.standing().end(),
              node == null ? null : node.entrance.floor(),
              disk.standing().members().stream().map(Peer::id).toList());
    }

    void kill() {
      node = null;
    }

    void takeImage() {
      images.addFirst(disk.copy());
    }

    void goBackTo(PlainRaft.Disk image) {
      forgot = true;
      disk = image.copy();
    }

    /** A log of three takes in no further node while one is down. */
    boolean isAtRest() {
      boolean mustWait =
          judge.committed().config.peers().size() < StartGate.LEAST_TO_SPARE_ONE
              && machines.subList(0, 3).stream().anyMatch(each -> each.node == null);
      return node == null || node.hasJoined() || (mustWait && node.raft == null);
    }

    boolean leads() {
      return node != null && node.raft != null && node.raft.wasElected();
    }

    void withRaft(Consumer<PlainRaft> action) {
      if (node != null && node.raft != null) {
        action.accept(node.raft);
      }
    }

    void tick() {
      if (writing) {
        withRaft(raft -> raft.propose(null));
      }
      withRaft(PlainRaft::replicate);
      if (node != null && node.raft == null) {
        tryGate();
      }
      if (node != null) {
        others().forEach(this::ask);
      }
    }

    private void raiseFence() {
      round++;
      if (specs.size() >= StartGate.LEAST_TO_SPARE_ONE) {
        fence.raise(round);
      }
    }

    private void tryGate() {
      StartGate.Verdict verdict =
          node.tryGate(ownByTheRules(), answersByTheRules(), nowMillis, random.nextLong());
      if (rules == Rules.HASTY_FLOOR && node.raft == null) {
        verdict = node.tryGate(answers, Long.MAX_VALUE / 2, random.nextLong());
      }
      if (verdict instanceof StartGate.Resume && answers.size() + 1 < settledMembers) {
        passedWithoutAll++;
      } else if (verdict instanceof StartGate.Borrow(NodeSpec from)) {
        Machine lender = named(from.name());
        if (gateLinks.get(lender).open
            && disk.standing().end().isBefore(lender.disk.standing().end())) {
          lender.withRaft(_ -> restartWith(lender.disk.log));
        }
      }
    }

    private void restartWith(PlainRaft.Log log) {
      disk.log = log;
      disk.term = Math.max(disk.term, log.end.term());
      kill();
      start();
    }

    private Standing ownByTheRules() {
      Standing own = disk.standing();
      return rules == Rules.SOLE_MEMBERS_ONLY
          ? new Standing(own.peer(), own.term(), own.end(), own.members(), own.descent())
          : own;
    }

    private Map<String, Answer> answersByTheRules() {
      Map<String, Answer> told = new TreeMap<>(answers);
      if (rules == Rules.THREE_OF_FOUR && answers.size() == 3) {
        LogPoint any = new LogPoint(Long.MAX_VALUE, 0);
        Answer empty = Answer.resting(Standing.EMPTY, any, ClusterId.UNKNOWN, false);
        others().forEach(other -> told.putIfAbsent(other.spec.name(), empty));
      } else if (rules == Rules.NO_CATCHING_UP) {
        answers.values().stream()
            .filter(Answer::leading)
            .forEach(leader -> told.replaceAll((_, each) -> caughtUp(each, leader.standing())));
      }
      return told;
    }

    private static Answer caughtUp(Answer answer, Standing leader) {
      Standing real = answer.standing();
      return answer.run() == 0 || answer.leading() || real.term() != leader.term()
          ? answer
          : GatedNode.running(
              new Standing(real.peer(), real.term(), leader.end(), real.members(), real.descent()),
              answer.floor(),
              false,
              -1);
    }

    private void ask(Machine other) {
      GatedNode asker = node;
      Members.Question question = asker.question();
      long asked = round;
      Consumer<Answer> hear =
          answer -> {
            if (asker.equals(node)) {
              fence.hear(other.spec.name(), asked, answer.standing().term());
              answers.put(other.spec.name(), answer);
            }
          };
      gateLinks.get(other).send(() -> other.answer(this, asker, question, hear));
    }

    private void answer(
        Machine asker, GatedNode visit, Members.Question question, Consumer<Answer> hear) {
      if (node != null) {
        if (!visit.equals(visits.put(asker, visit))) {
          raiseFence();
        }
        Answer answer = node.answer(question);
        gateLinks.get(asker).send(() -> hear.accept(answer));
      }
    }

    /** A request reaches whichever process then listens, and an answer only the one that asked. */
    private void send(Message message) {
      Machine to = named(message.to().name());
      if (to.equals(this)) {
        // It is for the peer that this one replaces.
        return;
      }
      GatedNode asker = to.node;
      raftLinks
          .get(to)
          .send(
              () -> {
                if (to.node != null && (message.isRequest() || to.node.equals(asker))) {
                  to.receive(message);
                }
              });
    }

    private void receive(Message message) {
      if (rules == Rules.NO_VOTE_FOR_STRANGERS
          && message.kind() == PlainRaft.Kind.CANVASS
          && (disk.log == null || !disk.log.config.peers().contains(message.from()))) {
        return;
      }
      PlainRaft.Disk before = disk.copy();
      boolean fenced = rules != Rules.NO_FENCE && rules != Rules.THREE_OF_FOUR;
      node.receive(
          message,
          rules == Rules.NO_FLOOR ? LogPoint.NONE : node.entrance.floor(),
          fenced ? fence : new Fence());
      if (recovered && before.log != null && !before.log.config.equals(disk.log.config)) {
        images.addAll(List.of(before, disk.copy()));
      }
      if (node.hasJoined()) {
        forgot = false;
        settledMembers = disk.log.config.peers().size();
      }
      boolean promised =
          !Objects.equals(before.log, disk.log)
              || (message.from().equals(disk.votedFor) && before.term < disk.term);
      if (promised && message.isRequest() && message.kind() == ambushAt && mayForget(this)) {
        ambush(before, named(message.from().name()));
      }
    }

    private void ambush(PlainRaft.Disk before, Machine asker) {
      delayed.add(raftLinks.get(asker).queue.removeLast());
      deceived = asker;
      kill();
      goBackTo(before);
      start();
    }
  }
}
