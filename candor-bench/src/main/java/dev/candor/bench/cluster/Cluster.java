package dev.candor.bench.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster under test, read from {@code cluster.json}.
 *
 * @param roundTripMs the round trip between any two regions that {@code roundTripsMs} omits
 * @param roundTripsMs round trips by pair of regions, in either order
 */
public record Cluster(
    List<Node> origins,
    List<Node> edges,
    double roundTripMs,
    @Nullable Map<String, Map<String, Double>> roundTripsMs,
    @Nullable String caFile,
    @Nullable String tokenFile,
    @Nullable Fleet fleet) {
  /**
   * The machines of a fleet, each of which runs one worker; the first runs worker 0.
   *
   * @param collectorRoundTripMs the configured round trip from {@code ownHost} to the first host
   * @param start null on a host without edges
   */
  public record Fleet(
      List<String> hosts,
      String ownHost,
      int collectorPort,
      double collectorRoundTripMs,
      @Nullable FleetStart start) {
    /** Returns the port on which a worker serves its history, below the collector's two. */
    @JsonIgnore
    public int getHistoryPort() {
      return collectorPort - 2;
    }
  }

  public Cluster {
    if (origins == null || origins.isEmpty() || edges == null || edges.isEmpty()) {
      throw new IllegalArgumentException("origins and edges must each list at least one node");
    }
  }

  /** Reads {@code path}, which is a {@code cluster.json} or the directory that contains one. */
  public static Cluster read(Path path) throws IOException {
    Path file = Files.isDirectory(path) ? path.resolve("cluster.json") : path;
    if (!Files.exists(file)) {
      throw new IOException(file + " does not exist; start a cluster with 'candor cluster up'");
    }
    try {
      return Json.MAPPER.readValue(file.toFile(), Cluster.class);
    } catch (JsonProcessingException e) {
      String reason = e.getCause() == null ? e.getOriginalMessage() : e.getCause().getMessage();
      throw new IOException(file + " is not a cluster description: " + reason, e);
    }
  }

  @JsonIgnore
  public int getShardCount() {
    return origins.stream().mapToInt(Node::shard).max().orElseThrow() + 1;
  }

  /** Returns the edges, grouped by the process that hosts them. */
  @JsonIgnore
  public List<List<Node>> getEdgeProcesses() {
    return List.copyOf(
        edges.stream()
            .collect(
                Collectors.groupingBy(Node::getProcessKey, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  @JsonIgnore
  public List<String> getRegionsWithoutOrigin() {
    return getEdgeRegions().stream()
        .filter(region -> origins.stream().noneMatch(origin -> origin.region().equals(region)))
        .toList();
  }

  /** Returns the origins and then the edges. */
  public Stream<Node> streamNodes() {
    return Stream.concat(origins.stream(), edges.stream());
  }

  public List<Node> getReplicas(int shard) {
    return origins.stream().filter(origin -> origin.shard() == shard).toList();
  }

  public List<URI> getReplicaUrls(int shard) {
    return getReplicas(shard).stream().map(Node::url).toList();
  }

  /**
   * Returns the delay from the nearest replica of {@code shard}, so excess is never understated.
   */
  public long getOneWayDelayNanos(int shard, Node edge) {
    return getReplicas(shard).stream()
        .mapToLong(origin -> getRoundTripNanos(origin.region(), edge.region()) / 2)
        .min()
        .orElse(0);
  }

  /** Returns {@link #getOneWayDelayNanos} of every shard. */
  public long[] getOneWayDelaysNanos(Node edge) {
    return IntStream.range(0, getShardCount())
        .mapToLong(shard -> getOneWayDelayNanos(shard, edge))
        .toArray();
  }

  public long getRoundTripNanos(String fromRegion, String toRegion) {
    if (fromRegion.equals(toRegion)) {
      return 0;
    }
    return (long)
        (1e6
            * findRoundTrip(fromRegion, toRegion)
                .or(() -> findRoundTrip(toRegion, fromRegion))
                .orElse(roundTripMs));
  }

  private Optional<Double> findRoundTrip(String row, String column) {
    return Optional.ofNullable(roundTripsMs)
        .map(rows -> rows.get(row))
        .map(columns -> columns.get(column));
  }

  @JsonIgnore
  public List<String> getEdgeRegions() {
    return edges.stream().map(Node::region).distinct().toList();
  }

  public List<Node> getEdges(String region) {
    return edges.stream().filter(edge -> edge.region().equals(region)).toList();
  }
}
