package dev.candor.core.causal;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.lease.Stamps;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecentDeltasTest {
  private static final int ID_COUNT = 20_000;
  private static final long MILLISECOND = 1_000_000;
  private static final long END_NANOS = 10_000 * MILLISECOND;

  private record Receipt(long tick, KeySet keyIds, long stampNanos) {}

  @Property(seed = "1", tries = 30)
  void answersExactlyWithinTheRetentionAndConservativelyBeyondIt(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RecentDeltas.Logs logs = new RecentDeltas.Logs();
    List<RecentDeltas> shards = List.of(new RecentDeltas(logs), new RecentDeltas(logs));
    List<List<Receipt>> receipts = List.of(new ArrayList<>(), new ArrayList<>());
    long extensionNanos = random.nextLong(END_NANOS);
    long tick = 1;
    for (long nowNanos = 0; nowNanos < END_NANOS; nowNanos += 10 * MILLISECOND) {
      if (nowNanos >= extensionNanos) {
        shards.get(1).extendRetention();
      }
      tick += random.nextInt(3);
      int shard = random.nextInt(2);
      int keyCount = random.nextInt(50) == 0 ? 600 : random.nextInt(80);
      KeySet keyIds = KeySet.of(random.ints(keyCount, 0, ID_COUNT).toArray());
      int[] packedIds = keyIds.isSmall() ? keyIds.toArray() : new int[0];
      DeltaRow largeRow =
          keyIds.isSmall()
              ? null
              : DeltaRow.of(
                  new Delta(shard, new Lineage(1, 1, 0), 0, tick, keyIds, Dependencies.NONE, 0));
      shards.get(shard).addInOrder(tick, largeRow, packedIds, packedIds.length, nowNanos, nowNanos);
      receipts.get(shard).add(new Receipt(tick, keyIds, nowNanos));
    }

    long standardStartNanos = END_NANOS - Stamps.LEASE_NANOS;
    long extendedStartNanos = Math.max(extensionNanos, END_NANOS - 5_000 * MILLISECOND);
    assertAnswers(shards.get(0), receipts.get(0), standardStartNanos, random);
    assertAnswers(
        shards.get(1), receipts.get(1), Math.min(standardStartNanos, extendedStartNanos), random);
  }

  /** The lookups merge groups of receipts, which then expire. */
  @Property(seed = "1", tries = 20)
  void noChangeIsMissedWhileLookupsAndDeltasAlternate(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RecentDeltas deltas = new RecentDeltas(new RecentDeltas.Logs());
    long[] changeTicks = new long[ID_COUNT];
    long tick = 1;
    for (int step = 0; step < 2_000; step++) {
      if (random.nextInt(50) == 0) {
        deltas.extendRetention();
      }
      tick += random.nextInt(3);
      int[] keyIds = KeySet.of(random.ints(random.nextInt(20), 0, ID_COUNT).toArray()).toArray();
      deltas.addInOrder(tick, null, keyIds, keyIds.length, 0, 10 * MILLISECOND * step);
      for (int keyId : keyIds) {
        changeTicks[keyId] = tick;
      }
      for (int lookup = 0; lookup < 20; lookup++) {
        int keyId = random.nextInt(ID_COUNT);
        long sinceTick = random.nextLong(Math.max(0, tick - 1_200), tick + 1);
        boolean hasChanged = changeTicks[keyId] > sinceTick;
        if (hasChanged || tick - sinceTick < 50) {
          assertThat(deltas.mayHaveChanged(keyId, sinceTick)).isEqualTo(hasChanged);
        }
      }
    }
  }

  @Test
  void anyKeyMayHaveChangedBeforeTheJoin() {
    RecentDeltas deltas = new RecentDeltas(new RecentDeltas.Logs());
    deltas.reset(100);

    assertThat(deltas.mayHaveChanged(1, 99)).isTrue();
    assertThat(deltas.mayHaveChanged(1, 100)).isFalse();
  }

  @Test
  void noTickIsProvenUnchangedAcrossMissedTicks() {
    RecentDeltas deltas = new RecentDeltas(new RecentDeltas.Logs());
    deltas.addInOrder(100, null, new int[0], 0, 0, 0);
    deltas.forgetThrough(200);
    deltas.addInOrder(210, null, new int[0], 0, 0, 0);
    deltas.addInOrder(220, null, new int[] {1}, 1, 0, 0);

    assertThat(deltas.findUnchangedThrough(1, 100)).isEqualTo(100);
    assertThat(deltas.findUnchangedThrough(1, 200)).isEqualTo(210);
  }

  @Test
  void keyOfADroppedOutOfOrderDeltaMayHaveChanged() {
    RecentDeltas deltas = new RecentDeltas(new RecentDeltas.Logs());
    for (int tick = 10; tick < 10_000; tick++) {
      deltas.addOutOfOrder(
          DeltaRow.of(
              new Delta(
                  0,
                  new Lineage(1, 1, tick),
                  tick - 1,
                  tick,
                  KeySet.of(tick),
                  Dependencies.NONE,
                  0)));
    }

    assertThat(deltas.mayHaveChanged(10, 9)).isTrue();
    assertThat(deltas.mayHaveChanged(10, 9_998)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, 800", "false, 800", "false, 200"})
  void repeatedLookupsDoNotParseAKeySetAgain(boolean isInOrder, int keyCount) {
    RecentDeltas deltas = new RecentDeltas(new RecentDeltas.Logs());
    DeltaRow row = createRow(2, 0, keyCount);
    if (isInOrder) {
      deltas.addInOrder(2, row, new int[0], 0, 0, 0);
    } else {
      deltas.addOutOfOrder(row);
    }
    assertThat(deltas.mayHaveChanged(20, 1)).isTrue();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int lookupCount = 4_000;
    int changedCount = 0;

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int keyId = 0; keyId < lookupCount; keyId++) {
      changedCount += deltas.mayHaveChanged(keyId, 1) ? 1 : 0;
    }
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(changedCount).isEqualTo(lookupCount / 20);
    // Parsing allocates over 500 B. A lookup allocates only a view and an iterator.
    assertThat(allocatedBytes / lookupCount).isLessThan(150);
  }

  /** A follower looks up each version of a copy, during a bulk write of 400 keys in each tick. */
  @ParameterizedTest
  @CsvSource({"true, 100", "true, 550", "false, 550"})
  void lookupOfAnOldVersionSearchesFewReceipts(boolean hasChanged, int tick) {
    RecentDeltas.Logs logs = new RecentDeltas.Logs();
    RecentDeltas deltas = new RecentDeltas(logs);
    deltas.extendRetention();
    for (int rowTick = 1; rowTick <= 1_000; rowTick++) {
      DeltaRow row = createRow(rowTick, 10_000 * rowTick, 400);
      deltas.addInOrder(rowTick, row, new int[0], 0, 0, 10 * MILLISECOND * rowTick);
    }
    int keyId = 10_000 * (hasChanged ? tick + 1 : tick);
    int lookupCount = 10_000;

    for (int index = 0; index < lookupCount; index++) {
      assertThat(deltas.mayHaveChanged(keyId, tick)).isEqualTo(hasChanged);
    }

    assertThat(logs.searchedCount / lookupCount).isLessThan(40);
    logs.searchedCount = 0;
    assertThat(deltas.findUnchangedThrough(keyId, tick)).isEqualTo(hasChanged ? tick : 1_000);
    assertThat(logs.searchedCount).isLessThan(40);
  }

  @Test
  void reusedChunkAnswersFromItsNewKeySet() {
    RecentDeltas deltas = new RecentDeltas(new RecentDeltas.Logs());
    deltas.addInOrder(2, createRow(2, 0, 800), new int[0], 0, 0, 0);
    assertThat(deltas.mayHaveChanged(1, 1)).isFalse();

    deltas.addInOrder(3, createRow(3, 1, 800), new int[0], 0, END_NANOS, END_NANOS);

    assertThat(deltas.mayHaveChanged(1, 2)).isTrue();
    assertThat(deltas.mayHaveChanged(0, 2)).isFalse();
  }

  /** Returns the row of {@code tick} with every 20th ID from {@code firstId}. */
  private static DeltaRow createRow(long tick, int firstId, int keyCount) {
    KeySet keyIds =
        KeySet.of(IntStream.range(0, keyCount).map(index -> firstId + 20 * index).toArray());
    return DeltaRow.of(
        new Delta(0, new Lineage(1, 1, 0), tick - 1, tick, keyIds, Dependencies.NONE, 0));
  }

  private static long computeUnchangedThrough(List<Receipt> receipts, int keyId, long tick) {
    long previousTick = tick;
    for (Receipt receipt : receipts) {
      if (receipt.tick > tick && receipt.keyIds.contains(keyId)) {
        return Math.min(previousTick, receipt.tick - 1);
      }
      previousTick = Math.max(tick, receipt.tick);
    }
    return previousTick;
  }

  private static void assertAnswers(
      RecentDeltas deltas, List<Receipt> receipts, long retainedNanos, SplittableRandom random) {
    assertThat(deltas.mayHaveChanged(ID_COUNT, receipts.getFirst().tick)).isTrue();
    for (Receipt receipt : receipts) {
      int keyId = random.nextInt(ID_COUNT);
      boolean hasChanged =
          receipts.stream()
              .anyMatch(other -> other.tick > receipt.tick && other.keyIds.contains(keyId));
      long stampNanos =
          receipts.stream()
              .filter(other -> other.tick <= receipt.tick)
              .toList()
              .getLast()
              .stampNanos;
      boolean isRetained = receipt.stampNanos >= retainedNanos;
      assertThat(deltas.mayHaveChanged(keyId, receipt.tick))
          .isIn(hasChanged, hasChanged || !isRetained);
      assertThat(deltas.getStampNanos(receipt.tick))
          .isIn(stampNanos, isRetained ? stampNanos : Stamps.NONE);
      long unchangedTick = computeUnchangedThrough(receipts, keyId, receipt.tick);
      assertThat(deltas.findUnchangedThrough(keyId, receipt.tick))
          .isIn(unchangedTick, isRetained ? unchangedTick : receipt.tick);
    }
  }
}
