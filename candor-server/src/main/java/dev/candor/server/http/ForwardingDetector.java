package dev.candor.server.http;

import dev.candor.server.security.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells another origin from a client by a connection's first bytes: an origin sends a TLS
 * ClientHello with {@link Credentials#FORWARDING_PROTOCOL}. Anyone may, since it only selects the
 * certificate.
 */
final class ForwardingDetector extends ByteToMessageDecoder {
  private static final int HANDSHAKE_RECORD_TYPE = 22;
  private static final int RECORD_HEADER_BYTES = 5;

  private final Duration timeout;
  private final Consumer<Boolean> configurer;
  private @Nullable Future<?> timer;

  /** {@code configurer} appends the handlers for an origin (true) or a client (false). */
  ForwardingDetector(Duration timeout, Consumer<Boolean> configurer) {
    this.timeout = timeout;
    this.configurer = configurer;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timer =
        context
            .executor()
            .schedule(
                () -> {
                  var _ = context.close();
                },
                timeout.toNanos(),
                TimeUnit.NANOSECONDS);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    int start = input.readerIndex();
    boolean isTls = input.getByte(start) == HANDSHAKE_RECORD_TYPE;
    if (isTls
        && (input.readableBytes() < RECORD_HEADER_BYTES
            || input.readableBytes() < RECORD_HEADER_BYTES + input.getUnsignedShort(start + 3))) {
      return;
    }
    configurer.accept(
        isTls
            && input
                .toString(StandardCharsets.ISO_8859_1)
                .contains(Credentials.FORWARDING_PROTOCOL));
    context.pipeline().remove(this);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event == HttpConnection.Event.DRAIN) {
      var _ = context.close();
    }
    super.userEventTriggered(context, event);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    HttpConnection.closeOnError(context, cause);
  }
}
