package dev.candor.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Topology;
import dev.candor.core.page.PurgeKeys;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PurgePlacementTest {
  private static final String PAGES = "access: public, upstream: 'http://localhost:1'";
  private static final String PINNED = "placement: {shard: 0}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        PAGES + "|" + PAGES + ", " + PINNED,
        PAGES + "| access: public, " + PINNED,
        "access: public, " + PINNED + "|" + PAGES
      })
  void nodesThatConnectDuringARolloutAgreeOnTheShardOfEachPurge(
      String addedRoute, String existingRoute) {
    String existing = "{path: /shop/**, " + existingRoute + "}";
    NodeConfig before = parseRoutes(existing);
    NodeConfig after = parseRoutes("{path: /shop/items/**, " + addedRoute + "}, " + existing);

    assertThat(after.computePurgePlacementFingerprint())
        .isEqualTo(before.computePurgePlacementFingerprint());
    assertThat(listPurgeShards(after)).isEqualTo(listPurgeShards(before));
  }

  @Test
  void probeReachesAShardThatNoTagIsPlacedOn() {
    Topology topology = parseRoutes("{path: /**, " + PAGES + ", " + PINNED + "}").toTopology();
    assertThat(topology.getShard(Topology.PROBE_KEY_PREFIX + 2)).isEqualTo(2);
  }

  private static NodeConfig parseRoutes(String routes) {
    return ConfigLoader.parse("{shards: [a, b, c], routes: [" + routes + "]}");
  }

  private static List<Integer> listPurgeShards(NodeConfig config) {
    return IntStream.range(0, 16)
        .mapToObj(item -> PurgeKeys.forPath("/shop/items/" + item))
        .map(config.toTopology()::getShard)
        .toList();
  }
}
