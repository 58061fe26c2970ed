package dev.candor.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.lease.ClockMessage;
import dev.candor.core.wire.IgnoredMessage;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TaggedField;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** What this release makes of the messages and fields of a later one. */
class WireAdditionTest {
  private static final Message PING = new ClockMessage.Ping(7);

  /** A message of a known protocol whose type is new. */
  private record LaterMessage(boolean isIgnorable) implements Message {
    @Override
    public Protocol protocol() {
      return Protocol.BROADCAST;
    }

    @Override
    public Lane lane() {
      return Lane.LIVE;
    }

    @Override
    public TrafficKind trafficKind() {
      return TrafficKind.CONTROL;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(200);
      writer.writeString("later");
    }
  }

  private static Message decodePingWithFields(int... tags) {
    WireWriter writer = new WireWriter();
    MessageCodec.encode(PING, writer);
    for (int tag : tags) {
      new TaggedField(tag, ByteBuffer.allocate(300)).encode(writer);
    }
    return MessageCodec.decode(new WireReader(writer.toByteArray()));
  }

  @Test
  void ignorableMessageOfAnUnknownTypeOrProtocolIsSkipped() {
    assertThat(WireCopies.copyMessage(new LaterMessage(true))).isEqualTo(new IgnoredMessage());
    assertThat(MessageCodec.decode(new WireReader(new byte[] {(byte) (0x80 | 100), 1})))
        .isEqualTo(new IgnoredMessage());
  }

  @Test
  void otherUnknownMessageIsRefused() {
    assertThatThrownBy(() -> WireCopies.copyMessage(new LaterMessage(false)))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("type 200");
    assertThatThrownBy(() -> MessageCodec.decode(new WireReader(new byte[] {100, 1})))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("unknown protocol 100");
  }

  @Test
  void knownMessageIsDecodedAlthoughItIsMarkedIgnorable() {
    WireWriter writer = new WireWriter();
    MessageCodec.encode(PING, writer);
    writer.getBuffer()[0] |= (byte) 0x80;

    assertThat(MessageCodec.decode(new WireReader(writer.toByteArray()))).isEqualTo(PING);
  }

  @Test
  void ignorableFieldsAreSkipped() {
    assertThat(decodePingWithFields(1, 1_001)).isEqualTo(PING);
  }

  @Test
  void otherUnknownFieldRefusesItsMessage() {
    assertThatThrownBy(() -> decodePingWithFields(1, 1_000))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("unknown field 1000");
  }
}
