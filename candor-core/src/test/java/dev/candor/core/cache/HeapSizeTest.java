package dev.candor.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapSizeTest {
  @Test
  void nodesOfAProcessDivideEachShare() {
    for (HeapShare share : HeapShare.values()) {
      assertThat(new HeapSize(2L << 30, 16).getShareBytes(share))
          .isEqualTo(new HeapSize(128 << 20).getShareBytes(share));
    }
  }

  @Test
  void shareOfAPackedProcessStillHoldsTheLargestValue() {
    var heap = new HeapSize(256 << 20, 100);
    assertThat(heap.getShareBytes(HeapShare.HTTP_BUFFERS))
        .isGreaterThan(heap.getPaddedBytes(1 << 20));
  }

  @Test
  @ExpectedToFail(
      value = "Each share is limited, but their sum is not",
      withExceptions = AssertionError.class)
  void allSharesTogetherFitTheHeap() {
    assertThat(Arrays.stream(HeapShare.values()).mapToLong(HeapSize.DEFAULT::getShareBytes).sum())
        .isLessThan(HeapSize.DEFAULT.bytes());
  }
}
