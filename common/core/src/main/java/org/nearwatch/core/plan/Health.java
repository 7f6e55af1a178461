package org.nearwatch.core.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.Clocks;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.cluster.Trouble.Harm;

/**
 * Judges a cluster by its plan and its roster. Each line names a cause and what users cannot do
 * because of it. The worst comes first, and what merely follows from a cause is left out.
 *
 * <p>A cause that a node knows of itself needs nothing here: see {@link
 * NodeStatus.Builder#trouble}. One that takes the whole plan to see is a call of {@link #add}.
 */
public final class Health {
  /** Keeps a line readable when hundreds of matchers share a fate. */
  private static final int NAMES_SHOWN = 6;

  private static final String NO_LOG =
      "writes and default reads are refused, and results stand still";

  private final Plan plan;
  private final Roster roster;
  private final Map<String, List<String>> unreached;
  private final List<String> gatewayNames;
  private final List<Trouble> found = new ArrayList<>();

  /** The feed reaches no matcher, which explains why every node and copy is behind. */
  private boolean feedStopped;

  private Health(Plan plan, Roster roster) {
    this.plan = plan;
    this.roster = roster;
    unreached = roster.unreached();
    gatewayNames = plan.withRole(Role.GATEWAY).stream().map(Member::name).toList();
  }

  /**
   * What keeps the cluster from being healthy, in words. Empty if it is healthy.
   *
   * @param offers the live copies that the caller knows of at first hand, by matcher
   * @param lost the groups that the caller has found to be lost
   * @param fresh the caller's results are as recent as a healthy cluster promises
   */
  public static List<String> problems(
      Plan plan, Roster roster, Map<String, int[]> offers, List<Integer> lost, boolean fresh) {
    if (roster.sightings().values().stream().noneMatch(Roster.Sighting::up)) {
      return List.of(
          "this gateway hears no log node, so it knows nothing of the others: " + NO_LOG);
    }
    Health health = new Health(plan, roster);
    health.ownTroubles();
    health.log();
    health.oldClusterFiles();
    health.outOfReach();
    health.clocks();
    health.erasure();
    if (!plan.lanes().isEmpty()) {
      health.unjoinedLogs();
      health.downNodes();
      WeakSpots.problems(plan).forEach(words -> health.add(Harm.AT_RISK, words));
      health.missingZones();
      health.lost(lost);
      health.groups(new Redundancy(plan, roster, offers), Set.copyOf(lost));
      health.shards(new ShardCopies(plan, roster));
      health.lateness(fresh);
    } else if (!health.feedStopped) {
      health.add(
          Harm.NO_WRITES,
          "there is no plan yet: writes are refused until a planner, a router and a matcher are"
              + " up");
    }
    return health.found.stream()
        .sorted(Comparator.comparing(Trouble::harm))
        .map(Trouble::words)
        .toList();
  }

  private void add(Harm harm, String words) {
    found.add(new Trouble(harm, words));
  }

  private void ownTroubles() {
    Map<Trouble, List<String>> sufferers = new LinkedHashMap<>();
    for (NodeStatus status : upNodes()) {
      for (Trouble trouble : status.troubles()) {
        sufferers.computeIfAbsent(trouble, _ -> new ArrayList<>()).add(status.node().name());
      }
    }
    sufferers.forEach((each, names) -> add(each.harm(), listed(names) + ": " + each.words()));
  }

  /** While the lead is handed over no status may claim it, but every log node stays ready. */
  private void log() {
    List<NodeStatus> logs = upNodes().stream().filter(s -> s.node().role() == Role.LOG).toList();
    List<String> down = down(Role.LOG);
    feedStopped =
        logs.stream().noneMatch(NodeStatus::leader)
            && !(down.isEmpty() && logs.stream().allMatch(NodeStatus::ready));
    if (feedStopped) {
      String why = down.isEmpty() ? "" : ", and " + are(down) + " down";
      add(Harm.NO_WRITES, "the log has no leader" + why + ": " + NO_LOG);
    } else if (!down.isEmpty()) {
      add(Harm.AT_RISK, are(down) + " down: writes go on while most log nodes are up");
    }
  }

