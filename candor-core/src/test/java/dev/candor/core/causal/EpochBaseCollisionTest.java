package dev.candor.core.causal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.Lineage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Two histories continue one disk with one write each, and then restart. Their first epochs are
 * chosen so that the restarts get the same base.
 */
class EpochBaseCollisionTest {
  private static final long OWN_EPOCH = 8;
  private static final long BASE = computeBase(OWN_EPOCH);
  private static final long OTHER_EPOCH =
      LongStream.iterate(16, epoch -> epoch + 8)
          .filter(epoch -> computeBase(epoch) == BASE)
          .findFirst()
          .orElseThrow();

  /** Its write has the tick 2,500. */
  private final EpochChain chain =
      new EpochChain(
          1,
          List.of(
              new EpochChain.Link(OWN_EPOCH, 2_000, 0),
              new EpochChain.Link(BASE | 24, 5_000, 1, 2_500)));

  @Test
  void historyThatEndedBeforeThisOnesWriteIsALoss() {
    assertThat(chain.contradicts(createOtherPosition(1_500))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Only the 20 bits of the base tell it from a restart of this history",
      withExceptions = AssertionError.class)
  void historyThatRanAfterThisOnesWriteIsALoss() {
    assertThat(chain.contradicts(createOtherPosition(4_000))).isTrue();
  }

  private static Position createOtherPosition(long tick) {
    return new Position(new Lineage(1, computeBase(OTHER_EPOCH) | 32, 1), tick);
  }

  private static long computeBase(long epoch) {
    return new Lineage(1, epoch, 0).computeSuccessorBase(1);
  }
}
