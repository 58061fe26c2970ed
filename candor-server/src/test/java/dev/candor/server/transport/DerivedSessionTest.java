package dev.candor.server.transport;

import static dev.candor.server.transport.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.MessageCodec;
import dev.candor.core.membership.Member;
import dev.candor.core.membership.MembershipMessage;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.security.Credentials;
import dev.candor.server.security.TestAuthority;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The two edges' certificates come from different authorities unless stated, so every handshake
 * between them fails, and only a derived session can deliver a message.
 */
class DerivedSessionTest {
  @TempDir Path directory;
  private final TestMesh mesh = new TestMesh();
  private TestAuthority authority;
  private TestAuthority otherAuthority;
  private Credentials holderCredentials;
  private TestNode holder;
  private TestNode reader;

  @BeforeEach
  void startEdges() throws IOException {
    authority = new TestAuthority(Files.createDirectory(directory.resolve("first")));
    otherAuthority = new TestAuthority(Files.createDirectory(directory.resolve("second")));
    holderCredentials = authority.issueCredentials("holder", Role.EDGE);
    holder = mesh.startEdge(holderCredentials);
    reader = mesh.startEdge(otherAuthority.issueCredentials("reader", Role.EDGE));
    holder.addMember(reader);
    reader.addMember(holder);
  }

  @AfterEach
  void stopNodes() {
    mesh.close();
    authority.close();
    otherAuthority.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_185})
  void firstDatagramAndItsAnswerNeedNoHandshake(int paddingBytes) {
    reader.sendMessages(holder.self.address(), new TestMessage(Lane.DATAGRAM, 1, paddingBytes));
    waitUntil(() -> holder.receivedIndexes.contains(1L));
    holder.sendOnceAndWait(reader, Lane.DATAGRAM, 2);
    reader.sendOnceAndWait(holder, Lane.DATAGRAM, 3);

    assertThat(holder.senders).containsExactly(reader.self);
    assertThat(reader.senders).containsExactly(holder.self);
    assertThat(holder.getErrorCount("refused_peer")).isZero();
  }

  @Test
  void edgeThatIsNoMemberNeedsAHandshake() {
    holder.members.clear();

    sendUntilRefused();

    assertThat(holder.receivedIndexes).isEmpty();
  }

  @Test
  void handshakeReplacesASessionThatThePeerCannotDerive() throws IOException {
    TestNode joiner = mesh.startEdge(authority.issueCredentials("joiner", Role.EDGE));
    joiner.addMember(holder);

    joiner.resendUntilReceived(holder, Lane.DATAGRAM, 1);

    assertThat(holder.getErrorCount("unknown_session")).isPositive();
  }

  @Test
  void membershipNeedsAHandshakeAlsoBesideADerivedSession() {
    reader.sendOnceAndWait(holder, Lane.DATAGRAM, 1);

    var message = new MembershipMessage(0, new MembershipMessage.Discover());
    reader.transport.execute(() -> reader.transport.send(holder.self.address(), message));
    waitUntil(() -> holder.getErrorCount("refused_peer") > 0);

    assertThat(holder.receivedIndexes).containsExactly(1L);
  }

  @Test
  void memberNeedsAHandshakeAfterAReload() throws IOException {
    holder.sendOnceAndWait(mesh.startEdge(holderCredentials), Lane.LIVE, 1);
    Path bundle = authority.getFile("ca.crt");
    Files.writeString(bundle, Files.readString(bundle).repeat(2));
    waitUntil(() -> holderCredentials.getGeneration() > 1);
    // A sweep publishes the gauge, and the first after a reload notices it.
    double connectionCount = holder.getMetric("candor_mesh_connections");
    holder.sendOnceAndWait(mesh.startEdge(holderCredentials), Lane.LIVE, 2);
    waitUntil(() -> holder.getMetric("candor_mesh_connections") > Math.max(1, connectionCount));

    sendUntilRefused();

    assertThat(holder.receivedIndexes).isEmpty();
  }

  @Test
  void receiverDropsARepeatedPacketAndAMembershipMessage() throws IOException {
    Peer peer = mesh.createPeer(Role.EDGE, TestMesh.findFreeAddress());
    SessionKeys keys = new SessionKeys(peer);
    holder.members.put(peer.address(), Member.createAlive(peer, 1, true, keys.publicKey));
    SessionKeys.Derivation session = keys.initiateSession(holder.self, holder.key);
    byte[] prefix = new Introduction(peer.address(), session.counter(), session.tag()).encode();
    PacketCodec codec = PacketCodec.create(session.local(), session.remote(), true);
    byte[] first = sealPacket(prefix, codec, new TestMessage(Lane.DATAGRAM, 1, 0));
    byte[] membership =
        sealPacket(prefix, codec, new MembershipMessage(0, new MembershipMessage.Discover()));
    byte[] last = sealPacket(prefix, codec, new TestMessage(Lane.DATAGRAM, 2, 0));

    try (DatagramSocket socket = new DatagramSocket()) {
      for (byte[] packet : List.of(first, first, membership, last)) {
        socket.send(
            new DatagramPacket(
                packet, packet.length, TestMesh.toSocketAddress(holder.self.address())));
      }
    }
    waitUntil(() -> holder.receivedIndexes.contains(2L));

    assertThat(holder.receivedIndexes).containsExactly(1L, 2L);
    assertThat(holder.getErrorCount("invalid_datagram")).isEqualTo(2);
  }

  private static byte[] sealPacket(byte[] prefix, PacketCodec codec, Message message) {
    WireWriter encoded = new WireWriter();
    MessageCodec.encode(message, encoded);
    WireWriter payload = new WireWriter();
    payload.writeBytes(encoded.toByteArray());
    byte[] sealed = new byte[PacketCodec.MAX_PACKET_BYTES];
    int length = codec.seal(payload.getBuffer(), payload.size(), sealed);
    return ByteBuffer.allocate(prefix.length + length).put(prefix).put(sealed, 0, length).array();
  }

  private void sendUntilRefused() {
    waitUntil(
        () -> {
          reader.sendMessages(holder.self.address(), new TestMessage(Lane.DATAGRAM, 1, 0));
          return holder.getErrorCount("refused_peer") > 0;
        });
  }
}
