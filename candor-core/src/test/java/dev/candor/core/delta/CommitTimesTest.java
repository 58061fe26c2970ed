package dev.candor.core.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitTimesTest {
  private static final long TICK = 1_800_000_000_000L;
  private static final long INSTANT = TICK / 25;

  @Test
  void codecKeepsTimesOfAnyClockInFewBytes() {
    for (long instant : new long[] {0, 1, INSTANT, 2 * INSTANT}) {
      Delta delta = createDelta(0, instant);
      assertThat(DeltaFrame.decode(new WireReader(encodeDelta(delta))).getRow(0).getCommitTimes())
          .isEqualTo(delta.commitTimes());
    }
    Delta delta = createDelta(0, INSTANT);
    assertThat(encodeDelta(delta).length - encodeDelta(delta.withCommitTimes(null)).length)
        .isLessThanOrEqualTo(10);
  }

  @Test
  void mergeKeepsEachRecentBoundaryAndBoundsItsSize() {
    CommitTimes times =
        Delta.merge(
                IntStream.range(0, 200)
                    .mapToObj(index -> createDelta(index, INSTANT + index / 2))
                    .toList())
            .commitTimes();
    assertThat(times.openInstant()).isEqualTo(INSTANT + 99);
    assertThat(times.spans()).hasSize(32);
    assertThat(times.spans().getFirst().firstInstant()).isEqualTo(INSTANT);
    assertThat(times.spans().getLast())
        .isEqualTo(new CommitTimes.Span(TICK + 1_989, TICK + 2_000, INSTANT + 99, INSTANT + 99));
  }

  private static Delta createDelta(int index, long instant) {
    long toTick = TICK + 10L * (index + 1);
    return new Delta(
        0,
        new Lineage(1, 1, index),
        toTick - 10,
        toTick,
        KeySet.EMPTY,
        Dependencies.NONE,
        0,
        new CommitTimes(
            instant,
            new ClockOffset(-index, 300 - 100L * index),
            List.of(new CommitTimes.Span(toTick - 1, toTick, instant, instant))));
  }

  private static byte[] encodeDelta(Delta delta) {
    WireWriter writer = new WireWriter();
    FrameBuilder.createFrame(delta).encode(writer);
    return writer.toByteArray();
  }
}
