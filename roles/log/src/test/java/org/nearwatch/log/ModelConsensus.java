package org.nearwatch.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.testkit.SimWorld;

/**
 * A model of a correct consensus, for simulated log nodes. There is one log, outside all nodes, and
 * it never loses a committed entry. What is modelled is all that a node can observe: delay, lost
 * proposals, elections after a crash, pause or cut, a deposed leader that does not know it yet, no
 * progress without a majority, and a log that is dropped before a node has applied it.
 */
public final class ModelConsensus {
  private static final long POLL_MILLIS = 3;
  private static final long SILENCE_MILLIS = 40;
  private static final long ELECTION_MILLIS = 250;
  private static final long BEHIND_ENTRIES = 100;

  /** More than an entry with no writes takes. */
  private static final int EMPTY_ENTRY_BYTES = 48;

  private record Committed(LogPoint point, byte[] entry) {}

  private record Proposal(byte[] entry, double dueMillis) {}

  private final SimWorld world;
  private final int size;
  private final Map<Address, Member> members = new LinkedHashMap<>();
  private final List<Committed> log = new ArrayList<>();
  private final List<Proposal> uncommitted = new ArrayList<>();
  private final Set<Address> slow = new HashSet<>();
  private final Set<Address> deceived = new HashSet<>();
  private final Set<Address> heldBack = new HashSet<>();
  private final Set<Address> rejoining = new HashSet<>();
  private BiConsumer<LogPoint, byte[]> witness = (_, _) -> {};
  private double bytesAMilli = Double.POSITIVE_INFINITY;
  private double busyUntilMillis;
  private long commitMillis;
  private long firstIndex;
  private long term;
  private Member leader;
  private long ledAtMillis = -ELECTION_MILLIS;

  /** A log that is kept by {@code size} nodes. */
  public ModelConsensus(SimWorld world, int size) {
    this.world = world;
    this.size = size;
  }

  /** The consensus for a new run of the node at an address. */
  public Consensus.Factory factory(Env env, Address address) {
    return replica -> {
      Member member = new Member(env, address, replica);
      members.put(address, member);
      return member;
    };
  }

  /** Shows each entry at the moment of its commit, before any node applies it. */
  void witness(BiConsumer<LogPoint, byte[]> listener) {
    witness = listener;
  }

  /** Commits an entry as an operator's forced recovery does. */
  public void leap() {
    commit(Entry.leap(world.nowMillis(), Rules.proposed(Settings.DEFAULTS), 0));
  }

  /** The same, by the clock of the running node at this address, and what that has heard. */
  public void leapAt(Address survivor) {
    commit(members.get(survivor).replica.leapEntry());
    members.values().forEach(member -> member.joinIndex = nextIndex() - 1);
  }

  /** Forgets committed entries, as the loss of two disks does. No node may be running. */
  public void loseFrom(long index) {
    log.subList((int) (index - firstIndex), log.size()).clear();
    uncommitted.clear();
  }

  /** The committed entries as of some moment. */
  public static final class Image {
    private final long firstIndex;
    private final List<Committed> entries;

    private Image(long firstIndex, List<Committed> entries) {
      this.firstIndex = firstIndex;
      this.entries = List.copyOf(entries);
    }

    Image with(LogPoint point, byte[] entry) {
      List<Committed> longer = new ArrayList<>(entries);
      longer.add(new Committed(point, entry));
      return new Image(firstIndex, longer);
    }

    NavigableMap<LogPoint, byte[]> entries() {
      NavigableMap<LogPoint, byte[]> all = new TreeMap<>();
      entries.forEach(each -> all.put(each.point(), each.entry()));
      return all;
    }

    /** Of a log whose nodes have been restored from a backup. */
    public static Image restored() {
      return new Image(Restoration.POINT.index() + 1, List.of());
    }
  }

  public Image image() {
    return new Image(firstIndex, log);
  }

  /** Goes on from an image, in later terms than all so far. No node may be running. */
  public void goBackTo(Image image) {
    firstIndex = image.firstIndex;
    log.clear();
    log.addAll(image.entries);
    uncommitted.clear();
    term = Math.max(term, Restoration.POINT.term()) + 1;
  }

  /** Has a node told that its disk is slow, or no longer so. It is not held back. */
  public void setSlow(Address address, boolean isSlow) {
    var _ = isSlow ? slow.add(address) : slow.remove(address);
  }

  /** Commits no more than so many bytes a second, and each entry so long after its turn. */
  public void limit(double bytesASecond, long bareCommitMillis) {
    bytesAMilli = bytesASecond / 1000;
    commitMillis = bareCommitMillis;
  }

  /** Plants a fork: a node is not given the next entry that has writes. */
  public void hideNextWrites(Address address) {
    deceived.add(address);
  }

  /** Gives a node no more entries, nor tells it to copy, as if it were slow to catch up. */
  void holdBack(Address address) {
    heldBack.add(address);
  }

  void letGo(Address address) {
    heldBack.remove(address);
  }

  /** Has a node give up its state when it next starts, as after a forced recovery. */
  void rejoin(Address address) {
    rejoining.add(address);
  }

  public long nextIndex() {
    return firstIndex + log.size();
  }

