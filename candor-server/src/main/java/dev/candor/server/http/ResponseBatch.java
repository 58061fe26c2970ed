package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * Consecutive 204 responses of an HTTP/1.1 connection. A commit confirms many pipelined writes at
 * once, and here they share one buffer and one pass through the pipeline
 * (journal/origin-write-path.md).
 */
final class ResponseBatch {
  /** Limits the output that the channel's writability does not count yet. */
  private static final int MAX_BYTES = 8 << 10;

  private final StringBuilder heads = new StringBuilder(MAX_BYTES / 4);

  /** Returns whether {@code response} is a 204 with no field that Netty's encoder would remove. */
  static boolean acceptsResponse(FullHttpResponse response) {
    return response.status().equals(HttpResponseStatus.NO_CONTENT)
        && !response.headers().contains(HttpHeaderNames.CONTENT_LENGTH)
        && !response.headers().contains(HttpHeaderNames.TRANSFER_ENCODING);
  }

  /** Appends and releases {@code response}, whose fields Netty validated when they were set. */
  void add(FullHttpResponse response) {
    heads.append("HTTP/1.1 204 No Content\r\n");
    for (var fields = response.headers().iteratorCharSequence(); fields.hasNext(); ) {
      var field = fields.next();
      heads.append(field.getKey().toString()).append(": ");
      heads.append(field.getValue().toString()).append("\r\n");
    }
    heads.append("\r\n");
    response.release();
  }

  boolean isFull() {
    return heads.length() >= MAX_BYTES;
  }

  ByteBuf encode(ByteBufAllocator allocator) {
    return allocator
        .directBuffer(heads.length())
        .writeBytes(DirectResponse.encodeFragment(heads.toString()));
  }
}
