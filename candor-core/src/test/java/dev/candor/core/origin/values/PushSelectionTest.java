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
import java.util.concurrent.TimeUnit;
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

  private WriteBursts.Activity recordWrite(int bitIndex, long nowSeconds) {
    bursts.beginTick(new int[] {bitIndex}, TimeUnit.SECONDS.toNanos(nowSeconds));
    return bursts.recordWrite(bitIndex);
  }
}
