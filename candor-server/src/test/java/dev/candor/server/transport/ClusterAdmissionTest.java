package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterAdmissionTest {
  private static final List<Address> ORIGINS =
      List.of(new Address("a", 1), new Address("b", 1), new Address("c", 1));

  private final ClusterAdmission edge =
      new ClusterAdmission(
          new MeshSettings(
              new Peer("edge", Role.EDGE, "r", new Address("edge", 1), 1),
              new InetSocketAddress(0),
              new Topology(List.of(ORIGINS), List.of(), _ -> 0),
              0,
              null,
              null));

  @Test
  void edgeReturnsToItsFormerClusterWithAMajorityOfTheOrigins() throws RefusedPeerException {
    admitOrigin(0, 7, ClusterClaim.Status.NORMAL);
    admitOrigin(0, 9, ClusterClaim.Status.CREATED);
    admitOrigin(0, 8, ClusterClaim.Status.CREATED);

    assertThatThrownBy(() -> admitOrigin(1, 7, ClusterClaim.Status.IN_CONFLICT))
        .isInstanceOf(RefusedPeerException.class);
    assertThat(edge.getClusterId()).isEqualTo(8);
    admitOrigin(2, 7, ClusterClaim.Status.IN_CONFLICT);
    assertThat(edge.getClusterId()).isEqualTo(7);
  }

  private void admitOrigin(int index, long clusterId, ClusterClaim.Status status)
      throws RefusedPeerException {
    Peer origin = new Peer("origin", Role.ORIGIN, "r", ORIGINS.get(index), 1);
    edge.admitPeer(
        new Hello(
            origin, 1, 0, new ClusterClaim(clusterId, status, 0, 0, List.of()), Lane.LIVE, null));
  }
}