  private void oldClusterFiles() {
    long logs =
        Stream.concat(
                plan.withRole(Role.LOG).stream().map(Member::node),
                upNodes().stream().map(NodeStatus::node))
            .filter(node -> node.role() == Role.LOG)
            .map(NodeSpec::name)
            .distinct()
            .count();
    List<String> unaware =
        upNodes().stream()
            .filter(status -> PresenceReporter.logNodesListed(status) < logs)
            .map(status -> status.node().name())
            .toList();
    if (!unaware.isEmpty()) {
      add(
          Harm.AT_RISK,
          ("%s running with a cluster file that lacks some of the %d log nodes: restart each with"
                  + " the new file. No further log node joins until then")
              .formatted(are(unaware), logs));
    }
  }

  /**
   * A new log node is no member until it has joined, so only the cluster files show its absence.
   */
  private void unjoinedLogs() {
    int members = plan.withRole(Role.LOG).size();
    int listed =
        upNodes().stream()
            .mapToInt(each -> (int) each.get(Signal.LOG_NODES_LISTED))
            .max()
            .orElse(0);
    if (listed > members && !feedStopped) {
      List<String> down =
          roster.sightings().values().stream()
              .filter(each -> !each.up() && each.status().node().role() == Role.LOG)
              .map(each -> each.status().node().name())
              .filter(name -> !plan.members().containsKey(name))
              .toList();
      add(
          Harm.AT_RISK,
          "only %d of the cluster file's %d log nodes have joined%s: the log survives fewer failures until all have"
              .formatted(members, listed, down.isEmpty() ? "" : ", and " + are(down) + " down"));
    }
  }

  private void outOfReach() {
    Map<List<String>, List<String>> byCallers = new LinkedHashMap<>();
    for (NodeStatus status : upNodes()) {
      NodeSpec node = status.node();
      List<String> callers = unreached.get(node.name());
      if (callers != null) {
        byCallers
            .computeIfAbsent(callers, _ -> new ArrayList<>())
            .add(node.name() + " at " + node.address());
      }
    }
    byCallers.forEach(
        (callers, nodes) ->
            add(
                Harm.AT_RISK,
                ("%s up, but out of reach of %s: check that each address means the same on every"
                        + " machine, and that no firewall closes it")
                    .formatted(are(nodes), listed(callers))));
  }

  private void clocks() {
    Clocks clocks = roster.clocks();
    Clocks.Time time = clocks.time();
    if (time == null) {
      return;
    }
    long least = time.latestMillis() - Clocks.TOLERANCE_MILLIS;
    long most = time.earliestMillis() + Clocks.TOLERANCE_MILLIS;
    boolean tied = time.isTied();
    wrongClocks(clocks.showing(millis -> millis < least), "behind", tied);
    wrongClocks(clocks.showing(millis -> millis > most), "ahead of", tied);
  }

  private void erasure() {
    List<String> late =
        upNodes().stream()
            .filter(status -> status.get(Signal.ERASURE_LATE) > 0)
            .map(status -> status.node().name())
            .toList();
    if (!late.isEmpty()) {
      add(
          Harm.AT_RISK,
          listed(late)
              + " cannot erase removed posts within erase_seconds: start or release any store node"
              + " that is down, free or replace any disk that is full or failing, and give up any"
              + " record that no node can read");
    }
    setAsideFiles();
  }

  /** While a shard has no live copy, those files may be all that is left of it. */
  private void setAsideFiles() {
    List<String> keepers =
        upNodes().stream()
            .filter(status -> status.ready() && status.get(Signal.SET_ASIDE_OVERDUE) > 0)
            .map(status -> status.node().name())
            .toList();
    ShardCopies copies = new ShardCopies(plan, roster);
    if (!keepers.isEmpty()
        && plan.shards().stream().noneMatch(shard -> copies.liveHolders(shard).isEmpty())) {
      add(
          Harm.AT_RISK,
          listed(keepers)
              + " cannot erase the removed posts in the files that let you take a recovery back: if"
              + " you will not go back, run `rm -f files/kept-* files/spare-*` in their folders");
    }
  }

  private void wrongClocks(List<String> nodes, String side, boolean tied) {
    if (!nodes.isEmpty()) {
      String words =
          tied
              ? "%s: its clock is over 1 s %s that of half the hosts: posts may expire late until"
                  + " the wrong half is set"
              : "%s: its clock is over 1 s %s that of most hosts: set it, or posts may expire late";
      add(Harm.AT_RISK, words.formatted(listed(nodes), side));
    }
  }

