package org.nearwatch.gateway.share;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;
import org.nearwatch.core.cluster.Bill;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;

/**
 * Reads the nodes' bills. Only the busiest nodes make anyone wait, so only their time is charged,
 * and a price is in the time of one such node.
 */
final class Billing {
  /** Nodes this near the busiest are averaged, since one node's sample is small. */
  private static final double NEAR_BUSIEST = 0.8;

  /** A node whose word is this old may be in one long step. */
  private static final long SILENT_MILLIS = 1500;

  private static final long GONE_MILLIS = 30_000;

  private record Worker(NodeStatus status, boolean speaks, double busy) {}

  private final ShareLedger ledger;
  private Map<String, Long> lastRead = Map.of();
  private double spare = 1;
  private double busiestMatching;
  private double busiestRole;

  Billing(ShareLedger ledger) {
    this.ledger = ledger;
  }

  void read(Roster roster) {
    List<Worker> workers = new ArrayList<>();
    for (Roster.Sighting each : roster.sightings().values()) {
      if (!each.status().bills().isEmpty() && each.ageMillis() < GONE_MILLIS) {
        boolean speaks = each.ageMillis() < SILENT_MILLIS;
        workers.add(new Worker(each.status(), speaks, speaks ? busy(each.status().bills()) : 1));
      }
    }
    busiestMatching =
        workers.stream()
            .filter(each -> each.status().node().role() != Role.STORE)
            .mapToDouble(Worker::busy)
            .max()
            .orElse(0);
    busiestRole =
        workers.stream()
            .collect(
                Collectors.groupingBy(
                    each -> each.status().node().role(), Collectors.averagingDouble(Worker::busy)))
            .values()
            .stream()
            .reduce(0.0, Math::max);
    workers.removeIf(each -> !each.speaks());
    double most = workers.stream().mapToDouble(Worker::busy).max().orElse(0);
    spare = Math.max(0, 1 - most);
    charge(workers.stream().filter(each -> each.busy() >= NEAR_BUSIEST * most).toList());
    lastRead = new HashMap<>();
    for (Worker each : workers) {
      lastRead.put(each.status().node().name(), each.status().bills().getLast().number());
    }
  }

  /** The part of its time that went into what somebody may be waiting for. */
  private double busy(List<Bill> bills) {
    double millis = 0;
    double busyMillis = 0;
    for (Bill bill : bills) {
      millis += bill.millis();
      busyMillis += awaited(bill).length * millisEach(bill);
    }
    return busyMillis / Math.max(1, millis);
  }

  private long[] awaited(Bill bill) {
    return Arrays.stream(bill.positions()).filter(at -> at > ledger.billedThrough()).toArray();
  }

  private static double millisEach(Bill bill) {
    return bill.busyMicros() / 1e3 / Math.max(1, bill.positions().length);
  }

  private void charge(List<Worker> busiest) {
    LongSummaryStatistics reached = new LongSummaryStatistics();
    for (Worker worker : busiest) {
      for (Bill bill : unread(worker.status())) {
        for (long position : bill.positions()) {
          ledger.charge(position, millisEach(bill) / busiest.size());
        }
      }
      worker.status().bills().stream()
          .flatMapToLong(bill -> Arrays.stream(awaited(bill)))
          .max()
          .ifPresent(position -> reached.accept(position - ledger.billedThrough()));
    }
    ledger.billsReach(ledger.billedThrough() + (long) reached.getAverage());
  }

  private List<Bill> unread(NodeStatus status) {
    long last = lastRead.getOrDefault(status.node().name(), -1L);
    return status.bills().reversed().stream().takeWhile(bill -> bill.number() != last).toList();
  }

  /** The part of its time that the busiest node that speaks has to spare. */
  double spare() {
    return spare;
  }

  /** How busy the busiest router or matcher is. */
  double busiestMatching() {
    return busiestMatching;
  }

  /** How busy the routers, the matchers or the stores are on average, whichever is most. */
  double busiestRole() {
    return busiestRole;
  }
}
