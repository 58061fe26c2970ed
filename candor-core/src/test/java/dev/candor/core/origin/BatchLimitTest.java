package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BatchLimitTest {
  private final BatchLimit limit = new BatchLimit();

  @Test
  void slowLargeCommitsDoNotRaiseTheLimit() {
    recordCommits(100, BatchLimit.MIN_BYTES, 100);

    assertThat(limit.getLimitBytes()).isEqualTo(BatchLimit.MIN_BYTES);
  }

  @Test
  void oneStallDoesNotRaiseTheLimit() {
    recordCommits(100, 1_000, 3);
    recordCommits(1, 1_000, 5_000);

    assertThat(limit.getLimitBytes()).isEqualTo(BatchLimit.MIN_BYTES);
  }

  @Test
  void fastLargeCommitsLowerTheLimitAgain() {
    recordCommits(100, 1_000, 100);
    assertThat(limit.getLimitBytes()).isEqualTo(BatchLimit.MAX_BYTES);

    recordCommits(100, BatchLimit.MAX_BYTES, 8);
    assertThat(limit.getLimitBytes()).isEqualTo(BatchLimit.MIN_BYTES);
  }

  private void recordCommits(int commitCount, long byteCount, long durationMillis) {
    for (int count = 0; count < commitCount; count++) {
      limit.recordCommit(byteCount, TimeUnit.MILLISECONDS.toNanos(durationMillis));
    }
  }
}