  /** The gateways that can reach none of these matchers. */
  private List<String> gatewaysCutOffFrom(List<String> matchers) {
    List<String> gateways = new ArrayList<>(gatewayNames);
    matchers.forEach(matcher -> gateways.retainAll(unreached.getOrDefault(matcher, List.of())));
    return gateways;
  }

  private void missingZones() {
    List<String> without =
        plan.members().values().stream()
            .filter(each -> !each.node().hasZone())
            .map(Member::name)
            .toList();
    if (!without.isEmpty() && without.size() < plan.members().size()) {
      add(
          Harm.AT_RISK,
          "%s in no zone, though other nodes are: the cluster may not survive the loss of a zone until each has been restarted with one"
              .formatted(are(without)));
    }
  }

  private void downNodes() {
    for (Role role : List.of(Role.STORE, Role.MATCHER, Role.ROUTER, Role.GATEWAY, Role.PLANNER)) {
      List<String> down = down(role);
      if (down.isEmpty()) {
        continue;
      }
      boolean all = down.size() == plan.withRole(role).size();
      if (all && role == Role.ROUTER) {
        feedStopped = true;
        add(Harm.NO_READS, are(down) + " down: with no router, results stand still");
      } else if (all && role == Role.PLANNER) {
        add(Harm.AT_RISK, are(down) + " down: with no planner, lost copies are not replaced");
      } else {
        add(Harm.AT_RISK, are(down) + " down");
      }
    }
  }

  private void lost(List<Integer> lost) {
    if (!lost.isEmpty()) {
      add(
          Harm.LOST,
          ("%s are lost (%s): no matcher has their state, and the feed no longer has their history."
               + " Their subscriptions cannot be read, and subscribes in their areas are refused,"
               + " until a matcher starts on a disk that has them, or you run `nearwatch give-up`."
               + " Until then the log trims nothing, and its disks fill")
              .formatted(
                  share(lost.size()), listed(lost.stream().map(id -> "group " + id).toList())));
    }
  }

  private void groups(Redundancy copies, Set<Integer> lost) {
    int unheld = 0;
    int unloaded = 0;
    int cutOff = 0;
    Set<String> cutGateways = new TreeSet<>();
    int lacking = 0;
    Map<Domain, Integer> together = new EnumMap<>(Domain.class);
    for (Group group : plan.groups().values()) {
      if (lost.contains(group.id())) {
        continue;
      }
      List<String> live = copies.liveHolders(group);
      if (group.matchers().stream().noneMatch(roster::isUp)) {
        unheld++;
      } else if (live.isEmpty()) {
        unloaded++;
      } else if (!gatewaysCutOffFrom(live).isEmpty()) {
        cutOff++;
        cutGateways.addAll(gatewaysCutOffFrom(live));
      } else if (live.size() < plan.copies()) {
        lacking++;
      } else {
        copies.lacking(group).ifPresent(domain -> together.merge(domain, 1, Integer::sum));
      }
    }
    String unreadable =
        plan.hasStore()
            ? " have no live copies: their subscriptions cannot be read until they have been"
                + " rebuilt from the store, or "
            : " have no live copies: their subscriptions cannot be read, and subscribes there may"
                + " be refused, until ";
    if (unheld > 0) {
      add(Harm.NO_READS, share(unheld) + unreadable + "one of their matchers is started again");
    }
    if (unloaded > 0 && !feedStopped) {
      add(Harm.NO_READS, share(unloaded) + unreadable + "a copy has caught up");
    }
    if (cutOff > 0) {
      add(
          Harm.NO_READS,
          "%s have no live copy within reach of %s: their subscriptions cannot be read there"
              .formatted(share(cutOff), listed(List.copyOf(cutGateways))));
    }
    if (lacking > 0 && !feedStopped) {
      add(
          Harm.AT_RISK,
          "%s have fewer than %d live copies: they can be read, but another failure may end that"
              .formatted(share(lacking), plan.copies()));
    }
    together.forEach(
        (domain, count) ->
            add(
                Harm.AT_RISK,
                ("%s have copies that share a %s: losing it may lose their subscriptions. They are"
                        + " parted once matchers %s are up, undrained and have room")
                    .formatted(
                        share(count),
                        domain.label(),
                        domain.across(String.valueOf(copies.wanted(domain))))));
  }

