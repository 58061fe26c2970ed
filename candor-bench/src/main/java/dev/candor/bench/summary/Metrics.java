package dev.candor.bench.summary;

import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The counters of one node, by name and labels, summed over shards and regions. */
public record Metrics(Map<String, Double> counters) {
  /** A gauge that only rises. */
  public static final String DROPPED_FILLS = "candor_origin_fill_log_dropped_lines";

  private static final Pattern COUNTER =
      Pattern.compile(
          "((?:candor|process)_\\w+_total|"
              + DROPPED_FILLS
              + ")(?:\\{(.*)})? (\\d+(?:\\.\\d+)?(?:[eE][-+]?\\d+)?)");
  private static final Pattern LABEL = Pattern.compile("\\b(\\w+)=\"([^\"]*)\"");
  private static final Set<String> SUMMED_LABELS = Set.of("shard", "region");

  /** Parses Prometheus text into names such as {@code candor_mesh_bytes_total.received.delta}. */
  public static Metrics parse(String text) {
    Map<String, Double> counters = new HashMap<>();
    text.lines()
        .map(COUNTER::matcher)
        .filter(Matcher::matches)
        .forEach(
            line -> {
              String labels =
                  LABEL
                      .matcher(Objects.requireNonNullElse(line.group(2), ""))
                      .results()
                      .filter(label -> !SUMMED_LABELS.contains(label.group(1)))
                      .sorted(Comparator.comparing(label -> label.group(1)))
                      .map(label -> "." + label.group(2))
                      .collect(Collectors.joining());
              counters.merge(
                  line.group(1) + labels, Double.parseDouble(line.group(3)), Double::sum);
            });
    return new Metrics(counters);
  }

  /** Reads the admin ports of {@code nodes} in parallel, and omits those that do not answer. */
  public static Map<Node, Metrics> scrapeNodes(ClientLoop loop, List<Node> nodes) {
    return scrapeNodes(loop, nodes, 0);
  }

  /** As {@link #scrapeNodes(ClientLoop, List)}, with {@code gapNanos} between two requests. */
  public static Map<Node, Metrics> scrapeNodes(ClientLoop loop, List<Node> nodes, long gapNanos) {
    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (Node node : nodes) {
      responses.add(loop.sendGet(node.adminUrl(), "/metrics"));
      LockSupport.parkNanos(gapNanos);
    }
    Map<Node, Metrics> metrics = new HashMap<>();
    for (int i = 0; i < nodes.size(); i++) {
      Response response = responses.get(i).join();
      if (response.status() == 200) {
        metrics.put(nodes.get(i), parse(response.getText()));
      }
    }
    return metrics;
  }

  public double getCounter(String name) {
    return counters.getOrDefault(name, 0.0);
  }

  /** Returns the received mesh bytes without values: deltas, repair and control messages. */
  public double getStreamBytes() {
    return Stream.of("delta", "repair", "control").mapToDouble(this::getReceivedBytes).sum();
  }

  public double getReceivedBytes(String kind) {
    return getCounter("candor_mesh_bytes_total.received." + kind);
  }

  public Metrics subtract(Metrics earlier) {
    Map<String, Double> increases = new HashMap<>(counters);
    increases.replaceAll((name, value) -> value - earlier.getCounter(name));
    return new Metrics(increases);
  }
}
