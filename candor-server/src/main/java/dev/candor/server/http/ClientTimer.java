package dev.candor.server.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Closes a connection whose client makes no progress. It samples the connection's state a few times
 * per timeout, so a request costs neither a clock read nor a timer operation.
 */
final class ClientTimer {
  private static final int SAMPLES_PER_TIMEOUT = 4;

  /** What a connection is waiting for. */
  enum Wait {
    /** The handler, which has its own deadlines. */
    HANDLER,
    /** The first byte of a request. */
    NEXT_REQUEST,
    /** The rest of a request, or the client's FIN. */
    CLIENT,
    /** Space in the send buffer or in an HTTP/2 window. */
    OUTPUT
  }

  private final HttpOptions options;
  private final Channel channel;
  private final Supplier<Wait> state;
  private final long periodNanos;

  /** Reports the progress that no event of the channel shows. */
  private final Predicate<Wait> probe;

  private Wait previousWait = Wait.HANDLER;
  private boolean progressed;
  private long stalledNanos;

  /** Starts a timer that runs until {@code channel} closes. */
  ClientTimer(HttpOptions options, Channel channel, Supplier<Wait> state) {
    this.options = options;
    this.channel = channel;
    this.state = state;
    periodNanos =
        Math.min(options.clientTimeout().toNanos(), options.idleTimeout().toNanos())
            / SAMPLES_PER_TIMEOUT;
    if (channel instanceof Http2StreamChannel stream) {
      probe =
          Objects.requireNonNull(stream.parent().pipeline().get(Http2Traffic.class))
              .createProbe(stream, periodNanos);
    } else {
      SendProgress socket = new SendProgress(channel);
      probe = wait -> wait == Wait.OUTPUT && socket.pollProgress(periodNanos);
    }
    Future<?> task =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkProgress, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    var _ = channel.closeFuture().addListener(_ -> task.cancel(false));
  }

  void recordProgress() {
    progressed = true;
  }

  /** Gives {@code closing} one client timeout to send its remaining output. */
  void closeAfterTimeout(Channel closing) {
    Future<?> timeout =
        closing
            .eventLoop()
            .schedule(
                () -> {
                  var _ = closing.close();
                },
                options.clientTimeout().toNanos(),
                TimeUnit.NANOSECONDS);
    var _ = closing.closeFuture().addListener(_ -> timeout.cancel(false));
  }

  private void checkProgress() {
    Wait wait = state.get();
    boolean awaitsClient = wait == Wait.CLIENT || wait == Wait.OUTPUT;
    progressed |= awaitsClient && probe.test(wait);
    boolean stalled = !progressed && wait == previousWait && wait != Wait.HANDLER;
    stalledNanos = stalled ? stalledNanos + periodNanos : 0;
    progressed = false;
    previousWait = wait;
    Duration timeout = awaitsClient ? options.clientTimeout() : options.idleTimeout();
    if (stalledNanos >= timeout.toNanos()) {
      var _ = channel.close();
    }
  }
}
