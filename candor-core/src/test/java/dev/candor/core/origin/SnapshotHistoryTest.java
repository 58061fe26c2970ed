package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

class SnapshotHistoryTest {
  private final ManualStorage storage = new ManualStorage(new MemoryStore());
  private final SnapshotHistory history = new SnapshotHistory(storage);
  private final Set<Long> openTicks = new TreeSet<>();

  @Test
  void bulkLoadExpiresSnapshotsBeforeTheirRetentionEnds() {
    for (long tick = 0; tick < 10; tick++) {
      addSnapshot(tick, tick * SnapshotHistory.MAX_RETAINED_BYTES / 2, 0);
    }

    List<Long> readTicks = startRead(0);
    storage.completeReads();
    assertThat(readTicks).containsExactly(6L, 7L, 8L, 9L);
    assertThat(openTicks).containsExactly(6L, 7L, 8L, 9L);
  }

  @Test
  void longReadKeepsOnlyTheSnapshotsOfItsStart() {
    addSnapshot(0, 0, 0);
    addSnapshot(1, 0, 0);
    List<Long> readTicks = startRead(0);
    for (long tick = 2; tick < 10; tick++) {
      addSnapshot(tick, 0, tick * (SnapshotHistory.RETENTION_NANOS + 1));
    }
    assertThat(openTicks).containsExactly(0L, 1L, 8L, 9L);

    history.close();
    assertThat(openTicks).containsExactly(0L, 1L);
    storage.completeReads();
    assertThat(readTicks).containsExactly(0L, 1L);
    assertThat(openTicks).isEmpty();
  }

  private List<Long> startRead(long nowNanos) {
    List<Long> ticks = new ArrayList<>();
    history.read(
        Storage.ReadKind.SCAN,
        entries -> entries.stream().map(entry -> entry.tick).toList(),
        ticks::addAll,
        nowNanos);
    return ticks;
  }

  private void addSnapshot(long tick, long writtenBytes, long nowNanos) {
    openTicks.add(tick);
    history.add(
        tick,
        new StoreSnapshot() {
          @Override
          public long getWrittenBytes() {
            return writtenBytes;
          }

          @Override
          public byte[] get(byte[] key) {
            return null;
          }

          @Override
          public void scanWhile(
              byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {}

          @Override
          public void close() {
            assertThat(openTicks.remove(tick)).isTrue();
          }
        },
        nowNanos);
    history.releaseExpired(nowNanos);
  }
}
