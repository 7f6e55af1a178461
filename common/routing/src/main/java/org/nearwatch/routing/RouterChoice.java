package org.nearwatch.routing;

import java.util.Comparator;
import java.util.List;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;

/**
 * Gives a matcher's {@link Pool} its routers: those of its own {@linkplain RouterSets set}, and at
 * times some <em>standbys</em> behind them. Those are the next set while its own is lost, or its
 * former routers until its new ones have the summaries.
 */
final class RouterChoice {
  /** For so long, the routers that are preferred may all be silent or gone. */
  private static final long SILENCE_MILLIS = 1000;

  /**
   * The same if they run. They may be taking in summaries, which standbys would have to as well.
   */
  private static final long DEAF_MILLIS = 15_000;

  /** Standbys are let go once they have been given nothing for this long. */
  private static final long STANDBY_MILLIS = 5000;

  private final Pool pool;
  private final String self;
  private final ClusterSpec cluster;
  private Plan plan = Plan.EMPTY;
  private RouterSets sets;
  private List<Integer> order;

  /** Its set, and those of that which are not draining. */
  private List<Address> own = List.of();

  private List<Address> staying = List.of();
  private List<Address> standbys = List.of();
  private long stayingSilentMillis;

  /** Since a router that it uses was last heard, or it last turned to another set. */
  private long allSilentMillis;

  private int turnsAway;

  RouterChoice(Pool pool, ClusterSpec cluster, String self) {
    this.pool = pool;
    this.cluster = cluster;
    this.self = self;
    sets = divide();
    order = sets.orderFor(self);
    adopt();
  }

  void follow(Plan latest) {
    boolean sameMembers = latest.members().equals(plan.members());
    plan = latest;
    if (!sameMembers) {
      sets = divide();
      order = sets.orderFor(self);
    }
    adopt();
  }

  private RouterSets divide() {
    int setting = cluster.settings().getInt(Setting.ROUTER_SETS);
    return new RouterSets(setting, nodes(Role.ROUTER), nodes(Role.MATCHER));
  }

  /** With those that are draining, so that a restart in turn changes no set. */
  private List<NodeSpec> nodes(Role role) {
    List<Member> members = plan.withRole(role);
    return members.isEmpty() ? cluster.withRole(role) : members.stream().map(Member::node).toList();
  }

  private void adopt() {
    List<Address> former = own;
    own = addresses(sets.routers(order.getFirst()));
    List<Address> draining =
        addresses(
            plan.withRole(Role.ROUTER).stream()
                .filter(Member::draining)
                .map(Member::node)
                .toList());
    staying = without(own, draining);
    if (!own.equals(former) && without(former, own).size() > without(standbys, own).size()) {
      standbys = former;
      pool.standbyIdleMillis = 0;
    }
    List<Address> all = addresses(nodes(Role.ROUTER));
    standbys = without(standbys, own).stream().filter(all::contains).toList();
    choose();
  }

  /** Those that are draining are used only while no other of the set is heard. */
  private void choose() {
    pool.use(staying.isEmpty() || stayingSilentMillis >= SILENCE_MILLIS ? own : staying, standbys);
  }

  void review(long millis) {
    boolean wasSilent = stayingSilentMillis >= SILENCE_MILLIS;
    List<Address> before = standbys;
    stayingSilentMillis = pool.isServedBy(staying) ? 0 : stayingSilentMillis + millis;
    allSilentMillis = pool.isServed() ? 0 : allSilentMillis + millis;
    pool.standbyIdleMillis = pool.isServedBy(own) ? pool.standbyIdleMillis + millis : 0;
    if (sets.count() > 1
        && allSilentMillis >= (pool.hasSignOfLife() ? DEAF_MILLIS : SILENCE_MILLIS)) {
      allSilentMillis = 0;
      standbys = addresses(sets.routers(order.get(1 + turnsAway++ % (sets.count() - 1))));
    } else if (pool.standbyIdleMillis >= STANDBY_MILLIS) {
      standbys = List.of();
      turnsAway = 0;
    }
    if (!standbys.equals(before) || wasSilent != (stayingSilentMillis >= SILENCE_MILLIS)) {
      choose();
    }
  }

  int sets() {
    return sets.count();
  }

  /**
   * A group has a source in each set that has a copy of it. This says whether the one in this
   * matcher's set is to do what only one of them should.
   */
  boolean leads(int group) {
    Group planned = plan.groups().get(group);
    if (sets.count() == 1 || planned == null || planned.holders().isEmpty()) {
      return true;
    }
    // A later holder may still be fetching its copy.
    List<Group.Holder> oldest =
        planned.holders().stream()
            .sorted(Comparator.comparingLong(Group.Holder::since))
            .limit(2)
            .toList();
    String leader = oldest.get(Math.floorMod(group, oldest.size())).matcher();
    return sets.setOf(leader) == order.getFirst();
  }

  private static List<Address> addresses(List<NodeSpec> routers) {
    return routers.stream().map(NodeSpec::address).toList();
  }

  private static List<Address> without(List<Address> some, List<Address> others) {
    return some.stream().filter(each -> !others.contains(each)).toList();
  }
}
