package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;

/** The encoded responses to the requests that a flooded connection sheds. All share one buffer. */
final class FloodRefusals {
  static final int MAX_COUNT = 128;

  private static final ByteBuf BLOCK = encodeBlock();
  private static final int RESPONSE_BYTES = BLOCK.readableBytes() / MAX_COUNT;

  private FloodRefusals() {}

  /** Returns {@code count} responses, which is at most {@link #MAX_COUNT}. Thread-safe. */
  static ByteBuf sliceResponses(int count) {
    return BLOCK.slice(0, count * RESPONSE_BYTES);
  }

  /** A 5xx response needs no Date (RFC 9110, 6.6.1). */
  private static ByteBuf encodeBlock() {
    FullHttpResponse refusal =
        Problem.createRefusal("overloaded", "too many pipelined requests").toResponse();
    refusal.headers().setInt("content-length", refusal.content().readableBytes());
    byte[] head = DirectResponse.encodeHead(refusal);
    byte[] body = ByteBufUtil.getBytes(refusal.content());
    refusal.release();
    ByteBuf block = Unpooled.directBuffer(MAX_COUNT * (head.length + 2 + body.length));
    for (int index = 0; index < MAX_COUNT; index++) {
      block.writeBytes(head).writeByte('\r').writeByte('\n').writeBytes(body);
    }
    return Unpooled.unreleasableBuffer(block.asReadOnly());
  }
}
