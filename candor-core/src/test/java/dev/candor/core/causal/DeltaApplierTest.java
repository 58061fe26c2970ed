package dev.candor.core.causal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test runs with a packed row and with a large one, which take different paths. */
class DeltaApplierTest implements Invalidator {
  private final CausalState state = new CausalState(1, 0);
  private final ShardStream stream = state.getStream(0);
  private final DeltaReceiver receiver = new DeltaReceiver(state, this, 0);

  /** What a reader could load during each invalidation, and the number of its IDs. */
  private final List<List<Long>> observations = new ArrayList<>();

  @BeforeEach
  void joinStream() {
    receiver.acceptChain(0, new EpochChain(1, List.of(new EpochChain.Link(8, 0, 0))), 0);
    receiveDelta(90, 100, 0);
    state.publishApplied();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1_000})
  void nothingOfARowIsPublishedBeforeItsIdsAreInvalidated(int idCount) {
    receiveDelta(100, 110, idCount);

    assertThat(observations).containsExactly(List.of(100L, 100L, 100L, (long) idCount));
    assertThat(List.of(stream.receivedTick, stream.stampNanos)).containsOnly(110L);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1_000})
  void rowsInAndOutOfOrderOvertakeTheFillsOfTheirIds(int idCount) {
    receiveDelta(100, 110, idCount);
    assertThat(stream.mayHaveChanged(1, 100)).isTrue();
    assertThat(stream.mayHaveChanged(1, 110)).isFalse();

    receiveDelta(120, 130, idCount);

    assertThat(stream.mayHaveChanged(1, 110)).isTrue();
    assertThat(stream.mayHaveChanged(idCount, 100)).isFalse();
  }

  @Override
  public void invalidate(Delta delta) {
    observations.add(
        List.of(
            stream.receivedTick,
            stream.stampNanos,
            stream.appliedTick,
            (long) delta.keyIds().size()));
  }

  @Override
  public void dropShard(int shard) {
    throw new AssertionError("shard " + shard + " has only one history");
  }

  /** The delta has the IDs {@code [0, idCount)}, and its tick as its stamp. */
  private void receiveDelta(long fromTick, long toTick, int idCount) {
    KeySet keyIds = KeySet.of(IntStream.range(0, idCount).toArray());
    receiver.acceptDelta(
        new Delta(0, new Lineage(1, 8, 0), fromTick, toTick, keyIds, Dependencies.NONE, toTick),
        toTick);
  }
}
