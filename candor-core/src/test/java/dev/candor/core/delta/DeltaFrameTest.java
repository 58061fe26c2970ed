package dev.candor.core.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.lease.Stamps;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class DeltaFrameTest {
  private static final long TICK = 1_800_000_000_000L;
  private static final long MILLISECOND = 1_000_000;

  static DeltaFrame transcode(DeltaFrame frame) {
    return DeltaFrame.decode(new WireReader(encodeFrame(frame)));
  }

  private static byte[] encodeFrame(DeltaFrame frame) {
    WireWriter writer = new WireWriter();
    frame.encode(writer);
    assertThat(writer.size()).isLessThanOrEqualTo(frame.estimateWireBytes());
    return writer.toByteArray();
  }

  private static DeltaFrame packDeltas(List<Delta> deltas) {
    return FrameBuilder.packRows(deltas.stream().map(DeltaRow::of).toList()).getFirst();
  }

  /** Returns a tick of the reference stream: 39 of 1.25 million keys, and 12 dependencies. */
  private static Delta createSteadyDelta(int shard, long stampNanos, RandomGenerator random) {
    long toTick = TICK + random.nextInt(100);
    long[] dependencies = new long[64];
    random.ints(12, 0, 64).forEach(other -> dependencies[other] = toTick - random.nextInt(500));
    return new Delta(
        shard,
        new Lineage(1, random.nextLong(1L << 62), random.nextLong(1L << 32)),
        toTick - 10,
        toTick,
        KeySet.of(random.ints(39, 1 << 18, (1 << 18) + 1_250_000).toArray()),
        Dependencies.of(dependencies),
        stampNanos);
  }

  private static List<Delta> createSteadyDeltas(int firstShard, int endShard) {
    SplittableRandom random = new SplittableRandom(firstShard);
    return IntStream.range(firstShard, endShard)
        .mapToObj(shard -> createSteadyDelta(shard, random.nextLong(100 * MILLISECOND), random))
        .toList();
  }

  @Property(seed = "1", tries = 100)
  void rowsOfAnyKindSurvivePackingAndTheCodec(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Delta> deltas = new ArrayList<>(DeltaTest.createStream(random));
    random.ints(20, 0, 1_024).forEach(shard -> deltas.add(createSteadyDelta(shard, 0, random)));
    CommitTimes times = new CommitTimes(TICK / 25, ClockOffset.ZERO, List.of());
    deltas.add(createSteadyDelta(3, 0, random).withCommitTimes(times));
    deltas.replaceAll(delta -> delta.withStamp(0));

    assertThat(transcode(packDeltas(deltas)).listRows())
        .map(DeltaRow::toDelta)
        .isEqualTo(deltas.stream().sorted(Comparator.comparingInt(Delta::shard)).toList());
  }

  /** The builder's clock runs 8.3% slow, and that of a later hop 8.3% fast. */
  @Property(seed = "2", tries = 300)
  void ageCoversTheDriftOfAnyOtherClock(@ForAll @LongRange(max = 2_999_000_000L) long ageNanos) {
    SplittableRandom random = new SplittableRandom(1);
    DeltaFrame frame =
        packDeltas(
            List.of(createSteadyDelta(0, -ageNanos, random), createSteadyDelta(1, 0, random)));

    DeltaFrame translated = transcode(frame).withBaseStamp(77 * MILLISECOND);

    long latestNanos = 77 * MILLISECOND - (long) (ageNanos / 0.917 * 1.083);
    assertThat(translated.getRow(0).stampNanos())
        .isBetween(latestNanos - 5 * MILLISECOND, latestNanos);
    assertThat(translated.getRow(1).stampNanos()).isEqualTo(77 * MILLISECOND);
  }

  @Example
  void rowHasNoStampIfItIsFromBeforeAJumpOfTheClockOrTheBaseHasNone() {
    SplittableRandom random = new SplittableRandom(1);
    DeltaFrame frame =
        packDeltas(
            List.of(
                createSteadyDelta(0, Stamps.NONE, random),
                createSteadyDelta(1, 0, random),
                createSteadyDelta(2, 7_000 * MILLISECOND, random),
                createSteadyDelta(3, 7_100 * MILLISECOND, random)));

    assertThat(transcode(frame).listRows())
        .map(row -> row.stampNanos() == Stamps.NONE)
        .containsExactly(true, true, false, false);
    assertThat(frame.withBaseStamp(Stamps.NONE).listRows())
        .allMatch(row -> row.stampNanos() == Stamps.NONE);
  }

  @Example
  void framesOfSitesAreCombinedWithoutACopy() {
    DeltaFrame first = packDeltas(createSteadyDeltas(0, 21));
    DeltaFrame second = packDeltas(createSteadyDeltas(21, 42));
    List<DeltaRow> rows = new ArrayList<>(second.listRows());
    rows.addAll(first.listRows());

    assertThat(FrameBuilder.packRows(rows))
        .satisfiesExactly(
            frame -> assertThat(frame).isSameAs(second),
            frame -> assertThat(frame).isSameAs(first));
    assertThat(FrameBuilder.packRows(rows.subList(1, 41)))
        .singleElement()
        .extracting(DeltaFrame::getRowCount)
        .isEqualTo(40);
  }

  @Example
  void referenceStreamTakesUnderFourBytesAnId() {
    assertThat(encodeFrame(packDeltas(createSteadyDeltas(0, 64))).length)
        .isLessThan((int) (3.7 * 64 * 39));
  }

  @Property(seed = "3", tries = 3_000)
  void damagedFrameIsRefusedOrReadable(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] bytes = encodeFrame(packDeltas(createSteadyDeltas(0, random.nextInt(1, 4))));
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    DeltaFrame frame;
    try {
      frame = DeltaFrame.decode(new WireReader(bytes));
    } catch (MalformedMessageException expected) {
      return;
    }

    assertThat(transcode(frame)).isEqualTo(frame);
    assertThat(frame.listRows())
        .map(DeltaRow::toDelta)
        .allMatch(delta -> 0 <= delta.fromTick() && delta.fromTick() <= delta.toTick());
  }
}
