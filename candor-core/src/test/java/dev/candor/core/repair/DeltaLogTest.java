package dev.candor.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaLogTest {
  private static final int MAX_BYTES = 384 << 10;

  private final DeltaLog log = new DeltaLog(MAX_BYTES);

  /** Returns a delta whose only key ID is {@code toTick}. */
  static Delta createDelta(long fromTick, long toTick) {
    return createDelta(fromTick, toTick, KeySet.of((int) toTick));
  }

  private static Delta createDelta(long fromTick, long toTick, KeySet keyIds) {
    return new Delta(
        0, new Lineage(1, 1, toTick), fromTick, toTick, keyIds, Dependencies.NONE, toTick << 20);
  }

  private static KeySet createRandomKeys(int keyCount) {
    return KeySet.of(new SplittableRandom(keyCount).ints(keyCount, 0, 1_250_000).toArray());
  }

  private void appendRange(long fromTick, long toTick, boolean isRelay) {
    for (long tick = fromTick; tick < toTick; tick += 10) {
      log.append(createDelta(tick, tick + 10), isRelay);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 415, 420, 5_000, 9_950, 9_999})
  void readNamesExactlyTheKeysAfterTheTick(long tick) {
    appendRange(100, 10_000, true);
    Delta merged = Delta.merge(log.readSince(tick));
    int[] expectedIds =
        IntStream.rangeClosed((int) tick + 1, 10_000).filter(id -> id % 10 == 0).toArray();
    assertThat(merged).isEqualTo(createDelta(tick / 10 * 10, 10_000, KeySet.of(expectedIds)));
  }

  @Test
  void renewalOfTheHeadReachesLaterReaders() {
    appendRange(100, 200, true);
    log.append(createDelta(200, 200, KeySet.EMPTY).withStamp(1L << 40), true);
    assertThat(log.readSince(170))
        .map(Delta::stampNanos)
        .containsExactly(180L << 20, 190L << 20, 1L << 40);
  }

  @Test
  void discontinuityRestartsTheLog() {
    appendRange(100, 200, true);
    appendRange(300, 400, true);
    assertThat(log.readSince(150)).isEmpty();
    assertThat(log.reaches(300)).isTrue();
  }

  @Test
  void leafKeepsOnlyEnoughForAFailover() {
    appendRange(100, 10_000, false);
    assertThat(log.reaches(9_000)).isTrue();
    assertThat(log.reaches(7_000)).isFalse();
  }

  @Test
  void relayKeepsItsByteLimit() {
    KeySet keyIds = createRandomKeys(200);
    for (long tick = 100; tick < 30_000; tick += 10) {
      log.append(createDelta(tick, tick + 10, keyIds), true);
    }
    assertThat(log.getRetainedBytes()).isBetween(MAX_BYTES * 9L / 10, MAX_BYTES * 11L / 10);
  }

  @Test
  void bulkDeltaIsNeitherMergedNorUsedForAMuchLaterTick() {
    Delta gap = createDelta(100, 60_000, createRandomKeys(20_000));
    log.append(gap, true);
    appendRange(60_000, 61_000, true);
    assertThat(log.readSince(100)).hasSize(2).startsWith(gap);
    assertThat(log.readSince(59_000)).isEmpty();
  }

  @Test
  void backfillExtendsTheLogUntilItExpires() {
    appendRange(5_000, 5_100, true);
    log.setBackfill(createDelta(100, 5_050));
    assertThat(log.readSince(100)).containsExactly(createDelta(100, 5_050));
    appendRange(5_100, 8_000, true);
    assertThat(log.reaches(100)).isFalse();
  }
}
