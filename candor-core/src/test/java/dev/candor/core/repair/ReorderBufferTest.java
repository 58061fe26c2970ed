package dev.candor.core.repair;

import static dev.candor.core.repair.FrameLogTest.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReorderBufferTest {
  private final ReorderBuffer buffer = new ReorderBuffer();

  @Test
  void releasesDeltasOnlyOnceTheyAreContiguous() {
    buffer.add(createRow(50, 60));
    buffer.add(createRow(20, 40));
    buffer.add(createRow(20, 30));
    assertThat(buffer.pollContiguous(10)).isNull();
    assertThat(buffer.pollContiguous(25)).isEqualTo(createRow(20, 40));
    assertThat(buffer.pollContiguous(40)).isNull();
  }

  @Test
  void overflowDropsTheOldest() {
    for (long tick = 10; tick < 100_000; tick += 2) {
      buffer.add(createRow(tick, tick + 1));
    }
    assertThat(buffer.pollContiguous(99_000)).isNull();
    assertThat(buffer.pollContiguous(99_900)).isNotNull();
  }
}