  void commit(byte[] entry) {
    LogPoint point = new LogPoint(term, nextIndex());
    log.add(new Committed(point, entry));
    witness.accept(point, entry);
  }

  private final class Member implements Consensus {
    private final Address address;
    private final Replica replica;
    private long joinIndex = nextIndex();
    private long polledAtMillis = world.nowMillis();
    private long heardAtMillis;
    private long believedTerm;
    private long applied = -1;
    private long released = -1;
    private boolean reaching;

    Member(Env env, Address address, Replica replica) {
      this.address = address;
      this.replica = replica;
      Runnable begin = () -> reach(firstIndex - 1);
      reaching = rejoining.remove(address);
      env.loop().execute(reaching ? () -> replica.reset(begin) : begin);
      env.loop().every(POLL_MILLIS, this::poll);
    }

    private void reach(long index) {
      reaching = true;
      replica.reach(
          index,
          point -> {
            reaching = false;
            applied = Math.max(applied, point.index());
          });
    }

    private boolean isAwake() {
      return members.get(address) == this && world.nowMillis() - polledAtMillis < SILENCE_MILLIS;
    }

    private boolean reaches(Member other) {
      return other.isAwake()
          && !world.network().isCut(address, other.address)
          && !world.network().isCut(other.address, address);
    }

    private boolean hasMajority() {
      return 2 * members.values().stream().filter(this::reaches).count() > size;
    }

    private void poll() {
      long now = world.nowMillis();
      polledAtMillis = now;
      if (leader != this && (now - ledAtMillis >= ELECTION_MILLIS || isHeir()) && mayStand()) {
        // The old leader's last proposals may have reached a follower, or not.
        uncommitted
            .subList(0, world.random().nextInt(uncommitted.size() + 1))
            .forEach(proposal -> commit(proposal.entry()));
        uncommitted.clear();
        leader = this;
        believe(++term);
      }
      if (leader == this && hasMajority()) {
        ledAtMillis = now;
        heardAtMillis = now;
        commitWhatIsDue(now);
      } else if (believedTerm > 0 && now - heardAtMillis >= 2 * ELECTION_MILLIS) {
        leader = leader == this ? null : leader;
        believe(0);
      }
      if (leader != null && reaches(leader) && !heldBack.contains(address)) {
        follow();
      }
    }

    private void commitWhatIsDue(long now) {
      while (!uncommitted.isEmpty() && uncommitted.getFirst().dueMillis() <= now) {
        commit(uncommitted.removeFirst().entry());
      }
    }

    /** A leader that is short of room hands over to a node that has some, and keeps up. */
    private boolean isHeir() {
      return leader != null
          && reaches(leader)
          && leader.replica.isShortOfRoom()
          && !replica.isShortOfRoom()
          && applied >= leader.applied;
    }

    private boolean mayStand() {
      return hasMajority() && world.random().nextInt(4) == 0;
    }

    private void follow() {
      if (leader != this && believedTerm > 0) {
        believe(0);
      }
      if (replica.hasGoneBack()) {
        applied = -1;
        reach(firstIndex - 1);
      }
      if (!reaching && applied + 1 < firstIndex) {
        reach(firstIndex - 1);
      }
      while (!reaching && applied + 1 < nextIndex()) {
        Committed next = log.get((int) (applied + 1 - firstIndex));
        boolean hidden = next.entry().length > EMPTY_ENTRY_BYTES && deceived.remove(address);
        if (!hidden && !replica.apply(next.point(), next.entry())) {
          return;
        }
        applied++;
      }
    }

    private void believe(long leading) {
      believedTerm = leading;
      replica.leadershipChanged();
    }

    @Override
    public long leadingTerm() {
      return believedTerm;
    }

    @Override
    public void propose(byte[] entry) {
      if (leader == this) {
        busyUntilMillis =
            Math.max(busyUntilMillis, (double) world.nowMillis()) + entry.length / bytesAMilli;
        uncommitted.add(new Proposal(entry, busyUntilMillis + commitMillis));
      }
    }

    /** The log is dropped once a majority can do without it, so one lost disk loses nothing. */
    @Override
    public void release(LogPoint point) {
      released = Math.max(released, point.index());
      long majority =
          members.values().stream()
              .map(member -> member.released)
              .sorted(Comparator.reverseOrder())
              .skip(size / 2)
              .findFirst()
              .orElse(-1L);
      if (majority >= firstIndex) {
        log.subList(0, (int) (majority + 1 - firstIndex)).clear();
        firstIndex = majority + 1;
      }
    }

    /** The model tells every member of each commit by itself. */
    @Override
    public void noteCommitted(LogPoint point) {}

    @Override
    public boolean hasJoined() {
      return applied >= joinIndex;
    }

    @Override
    public boolean isAlone() {
      return size == 1;
    }

    @Override
    public boolean hasMember(String node) {
      return true;
    }

    @Override
    public boolean isBehind() {
      return members.values().stream()
          .anyMatch(other -> reaches(other) && other.applied > applied + BEHIND_ENTRIES);
    }

    @Override
    public boolean isSlow() {
      return slow.contains(address);
    }

    @Override
    public void report(NodeStatus.Builder status) {}
  }
}
