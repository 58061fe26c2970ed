package dev.candor.server.transport;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.server.config.ClusterId;
import dev.candor.server.security.Credentials;
import dev.candor.server.security.TestAuthority;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Nodes on loopback that share one event loop, in a cluster of one shard. */
final class TestMesh implements AutoCloseable {
  static final ClusterId CLUSTER_ID = new ClusterId("test");
  static final long PLACEMENT_HASH = 7;

  final Address originAddress = findFreeAddress();

  final EventLoopGroup loops = EventLoops.createGroup("test-mesh", 1);
  private final EventLoopGroup controlLoops = EventLoops.createGroup("test-control", 2);
  private final List<TestNode> nodes = new ArrayList<>();
  private int peerCount;

  Peer createPeer(Role role, Address address) {
    peerCount++;
    return new Peer("node-" + peerCount, role, "region", address, peerCount);
  }

  MeshSettings createSettings(Peer self, Credentials credentials, long placementHash) {
    return new MeshSettings(
        self,
        CLUSTER_ID,
        toSocketAddress(self.address()),
        new Topology(List.of(List.of(originAddress)), List.of(), _ -> 0),
        placementHash,
        credentials,
        new LinkShaper());
  }

  ClusterClaim createClaim(Peer peer) {
    return ClusterClaim.create(
        CLUSTER_ID, createSettings(peer, null, PLACEMENT_HASH).topology(), peer.address());
  }

  TestNode startNode(MeshSettings settings) throws IOException {
    return startNode(settings, false);
  }

  TestNode startNode(MeshSettings settings, boolean isSplit) throws IOException {
    return startNode(settings, isSplit, _ -> {});
  }

  TestNode startNode(MeshSettings settings, boolean isSplit, Consumer<MeshTransport> beforeStart)
      throws IOException {
    nodes.add(
        new TestNode(settings, loops.next(), isSplit ? controlLoops.next() : null, beforeStart));
    return nodes.getLast();
  }

  TestNode startEdge(Credentials credentials) throws IOException {
    return startNode(
        createSettings(createPeer(Role.EDGE, findFreeAddress()), credentials, PLACEMENT_HASH));
  }

  TestNode startOrigin(Credentials credentials) throws IOException {
    return startNode(
        createSettings(createPeer(Role.ORIGIN, originAddress), credentials, PLACEMENT_HASH));
  }

  @Override
  public void close() {
    nodes.forEach(node -> node.transport.close());
    EventLoops.shutDown(loops);
    EventLoops.shutDown(controlLoops);
  }

  static InetSocketAddress toSocketAddress(Address address) {
    return new InetSocketAddress(InetAddress.ofLiteral(address.host()), address.port());
  }

  static Address findFreeAddress() {
    return new Address(TestAuthority.HOST, TestPorts.reservePort());
  }
}
