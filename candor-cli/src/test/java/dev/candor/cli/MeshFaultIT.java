package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Cached reads go on while the processes that carry a region's stream fail together. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MeshFaultIT {
  /** {@code -Dmesh.edges=20} adds a level of relays. */
  private static final int EDGE_COUNT = Integer.getInteger("mesh.edges", 7);

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private List<String> keys;
  private List<Node> healthyEdges;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            directory, "--regions=1", "--shards=2", "--edges-per-region=" + EDGE_COUNT);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void noCachedReadIsRefusedWhenTheRelaysAndThenTheirSuccessorsPause() throws IOException {

    List<Node> pausedEdges = new ArrayList<>();
    try {
      for (int round = 0; round < 2; round++) {
        List<Node> relays = removeRelays(healthyEdges.size() - 2 + round);
        assertThat(relays).isNotEmpty();
        pausedEdges.addAll(relays);
        relays.forEach(edge -> cluster.getControl().pauseNode(edge.name()));
        assertCachedReadsAreServed(Duration.ofSeconds(4));
      }
    } finally {
      pausedEdges.forEach(edge -> cluster.getControl().resumeNode(edge.name()));
    }
  }

  @Test
  @Order(2)
  void noCachedReadIsRefusedWhenFourOfSevenEdgesAreKilled() throws IOException {

    List<Node> victims = removeRelays(4);
    while (victims.size() < 4) {
      victims.add(healthyEdges.removeFirst());
    }
    victims.parallelStream().forEach(edge -> cluster.getControl().killNode(edge.name()));
    assertCachedReadsAreServed(Duration.ofSeconds(8));
  }

  @BeforeEach
  void cacheKeys() {
    healthyEdges = new ArrayList<>(cluster.getEdges());
    keys = IntStream.range(0, 2).mapToObj(shard -> cluster.findKey("/key", shard)).toList();
    keys.forEach(key -> assertThat(cluster.put(key, "value").statusCode()).isEqualTo(204));
    for (Node edge : healthyEdges) {
      for (String key : keys) {
        await().until(() -> cluster.get(edge, key).body().equals("value"));
      }
    }
    // The sources of the start or of a fault are dropped after their hold time.
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () ->
                countGateways()
                    == (long) BroadcastSettings.DEFAULT.stripeCount()
                        * BroadcastSettings.DEFAULT.gatewayCount());
  }

  private long countGateways() throws IOException {
    long gatewayCount = 0;
    for (Node edge : healthyEdges) {
      gatewayCount += countGatewayStripes(readBroadcastStatus(edge));
    }
    return gatewayCount;
  }

  /** Removes up to {@code maxCount} gateways and relays from the healthy edges, gateways first. */
  private List<Node> removeRelays(int maxCount) throws IOException {
    Map<Node, Long> weights = new HashMap<>();
    for (Node edge : healthyEdges) {
      JsonNode status = readBroadcastStatus(edge);
      weights.put(edge, 100 * countGatewayStripes(status) + status.get("subscriber_count").asInt());
    }
    List<Node> relays = new ArrayList<>(healthyEdges);
    relays.removeIf(edge -> weights.get(edge) == 0);
    relays.sort(Comparator.<Node, Long>comparing(weights::get).reversed());
    relays.subList(Math.min(maxCount, relays.size()), relays.size()).clear();
    healthyEdges.removeAll(relays);
    return relays;
  }

  private static long countGatewayStripes(JsonNode status) {
    return status.findValues("is_gateway").stream().filter(JsonNode::asBoolean).count();
  }

  private JsonNode readBroadcastStatus(Node edge) throws IOException {
    return Json.MAPPER.readTree(cluster.getAdmin(edge, "/status").body()).findPath("broadcast");
  }

  private void assertCachedReadsAreServed(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      for (Node edge : healthyEdges) {
        for (String key : keys) {
          assertThat(cluster.get(edge, key).body())
              .as("%s at %s", key, edge.name())
              .isEqualTo("value");
        }
      }
    }
  }
}
