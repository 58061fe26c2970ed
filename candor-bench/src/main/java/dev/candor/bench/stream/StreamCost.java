package dev.candor.bench.stream;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.summary.Metrics;
import dev.candor.bench.workload.KeySpace;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;

/** Measures what edge processes spend on following the stream, from their own metrics. */
public final class StreamCost {
  private static final int CONNECTION_COUNT = 8;
  private static final int MAX_PENDING_READS = 2_000;
  private static final int STORM_KEY_COUNT = 3_000_000;

  private final ClientLoop loop;
  private final List<List<Node>> processes;

  /** Takes the edges, grouped by process. */
  public StreamCost(ClientLoop loop, List<List<Node>> processes) {
    this.loop = loop;
    this.processes = processes;
  }

  /** Reads {@code objectCount} keys at {@code edge}. The table shows how many stay cached. */
  public void fillCache(Node edge, int objectCount) throws InterruptedException {
    Endpoint endpoint = loop.createEndpoint(edge.url(), CONNECTION_COUNT);
    Semaphore permits = new Semaphore(MAX_PENDING_READS);
    for (int index = 0; index < objectCount; index++) {
      Exchange read =
          new Exchange(KeySpace.formatKey(index)) {
            @Override
            protected void onResponse(Response response, long nowNanos) {
              permits.release();
            }
          };
      permits.acquire();
      loop.execute(() -> endpoint.submit(read));
    }
    permits.acquire(MAX_PENDING_READS);
  }

  /** Waits for {@code duration}, and returns a table with the mean edge of each process. */
  public String measureProcesses(Duration duration) throws IOException, InterruptedException {
    Map<Node, Metrics> before = scrapeEdges();
    long startNanos = loop.getNanos();
    Thread.sleep(duration);
    Map<Node, Metrics> increases = scrapeIncreases(before);
    double seconds = (loop.getNanos() - startNanos) / 1e9;
    StringBuilder table =
        new StringBuilder(
            "edges  gateways  children  interval ms    objects  invalidations/s  B each  control %  history MB  max packets/s in, out  core %\n");
    for (List<Node> edges : processes) {
      table.append(formatRow(edges, edges.stream().map(increases::get).toList(), seconds));
    }
    return table.toString();
  }

  /**
   * Alternates 2 s without and with a storm, and returns a table with the difference for the mean
   * edge of each process. The first storm runs on code that is not compiled yet.
   *
   * @param addedRateSetter sets the writes a second on top of the steady load
   */
  public String measureStorms(int stormCount, IntConsumer addedRateSetter)
      throws IOException, InterruptedException {
    StringBuilder table = new StringBuilder("storm  edges  invalidations     MB  CPU ms\n");
    for (int storm = 1; storm <= stormCount; storm++) {
      Map<Node, Metrics> steady = measureAddedWrites(0, addedRateSetter);
      Map<Node, Metrics> stormy = measureAddedWrites(STORM_KEY_COUNT, addedRateSetter);
      for (List<Node> edges : processes) {
        List<Metrics> added =
            edges.stream().map(edge -> subtractMetrics(stormy, steady, edge)).toList();
        table.append(
            String.format(
                Locale.ROOT,
                "%5d  %5d  %,13.0f  %5.2f  %6.1f%n",
                storm,
                edges.size(),
                sumCounter(added, "candor_edge_invalidations_total") / edges.size(),
                added.stream().mapToDouble(Metrics::getStreamBytes).sum() / 1e6 / edges.size(),
                1e3 * added.getFirst().getCounter("process_cpu_seconds_total") / edges.size()));
      }
    }
    return table.toString();
  }

  private Map<Node, Metrics> measureAddedWrites(int keyCount, IntConsumer addedRateSetter)
      throws IOException, InterruptedException {
    Map<Node, Metrics> before = scrapeEdges();
    addedRateSetter.accept(keyCount);
    Thread.sleep(Duration.ofSeconds(1));
    addedRateSetter.accept(0);
    Thread.sleep(Duration.ofSeconds(1));
    return scrapeIncreases(before);
  }

  private static Metrics subtractMetrics(
      Map<Node, Metrics> minuends, Map<Node, Metrics> subtrahends, Node edge) {
    return Objects.requireNonNull(minuends.get(edge))
        .subtract(Objects.requireNonNull(subtrahends.get(edge)));
  }

  private Map<Node, Metrics> scrapeIncreases(Map<Node, Metrics> before) throws IOException {
    Map<Node, Metrics> increases = scrapeEdges();
    before.forEach((edge, metrics) -> increases.merge(edge, metrics, Metrics::subtract));
    return increases;
  }

  private Map<Node, Metrics> scrapeEdges() throws IOException {
    List<Node> edges = processes.stream().flatMap(List::stream).toList();
    Map<Node, Metrics> metrics = Metrics.scrapeNodes(loop, edges);
    if (metrics.size() < edges.size()) {
      throw new IOException(
          "only " + metrics.size() + " of " + edges.size() + " edges answered /metrics");
    }
    return metrics;
  }

  private String formatRow(List<Node> edges, List<Metrics> increases, double seconds)
      throws IOException {
    int gatewayCount = 0;
    double childCount = 0;
    double intervalMillis = 0;
    double objectCount = 0;
    double historyBytes = 0;
    for (Node edge : edges) {
      JsonNode status =
          Json.MAPPER.readTree(loop.sendGet(edge.adminUrl(), "/status").join().body());
      gatewayCount += status.findValuesAsText("is_gateway").contains("true") ? 1 : 0;
      childCount += status.findPath("subscriber_count").asDouble();
      intervalMillis += status.findPath("push_interval_millis").asDouble();
      objectCount += status.findPath("cache_entries").asDouble();
      historyBytes += status.findPath("retained_bytes").asDouble();
    }
    double invalidationCount = sumCounter(increases, "candor_edge_invalidations_total");
    double streamBytes = increases.stream().mapToDouble(Metrics::getStreamBytes).sum();
    return String.format(
        Locale.ROOT,
        "%5d  %8d  %8.1f  %11.0f  %,9.0f  %,15.0f  %6.2f  %9.1f  %10.1f  %,14.0f %,6.0f  %6.2f%n",
        edges.size(),
        gatewayCount,
        childCount / edges.size(),
        intervalMillis / edges.size(),
        objectCount / edges.size(),
        invalidationCount / seconds / edges.size(),
        streamBytes / invalidationCount,
        100 - 100 * sumCounter(increases, "candor_mesh_bytes_total.received.delta") / streamBytes,
        historyBytes / 1e6 / edges.size(),
        findMaxPacketCount(increases, "received") / seconds,
        findMaxPacketCount(increases, "sent") / seconds,
        100
            * increases.getFirst().getCounter("process_cpu_seconds_total")
            / seconds
            / edges.size());
  }

  /** Returns the datagrams and TCP frames in {@code direction} of the edge that has the most. */
  private static double findMaxPacketCount(List<Metrics> increases, String direction) {
    String prefix = "candor_mesh_packets_total." + direction;
    return increases.stream()
        .mapToDouble(
            metrics ->
                metrics.counters().entrySet().stream()
                    .filter(counter -> counter.getKey().startsWith(prefix))
                    .mapToDouble(Map.Entry::getValue)
                    .sum())
        .max()
        .orElseThrow();
  }

  private static double sumCounter(List<Metrics> increases, String name) {
    return increases.stream().mapToDouble(metrics -> metrics.getCounter(name)).sum();
  }
}
