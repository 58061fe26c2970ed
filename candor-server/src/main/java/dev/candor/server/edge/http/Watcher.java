package dev.candor.server.edge.http;

import dev.candor.client.Version;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.Stamps;
import dev.candor.core.read.ReadResult;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client's event stream. At most one snapshot and one stale event wait for its socket, so a
 * slow client skips snapshots. Buffers beyond the socket can still delay events, so heartbeats say
 * when the last snapshot was current (docs/browsers.md).
 */
final class Watcher {
  static final String LAST_EVENT_ID = "last-event-id";
  private static final String COMMENT = ":\n\n";

  /** The query parameter of a client that merges {@code changes} events into its snapshot. */
  private static final String CHANGES = "changes";

  /** What the lease clock counts in a real millisecond while NTP slows it by 8.3%. */
  private static final long MIN_CLOCK_NANOS_PER_MILLI = 917_000;

  private final HttpExchange exchange;
  private final Runnable tokenCheck;
  private final LeaseClock clock;

  private final boolean acceptsChanges;

  /** Heartbeats count on this clock, because a client cannot follow a jump or a slew of another. */
  private final long startNanos = RawClock.readNanos();

  private @Nullable ChannelFuture snapshotWrite;

  /** Reports the expiry of a snapshot that the group has replaced, and so no longer tracks. */
  private @Nullable Future<?> expiry;

  private Runnable lagListener = () -> {};
  private List<Version> sentVersions = List.of();

  /** What the client holds, if it takes changes. */
  private WatchEvent.Base base = WatchEvent.Base.NONE;

  private int pendingWriteCount;

  private boolean isHeartbeatDue;
  private boolean isCommentDue;
  private boolean hasSkippedSnapshot;
  private boolean isStale;
  private boolean isEnded;

  /** Creates a watcher whose {@code tokenCheck} throws once its token has expired or is revoked. */
  Watcher(HttpExchange exchange, Runnable tokenCheck, LeaseClock clock) {
    this.clock = clock;
    acceptsChanges = exchange.getParameters().containsKey(CHANGES);
    this.exchange = exchange;
    this.tokenCheck = tokenCheck;
    exchange.setAbortListener(() -> isEnded = true);
    exchange.limitUnsentBytes();
  }

  /** Sets the action to run when a watcher that has skipped a snapshot can take one again. */
  void setLagListener(Runnable listener) {
    lagListener = listener;
  }

  /**
   * Returns whether the client needs the snapshot of {@code versions} and can take it now.
   *
   * @param previousStampNanos the last stamp of the group's snapshot before this one
   */
  boolean offerVersions(List<Version> versions, long previousStampNanos) {
    boolean isNeeded = !isEnded && !versions.equals(sentVersions);
    hasSkippedSnapshot = isNeeded && !canTakeSnapshot();
    if (hasSkippedSnapshot && expiry == null && !sentVersions.isEmpty()) {
      expiry =
          exchange
              .getEventLoop()
              .schedule(
                  () -> sendStale(ReadResult.Cause.TIMEOUT),
                  previousStampNanos + Stamps.LEASE_NANOS - clock.readNanos(),
                  TimeUnit.NANOSECONDS);
    }
    return isNeeded && canTakeSnapshot();
  }

  /** Returns what the next event may omit. */
  WatchEvent.Base getBase() {
    return base;
  }

  void sendSnapshot(WatchEvent.Base snapshot, byte[][] event, long stampNanos) {
    List<Version> versions = snapshot.versions();
    if (!checkToken()) {
      return;
    }
    // The event and its heartbeat share a system call.
    byte[][] parts = Arrays.copyOf(event, event.length + 1);
    parts[event.length] = formatHeartbeat(stampNanos).getBytes(StandardCharsets.UTF_8);
    ChannelFuture written = exchange.writeSharedChunk(parts);
    if (written == null) {
      hasSkippedSnapshot = true;
      sendStale(ReadResult.Cause.OVERLOADED);
    } else {
      cancelExpiry();
      sentVersions = versions;
      base = acceptsChanges ? snapshot : WatchEvent.Base.NONE;
      isStale = false;
      snapshotWrite = written;
      trackWrite(written);
    }
  }

