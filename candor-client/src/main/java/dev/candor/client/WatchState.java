package dev.candor.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * What the events of one connection prove (docs/browsers.md). It keeps only the latest snapshot.
 * Times are milliseconds since the stream was opened. Not thread-safe.
 */
final class WatchState {
  private static final ObjectMapper JSON = new ObjectMapper();
  static final long MAX_AGE_MILLIS = 1_000;

  /** Twice the interval of an edge's comments. */
  private static final long SILENCE_TIMEOUT_MILLIS = 1_000;

  private static final long STALE_TIMEOUT_MILLIS = 2_000;

  /** The edge's clock may run this much faster than the client's without an effect on freshness. */
  private static final double MAX_CLOCK_DRIFT = 0.001;

  private final String request;
  private ByteArrayOutputStream line = new ByteArrayOutputStream();
  private String eventName = "";
  private String eventData = "";

  /** A time no later than the start of the edge's count of {@code current_at_ms}. */
  private long startMillis;

  private long lastByteMillis;
  private long staleSinceMillis;
  private long freshUntilMillis;
  private @Nullable Snapshot unconfirmedSnapshot;
  private @Nullable Snapshot freshSnapshot;
  private long changeCount;

  /**
   * Creates the state of a response whose head arrived at {@code nowMillis}, and whose request left
   * no earlier than {@code sentMillis}.
   */
  WatchState(String request, long sentMillis, long nowMillis) {
    this.request = request;
    startMillis = sentMillis;
    lastByteMillis = nowMillis;
    staleSinceMillis = nowMillis;
  }

  /**
   * Takes the next part of the body.
   *
   * @throws IOException if an event is malformed
   * @throws CandorException if the edge refuses the watch for good
   */
  void addBytes(byte[] bytes, long nowMillis) throws IOException {
    lastByteMillis = nowMillis;
    int lineStart = 0;
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == '\n') {
        line.write(bytes, lineStart, index - lineStart);
        addLine(line.toString(StandardCharsets.UTF_8), nowMillis);
        line = new ByteArrayOutputStream();
        lineStart = index + 1;
      }
    }
    line.write(bytes, lineStart, bytes.length - lineStart);
  }

  /** Returns the snapshot that is fresh until the deadline, or null if none is. */
  @Nullable Snapshot getFreshSnapshot() {
    return freshSnapshot;
  }

  /** Returns the number of confirmed snapshots and {@code stale} events. */
  long getChangeCount() {
    return changeCount;
  }

  /** Returns the time at which the watch must leave this connection, unless more events arrive. */
  long getDeadlineMillis() {
    if (freshSnapshot != null) {
      return freshUntilMillis;
    }
    long silenceDeadlineMillis = lastByteMillis + SILENCE_TIMEOUT_MILLIS;
    // On a slow link, the first snapshot may take any time to arrive.
    return eventName.equals("snapshot") && unconfirmedSnapshot == null
        ? silenceDeadlineMillis
        : Math.min(silenceDeadlineMillis, staleSinceMillis + STALE_TIMEOUT_MILLIS);
  }

  private void addLine(String text, long nowMillis) throws IOException {
    if (text.startsWith("event:")) {
      eventName = text.substring("event:".length()).strip();
    } else if (text.startsWith("data:")) {
      eventData = text.substring("data:".length());
    } else if (text.isBlank()) {
      dispatchEvent(nowMillis);
      eventName = "";
      eventData = "";
    }
  }

  private void dispatchEvent(long nowMillis) throws IOException {
    switch (eventName) {
      case "snapshot" -> setUnconfirmedSnapshot(Snapshot.parse(getEventBytes(), ""), nowMillis);
      case "changes" -> {
        Snapshot base = unconfirmedSnapshot != null ? unconfirmedSnapshot : freshSnapshot;
        if (base == null) {
          throw new IOException("the event changes follows no snapshot");
        }
        setUnconfirmedSnapshot(base.withChanges(getEventBytes()), nowMillis);
      }
      case "heartbeat" -> confirmSnapshot(nowMillis);
      case "stale" -> {
        // After any other status, another edge or a new token may succeed.
        if (parseNumber("status") == 400) {
          throw RequestExecutor.describeFailure(request, 400, getEventBytes());
        }
        staleSinceMillis = freshSnapshot != null ? nowMillis : staleSinceMillis;
        freshSnapshot = null;
        unconfirmedSnapshot = null;
        changeCount++;
      }
      default -> {}
    }
  }

  private byte[] getEventBytes() {
    return eventData.getBytes(StandardCharsets.UTF_8);
  }

  private void setUnconfirmedSnapshot(Snapshot snapshot, long nowMillis) {
    staleSinceMillis = unconfirmedSnapshot == null ? nowMillis : staleSinceMillis;
    unconfirmedSnapshot = snapshot;
  }

  private void confirmSnapshot(long nowMillis) throws IOException {
    long currentAtMillis = parseNumber("current_at_ms");
    long sentAtMillis = JSON.readTree(eventData).path("sent_at_ms").asLong(currentAtMillis);
    // No event arrives before it was sent, which limits the error of a larger drift.
    startMillis = Math.min(startMillis, nowMillis - sentAtMillis);
    long driftMillis = (long) (Math.abs(sentAtMillis) * MAX_CLOCK_DRIFT);
    long expiryMillis = startMillis + currentAtMillis - driftMillis + MAX_AGE_MILLIS;
    if (expiryMillis <= nowMillis) {
      return;
    }
    freshUntilMillis = expiryMillis;
    if (unconfirmedSnapshot != null) {
      freshSnapshot = unconfirmedSnapshot;
      unconfirmedSnapshot = null;
      changeCount++;
    }
  }

  private long parseNumber(String name) throws IOException {
    JsonNode number = JSON.readTree(eventData).path(name);
    if (!number.isIntegralNumber()) {
      throw new IOException("the event " + eventName + " has no integer " + name);
    }
    return number.asLong();
  }
}
