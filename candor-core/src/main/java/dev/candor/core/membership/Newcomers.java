package dev.candor.core.membership;

import dev.candor.core.node.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The members that gossip has introduced in this round or the last, and that have sent nothing yet.
 * A joining edge dials its neighbors, so their own dials would only double the handshakes.
 */
final class Newcomers {
  private Set<Address> current = new HashSet<>();
  private Set<Address> previous = new HashSet<>();
  private List<Address> contactedNeighbors = List.of();

  void add(Address address) {
    current.add(address);
  }

  void remove(Address address) {
    current.remove(address);
    previous.remove(address);
  }

  void runRound() {
    previous = current;
    current = new HashSet<>();
  }

  /**
   * Returns {@code neighbors}, with each newcomer replaced by a neighbor that was returned before.
   */
  List<Address> replaceNewcomers(List<Address> neighbors, Predicate<Address> isMember) {
    contactedNeighbors =
        Stream.concat(neighbors.stream(), contactedNeighbors.stream().filter(isMember))
            .filter(address -> !current.contains(address) && !previous.contains(address))
            .distinct()
            .limit(neighbors.size())
            .toList();
    return contactedNeighbors;
  }
}