  void sendStale(ReadResult.Cause cause) {
    if (!isStale && !isEnded) {
      isStale = true;
      sentVersions = List.of();
      base = WatchEvent.Base.NONE;
      sendText(formatStale(describeCause(cause), ""));
    }
  }

  /**
   * Ends a watch that resumed after a version which no shard has, with an empty {@code id}. An
   * {@code EventSource} would otherwise send that version forever.
   */
  void rejectLastEventId(ReadResult.Cause cause) {
    if (!exchange.getHeaders().get(LAST_EVENT_ID, "").isEmpty()) {
      endStream(formatStale(describeCause(cause), "id:\n"));
    }
  }

  /**
   * Ends the watch if the edge is stopping or its token is invalid. Returns whether it continues.
   */
  boolean checkContinuation() {
    if (exchange.isDraining()) {
      endWatch(Problem.createRefusal("stopping", "the edge is stopping"));
    }
    return checkToken();
  }

  /** Prepares {@link #sendDueHeartbeat}. Returns false if such a call is outstanding already. */
  boolean markHeartbeatDue(boolean hasComment) {
    boolean wasDue = isHeartbeatDue;
    isHeartbeatDue = true;
    isCommentDue |= hasComment;
    return !wasDue;
  }

  /**
   * Confirms that {@code versions} were current at {@code stampNanos}, if the client has them. A
   * due comment is sent in any case.
   */
  void sendDueHeartbeat(List<Version> versions, long stampNanos) {
    boolean hasVersions = !sentVersions.isEmpty() && sentVersions.equals(versions);
    String text = (isCommentDue ? COMMENT : "") + (hasVersions ? formatHeartbeat(stampNanos) : "");
    isHeartbeatDue = false;
    isCommentDue = false;
    if (!text.isEmpty() && !isEnded && pendingWriteCount == 0) {
      sendText(text);
    }
  }

  /** Ends the stream with a stale event, because nothing keeps its last snapshot fresh. */
  void endWatch(Problem reason) {
    endStream(formatStale(reason, ""));
  }

  private void cancelExpiry() {
    if (expiry != null) {
      expiry.cancel(false);
      expiry = null;
    }
  }

  private boolean canTakeSnapshot() {
    return pendingWriteCount == 0;
  }

  private void reportLag() {
    if (hasSkippedSnapshot && canTakeSnapshot()) {
      lagListener.run();
    }
  }

  private void endStream(String lastEvent) {
    if (!isEnded) {
      isEnded = true;
      sendText(lastEvent);
      runAfterSnapshot(exchange::endResponse);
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

  private String formatHeartbeat(long stampNanos) {
    long sentAtMillis = TimeUnit.NANOSECONDS.toMillis(RawClock.readNanos() - startNanos);
    long ageMillis = Math.ceilDiv(clock.readNanos() - stampNanos, MIN_CLOCK_NANOS_PER_MILLI);
    return "event: heartbeat\ndata: {\"current_at_ms\":"
        + (sentAtMillis - ageMillis)
        + ",\"sent_at_ms\":"
        + sentAtMillis
        + "}\n\n";
  }

  private static Problem describeCause(ReadResult.Cause cause) {
    return Problem.createRefusal(cause.name().toLowerCase(Locale.ROOT), cause.getDescription());
  }

  private static String formatStale(Problem problem, String idLine) {
    String data = problem.toResponse().content().toString(StandardCharsets.UTF_8);
    return "event: stale\n" + idLine + "data: " + data + "\n\n";
  }

  private void sendText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    runAfterSnapshot(() -> trackWrite(exchange.writeChunk(Unpooled.wrappedBuffer(bytes))));
  }

  /** A large snapshot is written in slices, and nothing may come between them. */
  private void runAfterSnapshot(Runnable write) {
    if (snapshotWrite == null) {
      write.run();
    } else {
      var _ = snapshotWrite.addListener(_ -> write.run());
    }
  }

  private void trackWrite(ChannelFuture written) {
    pendingWriteCount++;
    var _ =
        written.addListener(
            _ -> {
              isEnded |= !written.isSuccess();
              pendingWriteCount--;
              reportLag();
            });
  }
}
