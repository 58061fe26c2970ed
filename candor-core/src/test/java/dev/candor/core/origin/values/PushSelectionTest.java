package dev.candor.core.origin.values;

import static dev.candor.core.origin.values.WriteBursts.Activity.NEW_BURST;
import static dev.candor.core.origin.values.WriteBursts.Activity.OCCASIONAL;
import static dev.candor.core.origin.values.WriteBursts.Activity.REPEATED_BURST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.PushPolicy;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PushSelectionTest {
  private final WriteBursts bursts = new WriteBursts();

  @Test
  void burstIsNewForTwoPeriodsAndAgainAfterAnInterestPeriod() {
    // All hashes of one word pass through the states, so a flag that leaks to a neighbor shows.
    for (int bitIndex = 0; bitIndex < 16; bitIndex++) {
      assertThat(recordWrite(bitIndex, 0)).isEqualTo(OCCASIONAL);
      assertThat(recordWrite(bitIndex, 0)).isEqualTo(NEW_BURST);
    }
    for (int bitIndex = 0; bitIndex < 16; bitIndex++) {
      assertThat(recordWrite(bitIndex, 1)).isEqualTo(NEW_BURST);
    }
    for (int bitIndex = 0; bitIndex < 16; bitIndex++) {
      assertThat(recordWrite(bitIndex, 2)).isEqualTo(OCCASIONAL);
      assertThat(recordWrite(bitIndex, 2)).isEqualTo(REPEATED_BURST);
    }
    assertThat(recordWrite(16, 3)).isEqualTo(OCCASIONAL);
    assertThat(recordWrite(0, 4)).isEqualTo(OCCASIONAL);
    assertThat(recordWrite(0, 300)).isEqualTo(OCCASIONAL);
    assertThat(recordWrite(0, 300)).isEqualTo(NEW_BURST);
  }

  @Test
  void interestLastsUntilTheEndOfTheNextPeriod() {
    var stored = new ShardReader.StoredVersion(1, new Value(new Version(0, 1, 0), "", null), 1);
    SealedChanges changes =
        SealedChanges.of(Stream.of("/a", "/b").map(key -> new Fill(key, stored, false)).toList());
    PushOffers offers = new PushOffers(changes, _ -> PushPolicy.RECENT, bursts, 0);
    PushFilter filter = new PushFilter(0);
    long periodNanos = PushFilter.INTEREST_PERIOD_NANOS + 1;

    filter.addInterest("/a".hashCode());
    assertThat(filter.selectByInterest(offers, 0)).containsExactly(0);
    assertThat(filter.selectByInterest(offers, periodNanos)).containsExactly(0);
    filter.addInterest("/b".hashCode());
    assertThat(filter.selectByInterest(offers, periodNanos)).containsExactly(0, 1);
    assertThat(filter.selectByInterest(offers, 2 * periodNanos)).containsExactly(1);
    assertThat(filter.selectByInterest(offers, 3 * periodNanos)).isEmpty();
  }

  @Test
  void bulkChangePushesAQuarterOfItsOccasionalKeys() {
    int ordinaryCount = countPushes(PushPolicy.RECENT, 200, 1);

    assertThat(ordinaryCount).isBetween(50, 70);
    assertThat(countPushes(PushPolicy.RECENT, 500, 1)).isEqualTo(ordinaryCount / 4);
    assertThat(countPushes(PushPolicy.ALWAYS, 500, 1)).isEqualTo(ordinaryCount);
    assertThat(countPushes(PushPolicy.RECENT, 500, 2)).isGreaterThanOrEqualTo(2 * ordinaryCount);
  }

  @Test
  void veryLargeBatchOffersALimitedNumberOfKeysAndLeavesRoomForABurst() {
    var stored = new ShardReader.StoredVersion(1, new Value(new Version(0, 1, 0), "", null), 1);
    List<Fill> fills =
        Stream.concat(IntStream.range(0, 200_000).mapToObj(key -> "/" + key), Stream.of("/0"))
            .map(key -> new Fill(key, stored, false))
            .toList();

    var offers = new PushOffers(SealedChanges.of(fills), _ -> PushPolicy.RECENT, bursts, 0);

    assertThat(offers.size()).isBetween(PushOffers.MAX_SIZE / 2, PushOffers.MAX_SIZE);
    assertThat(offers.getInterestBit(offers.size() - 1))
        .isEqualTo(PushFilter.getBitIndex("/0".hashCode()));
  }

  /** Returns the pushes of the last of {@code tickCount} ticks that change the same read keys. */
  private static int countPushes(PushPolicy policy, int keyCount, int tickCount) {
    Value value = new Value(new Version(0, 1, 0), "", new byte[1_000]);
    List<Fill> fills =
        IntStream.range(1_000, 1_000 + keyCount)
            .mapToObj(key -> new Fill("/" + key, new ShardReader.StoredVersion(1, value, 1), false))
            .toList();
    long nowNanos = TimeUnit.SECONDS.toNanos(1);
    WriteBursts writeBursts = new WriteBursts();
    PushOffers offers =
        Stream.generate(
                () -> new PushOffers(SealedChanges.of(fills), _ -> policy, writeBursts, nowNanos))
            .limit(tickCount)
            .toList()
            .getLast();
    PushFilter filter = new PushFilter(0);
    fills.forEach(fill -> filter.addInterest(fill.key().hashCode()));
    return filter
        .selectByBudget(
            offers, filter.selectByInterest(offers, nowNanos), 256 << 10, Long.MAX_VALUE, nowNanos)
        .size();
  }

  private WriteBursts.Activity recordWrite(int bitIndex, long nowSeconds) {
    bursts.beginTick(new int[] {bitIndex}, TimeUnit.SECONDS.toNanos(nowSeconds));
    return bursts.recordWrite(bitIndex);
  }
}
