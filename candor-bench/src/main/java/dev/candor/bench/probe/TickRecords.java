package dev.candor.bench.probe;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.summary.Acknowledgement;
import dev.candor.bench.summary.Acknowledgements;
import dev.candor.server.admin.Json;
import dev.candor.server.edge.TickRecorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks one worker's edges, every few seconds, when they applied the acknowledged ticks. The queries
 * also keep each edge's {@link TickRecorder} running, and start it again after a restart.
 */
final class TickRecords implements AutoCloseable {
  /** The time of a tick that an edge had not applied 5 s after its acknowledgement. */
  static final long NOT_APPLIED = Long.MAX_VALUE;

  /** How long after an acknowledgement an edge that does not answer is asked again. */
  static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long TIMER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ClientLoop loop;
  private final RunClock clock;
  private final Acknowledgements acknowledgements;
  private final List<EdgeRecords> edges = new ArrayList<>();

  /** The common clock's offset by time, because it is slewed between a write and its query. */
  private final NavigableMap<Long, Long> clockOffsets = new TreeMap<>();

  private final CountDownLatch finished = new CountDownLatch(1);
  private int knownCount;
  private volatile boolean isFinishing;

  /**
   * Takes over {@code loop}. Every edge is recording one query interval after {@code startNanos}.
   */
  TickRecords(
      ClientLoop loop,
      RunClock clock,
      List<Edge> ownEdges,
      Acknowledgements acknowledgements,
      long startNanos) {
    this.loop = loop;
    this.clock = clock;
    this.acknowledgements = acknowledgements;
    for (Edge edge : ownEdges) {
      edges.add(
          new EdgeRecords(
              edge, startNanos + QUERY_INTERVAL_NANOS * edges.size() / ownEdges.size()));
    }
    clockOffsets.put(Long.MIN_VALUE, clock.getOffset());
    loop.scheduleAt(startNanos, this::sendDueQueries);
  }

  /** Waits for the records of all acknowledgements, to which none may be added any more. */
  void awaitRecords() throws IOException, InterruptedException {
    isFinishing = true;
    if (!finished.await(2, TimeUnit.MINUTES)) {
      throw new IOException("the queries of the edges' tick records did not finish in 2 minutes");
    }
  }

  /** Returns the common time at which an edge applied a tick; null if it has no record of it. */
  @Nullable Long findAppliedNanos(int edgeIndex, Acknowledgement acknowledgement) {
    return edges.get(edgeIndex).appliedNanos.get(acknowledgement);
  }

  @Override
  public void close() {
    loop.close();
  }

  private void sendDueQueries() {
    boolean isComplete = isFinishing;
    long nowNanos = clock.getNanos();
    clockOffsets.put(nowNanos, clock.getOffset());
    List<Acknowledgement> added = acknowledgements.listFrom(knownCount);
    knownCount += added.size();
    for (EdgeRecords edge : edges) {
      edge.pending.addAll(added);
      boolean isUrgent = edge.pending.size() > (isFinishing ? 0 : TickRecorder.MAX_QUERY_TICKS);
      if (!edge.isQueryInFlight && (nowNanos >= edge.dueNanos || isUrgent)) {
        edge.sendQuery(nowNanos);
      }
      isComplete &= edge.pending.isEmpty();
    }
    if (isComplete) {
      finished.countDown();
    } else {
      loop.scheduleAt(nowNanos + TIMER_INTERVAL_NANOS, this::sendDueQueries);
    }
  }

  /**
   * Returns what to add to an edge's times to get this machine's. Processes of one machine share
   * the monotonic clock. For any other clock it is the highest possible offset, which can only
   * lengthen the window.
   */
  static long computeEdgeOffset(long sentNanos, long edgeNanos, long receivedNanos) {
    return sentNanos <= edgeNanos && edgeNanos <= receivedNanos ? 0 : receivedNanos - edgeNanos;
  }

  private final class EdgeRecords {
    private final Edge edge;
    private final Endpoint endpoint;
    private final Set<Acknowledgement> pending = new LinkedHashSet<>();
    private final Map<Acknowledgement, Long> appliedNanos = new HashMap<>();
    private long dueNanos;
    private boolean isQueryInFlight;

    EdgeRecords(Edge edge, long dueNanos) {
      this.edge = edge;
      this.dueNanos = dueNanos;
      endpoint = loop.createEndpoint(edge.node().adminUrl(), 1);
    }

    void sendQuery(long sentNanos) {
      isQueryInFlight = true;
      dueNanos = sentNanos + QUERY_INTERVAL_NANOS;
      long localSentNanos = clock.getLocalNanos();
      List<Acknowledgement> batch = pending.stream().limit(TickRecorder.MAX_QUERY_TICKS).toList();
      String query =
          batch.stream()
              .map(write -> "tick=" + write.shard() + ":" + write.tick())
              .collect(Collectors.joining("&"));
      endpoint.submit(
          new Exchange(TickRecorder.PATH + "?" + query) {
            @Override
            protected void onResponse(Response response, long nowNanos) {
              isQueryInFlight = false;
              if (response.status() == 200) {
                TickRecorder.Answer answer = parseAnswer(response);
                acceptAnswer(
                    batch,
                    answer,
                    sentNanos,
                    computeEdgeOffset(localSentNanos, answer.nowNanos(), clock.getLocalNanos()));
              } else {
                loop.reportFailure(edge.node().name() + TickRecorder.PATH, response);
                pending.removeIf(
                    write ->
                        nowNanos - write.acknowledgedNanos() > QUERY_TIMEOUT_NANOS
                            || !edge.connectivity()
                                .isConnected(write.scheduledNanos(), write.acknowledgedNanos()));
              }
            }
          });
    }

    private void acceptAnswer(
        List<Acknowledgement> batch,
        TickRecorder.Answer answer,
        long sentNanos,
        long edgeOffsetNanos) {
      for (int index = 0; index < batch.size(); index++) {
        Acknowledgement write = batch.get(index);
        long offsetNanos =
            edgeOffsetNanos
                + Objects.requireNonNull(clockOffsets.floorEntry(write.scheduledNanos()))
                    .getValue();
        Long edgeNanos = answer.appliedNanos().get(index);
        if (answer.sinceNanos() + offsetNanos > write.scheduledNanos()) {
          pending.remove(write);
        } else if (edgeNanos != null
            || sentNanos - write.acknowledgedNanos() > EdgePoller.TIMEOUT_NANOS) {
          pending.remove(write);
          appliedNanos.put(write, edgeNanos == null ? NOT_APPLIED : edgeNanos + offsetNanos);
        }
      }
    }
  }

  private static TickRecorder.Answer parseAnswer(Response response) {
    try {
      return Json.MAPPER.readValue(response.body(), TickRecorder.Answer.class);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "the answer of " + TickRecorder.PATH + " is not valid JSON", e);
    }
  }
}
