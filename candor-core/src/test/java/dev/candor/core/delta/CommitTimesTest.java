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

  @Test
  void codecAndMergeKeepTheKeysOfTheMargins() {
    KeyHashes first = KeyHashes.of(List.of("/first"));
    KeyHashes second = KeyHashes.of(List.of("/second"));
    Delta merged =
        Delta.merge(
            List.of(
                createDelta(0, INSTANT, first, KeyHashes.NONE),
                createDelta(1, INSTANT, second, KeyHashes.ALL),
                createDelta(2, INSTANT + 1, KeyHashes.NONE, first)));

    assertThat(
            DeltaFrame.decode(new WireReader(encodeDelta(merged)))
                .getRow(0)
                .getCommitTimes()
                .spans())
        .containsExactly(
            new CommitTimes.Span(
                TICK + 9, TICK + 20, INSTANT, INSTANT, first.union(second), KeyHashes.ALL),
            new CommitTimes.Span(
                TICK + 29, TICK + 30, INSTANT + 1, INSTANT + 1, KeyHashes.NONE, first));
  }

  private static Delta createDelta(int index, long instant) {
    return createDelta(index, instant, KeyHashes.NONE, KeyHashes.NONE);
  }

  private static Delta createDelta(
      int index, long instant, KeyHashes startKeys, KeyHashes endKeys) {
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
            List.of(
                new CommitTimes.Span(toTick - 1, toTick, instant, instant, startKeys, endKeys))));
  }

  private static byte[] encodeDelta(Delta delta) {
    WireWriter writer = new WireWriter();
    FrameBuilder.createFrame(delta).encode(writer);
    return writer.toByteArray();
  }
}
