package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.origin.OriginMessage.PositionReport;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 64 shards of 3 replicas, whose leaders seal a tick every 10 ms. */
class LeaderDirectoryTest {
  private static final int SHARD_COUNT = 64;
  private static final List<List<Address>> ORIGINS =
      IntStream.range(0, SHARD_COUNT)
          .mapToObj(
              shard ->
                  IntStream.range(0, 3).mapToObj(port -> new Address("s" + shard, port)).toList())
          .toList();

  private final Map<Address, LeaderDirectory> directories = new HashMap<>();
  private final List<PositionReport> witnessReports = new ArrayList<>();
  private final int[] leaderIndexes = new int[SHARD_COUNT];
  private int sentCount;
  private long tick;

  @BeforeEach
  void startShards() {
    Topology topology = new Topology(ORIGINS, List.of(), _ -> 0);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (Address address : ORIGINS.get(shard)) {
        var context =
            new ShardContext(shard, topology, createNetwork(address), null, null, null, null, null);
        directories.put(address, new LeaderDirectory(address, context));
      }
    }
    runSeconds(20);
  }

  @Test
  void everyReplicaLearnsEveryPosition() {
    assertThat(ORIGINS.subList(1, SHARD_COUNT).stream().flatMap(List::stream))
        .allMatch(address -> directories.get(address).getSeenPosition(0).tick() > 1_000);
  }

  @Test
  void steadyLeaderSendsAtMostTwoReportsATick() {
    for (int count = 0; count < 200; count++) {
      tick += 10;
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        sentCount = 0;
        sealTick(shard);
        assertThat(sentCount).isLessThanOrEqualTo(2);
      }
    }
  }

  @Test
  void firstSealOfAnEpochReachesEveryReplicaAndIsAnsweredByEveryShard() {
    replaceLeader(0);
    tick += 10;
    sealTick(0);

    assertThat(ORIGINS.subList(1, SHARD_COUNT).stream().flatMap(List::stream))
        .allMatch(address -> directories.get(address).getLeaderIndex(0) == 1);
    assertThat(witnessReports)
        .as("one answer from each leader, and from the round's 8 followers")
        .hasSize(SHARD_COUNT - 1 + 8);
  }

  @Test
  void leadersThatChangedTogetherFindEachOther() {
    replaceLeader(0);
    replaceLeader(30);
    runSeconds(3);

    assertThat(directories.get(ORIGINS.get(0).get(2)).getLeaderIndex(30)).isEqualTo(1);
    assertThat(directories.get(ORIGINS.get(30).get(2)).getLeaderIndex(0)).isEqualTo(1);
  }

  private void replaceLeader(int shard) {
    directories.remove(ORIGINS.get(shard).get(leaderIndexes[shard]++));
  }

  private void runSeconds(int seconds) {
    for (int count = 0; count < 100 * seconds; count++) {
      tick += 10;
      IntStream.range(0, SHARD_COUNT).forEach(this::sealTick);
    }
  }

  private void sealTick(int shard) {
    var lineage = new Lineage(1, 8L + leaderIndexes[shard], 0);
    directories
        .get(ORIGINS.get(shard).get(leaderIndexes[shard]))
        .onSealed(
            new Delta(shard, lineage, tick - 10, tick, KeySet.EMPTY, Dependencies.NONE, 0),
            TimeUnit.MILLISECONDS.toNanos(tick));
  }

  private Network createNetwork(Address address) {
    Peer sender = new Peer("origin", Role.ORIGIN, "region", address, 1);
    return new Network() {
      @Override
      public void send(Address destination, Message message) {
        sentCount++;
        PositionReport report = (PositionReport) message;
        if (ORIGINS.get(report.shard()).contains(destination)) {
          witnessReports.add(report);
        } else if (directories.containsKey(destination)) {
          directories.get(destination).onReport(sender, report, null);
        }
      }

      @Override
      public boolean isWritable(Address destination, Lane lane) {
        return true;
      }
    };
  }
}
