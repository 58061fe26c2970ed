package dev.candor.core.membership;

import dev.candor.core.node.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members that gossip has introduced in this round or the last, and that have sent nothing yet.
 * A joining edge dials its neighbors, so their own dials would only double the handshakes.
 */
final class Newcomers {
  private Set<Address> current = new HashSet<>();
  private Set<Address> previous = new HashSet<>();
  private List<Address> contactedNeighbors = List.of();
  private @Nullable Address joiner;
  private int joinerRoundsLeft;

  void add(Address address) {
    current.add(address);
  }

  void remove(Address address) {
    current.remove(address);
    previous.remove(address);
  }

  boolean contains(Address address) {
    return current.contains(address) || previous.contains(address);
  }

  /** Records the edge that has just got this edge's state. */
  void setJoiner(Address address) {
    joiner = address;
    joinerRoundsLeft = 2;
  }

  /** Adds the last joiner, which would miss the gossip until it has reached its neighbors. */
  List<Address> addJoiner(List<Address> neighbors) {
    return joinerRoundsLeft == 0
        ? neighbors
        : Stream.concat(neighbors.stream(), Stream.ofNullable(joiner)).distinct().toList();
  }

  void runRound() {
    joinerRoundsLeft = Math.max(0, joinerRoundsLeft - 1);
    previous = current;
    current = new HashSet<>();
  }

  /**
   * Returns {@code neighbors}, with each newcomer replaced by a neighbor that was returned before.
   */
  List<Address> replaceNewcomers(List<Address> neighbors, Predicate<Address> isMember) {
    contactedNeighbors =
        Stream.concat(neighbors.stream(), contactedNeighbors.stream().filter(isMember))
            .filter(address -> !contains(address))
            .distinct()
            .limit(neighbors.size())
            .toList();
    return contactedNeighbors;
  }
}
