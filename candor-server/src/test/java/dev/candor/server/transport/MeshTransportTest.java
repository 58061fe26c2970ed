package dev.candor.server.transport;

import static dev.candor.server.transport.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.MessageCodec;
import dev.candor.core.node.Address;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.security.Credentials;
import dev.candor.server.security.TestAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MeshTransportTest {
  private static final LinkRule CUT = new LinkRule(true, Duration.ZERO, 0, 0);

  @TempDir Path directory;
  private final TestMesh mesh = new TestMesh();
  private TestAuthority authority;
  private Credentials originCredentials;
  private TestNode origin;
  private TestNode edge;

  @AfterEach
  void stopNodes() {
    mesh.close();
    authority.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyLaneCarriesBothDirectionsOnOneConnection(boolean isSecured) throws IOException {
    startNodes(isSecured);
    long index = 0;
    for (Lane lane : Lane.values()) {
      edge.sendOnceAndWait(origin, lane, ++index);
      origin.sendOnceAndWait(edge, lane, ++index);
    }

    assertThat(origin.senders).containsExactly(edge.self);
    assertThat(edge.senders).containsExactly(origin.self);
    waitUntil(() -> origin.getMetric("candor_mesh_connections") == 3);
    assertThat(edge.getErrorCount("broken_connection") + origin.getErrorCount("broken_connection"))
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchSharesPacketsAndCountsTheirHeaders(boolean isSecured) throws IOException {
    startNodes(isSecured);
    edge.establishSession(origin);
    double initialBytes = edge.getMetric("candor_mesh_bytes", "sent", "fill");

    edge.sendMessages(
        mesh.originAddress,
        createDatagram(1, 600),
        createDatagram(2, 600),
        createDatagram(3, Lane.MAX_DATAGRAM_BYTES));
    waitUntil(() -> origin.receivedIndexes.size() == 3);

    double expectedBytes =
        initialBytes + 1_200 + Lane.MAX_DATAGRAM_BYTES + 3 * 2 + 2 * (28 + (isSecured ? 24 : 8));
    assertThat(edge.getMetric("candor_mesh_bytes", "sent", "fill")).isEqualTo(expectedBytes);
    assertThat(origin.getMetric("candor_mesh_bytes", "received", "fill")).isEqualTo(expectedBytes);
    assertThat(
            edge.getMetric("candor_mesh_packets", "sent", "host", "udp", "transport_test_message"))
        .isEqualTo(2);
    assertThat(origin.getMetric("candor_mesh_packets", "received", "host", "udp", "fill_query"))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeMessageArrivesAndOversizedOneIsDropped(boolean isSecured) throws IOException {
    startNodes(isSecured);

    edge.sendMessages(
        mesh.originAddress,
        createDatagram(1, Lane.MAX_MESSAGE_BYTES + 1),
        createDatagram(2, Lane.MAX_MESSAGE_BYTES));
    waitUntil(() -> !origin.receivedIndexes.isEmpty());

    assertThat(origin.receivedIndexes).containsExactly(2L);
    assertThat(edge.getErrorCount("limit_exceeded")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedPeerResetsItsOldSession(boolean isSecured) throws IOException {
    startNodes(isSecured);
    edge.establishSession(origin);
    edge.sendOnceAndWait(origin, Lane.FILL, 1);
    origin.transport.close();
    TestNode restarted = mesh.startOrigin(originCredentials);

    edge.resendUntilReceived(restarted, Lane.DATAGRAM, 2);
    edge.sendOnceAndWait(restarted, Lane.FILL, 3);
    restarted.sendOnceAndWait(edge, Lane.DATAGRAM, 4);

    assertThat(restarted.getErrorCount("unknown_session")).isPositive();
    assertThat(edge.senders).containsExactly(restarted.self);
  }

  @Test
  void stoppedNodeIsRefusingUntilItRestarts() throws IOException {
    startNodes(false);
    BooleanSupplier isRefusing =
        () -> {
          edge.sendMessages(mesh.originAddress, new TestMessage(Lane.FILL, 1, 0));
          return edge.transport.submit(_ -> edge.transport.isRefusing(mesh.originAddress)).join();
        };
    assertThat(isRefusing.getAsBoolean()).isFalse();
    origin.transport.close();
    waitUntil(isRefusing);
    var restarted = mesh.startOrigin(originCredentials);
    edge.resendUntilReceived(restarted, Lane.FILL, 2);
    // A dialer sends before it has the acceptor's hello, but a reply follows that hello.
    restarted.resendUntilReceived(edge, Lane.FILL, 3);
    assertThat(isRefusing.getAsBoolean()).isFalse();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void listenerThatNeverReadsIsAcknowledgingUntilItCloses() throws IOException {
    startNodes(false);
    BooleanSupplier isAcknowledging;
    try (ServerSocket listener =
        new ServerSocket(0, 8, InetAddress.ofLiteral(TestAuthority.HOST))) {
      Address address = new Address(TestAuthority.HOST, listener.getLocalPort());
      isAcknowledging =
          () -> edge.transport.submit(_ -> edge.transport.isAcknowledging(address)).join();
      assertThat(isAcknowledging.getAsBoolean()).isFalse();
      edge.sendMessages(address, new TestMessage(Lane.FILL, 1, 0));
      waitUntil(isAcknowledging);
    }
    waitUntil(() -> !isAcknowledging.getAsBoolean());
  }

  @Test
  void edgeIsReachableUnderAHostName() throws IOException {
    startNodes(false);

    origin.sendMessages(
        new Address("localhost", edge.self.address().port()), new TestMessage(Lane.BULK, 1, 0));
    waitUntil(() -> !edge.receivedIndexes.isEmpty());

    assertThat(edge.senders).containsExactly(origin.self);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shapedStreamKeepsOrderAcrossACut(boolean isSecured) throws IOException {
    startNodes(isSecured);
    edge.sendOnceAndWait(origin, Lane.LIVE, 0);
    for (int index = 1; index < 300; index++) {
      edge.setRule(
          origin,
          index < 100
              ? new LinkRule(false, Duration.ofMillis(20), 50_000_000, 0.2)
              : index < 200 ? CUT : LinkRule.NONE);
      edge.sendMessages(mesh.originAddress, new TestMessage(Lane.LIVE, index, 3_000));
    }
    waitUntil(() -> origin.receivedIndexes.size() == 300);

    assertThat(origin.receivedIndexes)
        .containsExactlyElementsOf(LongStream.range(0, 300).boxed().toList());
  }

  @Test
  void slowLaneExertsBackPressureAndBlocksNoOtherLane() throws IOException {
    startNodes(false);
    edge.sendOnceAndWait(origin, Lane.BULK, 1);
    edge.setRule(origin, new LinkRule(false, Duration.ZERO, 1_000_000, 0));

    edge.sendMessages(mesh.originAddress, new TestMessage(Lane.BULK, 2, 10 << 20));
    edge.sendOnceAndWait(origin, Lane.LIVE, 3);

    assertThat(edge.sendMessages(mesh.originAddress, new TestMessage(Lane.BULK, 4, 0))).isFalse();
    assertThat(origin.receivedIndexes).containsExactly(1L, 3L);
  }

  @Test
  void fullSendBufferClosesTheConnection() throws IOException {
    startNodes(false);
    edge.sendOnceAndWait(origin, Lane.BULK, 1);
    edge.setRule(origin, CUT);
    TestMessage large = new TestMessage(Lane.BULK, 2, 12 << 20);

    edge.sendMessages(mesh.originAddress, large, large, large, large);
    edge.setRule(origin, LinkRule.NONE);
    edge.sendOnceAndWait(origin, Lane.BULK, 3);

    assertThat(edge.getErrorCount("limit_exceeded")).isOne();
    assertThat(origin.receivedIndexes).containsExactly(1L, 3L);
  }

  @Test
  void silentPartitionEndsConnectionsButNotSessions() throws IOException {
    startNodes(true);
    edge.establishSession(origin);
    edge.sendOnceAndWait(origin, Lane.FILL, 1);
    origin.sendOnceAndWait(edge, Lane.FILL, 1);
    edge.setRule(origin, CUT);
    origin.setRule(edge, CUT);
    waitUntil(
        () -> {
          edge.sendMessages(
              mesh.originAddress, new TestMessage(Lane.FILL, 1, 0), createDatagram(2, 200));
          return edge.getErrorCount("broken_connection") > 0;
        });
    // Ensures that the last batch has been flushed under the cut.
    edge.sendOnceAndWait(edge, Lane.LIVE, 0);

    edge.setRule(origin, LinkRule.NONE);
    edge.sendOnceAndWait(origin, Lane.DATAGRAM, 3);
    origin.setRule(edge, LinkRule.NONE);
    edge.sendOnceAndWait(origin, Lane.FILL, 4);

    assertThat(origin.receivedIndexes).containsOnly(1L, 3L, 4L);
  }

  @Test
  void backlogOfTasksDelaysNeitherSendingNorReceiving() throws IOException {
    startNodes(false);
    edge.establishSession(origin);
    AtomicLong earlierTaskCount = new AtomicLong();
    Runnable slowTask =
        () -> {
          if (origin.receivedIndexes.isEmpty()) {
            earlierTaskCount.incrementAndGet();
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
          }
        };

    edge.transport.execute(
        () -> {
          Collections.nCopies(500, slowTask).forEach(edge.transport::execute);
          edge.transport.send(mesh.originAddress, createDatagram(1, 200));
        });
    waitUntil(() -> !origin.receivedIndexes.isEmpty());

    // Netty checks the time after every 64 tasks.
    assertThat(earlierTaskCount).hasValueLessThanOrEqualTo(2 * 64);
  }

  private void startNodes(boolean isSecured) throws IOException {
    authority = new TestAuthority(directory);
    originCredentials = isSecured ? authority.issueCredentials("origin", Role.ORIGIN) : null;
    origin = mesh.startOrigin(originCredentials);
    edge = mesh.startEdge(isSecured ? authority.issueCredentials("edge", Role.EDGE) : null);
  }

  private static TestMessage createDatagram(long index, int encodedBytes) {
    WireWriter writer = new WireWriter();
    MessageCodec.encode(new TestMessage(Lane.DATAGRAM, index, encodedBytes), writer);
    return new TestMessage(Lane.DATAGRAM, index, 2 * encodedBytes - writer.size());
  }
}
