package org.nearwatch.runtime;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.io.Address;

/**
 * The addresses that this node keeps calling, and whether anything answers there. A node counts as
 * up by the calls that it makes, so only its callers can tell that it takes none. Confined to the
 * loop.
 */
final class Calls {
  /** An idle link hears something in every second pulse, and one of those may be late. */
  private static final int PATIENCE_PULSES = 3;

  private final Map<Address, Callee> callees = new LinkedHashMap<>();

  void add(Address address, TcpLink link) {
    callees.computeIfAbsent(address, _ -> new Callee()).links.add(link);
  }

  /** Forgets an address that was not called since the last pulse. */
  void pulse() {
    callees.values().removeIf(callee -> callee.links.isEmpty());
    for (Callee callee : callees.values()) {
      callee.silentPulses = callee.silence() + 1;
      callee.links.removeIf(TcpLink::isClosed);
    }
  }

  List<Address> unanswered() {
    return callees.entrySet().stream()
        .filter(each -> each.getValue().silence() > PATIENCE_PULSES)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static final class Callee {
    final List<TcpLink> links = new ArrayList<>();
    int silentPulses;

    int silence() {
      return links.stream()
          .filter(TcpLink::wasAccepted)
          .mapToInt(TcpLink::silentPulses)
          .reduce(silentPulses, Math::min);
    }
  }
}
