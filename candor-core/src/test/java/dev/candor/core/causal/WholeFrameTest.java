package dev.candor.core.causal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.wire.TaggedField;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** {@link DeltaSink#tryAcceptFrame} must have the effect of {@link DeltaSink#acceptRow}. */
class WholeFrameTest {
  private static final int SHARD_COUNT = 3;
  private static final long MILLISECOND = 1_000_000;
  private static final long START_NANOS = 1_000 * MILLISECOND;
  private static final long EPOCH = 8;
  private static final TaggedField UNSUPPORTED_FIELD = new TaggedField(40, ByteBuffer.allocate(0));

  private final SplittableRandom random = new SplittableRandom(1);

  private static final class Edge implements Invalidator {
    final CausalState state = new CausalState(SHARD_COUNT, START_NANOS);
    final DeltaReceiver receiver = new DeltaReceiver(state, this, START_NANOS);
    final List<Delta> invalidations = new ArrayList<>();

    Edge() {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        receiver.acceptChain(
            shard, new EpochChain(2, List.of(new EpochChain.Link(EPOCH, 0, 0))), START_NANOS);
      }
    }

    void acceptRows(DeltaFrame frame, long nowNanos) {
      for (int row = 0; row < frame.findEndRow(SHARD_COUNT - 1); row++) {
        receiver.acceptRow(frame.getRow(row), nowNanos);
      }
      receiver.finishRows(nowNanos);
    }

    List<Object> listState() {
      List<Object> values = new ArrayList<>(invalidations);
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        ShardStream stream = state.getStream(shard);
        values.addAll(
            List.of(
                receiver.getReceivedTick(shard),
                receiver.getStampNanos(shard),
                receiver.getSeenPosition(shard),
                stream.getReceivedTick(),
                stream.getStampNanos(),
                stream.getSeenPosition(),
                stream.advancedNanos,
                state.getAppliedTick(shard)));
      }
      return values;
    }

    @Override
    public void invalidate(Delta delta) {
      invalidations.add(delta);
    }

    @Override
    public void dropShard(int shard) {
      throw new AssertionError("shard " + shard + " has only one history");
    }
  }

  @Test
  void frameHasTheEffectOfItsRows() {
    int wholeFrameCount = 0;
    for (int run = 0; run < 100; run++) {
      Edge byFrame = new Edge();
      Edge byRow = new Edge();
      for (long nowNanos = START_NANOS; nowNanos < 2 * START_NANOS; nowNanos += 50 * MILLISECOND) {
        DeltaFrame frame = createFrame(byRow.receiver, nowNanos);
        byRow.acceptRows(frame, nowNanos);
        if (byFrame.receiver.tryAcceptFrame(frame, nowNanos)) {
          wholeFrameCount++;
        } else {
          byFrame.acceptRows(frame, nowNanos);
        }
        assertThat(byFrame.listState()).as("after %s", frame).isEqualTo(byRow.listState());
      }
    }
    assertThat(wholeFrameCount).isBetween(500, 1_700);
  }

  /** An origin renews its tick while a commit runs, so most frames of 64 shards have such a row. */
  @Test
  void renewalWithoutALaterStampDoesNotSplitItsFrame() {
    Edge edge = new Edge();
    Lineage lineage = new Lineage(2, EPOCH, 0);
    edge.receiver.acceptDelta(
        new Delta(0, lineage, 0, 10, KeySet.EMPTY, Dependencies.NONE, START_NANOS), START_NANOS);
    List<Object> state = edge.listState();
    Delta renewal = new Delta(0, lineage, 10, 10, KeySet.EMPTY, Dependencies.NONE, START_NANOS);

    assertThat(edge.receiver.tryAcceptFrame(FrameBuilder.createFrame(renewal), START_NANOS + 1))
        .isTrue();
    assertThat(edge.listState()).isEqualTo(state);
  }

  /** Creates up to two rows a shard. About half of the frames have an irregular row. */
  private DeltaFrame createFrame(DeltaSink sink, long nowNanos) {
    List<DeltaRow> rows = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      long tick = sink.getReceivedTick(shard);
      for (int count = random.nextInt(shard == 0 ? 1 : 0, 3); count > 0; count--) {
        rows.add(createRow(shard, tick, nowNanos));
        tick = rows.getLast().toTick();
      }
    }
    return FrameBuilder.packRows(rows).getFirst();
  }

  private DeltaRow createRow(int shard, long tick, long nowNanos) {
    int fault = random.nextInt(50);
    long fromTick = Math.max(0, tick + (fault == 0 ? 5 : fault == 1 ? -5 : 0));
    long toTick = fault == 2 ? tick : tick + 10;
    long[] dependencyTicks = new long[SHARD_COUNT];
    dependencyTicks[(shard + 1) % SHARD_COUNT] = random.nextLong(toTick + 1);
    Delta delta =
        new Delta(
            fault == 3 ? SHARD_COUNT : shard,
            new Lineage(fault == 4 ? 1 : fault == 5 ? 3 : 2, fault == 6 ? 16 : EPOCH, toTick),
            fromTick,
            toTick,
            KeySet.of(random.ints(random.nextBoolean() ? 3 : 300, 0, 100_000).toArray()),
            Dependencies.of(dependencyTicks),
            nowNanos - random.nextLong(200 * MILLISECOND));
    return FrameBuilder.createFrame(delta, fault == 7 ? List.of(UNSUPPORTED_FIELD) : List.of())
        .getRow(0);
  }
}
