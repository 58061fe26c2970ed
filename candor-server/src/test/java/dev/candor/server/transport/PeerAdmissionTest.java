package dev.candor.server.transport;

import static dev.candor.server.transport.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.candor.core.MessageCodec;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.security.Credentials;
import dev.candor.server.security.TestAuthority;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Peers and frames that a node must refuse. */
class PeerAdmissionTest {
  @TempDir Path directory;
  private final TestMesh mesh = new TestMesh();
  private TestAuthority authority;
  private TestAuthority otherAuthority;

  @BeforeEach
  void createAuthorities() throws IOException {
    authority = new TestAuthority(directory.resolve("cluster"));
    otherAuthority = new TestAuthority(directory.resolve("other"));
  }

  @AfterEach
  void stopNodes() {
    mesh.close();
    authority.close();
    otherAuthority.close();
  }

  @Test
  void wrongAuthorityIsRefusedUntilTheCertificateIsReloaded() throws IOException {
    TestNode origin = mesh.startOrigin(authority.issueCredentials("origin", Role.ORIGIN));
    // The edge trusts both authorities, so only the origin's check can fail.
    Path bundle =
        Files.writeString(
            directory.resolve("bundle.crt"),
            Files.readString(authority.getFile("ca.crt"))
                + Files.readString(otherAuthority.getFile("ca.crt")));
    otherAuthority.issueFiles("edge", Role.EDGE, TestAuthority.HOST);
    TestNode edge = mesh.startEdge(otherAuthority.loadCredentials("edge", bundle));

    edge.sendMessages(mesh.originAddress, new TestMessage(Lane.LIVE, 1, 0));
    origin.sendMessages(edge.self.address(), new TestMessage(Lane.FILL, 2, 0));
    waitUntil(() -> origin.getErrorCount("refused_peer") == 2);

    authority.issueFiles("edge", Role.EDGE, TestAuthority.HOST);
    for (String name : List.of("edge.key", "edge.crt")) {
      Files.copy(
          authority.getFile(name),
          otherAuthority.getFile(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
    edge.resendUntilReceived(origin, Lane.LIVE, 3);
    assertThat(origin.receivedIndexes).containsOnly(3L);
    assertThat(edge.receivedIndexes).isEmpty();
  }

  @Test
  void handshakeThatSpansTheRemovalOfItsAuthorityCreatesNoSession() throws IOException {
    String ownAuthority = Files.readString(authority.getFile("ca.crt"));
    Path bundle =
        Files.writeString(
            directory.resolve("bundle.crt"),
            ownAuthority + Files.readString(otherAuthority.getFile("ca.crt")));
    authority.issueFiles("origin", Role.ORIGIN, TestAuthority.HOST);
    Credentials credentials = authority.loadCredentials("origin", bundle);
    TestNode origin = mesh.startOrigin(credentials);
    otherAuthority.issueFiles("edge", Role.EDGE, TestAuthority.HOST);
    var sockets =
        otherAuthority.loadCredentials("edge", bundle).getClientContext().getSocketFactory();
    Peer edge = mesh.createPeer(Role.EDGE, TestMesh.findFreeAddress());
    Hello hello =
        new Hello(
            edge,
            1,
            TestMesh.PLACEMENT_HASH,
            mesh.createClaim(edge),
            Lane.DATAGRAM,
            new SessionTable().createOffer(),
            null);

    try (SSLSocket socket = (SSLSocket) connectToOrigin(sockets.createSocket())) {
      socket.startHandshake();
      Files.writeString(bundle, ownAuthority);
      waitUntil(() -> credentials.getGeneration() > 1);
      socket.getOutputStream().write(encodeHelloAndMessage(hello));

      assertThat(socket.getInputStream().read()).as("first byte of the reply").isEqualTo(-1);
    }
    assertThat(origin.receivedIndexes).isEmpty();
  }

  @Test
  void twoRunningEdgesWithOneAddressAreReported() throws IOException {
    TestNode origin = mesh.startOrigin(null);
    TestNode first = mesh.startEdge(null);
    Peer duplicate = mesh.createPeer(Role.EDGE, first.self.address());
    TestNode second =
        mesh.startNode(
            new MeshSettings(
                duplicate,
                TestMesh.CLUSTER_ID,
                TestMesh.toSocketAddress(TestMesh.findFreeAddress()),
                new Topology(List.of(List.of(mesh.originAddress)), List.of(), _ -> 0),
                TestMesh.PLACEMENT_HASH,
                null,
                null));

    waitUntil(
        () -> {
          for (TestNode edge : List.of(first, second)) {
            edge.sendMessages(mesh.originAddress, new TestMessage(Lane.LIVE, 1, 0));
          }
          return origin.getErrorCount("duplicate_address") > 0;
        });
  }

  @Test
  void plaintextPeerIsRefusedBySecuredNode() throws IOException {
    TestNode origin = mesh.startOrigin(authority.issueCredentials("origin", Role.ORIGIN));

    mesh.startEdge(null).sendMessages(mesh.originAddress, new TestMessage(Lane.DATAGRAM, 1, 0));
    waitUntil(() -> origin.getErrorCount("refused_peer") == 1);

    assertThat(origin.receivedIndexes).isEmpty();
  }

  @Test
  void edgeCertificateCannotActAsAnOrigin() throws IOException {
    Credentials edgeCredentials = authority.issueCredentials("edge", Role.EDGE);
    assertThatThrownBy(() -> mesh.startOrigin(edgeCredentials))
        .hasMessageContaining("certificate has the role EDGE");
    TestNode origin = mesh.startOrigin(authority.issueCredentials("origin", Role.ORIGIN));
    var sockets = edgeCredentials.getClientContext().getSocketFactory();

    assertThat(
            sendForRefusal(
                sockets.createSocket(), mesh.createPeer(Role.ORIGIN, mesh.originAddress), 1))
        .contains("certificate has the role EDGE");
    assertThat(
            sendForRefusal(
                sockets.createSocket(), mesh.createPeer(Role.EDGE, mesh.originAddress), 1))
        .contains("is a configured origin address");
    assertThat(origin.receivedIndexes).isEmpty();
  }

  @Test
  void edgeListeningAtAnOriginAddressReceivesNothing() throws IOException {
    Credentials credentials = authority.issueCredentials("edge", Role.EDGE);
    Topology otherTopology =
        new Topology(List.of(List.of(TestMesh.findFreeAddress())), List.of(), _ -> 0);
    TestNode listener =
        mesh.startNode(
            new MeshSettings(
                mesh.createPeer(Role.EDGE, mesh.originAddress),
                TestMesh.CLUSTER_ID,
                TestMesh.toSocketAddress(mesh.originAddress),
                otherTopology,
                TestMesh.PLACEMENT_HASH,
                credentials,
                null));
    TestNode edge = mesh.startEdge(credentials);

    edge.sendMessages(mesh.originAddress, new TestMessage(Lane.FILL, 1, 0));
    waitUntil(
        () ->
            edge.getErrorCount("refused_peer") == 1
                && listener.getErrorCount("broken_connection") == 1);

    assertThat(listener.receivedIndexes).isEmpty();
  }

  @Test
  void originCertificateMustNameTheOriginHost() throws IOException {
    authority.issueFiles("origin", Role.ORIGIN, "other.example.com");
    Credentials credentials = authority.loadCredentials("origin", authority.getFile("ca.crt"));

    assertThatThrownBy(() -> mesh.startOrigin(credentials))
        .hasMessageContaining("certificate for host 127.0.0.1");
  }

  @Test
  void originIgnoresARenewalForAnotherHost() throws IOException {
    Credentials credentials = authority.issueCredentials("origin", Role.ORIGIN);
    mesh.startOrigin(credentials);

    authority.issueFiles("other", Role.ORIGIN, "other.example.com");
    authority.replaceFiles("origin", authority, "other");

    await().during(Duration.ofMillis(2_500)).until(() -> credentials.getGeneration() == 1);
  }

  @Test
  void otherShardCountOrPlacementIsRefused() throws IOException {
    TestNode origin = mesh.startOrigin(null);
    TestNode edge =
        mesh.startNode(
            mesh.createSettings(mesh.createPeer(Role.EDGE, TestMesh.findFreeAddress()), null, 8));

    edge.sendMessages(mesh.originAddress, new TestMessage(Lane.LIVE, 1, 0));
    waitUntil(() -> edge.getErrorCount("refused_peer") == 1);

    assertThat(sendForRefusal(new Socket(), edge.self, 4))
        .isEqualTo("shard counts differ: node-2 has 4, node-1 has 1");
    assertThat(origin.receivedIndexes).isEmpty();
  }

  @Test
  void corruptFrameClosesOnlyItsConnection() throws IOException {
    TestNode origin = mesh.startOrigin(null);
    TestNode edge = mesh.startEdge(null);
    edge.sendOnceAndWait(origin, Lane.LIVE, 2);
    byte[] frames = encodeHelloAndMessage(createHello(edge.self, 1));
    frames[frames.length - 8] ^= 1;

    try (Socket socket = connectToOrigin(new Socket())) {
      socket.getOutputStream().write(frames);
      var _ = socket.getInputStream().readAllBytes();
    }
    edge.sendOnceAndWait(origin, Lane.LIVE, 3);

    assertThat(origin.getErrorCount("invalid_frame")).isOne();
    assertThat(edge.getErrorCount("broken_connection")).isZero();
    assertThat(origin.receivedIndexes).containsExactly(2L, 3L);
  }

  @Test
  void replayedAndMalformedDatagramsAreDiscarded() throws IOException {
    TestNode origin = mesh.startOrigin(authority.issueCredentials("origin", Role.ORIGIN));
    var sockets =
        authority.issueCredentials("edge", Role.EDGE).getClientContext().getSocketFactory();
    SessionOffer offer = new SessionTable().createOffer();
    Hello hello =
        new Hello(
            mesh.createPeer(Role.EDGE, TestMesh.findFreeAddress()),
            1,
            TestMesh.PLACEMENT_HASH,
            mesh.createClaim(mesh.createPeer(Role.EDGE, TestMesh.findFreeAddress())),
            Lane.DATAGRAM,
            offer,
            null);
    Frame reply = exchangeFrames(sockets.createSocket(), hello);
    PacketCodec codec = PacketCodec.create(offer, Hello.decode(reply.payload()).offer(), true);
    ByteBuffer packet = sealPacket(codec, encodeMessage(2));

    try (DatagramChannel socket =
        DatagramChannel.open().connect(TestMesh.toSocketAddress(mesh.originAddress))) {
      socket.write(packet.duplicate());
      socket.write(packet);
      socket.write(sealPacket(codec, encodeMessage(3), new byte[] {127}));
      socket.write(sealPacket(codec, encodeMessage(4)));
    }
    waitUntil(() -> origin.receivedIndexes.contains(4L));

    assertThat(origin.receivedIndexes).containsExactly(1L, 2L, 4L);
    assertThat(origin.getErrorCount("invalid_datagram")).isEqualTo(2);
  }

  private static ByteBuffer sealPacket(PacketCodec codec, byte[]... messages) {
    WireWriter payload = new WireWriter();
    List.of(messages).forEach(payload::writeBytes);
    byte[] packet = new byte[PacketCodec.MAX_PACKET_BYTES];
    return ByteBuffer.wrap(packet, 0, codec.seal(payload.getBuffer(), payload.size(), packet));
  }

  private Socket connectToOrigin(Socket socket) throws IOException {
    socket.setSoTimeout(30_000);
    socket.connect(TestMesh.toSocketAddress(mesh.originAddress));
    return socket;
  }

  private String sendForRefusal(Socket unconnected, Peer claimedPeer, int shardCount)
      throws IOException {
    Frame frame = exchangeFrames(unconnected, createHello(claimedPeer, shardCount));
    assertThat(frame.type()).isEqualTo(Frame.Type.REFUSAL);
    return new String(frame.payload(), StandardCharsets.UTF_8);
  }

  /** Sends {@code hello} and a message to the origin, and returns the first frame of its reply. */
  private Frame exchangeFrames(Socket unconnected, Hello hello) throws IOException {
    try (Socket socket = connectToOrigin(unconnected)) {
      socket.getOutputStream().write(encodeHelloAndMessage(hello));
      EmbeddedChannel decoder = new EmbeddedChannel(new FrameDecoder());
      while (decoder.inboundMessages().isEmpty()) {
        decoder.writeInbound(Unpooled.buffer().writeByte(socket.getInputStream().read()));
      }
      return decoder.readInbound();
    }
  }

  private Hello createHello(Peer peer, int shardCount) {
    return new Hello(
        peer, shardCount, TestMesh.PLACEMENT_HASH, mesh.createClaim(peer), Lane.LIVE, null, null);
  }

  private static byte[] encodeHelloAndMessage(Hello hello) {
    ByteBuf frames = Unpooled.buffer();
    byte[] helloBytes = hello.encode();
    Frame.encode(Frame.Type.HELLO, helloBytes, helloBytes.length, frames);
    byte[] message = encodeMessage(1);
    Frame.encode(Frame.Type.MESSAGE, message, message.length, frames);
    return ByteBufUtil.getBytes(frames);
  }

  private static byte[] encodeMessage(long index) {
    WireWriter writer = new WireWriter();
    MessageCodec.encode(new TestMessage(Lane.LIVE, index, 10), writer);
    return writer.toByteArray();
  }
}
