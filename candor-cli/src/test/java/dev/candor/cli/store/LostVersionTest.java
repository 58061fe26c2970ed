package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.client.Version;
import dev.candor.core.causal.ColdStart;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.SingleCopyStore;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostVersionTest {
  private static final int ORIGIN = 0;
  private static final int EDGE = 1;

  @Test
  void oldDiskWithoutASeenPositionRefusesAClientThatKnowsALostWrite(@TempDir Path root)
      throws Exception {
    try (Deployment nodes = new Deployment(root)) {
      String settings = "shards: [" + nodes.formatAddresses(ORIGIN) + "]";
      nodes.startOrigin(ORIGIN, "current", settings);
      String saved = write(nodes, "100");
      nodes.stopNode(ORIGIN);
      Candor.run(
          new ProcessBuilder(
              "cp", "-R", root.resolve("current").toString(), root.resolve("old").toString()));
      nodes.startOrigin(ORIGIN, "current", settings);
      String lost = write(nodes, "200");
      nodes.rebootHosts();
      // A restart begins above the reserved ticks, so the write may be ahead of the wall clock.
      await().until(() -> System.currentTimeMillis() > Version.parse(lost).tick());

      nodes.startOrigin(ORIGIN, "old", settings);
      nodes.startEdge(EDGE, settings);

      for (int node : List.of(ORIGIN, EDGE)) {
        Deployment.waitUntilAsserted(
            () -> assertThat(nodes.get(node, "/a", "Candor-After", saved).body()).isEqualTo("100"));
        assertThat(nodes.get(node, "/a", "Candor-After", lost).body()).contains("lost_version");
        assertThat(nodes.get(node, "/a", "If-None-Match", '"' + lost + '"').body())
            .isEqualTo("100");
      }
    }
  }

  @Test
  void longChainReachesEdgesAndOtherShards(@TempDir Path root) throws Exception {
    int otherOrigin = 2;
    long firstTick = 1_500_000_000_000L;

    try (Deployment nodes = new Deployment(root)) {
      String settings =
          "shards: [%s, %s]\nroutes: [{path: /a, access: public, placement: {shard: 1}}]"
              .formatted(nodes.formatAddresses(ORIGIN), nodes.formatAddresses(otherOrigin));
      nodes.initializeStore(ORIGIN, "restarted", settings);
      try (DataDirectory directory = DataDirectory.lock(root.resolve("restarted"));
          SingleCopyStore store = SingleCopyStore.open(directory, 1 << 20)) {
        store.append(createChain(firstTick, 5_000));
      }
      nodes.startOrigin(ORIGIN, "restarted", settings);
      nodes.startOrigin(otherOrigin, "other", settings);
      nodes.startEdge(EDGE, settings);

      String lost = new Version(0, firstTick - 1, 0).toString();
      String saved = new Version(0, firstTick + 1, Version.MAX_WRITES_PER_TICK).toString();
      for (int node : List.of(otherOrigin, EDGE)) {
        Deployment.waitUntilAsserted(
            () ->
                assertThat(nodes.get(node, "/a", "Candor-After", lost).body())
                    .contains("lost_version"));
        Deployment.waitUntilAsserted(
            () ->
                assertThat(nodes.get(node, "/a", "Candor-After", saved).statusCode())
                    .isEqualTo(404));
      }
    }
  }

  /** Each cold start excludes the 500 ticks before it, and the last write follows all of them. */
  private static Mutations createChain(long firstTick, int coldStartCount) {
    List<ColdStart> coldStarts =
        LongStream.iterate(firstTick, tick -> tick + 1_000)
            .limit(coldStartCount)
            .mapToObj(tick -> new ColdStart(1, tick, tick - 500))
            .toList();
    long lastTick = coldStarts.getLast().startTick();
    WireWriter chain = new WireWriter();
    new EpochChain(1, List.of(new EpochChain.Link(8, lastTick, 0)), coldStarts).encode(chain);
    WireWriter metadata = new WireWriter();
    LongStream.of(lastTick + 10, lastTick, lastTick + 10, 0, 1, 1 << 18, 0)
        .forEach(metadata::writeVarLong);
    Mutations mutations = new Mutations();
    mutations.put(StoreKeys.forEpochChain(), chain);
    mutations.put(StoreKeys.forMetadata(), metadata);
    return mutations;
  }

  private static String write(Deployment nodes, String value) throws Exception {
    Deployment.waitUntilAsserted(
        () -> assertThat(nodes.get(ORIGIN, "/a").statusCode()).isIn(200, 404));
    return nodes.put(ORIGIN, "/a", value).headers().firstValue("Candor-Version").orElseThrow();
  }
}
