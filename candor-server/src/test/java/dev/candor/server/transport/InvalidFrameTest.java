package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.MessageCodec;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A node's state changes only through delivered messages, so an invalid frame must deliver none.
 */
class InvalidFrameTest {
  enum Defect {
    WRONG_CHECKSUM,
    OVERSIZED,
    UNKNOWN_TYPE,
    TRUNCATED_MESSAGE,
    TRAILING_BYTES,
    UNKNOWN_PROTOCOL,
    UNKNOWN_FIELD,
    SECOND_HELLO
  }

  @AutoClose private final TestMesh mesh = new TestMesh();

  @ParameterizedTest
  @EnumSource
  void closesItsConnectionAndDeliversNothingFromThere(Defect defect) throws IOException {
    TestNode origin = mesh.startOrigin(null);
    TestNode edge = mesh.startEdge(null);
    edge.sendOnceAndWait(origin, Lane.LIVE, 1);
    byte[] hello =
        new Hello(
                edge.self,
                1,
                TestMesh.PLACEMENT_HASH,
                mesh.createClaim(edge.self),
                Lane.LIVE,
                null,
                null)
            .encode();
    ByteBuf frames = Unpooled.buffer();
    appendFrame(frames, Frame.Type.HELLO, hello);
    appendFrame(frames, Frame.Type.MESSAGE, encodeMessage(2));
    appendInvalidFrame(frames, defect, hello, encodeMessage(3));
    appendFrame(frames, Frame.Type.MESSAGE, encodeMessage(4));

    try (Socket socket = new Socket()) {
      socket.setSoTimeout(30_000);
      socket.connect(TestMesh.toSocketAddress(mesh.originAddress));
      socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
      var _ = socket.getInputStream().readAllBytes();
    }
    edge.sendOnceAndWait(origin, Lane.LIVE, 5);

    assertThat(origin.getErrorCount("invalid_frame")).isOne();
    assertThat(edge.getErrorCount("broken_connection")).isZero();
    assertThat(origin.receivedIndexes).containsExactly(1L, 2L, 5L);
  }

  @Test
  void ignorableMessagesAndFieldsOfALaterReleaseKeepTheConnection() throws IOException {
    TestNode origin = mesh.startOrigin(null);
    Peer edge = mesh.startEdge(null).self;
    ByteBuf frames = Unpooled.buffer();
    appendFrame(
        frames,
        Frame.Type.HELLO,
        new Hello(edge, 1, TestMesh.PLACEMENT_HASH, mesh.createClaim(edge), Lane.LIVE, null, null)
            .encode());
    appendFrame(frames, Frame.Type.MESSAGE, new byte[] {(byte) 0xFF, 1, 2});
    appendFrame(frames, Frame.Type.MESSAGE, addField(encodeMessage(1), 3));

    try (Socket socket = new Socket()) {
      socket.connect(TestMesh.toSocketAddress(mesh.originAddress));
      socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
      TestNode.waitUntil(() -> !origin.receivedIndexes.isEmpty());
    }

    assertThat(origin.receivedIndexes).containsExactly(1L);
    assertThat(origin.getErrorCount("invalid_frame")).isZero();
  }

  /** Appends an empty field. */
  private static byte[] addField(byte[] message, int tag) {
    byte[] extended = Arrays.copyOf(message, message.length + 2);
    extended[message.length] = (byte) tag;
    return extended;
  }

  private static void appendInvalidFrame(
      ByteBuf frames, Defect defect, byte[] hello, byte[] message) {
    int messageType = Frame.Type.MESSAGE.code << Frame.LENGTH_BITS;
    switch (defect) {
      case WRONG_CHECKSUM ->
          frames.writeIntLE(messageType | message.length).writeBytes(message).writeIntLE(0);
      case OVERSIZED -> frames.writeIntLE(messageType | (Lane.MAX_MESSAGE_BYTES + 1));
      case UNKNOWN_TYPE -> frames.writeIntLE(15 << Frame.LENGTH_BITS);
      case TRUNCATED_MESSAGE ->
          appendFrame(frames, Frame.Type.MESSAGE, Arrays.copyOf(message, message.length - 1));
      case TRAILING_BYTES ->
          appendFrame(frames, Frame.Type.MESSAGE, Arrays.copyOf(message, message.length + 1));
      case UNKNOWN_FIELD -> appendFrame(frames, Frame.Type.MESSAGE, addField(message, 2));
      case UNKNOWN_PROTOCOL -> appendFrame(frames, Frame.Type.MESSAGE, new byte[] {127});
      case SECOND_HELLO -> appendFrame(frames, Frame.Type.HELLO, hello);
    }
  }

  private static void appendFrame(ByteBuf frames, Frame.Type type, byte[] payload) {
    Frame.encode(type, payload, payload.length, frames);
  }

  private static byte[] encodeMessage(long index) {
    WireWriter writer = new WireWriter();
    MessageCodec.encode(new TestMessage(Lane.LIVE, index, 10), writer);
    return writer.toByteArray();
  }
}
