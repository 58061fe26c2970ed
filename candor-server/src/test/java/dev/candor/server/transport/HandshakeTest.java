package dev.candor.server.transport;

import static dev.candor.server.transport.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.wire.Lane;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  @AutoClose private final TestMesh mesh = new TestMesh();

  @Test
  void fourHandshakesRunAtOnceAndTheParentIsNext() {
    HandshakeQueue<Integer> queue = new HandshakeQueue<>();
    List<Integer> started = new ArrayList<>();
    IntStream.range(0, 20).forEach(dial -> queue.addDial(dial, () -> started.add(dial)));
    assertThat(started).containsExactly(0, 1, 2, 3);

    queue.prioritizeDial(19);
    queue.removeDial(4);
    queue.removeDial(0);
    assertThat(started).containsExactly(0, 1, 2, 3, 19);

    queue.onSweep();
    assertThat(started).containsExactly(0, 1, 2, 3, 19, 5, 6, 7, 8);
  }

  @Test
  void oneConnectionBetweenEdgesServesTheLiveLaneAndCreatesTheSession() throws IOException {
    TestNode child = mesh.startEdge(null);
    TestNode parent = mesh.startEdge(null);

    child.sendMessages(
        parent.self.address(),
        new TestMessage(Lane.DATAGRAM, 1, 0),
        new TestMessage(Lane.LIVE, 2, 0));
    waitUntil(() -> parent.receivedIndexes.size() == 2);
    parent.resendUntilReceived(child, Lane.DATAGRAM, 3);

    assertThat(parent.receivedIndexes).containsExactly(1L, 2L);
    waitUntil(() -> parent.getMetric("candor_mesh_sessions") == 1);
    assertThat(parent.getMetric("candor_mesh_connections")).isOne();
    assertThat(child.getErrorCount("unknown_session") + parent.getErrorCount("unknown_session"))
        .isZero();
  }

  @Test
  void peerThatResetsPacketsButAcceptsNoConnectionIsBusy() throws IOException {
    TestNode edge = mesh.startEdge(null);
    Address address = TestMesh.findFreeAddress();
    InetAddress host = InetAddress.ofLiteral(address.host());
    try (var _ = new ServerSocket(address.port(), 8, host);
        var socket = new DatagramSocket(address.port(), host)) {
      socket.setSoTimeout(30_000);
      edge.sendMessages(address, new TestMessage(Lane.DATAGRAM, 1, 0));
      DatagramPacket ping = new DatagramPacket(new byte[8], 8);
      socket.receive(ping);
      assertThat(isBusy(edge, address)).isFalse();

      ping.setData(ByteBuffer.allocate(8).putInt(0).put(ping.getData(), 0, 4).array());
      socket.send(ping);

      waitUntil(() -> isBusy(edge, address));
    }
  }

  private static boolean isBusy(TestNode edge, Address address) {
    return edge.transport.submit(_ -> edge.transport.isBusy(address)).join();
  }
}
