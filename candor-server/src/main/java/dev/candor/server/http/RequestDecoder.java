package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.FastThreadLocal;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Decodes HTTP/1.1. While the connection has no exchange in progress, it first offers each plain
 * GET to {@link HttpHandler#respondDirectly}, which skips Netty's message objects in both
 * directions (journal/hit-path.md). Netty's decoder takes all other requests.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_DIRECT_INPUT_BYTES = 4 << 10;

  /** The scratch space that all connections of an event loop share. */
  private static final class Buffers {
    final byte[] input = new byte[MAX_DIRECT_INPUT_BYTES + 1];
    final DirectRequest request = new DirectRequest(input);
    final DirectResponse response = new DirectResponse();
  }

  private static final FastThreadLocal<Buffers> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
          return new Buffers();
        }

        @Override
        protected void onRemoval(Buffers buffers) {
          buffers.response.release();
        }
      };

  private final HttpConnection connection;
  private final HttpHandler handler;
  private int fieldCount;
  private boolean atMessageStart = true;

  RequestDecoder(HttpConnection connection, HttpHandler handler) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpOptions.MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(HttpOptions.MAX_HEADER_BYTES)
            .setMaxChunkSize(HttpExchange.SLICE_BYTES));
    this.connection = connection;
    this.handler = handler;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    if (atMessageStart && respondDirectly(context, input)) {
      return;
    }
    fieldCount = atMessageStart ? 0 : fieldCount;
    super.decode(context, input, output);
    atMessageStart =
        !output.isEmpty()
            && output.getLast() instanceof LastHttpContent last
            && last.decoderResult().isSuccess();
    connection.setPartialHead(output.isEmpty());
  }

  /** Counts fields, because 32 KiB of empty ones would take a megabyte of heap. */
  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++fieldCount > HttpOptions.MAX_HEADER_BYTES / RequestValidator.FIELD_OVERHEAD_BYTES) {
      throw new TooLongHttpHeaderException();
    }
    return super.splitHeaderName(line, start, length);
  }

  /** Answers leading requests of {@code input}, and returns whether there were any. */
  private boolean respondDirectly(ChannelHandlerContext context, ByteBuf input) {
    if (!connection.isIdle()) {
      return false;
    }
    Buffers buffers = BUFFERS.get();
    int length = Math.min(input.readableBytes(), MAX_DIRECT_INPUT_BYTES);
    input.getBytes(input.readerIndex(), buffers.input, 0, length);
    buffers.input[length] = 0;
    buffers.request.setRemoteAddress((InetSocketAddress) context.channel().remoteAddress());
    int offset = 0;
    do {
      int end = buffers.request.parse(offset);
      if (end == DirectRequest.NOT_ACCEPTED) {
        break;
      }
      buffers.response.reset(context.alloc());
      handler.respondDirectly(buffers.request, buffers.response);
      ByteBuf encoded = buffers.response.getEncoded();
      if (encoded == null) {
        break;
      }
      var _ = context.write(encoded, context.voidPromise());
      connection.recordDirectResponse();
      offset = end;
    } while (offset < length && connection.isIdle());
    if (offset > 0) {
      input.skipBytes(offset);

      context.flush();
    }
    return offset > 0;
  }
}
