package dev.candor.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RingsTest {
  @Test
  void selectionAfterEachChangeEqualsTheSelectionFromScratch() {
    SplittableRandom random = new SplittableRandom(1);
    Address self = new Address("host-0", 1000);
    Rings rings = new Rings(self);
    Set<Address> members = new HashSet<>(Set.of(self));
    rings.addMember(self);
    Set<Address> everMonitored = new HashSet<>();
    for (int change = 0; change < 2000; change++) {
      Address address =
          new Address(
              "host-" + random.nextInt(3),
              1 + random.nextInt(4 * MemberView.PACKED_HOST_EDGE_COUNT));
      if (members.add(address)) {
        rings.addMember(address);
      } else {
        members.remove(address);
        rings.removeMember(address);
      }
      if (random.nextBoolean()) {
        Rings expected = new Rings(self);
        members.forEach(expected::addMember);
        assertThat(rings.getMonitored()).isEqualTo(expected.getMonitored());
        assertThat(rings.getNeighbors()).isEqualTo(expected.getNeighbors());
        everMonitored.addAll(rings.getMonitored());
      }
    }
    assertThat(everMonitored).hasSizeGreaterThan(2);
  }
}
