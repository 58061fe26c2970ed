package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.origin.values.FillService;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads at a round trip of 328 ms with 1% loss, while the leaders hand over. */
class HandoverReadTest {
  private static final int SHARD_COUNT = 4;
  private static final int KEY_COUNT = 100_000;
  private static final int HANDOVER_COUNT = 8;
  private static final long FILL_DRAIN_NANOS = 400 * MILLISECOND;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Cluster cluster =
      new Cluster(
          new ClusterSpec(
              List.of(1, 4),
              new ClusterSpec.Origins(SHARD_COUNT, 3, 1, 10, 5 * MILLISECOND),
              new Geography(
                  1,
                  1_000_000_000,
                  0.01,
                  List.of(Geography.Site.SINGAPORE, Geography.Site.SAO_PAULO)),
              EdgeSettings.DEFAULT,
              KEY_COUNT,
              CpuCosts.NONE),
          random.split());
  private final Scheduler scheduler = cluster.getScheduler();
  private final List<ReadResult> refusals = new ArrayList<>();
  private int servedCount;

  @Test
  void noReadIsRefused() {
    cluster.startOrigins();
    cluster.startEdges();
    scheduler.runFor(12 * SECOND);
    scheduler.scheduleRepeatedly(() -> 2 * MILLISECOND, this::writeKey);
    scheduler.scheduleRepeatedly(() -> 10 * MILLISECOND, this::readKeys);

    for (int index = 0; index < HANDOVER_COUNT; index++) {
      scheduler.runFor(random.nextLong(2 * SECOND));
      handOver(cluster.getShards().get(index % SHARD_COUNT));
    }
    scheduler.runFor(3 * SECOND);

    assertThat(refusals).isEmpty();
    assertThat(servedCount).isGreaterThan(100 * HANDOVER_COUNT);
  }

  private void handOver(SimulatedShard shard) {
    Host leader = shard.selectLeader().orElseThrow();
    FillService fills = shard.getNode(leader).getFillService();
    leader.executeTask(_ -> fills.setPaused(true));
    var _ = scheduler.runUntil(fills::isDelivered, FILL_DRAIN_NANOS);
    shard.transferLeadership(leader);
    scheduler.runFor(100 * MILLISECOND);
    leader.executeTask(_ -> fills.setPaused(false));
  }

  private void writeKey() {
    String key = sampleKey();
    var request = new WriteRequest(List.of(new Change(key, "", new byte[100])), List.of());
    cluster.getShardOf(key).writeKeys(request, _ -> {});
  }

  private void readKeys() {
    List<String> keys =
        Stream.generate(this::sampleKey).distinct().limit(random.nextInt(1, 21)).toList();
    cluster
        .getEdges()
        .get(random.nextInt(1, 5))
        .readKeys(
            new ReadRequest(keys, List.of()),
            result -> {
              if (result instanceof ReadResult.Served) {
                servedCount++;
              } else {
                refusals.add(result);
              }
            });
  }

  /** Approximates a Zipf distribution with exponent 1. */
  private String sampleKey() {
    return "/key-" + (int) Math.pow(KEY_COUNT, random.nextDouble());
  }
}
