package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.wire.Lane;
import dev.candor.server.access.AccessControl;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.http.ProblemException;
import dev.candor.server.security.TestAuthority;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Senders that a node can or cannot tell from its own peers and clients (docs/security.md). */
class ThreatModelTest {
  private final TestMesh mesh = new TestMesh();
  private final List<SocketChannel> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (SocketChannel socket : sockets) {
      socket.close();
    }
    mesh.close();
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "needs a second loopback address")
  void silentConnectionsDisplaceOnlyThoseOfTheirOwnAddress() throws IOException {
    TestNode origin = mesh.startOrigin(null);
    SocketChannel slowPeer = connectSilently(TestAuthority.HOST);
    exceedLimit(origin, "127.0.0.2");
    assertThat(isOpen(slowPeer)).isTrue();
    mesh.startEdge(null).sendOnceAndWait(origin, Lane.FILL, 1);
  }

  @Test
  void proxyWithoutForwardingFieldsGetsNoAccessOnLoopback() {
    // These are the fields of nginx's default proxy_pass.
    var headers = new DefaultHttpHeaders().set("Host", "127.0.0.1:7401").set("Connection", "close");
    try (AccessControl access = AccessControl.create(ConfigLoader.parse("role: origin"))) {
      assertThatThrownBy(() -> access.checkWrite(headers)).isInstanceOf(ProblemException.class);
      assertThatThrownBy(() -> access.checkAdmin(headers)).isInstanceOf(ProblemException.class);
      assertThatThrownBy(() -> access.checkRead("/unrouted", headers))
          .isInstanceOf(ProblemException.class);
    }
  }

  /** Opens silent connections until {@code origin} has closed two of them for its limit. */
  private void exceedLimit(TestNode origin, String sourceHost) throws IOException {
    for (int count = 0; count <= 2_048; count++) {
      connectSilently(sourceHost);
    }
    TestNode.waitUntil(() -> origin.getErrorCount("limit_exceeded") >= 2);
  }

  private SocketChannel connectSilently(String sourceHost) throws IOException {
    SocketChannel socket = SocketChannel.open();
    sockets.add(socket);
    socket.bind(new InetSocketAddress(InetAddress.ofLiteral(sourceHost), 0));
    socket.connect(TestMesh.toSocketAddress(mesh.originAddress));
    return socket;
  }

  private static boolean isOpen(SocketChannel socket) throws IOException {
    socket.configureBlocking(false);
    return socket.read(ByteBuffer.allocate(1)) == 0;
  }
}
