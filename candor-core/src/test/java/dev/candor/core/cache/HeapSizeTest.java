package dev.candor.core.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.candor.core.node.Role;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapSizeTest {
  @Test
  void nodesOfAProcessDivideEachShare() {
    for (HeapShare share : HeapShare.values()) {
      assertThat(new HeapSize(16L << 30, 16).getShareBytes(share))
          .isCloseTo(new HeapSize(1 << 30).getShareBytes(share), within(1L));
    }
  }

  @Test
  void nodesOfASmallProcessDivideEachShareDownToFourMebibytes() {
    var packed = new HeapSize(2L << 30, 16);
    var single = new HeapSize(128 << 20);
    for (HeapShare share : HeapShare.values()) {
      assertThat(packed.getShareBytes(share))
          .isCloseTo(Math.max(4 << 20, single.getShareBytes(share)), within(1L));
      assertThat(packed.getReservedBytes(share))
          .isCloseTo(single.getReservedBytes(share), within(1L));
    }
  }

  @Test
  void shareOfAPackedProcessStillHoldsTheLargestValue() {
    var heap = new HeapSize(256 << 20, 100);
    assertThat(heap.getShareBytes(HeapShare.HTTP_BODIES))
        .isGreaterThan(heap.getPaddedBytes(1 << 20));
  }

  @ParameterizedTest
  @CsvSource({
    "EDGE, 2048, 1, 87",
    "EDGE, 512, 1, 87",
    "EDGE, 16384, 191, 87",
    "ORIGIN, 2048, 1, 98"
  })
  void allSharesTogetherFitTheHeap(Role role, long mebibytes, int nodeCount, int maxPercent) {
    var heap = new HeapSize(mebibytes << 20, nodeCount);
    var pool = new HeapPool(heap, role);
    long totalBytes = 0;
    for (HeapShare share : HeapShare.values()) {
      boolean isPool = share == HeapShare.EDGE_POOL || share == HeapShare.ORIGIN_POOL;
      if (!isPool && (share.role == null || share.role == role)) {
        MemoryBudget budget = pool.createBudget(share);
        while (budget.tryReserve(4_096)) {
          totalBytes += 4_096;
        }
      }
    }
    assertThat(nodeCount * totalBytes).isLessThan(heap.bytes() * maxPercent / 100);
  }

  @ParameterizedTest
  @EnumSource(HeapShare.class)
  void holderReachesItsMaximumWhileNoOtherBorrows(HeapShare share) {
    for (Role role : share.role == null ? List.of(Role.values()) : List.of(share.role)) {
      MemoryBudget budget = new HeapPool(HeapSize.DEFAULT, role).createBudget(share);
      assertThat(budget.tryReserve(HeapSize.DEFAULT.getShareBytes(share))).isTrue();
      assertThat(budget.tryReserve(1)).isFalse();
    }
  }

  @Test
  void holderKeepsItsReservedBytesWhileThePoolIsExhausted() {
    var pool = new HeapPool(HeapSize.DEFAULT, Role.EDGE);
    MemoryBudget watches = pool.createBudget(HeapShare.WATCHES);
    MemoryBudget snapshots = pool.createBudget(HeapShare.WAITING_SNAPSHOTS);
    MemoryBudget bodies = pool.createBudget(HeapShare.HTTP_BODIES);
    assertThat(watches.tryReserve(watches.getLimitBytes())).isTrue();
    assertThat(snapshots.tryReserve(snapshots.getLimitBytes())).isTrue();

    assertThat(bodies.tryReserve(HeapSize.DEFAULT.bytes() / 32)).isTrue();
    assertThat(bodies.tryReserve(1)).isFalse();

    watches.release(watches.getUsedBytes());
    assertThat(bodies.getLimitBytes()).isEqualTo(HeapSize.DEFAULT.bytes() / 8);
  }

  @Test
  @ExpectedToFail(
      value =
          "The table has only the default of transaction_buffer, which may be set to twice that",
      withExceptions = AssertionError.class)
  void originsSharesAndTheLargestTransactionBufferFitTheHeap() {
    long reservedBytes =
        Arrays.stream(HeapShare.values())
            .filter(share -> share.role != Role.EDGE)
            .mapToLong(HeapSize.DEFAULT::getReservedBytes)
            .sum();
    assertThat(reservedBytes + HeapSize.DEFAULT.getShareBytes(HeapShare.SOURCE_TRANSACTION))
        .isLessThan(HeapSize.DEFAULT.bytes());
  }
}
