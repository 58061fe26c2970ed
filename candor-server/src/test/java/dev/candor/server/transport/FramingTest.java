package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FramingTest {
  private SessionOffer senderOffer;
  private SessionOffer receiverOffer;

  private final byte[] packet = new byte[PacketCodec.MAX_PACKET_BYTES];
  private final byte[] opened = new byte[PacketCodec.MAX_PACKET_BYTES];

  @BeforeEach
  @BeforeTry
  void createSessionKeys() {
    senderOffer = new SessionTable().createOffer();
    receiverOffer = new SessionTable().createOffer();
  }

  @Property(seed = "1", tries = 200)
  void framesSurviveAnySegmentation(
      @ForAll Frame.Type type,
      @ForAll @Size(max = 8) List<byte[]> payloads,
      @ForAll @IntRange(min = 1, max = 300) int segmentBytes) {
    ByteBuf stream = Unpooled.buffer();
    payloads.forEach(payload -> Frame.encode(type, payload, payload.length, stream));
    ChannelHandler copier =
        new SimpleChannelInboundHandler<Frame>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            context.fireChannelRead(
                new Frame(
                    frame.type(), Arrays.copyOf(frame.payload(), frame.length()), frame.length()));
          }
        };
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(), copier);
    while (stream.isReadable()) {
      channel.writeInbound(stream.readBytes(Math.min(segmentBytes, stream.readableBytes())));
    }

    for (byte[] payload : payloads) {
      Frame frame = channel.readInbound();
      assertThat(frame.type()).isEqualTo(type);
      assertThat(frame.payload()).isEqualTo(payload);
    }
    assertThat(channel.finish()).isFalse();
  }

  @Test
  void oversizedFrameIsRefusedFromItsHeader() {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());
    ByteBuf stream = Unpooled.buffer();
    Frame.encode(Frame.Type.HELLO, new byte[0], 0, stream);
    stream.writeIntLE(Lane.MAX_MESSAGE_BYTES + 1);

    assertThatThrownBy(() -> channel.writeInbound(stream))
        .hasMessageContaining("exceeds the limit of 16777216");
  }

  @Property(seed = "2", tries = 200)
  void helloRoundTrips(
      @ForAll @AlphaChars String name,
      @ForAll Role role,
      @ForAll long bootId,
      @ForAll long placementHash,
      @ForAll Lane lane) {
    Hello hello =
        new Hello(
            new Peer(name, role, "region", new Address("host", 1), bootId),
            64,
            placementHash,
            new ClusterClaim("cluster-" + bootId, true, 9, -1, List.of(-5, 7)),
            lane,
            lane == Lane.DATAGRAM ? senderOffer : null,
            null);
    byte[] bytes = hello.encode();

    assertThat(Hello.decode(bytes)).usingRecursiveComparison().isEqualTo(hello);
    bytes[Integer.BYTES]++;
    assertThatThrownBy(() -> Hello.decode(bytes)).hasMessageContaining("wire versions differ");
  }

  @Property(seed = "3", tries = 300)
  void packetOpensOnlyIfIntact(
      @ForAll boolean isSecured,
      @ForAll @Size(max = PacketCodec.MAX_PAYLOAD_BYTES) byte[] payload,
      @ForAll @IntRange(max = 20_000) int bitIndex) {
    int length =
        PacketCodec.create(senderOffer, receiverOffer, isSecured)
            .seal(payload, payload.length, packet);
    PacketCodec receiver = PacketCodec.create(receiverOffer, senderOffer, isSecured);
    byte[] corrupt = packet.clone();
    corrupt[bitIndex / Byte.SIZE % length] ^= (byte) (1 << (bitIndex % Byte.SIZE));

    assertThat(receiver.open(corrupt, length, opened)).isNegative();
    assertThat(receiver.open(packet, bitIndex % length, opened)).isNegative();
    assertThat(Arrays.copyOf(opened, receiver.open(packet, length, opened))).isEqualTo(payload);
  }

  @Test
  void securedPacketCannotBeReadReplayedOrReflected() {
    byte[] payload = "account balance".getBytes(StandardCharsets.UTF_8);
    PacketCodec sender = PacketCodec.create(senderOffer, receiverOffer, true);
    PacketCodec receiver = PacketCodec.create(receiverOffer, senderOffer, true);
    int length = sender.seal(payload, payload.length, packet);

    assertThat(new String(packet, StandardCharsets.ISO_8859_1)).doesNotContain("balance");
    assertThat(receiver.open(packet, length, opened)).isEqualTo(payload.length);
    assertThat(receiver.open(packet, length, opened)).isNegative();
    assertThat(sender.open(packet, length, opened)).isNegative();
  }

  @Property(seed = "4", tries = 300)
  void replayWindowMatchesASet(@ForAll List<@IntRange(min = -1_100, max = 1_100) Integer> offsets) {
    ReplayWindow window = new ReplayWindow();
    Set<Long> accepted = new HashSet<>();
    long highest = 0;
    for (int offset : offsets) {
      long sequence = Math.max(0, highest + offset);
      assertThat(window.tryAccept(sequence))
          .isEqualTo(highest - sequence < ReplayWindow.SIZE && accepted.add(sequence));
      highest = Math.max(highest, sequence);
    }
  }
}
