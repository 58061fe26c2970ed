package dev.candor.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FrameLogTest {
  private static final int MAX_BYTES = 384 << 10;

  private final FrameLog log = new FrameLog(0, 1, MAX_BYTES);

  /** Returns a row whose only key ID is {@code toTick}. */
  static DeltaRow createRow(long fromTick, long toTick) {
    return DeltaRow.of(createDelta(0, fromTick, toTick, KeySet.of((int) toTick)));
  }

  private static Delta createDelta(int shard, long fromTick, long toTick, KeySet keyIds) {
    return new Delta(
        shard,
        new Lineage(1, 1, toTick),
        fromTick,
        toTick,
        keyIds,
        Dependencies.NONE,
        toTick << 20);
  }

  private static KeySet createRandomKeys(int keyCount) {
    return KeySet.of(new SplittableRandom(keyCount).ints(keyCount, 0, 1_250_000).toArray());
  }

  private void appendDelta(Delta delta, boolean isRelay) {
    log.append(DeltaRow.of(delta));
    log.sealRows(isRelay);
  }

  private void appendRange(long fromTick, long toTick, boolean isRelay) {
    for (long tick = fromTick; tick < toTick; tick += 10) {
      appendDelta(createRow(tick, tick + 10).toDelta(), isRelay);
    }
  }

  /** Appends a frame of all 8 shards for each tick from 110 to 200. */
  private static List<DeltaFrame> appendFrames(FrameLog wideLog) {
    List<DeltaFrame> frames = new ArrayList<>();
    for (long tick = 100; tick < 200; tick += 10) {
      List<DeltaRow> rows = new ArrayList<>();
      for (int shard = 0; shard < 8; shard++) {
        rows.add(DeltaRow.of(createDelta(shard, tick, tick + 10, KeySet.of(shard))));
      }
      frames.addAll(FrameBuilder.packRows(rows));
      frames.getLast().listRows().forEach(wideLog::append);
      assertThat(wideLog.sealRows(true)).singleElement().isSameAs(frames.getLast());
    }
    return frames;
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 415, 420, 5_000, 9_950, 9_999})
  void readNamesExactlyTheKeysAfterTheTick(long tick) {
    appendRange(100, 10_000, true);

    Delta merged = Delta.merge(log.readSince(0, tick).stream().map(DeltaRow::toDelta).toList());

    int[] expectedIds =
        IntStream.rangeClosed((int) tick + 1, 10_000).filter(id -> id % 10 == 0).toArray();
    assertThat(merged).isEqualTo(createDelta(0, tick / 10 * 10, 10_000, KeySet.of(expectedIds)));
  }

  @Test
  void shortGapOfAllShardsIsTheLoggedFrames() {
    FrameLog wideLog = new FrameLog(0, 8, MAX_BYTES);
    List<DeltaFrame> frames = appendFrames(wideLog);
    long[] ticksByShard = new long[8];
    Arrays.fill(ticksByShard, 155);

    assertThat(wideLog.readFrames(ticksByShard, Integer.MAX_VALUE))
        .usingElementComparator(
            (first, second) -> System.identityHashCode(first) - System.identityHashCode(second))
        .containsExactlyElementsOf(frames.subList(5, 10));
  }

  @Test
  void shortGapsOfSomeShardsAreOnlyTheirRows() {
    FrameLog wideLog = new FrameLog(0, 8, MAX_BYTES);
    appendFrames(wideLog);

    assertThat(wideLog.readFrames(new long[] {0, 180, 0, 0, 0, 0, 0, 199}, Integer.MAX_VALUE))
        .flatMap(DeltaFrame::listRows)
        .map(row -> row.shard() + ":" + row.toTick())
        .containsExactly("1:190", "1:200", "7:200");
  }

  @Test
  void gapIsShortOnlyWithinTheSlackAndAfterTheLastLargeRow() {
    appendRange(100, 1_000, true);
    assertThat(List.of(499L, 500L, 999L, 1_000L))
        .filteredOn(tick -> log.isShortGap(0, tick))
        .containsExactly(500L, 999L);

    appendDelta(createDelta(0, 1_000, 1_010, createRandomKeys(1_000)), true);
    appendRange(1_010, 1_050, true);

    assertThat(log.isShortGap(0, 1_000)).isFalse();
    assertThat(log.isShortGap(0, 1_010)).isTrue();
  }

  @Test
  void framesServeEveryGapAfterTheLastBulkRow() {
    appendRange(100, 1_000, true);
    appendDelta(createDelta(0, 1_000, 1_010, createRandomKeys(1_000)), true);
    assertThat(List.of(99L, 100L, 1_009L, 1_010L))
        .filteredOn(tick -> log.hasFramesSince(0, tick))
        .containsExactly(100L, 1_009L);

    appendDelta(createDelta(0, 1_010, 4_000, createRandomKeys(10_000)), true);
    appendRange(4_000, 4_050, true);

    assertThat(log.hasFramesSince(0, 1_010)).isFalse();
    assertThat(log.hasFramesSince(0, 4_000)).isTrue();
  }

  @Test
  void readOfFramesEndsAtItsSizeAndContinuesThere() {
    FrameLog wideLog = new FrameLog(0, 8, MAX_BYTES);
    List<DeltaFrame> frames = appendFrames(wideLog);
    long[] ticksByShard = new long[8];
    Arrays.fill(ticksByShard, 150);

    assertThat(wideLog.readFrames(ticksByShard, frames.get(5).estimateWireBytes() + 1))
        .isEqualTo(frames.subList(5, 7));
    assertThat(ticksByShard).containsOnly(170);
    assertThat(wideLog.readFrames(ticksByShard, Integer.MAX_VALUE))
        .isEqualTo(frames.subList(7, 10));
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 170})
  void renewalOfTheHeadReachesLaterReaders(long tick) {
    appendRange(100, 200, true);

    appendDelta(createDelta(0, 200, 200, KeySet.EMPTY).withStamp(1L << 40), true);

    assertThat(log.readSince(0, tick).getLast())
        .extracting(DeltaRow::toTick, DeltaRow::stampNanos)
        .containsExactly(200L, 1L << 40);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void reachesExactlyTheTicksThatAReadAnswers(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long headTick = 10_000;
    for (int count = 0; count < 400; count++) {
      long fromTick = headTick - (random.nextInt(20) == 0 ? random.nextInt(2_000) : 0);
      headTick += random.nextInt(20) == 0 ? random.nextInt(3_000) : 10;
      appendDelta(createDelta(0, fromTick, headTick, KeySet.of(count)), false);
      long tick = headTick - random.nextInt(8_000);

      assertThat(log.reaches(0, tick)).isEqualTo(!log.readSince(0, tick).isEmpty());
    }
  }

  @Test
  void clearedRowsAreNeverRead() {
    appendRange(100, 200, true);
    assertThat(log.continuesHead(createRow(300, 310))).isFalse();

    log.clear(0);
    appendRange(150, 170, true);

    assertThat(log.readSince(0, 140)).isEmpty();
    assertThat(log.readSince(0, 150)).map(DeltaRow::toTick).containsExactly(160L, 170L);
  }

  @Test
  void openRowsAreReachable() {
    appendRange(100, 200, true);

    log.append(DeltaRow.of(createDelta(0, 200, 210, createRandomKeys(1_000))));

    assertThat(log.reaches(0, 200)).isTrue();
  }

  @Test
  void leafKeepsOnlyEnoughForAFailover() {
    appendRange(100, 10_000, false);

    assertThat(log.reaches(0, 9_000)).isTrue();
    assertThat(log.reaches(0, 7_000)).isFalse();
  }

  @Test
  void relayKeepsItsByteLimit() {
    KeySet keyIds = createRandomKeys(200);
    for (long tick = 100; tick < 30_000; tick += 10) {
      appendDelta(createDelta(0, tick, tick + 10, keyIds), true);
    }

    assertThat(log.getRetainedBytes()).isBetween(MAX_BYTES * 9L / 10, MAX_BYTES * 11L / 10);
  }

  @Test
  void bulkRowIsNeitherMergedNorUsedForAMuchLaterTick() {
    Delta gap = createDelta(0, 100, 60_000, createRandomKeys(20_000));
    appendDelta(gap, true);
    appendRange(60_000, 61_000, true);

    assertThat(log.readSince(0, 100)).map(DeltaRow::toDelta).hasSize(2).startsWith(gap);
    assertThat(log.readSince(0, 59_000)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"59990, 8000, 1", "100, 8000, 2", "59990, 9000, 2"})
  void openRowsAreMergedUnlessTheyHaveManyTicksOrIds(long fromTick, int keyCount, int rowCount) {
    log.append(DeltaRow.of(createDelta(0, fromTick, 60_000, createRandomKeys(keyCount))));
    log.append(createRow(60_000, 60_010));

    log.mergeOpenRows();

    assertThat(log.sealRows(true)).flatMap(DeltaFrame::listRows).hasSize(rowCount);
  }

  @Test
  void fullLogKeepsMergedRowsNoLongerThanSingleTicks() {
    KeySet keyIds = createRandomKeys(30_000);
    for (long tick = 100; tick < 10_000; tick += 100) {
      appendDelta(createDelta(0, tick, tick + 100, keyIds), true);
    }

    assertThat(log.reaches(0, 8_400)).isTrue();
    assertThat(log.reaches(0, 8_000)).isFalse();
  }

  @Test
  void fullLogKeepsABulkRowUntilItsRowCountIsReached() {
    appendDelta(createDelta(0, 100, 60_000, createRandomKeys(20_000)), true);
    KeySet keyIds = createRandomKeys(30_000);
    for (long tick = 60_000; tick < 65_000; tick += 100) {
      appendDelta(createDelta(0, tick, tick + 100, keyIds), true);
    }

    assertThat(log.reaches(0, 100)).isTrue();
  }

  @Test
  void backfillKeepsContiguousRows() {
    appendRange(9_000, 9_100, true);
    log.addBackfill(createRow(100, 5_000));
    log.addBackfill(createRow(5_000, 9_050));

    assertThat(log.readSince(0, 100))
        .containsExactly(createRow(100, 5_000), createRow(5_000, 9_050));
    assertThat(log.readSince(0, 5_000)).containsExactly(createRow(5_000, 9_050));
    log.addBackfill(createRow(7_000, 9_050));
    assertThat(log.reaches(0, 100)).isFalse();
  }

  @Test
  void relayKeepsABackfillAsLongAsItsRows() {
    log.addBackfill(createRow(100, 5_050));
    appendRange(5_000, 8_000, true);
    assertThat(log.reaches(0, 100)).isTrue();
    appendRange(8_000, 26_000, true);
    assertThat(log.reaches(0, 100)).isFalse();
  }

  @Test
  void backfillExtendsTheLogUntilItExpires() {
    appendRange(5_000, 5_100, false);

    log.addBackfill(createRow(100, 5_050));

    assertThat(log.readSince(0, 100)).containsExactly(createRow(100, 5_050));
    appendRange(5_100, 8_000, false);
    assertThat(log.reaches(0, 100)).isFalse();
  }
}
