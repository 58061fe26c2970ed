package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockedUdpTest {
  @Test
  void datagramsUseTcpWhenOnlyTcpReachesANode() throws IOException {
    try (TestMesh mesh = new TestMesh();
        ServerSocket proxy =
            new ServerSocket(0, 8, InetAddress.ofLiteral(mesh.originAddress.host()))) {
      Address boundAddress = TestMesh.findFreeAddress();
      TestNode firewalled = startFirewalled(mesh, boundAddress, proxy);
      TestNode sender = mesh.startEdge(null);
      Thread.startVirtualThread(() -> forwardConnections(proxy, boundAddress));
      sender.establishSession(firewalled);

      sender.resendUntilReceived(firewalled, Lane.DATAGRAM, 1);
      TestNode.waitUntil(
          () -> {
            sender.sendMessages(firewalled.self.address(), new TestMessage(Lane.DATAGRAM, 2, 0));
            return sender.getErrorCount("dropped_datagram") > 0;
          });
      sender.sendOnceAndWait(firewalled, Lane.DATAGRAM, 4);

      // The new run's session must not lose datagrams until it has found UDP blocked too.
      firewalled.transport.close();
      TestNode restarted = startFirewalled(mesh, boundAddress, proxy);
      restarted.establishSession(sender);
      sender.sendOnceAndWait(restarted, Lane.DATAGRAM, 3);
    }
  }

  /** Nothing that the peers send arrives, on UDP or TCP. */
  @Test
  void silentPeersCauseFewDialsAndNoFallback() throws IOException {
    try (TestMesh mesh = new TestMesh()) {
      TestNode sender = mesh.startEdge(null);
      List<TestNode> peers = new ArrayList<>();
      for (int count = 0; count < 20; count++) {
        TestNode peer = mesh.startEdge(null);
        peers.add(peer);
        peer.addMember(sender);
        sender.addMember(peer);
        peer.setRule(sender, new LinkRule(true, Duration.ZERO, 0, 0));
      }

      TestNode.waitUntil(
          () -> {
            for (TestNode peer : peers) {
              sender.sendMessages(peer.self.address(), new TestMessage(Lane.DATAGRAM, 1, 0));
            }
            return sender.getMetric("candor_mesh_connections") >= 2;
          });

      assertThat(sender.getMetric("candor_mesh_connections")).isLessThan(10);
      assertThat(sender.getErrorCount("dropped_datagram")).isZero();
    }
  }

  private static TestNode startFirewalled(TestMesh mesh, Address boundAddress, ServerSocket proxy)
      throws IOException {
    Peer peer = mesh.createPeer(Role.EDGE, new Address(boundAddress.host(), proxy.getLocalPort()));
    MeshSettings direct = mesh.createSettings(peer, null, TestMesh.PLACEMENT_HASH);
    return mesh.startNode(
        new MeshSettings(
            peer,
            direct.clusterId(),
            TestMesh.toSocketAddress(boundAddress),
            direct.topology(),
            direct.placementHash(),
            null,
            direct.shaper()));
  }

  private static void forwardConnections(ServerSocket proxy, Address target) {
    try {
      while (true) {
        Socket client = proxy.accept();
        Socket server = new Socket(InetAddress.ofLiteral(target.host()), target.port());
        Thread.startVirtualThread(() -> copyBytes(client, server));
        Thread.startVirtualThread(() -> copyBytes(server, client));
      }
    } catch (IOException expected) {
      // The test has closed the proxy.
    }
  }

  private static void copyBytes(Socket source, Socket destination) {
    try (source;
        destination) {
      source.getInputStream().transferTo(destination.getOutputStream());
    } catch (IOException expected) {
      // The opposite direction has closed the sockets.
    }
  }
}
