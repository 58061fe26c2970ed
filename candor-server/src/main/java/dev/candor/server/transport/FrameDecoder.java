package dev.candor.server.transport;

import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.List;

/** Splits a byte stream into {@link Frame}s. It emits nothing after the first invalid one. */
final class FrameDecoder extends ByteToMessageDecoder {
  /** The limit of the first frame, which is buffered before the peer has been accepted. */
  static final int MAX_HELLO_BYTES = 2_048;

  private static final Frame.Type[] TYPES = Frame.Type.values();

  /** Holds the push of a packed host. Reused memory is in the CPU's cache, and is no garbage. */
  private static final int SHARED_BUFFER_BYTES = 512 << 10;

  private static final FastThreadLocal<byte[]> SHARED_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[SHARED_BUFFER_BYTES];
        }
      };

  private int maxPayloadBytes = MAX_HELLO_BYTES;
  private long decodedBytes;
  private boolean hasFailed;

  long getReceivedBytes() {
    return decodedBytes + actualReadableBytes();
  }

  boolean hasPartialFrame() {
    return actualReadableBytes() > 0;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (hasFailed) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    int header = input.getIntLE(input.readerIndex());
    int typeCode = header >>> Frame.LENGTH_BITS;
    int length = header & ((1 << Frame.LENGTH_BITS) - 1);
    if (typeCode >= TYPES.length) {
      throw recordFailure("unknown frame type " + typeCode);
    }
    if (length > maxPayloadBytes) {
      throw recordFailure("frame of " + length + " bytes exceeds the limit of " + maxPayloadBytes);
    }
    if (input.readableBytes() < length + Frame.OVERHEAD_BYTES) {
      return;
    }
    // The superclass passes each frame on before it decodes the next.
    byte[] payload =
        typeCode == Frame.Type.MESSAGE.code && length <= SHARED_BUFFER_BYTES
            ? SHARED_BUFFER.get()
            : new byte[length];
    input.skipBytes(Integer.BYTES).readBytes(payload, 0, length);
    if (input.readIntLE() != Frame.computeChecksum(header, payload, length)) {
      throw recordFailure("frame checksum mismatch");
    }
    decodedBytes += length + Frame.OVERHEAD_BYTES;
    maxPayloadBytes = Lane.MAX_MESSAGE_BYTES;
    output.add(new Frame(TYPES[typeCode], payload, length));
  }

  private MalformedMessageException recordFailure(String reason) {
    hasFailed = true;
    return new MalformedMessageException(
        decodedBytes > 0
            ? reason
            : reason + "; the peer is not a Candor mesh port, or only one side has certificates");
  }
}
