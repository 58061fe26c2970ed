package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three origins on links with delays. Their wall clocks are a minute apart. */
class ClockAlignerTest {
  private static final int SHARD_COUNT = 3;
  private static final int TICK_MILLIS = 10;
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final Topology TOPOLOGY =
      new Topology(
          IntStream.range(0, SHARD_COUNT)
              .mapToObj(shard -> List.of(new Address("origin", shard)))
              .toList(),
          List.of(),
          _ -> 0);

  private final OriginNode[] nodes = new OriginNode[SHARD_COUNT];
  private final ManualStorage[] storages = new ManualStorage[SHARD_COUNT];
  private final TreeMap<Long, List<Runnable>> deliveriesByMillis = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private IntBinaryOperator linkDelayMillis = (_, _) -> 50;
  private boolean isDroppingQueries;
  private long nowMillis;

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 80, 150})
  void predictedTicksDoNotAdvanceTheFastestClockOnAnAsymmetricRing(int leadMillis) {
    linkDelayMillis = (source, destination) -> destination == (source + 1) % SHARD_COUNT ? 100 : 1;
    startOrigins();
    long expectedOffset = summarizeClocks().getMax() - nowMillis;

    List<WriteResult> results = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      int shard = Math.floorMod(-count, SHARD_COUNT);
      int otherShard = (shard + 1) % SHARD_COUNT;
      long tick = nodes[otherShard].getStatus().position().tick() + leadMillis;
      var request =
          new WriteRequest(
              List.of(new Change("/key", "", new byte[1])),
              List.of(new Version(otherShard, tick, 0)));
      nodes[shard].write(request, results::add, getNowNanos());
      advanceMillis(300);
    }

    assertThat(results).hasSize(60);
    assertThat(summarizeClocks().getMax() - nowMillis).isEqualTo(expectedOffset);
  }

  @Test
  void clocksAlignAfterEveryEpochStart() {
    startOrigins();
    assertClocksAreAligned();

    nodes[0].startLeading(storages[0], StampAuthority.SINGLE_COPY);
    advanceMillis(3_000);

    assertClocksAreAligned();
  }

  @Test
  void lostQueryIsRepeated() {
    isDroppingQueries = true;
    startOrigins();
    assertThat(summarizeClocks().getMax() - summarizeClocks().getMin()).isGreaterThanOrEqualTo(50);

    isDroppingQueries = false;
    advanceMillis(5_000);

    assertClocksAreAligned();
  }

  @Test
  @ExpectedToFail(
      value = "Only a new epoch starts a measurement",
      withExceptions = AssertionError.class)
  void clocksAlignAfterAWallClockStep() {
    startOrigins();
    AtomicLong uncountedNanos = new AtomicLong();
    nodes[0].setUncountedNanosSource(uncountedNanos::get);

    uncountedNanos.set(5_000 * NANOS_PER_MILLI);
    advanceMillis(5_000);

    assertClocksAreAligned();
  }

  private void assertClocksAreAligned() {
    LongSummaryStatistics ticks = summarizeClocks();
    assertThat(ticks.getMax() - ticks.getMin()).isLessThanOrEqualTo(TICK_MILLIS);
  }

  private LongSummaryStatistics summarizeClocks() {
    return IntStream.range(0, SHARD_COUNT)
        .mapToLong(shard -> nodes[shard].getClockTick(getNowNanos()))
        .summaryStatistics();
  }

  private long getNowNanos() {
    return nowMillis * NANOS_PER_MILLI;
  }

  private void startOrigins() {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      Peer self = new Peer("origin", Role.ORIGIN, "r", new Address("origin", shard), shard + 1);
      var settings =
          new OriginSettings(shard, 0, TICK_MILLIS, 1_000_000 + shard * 60_000L, 100_000_000);
      nodes[shard] =
          new OriginNode(
              self, settings, TOPOLOGY, createNetwork(self), (_, _, _, _, _) -> {}, random);
      storages[shard] = new ManualStorage(new MemoryStore());
      nodes[shard].startLeading(storages[shard], StampAuthority.SINGLE_COPY);
    }
    advanceMillis(5_000);
  }

  private Network createNetwork(Peer self) {
    return new Network() {
      @Override
      public void send(Address destination, Message message) {
        if (isDroppingQueries && message instanceof OriginMessage.TickQuery) {
          return;
        }
        int delayMillis = linkDelayMillis.applyAsInt(self.address().port(), destination.port());
        deliveriesByMillis
            .computeIfAbsent(nowMillis + delayMillis, _ -> new ArrayList<>())
            .add(() -> nodes[destination.port()].onMessage(self, message, getNowNanos()));
      }

      @Override
      public boolean isWritable(Address destination, Lane lane) {
        return true;
      }
    };
  }

  private void advanceMillis(int millis) {
    for (int count = 0; count < millis; count++) {
      nowMillis++;
      while (!deliveriesByMillis.isEmpty() && deliveriesByMillis.firstKey() <= nowMillis) {
        deliveriesByMillis.pollFirstEntry().getValue().forEach(Runnable::run);
      }
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        storages[shard].completeCommits();
        nodes[shard].poll(getNowNanos());
      }
    }
  }
}