  private String awaited(ShardCopies copies, List<Shard> unsettled) {
    List<String> down =
        unsettled.stream()
            .flatMap(each -> copies.missedKeepers(each).stream())
            .filter(store -> !roster.isUp(store))
            .distinct()
            .toList();
    if (!down.isEmpty()) {
      return "the furthest may be on %s: start them, on empty folders if their disks are lost"
          .formatted(listed(down));
    }
    List<String> silent =
        plan.withRole(Role.STORE).stream()
            .map(Member::name)
            .filter(roster::isUp)
            .filter(store -> unsettled.stream().anyMatch(each -> copies.claim(each, store) == null))
            .toList();
    return silent.isEmpty()
        ? "a planner must choose the furthest, and the other store nodes fetch it"
        : "the planner waits to hear from %s; if that lasts, stop them to go on without them"
            .formatted(listed(silent));
  }

  private void shards(ShardCopies copies) {
    List<String> unserved = new ArrayList<>();
    List<Shard> unsettled = new ArrayList<>();
    int lacking = 0;
    for (Shard shard : plan.shards()) {
      List<String> live = copies.liveHolders(shard);
      if (!shard.isSettled(plan.losses())) {
        unsettled.add(shard);
      } else if (live.isEmpty()) {
        unserved.add("shard " + shard.number());
      } else if (!copies.areEnough(live)) {
        lacking++;
      }
    }
    String share = " of " + plan.shards().size() + " shards of the store";
    if (!unsettled.isEmpty() && !feedStopped) {
      add(
          Harm.NO_READS,
          "%d%s answer nothing until their copies agree, after a forced recovery or a restore: %s"
              .formatted(unsettled.size(), share, awaited(copies, unsettled)));
    }
    if (!unserved.isEmpty() && !feedStopped) {
      add(
          Harm.NO_READS,
          ("%d%s have no live copies (%s): their posts cannot be looked up, and results that need"
                  + " the store wait, until a copy has caught up or a store node starts on a disk"
                  + " that has them")
              .formatted(unserved.size(), share, listed(unserved)));
    }
    if (lacking > 0 && !feedStopped) {
      add(
          Harm.AT_RISK,
          "%d%s have fewer than %d live copies %s: another failure may lose posts"
              .formatted(lacking, share, copies.wanted(), copies.where()));
    }
  }

  /** Nodes fall behind for most of the other causes, so this is said only if none explains it. */
  private void lateness(boolean fresh) {
    boolean unreadable =
        found.stream().anyMatch(each -> each.harm() == Harm.NO_READS || each.harm() == Harm.LOST);
    if (feedStopped) {
      return;
    }
    List<String> behind =
        upNodes().stream()
            .filter(
                status ->
                    status.node().role() == Role.LOG
                        || plan.members().containsKey(status.node().name()))
            .filter(status -> !status.ready() && status.troubles().isEmpty())
            .filter(status -> !(unreadable && status.node().role() == Role.GATEWAY))
            .map(status -> status.node().name())
            .toList();
    if (!behind.isEmpty()) {
      add(Harm.PASSING, are(behind) + " catching up");
    }
    if (!fresh && !unreadable) {
      add(Harm.LATE, "results at this gateway may be 2 s or more behind");
    }
  }

  private List<NodeStatus> upNodes() {
    return roster.sightings().values().stream()
        .filter(Roster.Sighting::up)
        .map(Roster.Sighting::status)
        .toList();
  }

  private List<String> down(Role role) {
    return plan.withRole(role).stream().map(Member::name).filter(n -> !roster.isUp(n)).toList();
  }

  private String share(int groups) {
    return groups + " of " + plan.groups().size() + " groups";
  }

  /** Such as "a is", or "a, b and 3 more are". */
  public static String are(List<String> names) {
    return listed(names) + (names.size() == 1 ? " is" : " are");
  }

  private static String listed(List<String> names) {
    int more = names.size() - NAMES_SHOWN;
    return more > 0
        ? String.join(", ", names.subList(0, NAMES_SHOWN)) + " and " + more + " more"
        : String.join(", ", names);
  }
}
