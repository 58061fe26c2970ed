package dev.candor.server.edge.http;

import dev.candor.client.Version;
import dev.candor.core.read.ReadResult;
import dev.candor.server.http.DirectResponse;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;

/**
 * One client's event stream. At most one snapshot and one stale event wait for its socket, so a
 * slow client skips snapshots.
 */
final class Watcher {
  private static final byte[] HEARTBEAT = DirectResponse.encodeFragment(":\n\n");

  private final HttpExchange exchange;
  private final Runnable tokenCheck;
  private Runnable lagListener = () -> {};
  private List<Version> sentVersions = List.of();
  private int pendingWriteCount;
  private boolean hasSkippedSnapshot;
  private boolean isStale;
  private boolean isEnded;

  /** Creates a watcher whose {@code tokenCheck} throws once its token has expired or is revoked. */
  Watcher(HttpExchange exchange, Runnable tokenCheck) {
    this.exchange = exchange;
    this.tokenCheck = tokenCheck;
    exchange.setAbortListener(() -> isEnded = true);
    exchange.limitUnsentBytes();
  }

  /** Sets the action to run when a watcher that has skipped a snapshot can take one again. */
  void setLagListener(Runnable listener) {
    lagListener = listener;
  }

  /** Returns whether the client needs the snapshot of {@code versions} and can take it now. */
  boolean offerVersions(List<Version> versions) {
    boolean isNeeded = !isEnded && !versions.equals(sentVersions);
    hasSkippedSnapshot = isNeeded && pendingWriteCount > 0;
    return isNeeded && pendingWriteCount == 0;
  }

  void sendSnapshot(List<Version> versions, byte[] event) {
    if (!checkToken()) {
      return;
    }
    ChannelFuture written = exchange.writeSharedChunk(event);
    if (written == null) {
      hasSkippedSnapshot = true;
      sendStale(ReadResult.Cause.OVERLOADED);
    } else {
      sentVersions = versions;
      isStale = false;
      trackWrite(written);
    }
  }

  void sendStale(ReadResult.Cause cause) {
    if (!isStale && !isEnded) {
      isStale = true;
      sentVersions = List.of();
      sendProblem(
          Problem.createRefusal(cause.name().toLowerCase(Locale.ROOT), cause.getDescription()));
    }
  }

  /** Returns false once the watch has ended. */
  boolean sendHeartbeat() {
    if (exchange.isDraining()) {
      endWatch(Problem.createRefusal("stopping", "the edge is stopping"));
    }
    if (checkToken() && pendingWriteCount == 0) {
      trackWrite(exchange.writeChunk(Unpooled.wrappedBuffer(HEARTBEAT)));
    }
    return !isEnded;
  }

  /** Ends the stream with a stale event, because nothing keeps its last snapshot fresh. */
  void endWatch(Problem reason) {
    if (!isEnded) {
      isEnded = true;
      sendProblem(reason);
      exchange.endResponse();
    }
  }

  /** Ends the watch if its token is no longer valid, and returns whether it continues. */
  private boolean checkToken() {
    try {
      tokenCheck.run();
    } catch (ProblemException e) {
      endWatch(e.getProblem());
    }
    return !isEnded;
  }

  private void sendProblem(Problem problem) {
    String data = problem.toResponse().content().toString(StandardCharsets.UTF_8);
    trackWrite(
        exchange.writeChunk(
            Unpooled.copiedBuffer("event: stale\ndata: " + data + "\n\n", StandardCharsets.UTF_8)));
  }

  private void trackWrite(ChannelFuture written) {
    pendingWriteCount++;
    var _ =
        written.addListener(
            _ -> {
              isEnded |= !written.isSuccess();
              if (--pendingWriteCount == 0 && hasSkippedSnapshot) {
                lagListener.run();
              }
            });
  }
}
