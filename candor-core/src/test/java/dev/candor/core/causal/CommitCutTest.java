package dev.candor.core.causal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.delta.ClockOffset;
import dev.candor.core.delta.CommitTimes;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeyHashes;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.Stamps;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A snapshot of shards 0 and 1, out of three whose databases have correct clocks. */
class CommitCutTest {
  private static final EpochChain.Link FIRST_EPOCH = new EpochChain.Link(1, 0, 0);
  private static final long INSTANT_NANOS = 1_000 * CommitTimes.INSTANT_MICROS;
  private static final List<String> KEY_NAMES = List.of("/price", "/balance");
  private static final CommitCut.KeyMatcher KEYS =
      (shard, hashes) -> hashes.mayContain(KEY_NAMES.get(shard));

  private final CausalState state = new CausalState(3, 0);
  private final DeltaReceiver receiver =
      new DeltaReceiver(
          state,
          new Invalidator() {
            @Override
            public void invalidate(Delta delta) {}

            @Override
            public void dropShard(int shard) {}
          },
          0);
  private long instant = 100;

  @BeforeEach
  void joinStreams() {
    for (int shard = 0; shard < 3; shard++) {
      receiver.acceptChain(shard, new EpochChain(1, List.of(FIRST_EPOCH)), getNowNanos());
      receiveDelta(
          shard,
          1,
          1_000,
          Dependencies.NONE,
          new CommitTimes(instant, ClockOffset.ZERO, List.of()));
    }
  }

  /** Shard 0's ticks are ahead, so each unknown dependency raises shard 1 to a later instant. */
  @Test
  void lateThirdShardDoesNotCountAsAWrongClock() {
    CommitCut cut = createCut();
    for (long tick = 1_025; tick <= 1_800; tick += 25) {
      instant++;
      receiveCommit(0, tick + 50, Dependencies.of(new long[] {0, 0, tick + 50}));
      receiveCommit(1, tick, Dependencies.NONE);
      if (tick == 1_200) {
        state.raiseFloor(1_100);
        cut = createCut();
      }
      if (tick >= 1_200) {
        assertThat(cut.advanceSearch(getNowNanos())).isEqualTo(CommitCut.Status.WAITING);
      }
    }

    receiveCommit(2, 1_900, Dependencies.NONE);
    instant++;
    receiveCommit(0, 1_900, Dependencies.NONE);
    receiveCommit(1, 1_900, Dependencies.NONE);
    assertThat(cut.advanceSearch(getNowNanos())).isEqualTo(CommitCut.Status.FOUND);
  }

  /** Before its first fence, a new leader cannot name the instants of the commits it inherits. */
  @Test
  void deposedLeaderClosesNoInstantOfItsSuccessorsDelta() {
    receiver.acceptChain(
        0, new EpochChain(1, List.of(FIRST_EPOCH, new EpochChain.Link(2, 1_500, 0))), 0);
    receiveDelta(
        0,
        2,
        1_500,
        Dependencies.NONE,
        new CommitTimes(0, ClockOffset.ZERO, List.of()).withoutHistory(1_500));
    instant += 10;
    receiveCommit(1, 1_250, Dependencies.NONE);
    receiveDelta(
        0, 1, 1_500, Dependencies.NONE, new CommitTimes(instant, ClockOffset.ZERO, List.of()));

    assertThat(createCut().advanceSearch(getNowNanos())).isEqualTo(CommitCut.Status.WAITING);
  }

  /** A new leader reports the offset of its own samples. */
  @Test
  void clockStepOutlastsItsReport() {
    receiveDelta(
        0,
        1,
        1_025,
        Dependencies.NONE,
        new CommitTimes(instant, new ClockOffset(25_000, -25_000), List.of()));
    instant++;
    receiveCommit(0, 1_050, Dependencies.NONE);
    receiveCommit(1, 1_050, Dependencies.NONE);

    assertThat(createCut().advanceSearch(getNowNanos())).isEqualTo(CommitCut.Status.UNORDERED);
  }

  /** The jump takes no real time, so the misdated commit can still be hidden by a lease. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clockJumpDoesNotEndTheReportOfAStep(boolean isReportedBeforeTheJump) {
    var span = new CommitTimes.Span(1_024, 1_025, instant, instant);
    var report = new CommitTimes(instant + 1, new ClockOffset(25_000, -25_000), List.of(span));
    // The bounds of a distant database overlap both of the crossed ones.
    var distantTimes = new CommitTimes(instant + 1, new ClockOffset(-30_000, 30_000), List.of());
    if (isReportedBeforeTheJump) {
      receiveDelta(0, 1, 1_025, Dependencies.NONE, report);
      jumpClock();
    } else {
      jumpClock();
      receiveStampedDelta(0, 1_025, Stamps.NONE, report);
    }
    // A repeat of an earlier tick renews the lease of shard 0, and its times are ignored.
    long stampNanos = getNowNanos() - 300_000_000;
    receiveStampedDelta(0, 1_000, stampNanos, report);
    receiveStampedDelta(1, 1_025, stampNanos, distantTimes);

    assertThat(state.getStream(0).isLeaseLive(getNowNanos())).isTrue();
    assertThat(
            CommitCut.findProofTick(
                state, 1, KEYS, List.of(new Version(0, 1_025, 0)), getNowNanos()))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void reportOfAStepEndsAfterAClockJumpAndIsNotRevivedByTheNext() {
    var report = new CommitTimes(instant, new ClockOffset(25_000, -25_000), List.of());
    receiveDelta(0, 1, 1_025, Dependencies.NONE, report);
    jumpClock();
    assertThat(searchCutAfterCommits(1_050)).isEqualTo(CommitCut.Status.UNORDERED);

    instant += 2_000_000_000 / INSTANT_NANOS;
    assertThat(searchCutAfterCommits(1_075)).isEqualTo(CommitCut.Status.FOUND);
    jumpClock();
    assertThat(searchCutAfterCommits(1_100)).isEqualTo(CommitCut.Status.FOUND);
  }

  /** A stamp from before a jump is translated to the new time scale, and a receipt is not. */
  @Test
  void stampFromBeforeAClockJumpProvesNoCommitOrder() {
    instant++;
    receiveCommit(0, 1_025, Dependencies.NONE);
    List<Version> versions = List.of(new Version(0, 1_025, 0));
    jumpClock();
    var times = new CommitTimes(instant, ClockOffset.ZERO, List.of());
    receiveStampedDelta(1, 1_010, getNowNanos() - 300_000_000, times);
    assertThat(state.findCommitOrderTick(1, versions)).isEqualTo(Long.MAX_VALUE);

    instant++;
    receiveCommit(1, 1_050, Dependencies.NONE);
    assertThat(state.findCommitOrderTick(1, versions)).isEqualTo(1_050);
  }

  @ParameterizedTest
  @CsvSource({"/price, /balance, 1075", "/other, /balance, 1050", "/price, /other, 1050"})
  void boundaryBetweenCloseCommitsOfTheKeysIsSkipped(
      String startKey, String endKey, long expectedTick) {
    instant++;
    receiveMargins(1_025, List.of(), List.of());
    instant++;
    receiveMargins(1_050, List.of(), List.of(endKey));
    CommitCut cut = createCut();
    boolean isInMargin = endKey.equals("/balance");
    assertThat(cut.advanceSearch(getNowNanos()))
        .isEqualTo(isInMargin ? CommitCut.Status.WAITING : CommitCut.Status.FOUND);
    assertThat(
            CommitCut.areClosed(
                state, new int[] {0, 1}, KEYS, List.of(new Version(1, 1_050, 0)), getNowNanos()))
        .isEqualTo(!isInMargin);

    instant++;
    receiveMargins(1_075, List.of(startKey), List.of());

    assertThat(cut.advanceSearch(getNowNanos())).isEqualTo(CommitCut.Status.FOUND);
    assertThat(cut.getTick(0)).isEqualTo(expectedTick);
  }

  @Test
  void keysThatChangeAtEveryBoundaryAreServedWithoutAWait() {
    receiveAmbiguousBoundaries();

    assertThat(createCut().advanceSearch(getNowNanos())).isEqualTo(CommitCut.Status.FOUND);
  }

  @Test
  @ExpectedToFail("no cut of such keys is provable, so this contradicts their convergence")
  void keysThatChangeAtEveryBoundaryAreNotCutBetweenCloseCommits() {
    receiveAmbiguousBoundaries();

    assertThat(createCut().advanceSearch(getNowNanos())).isNotEqualTo(CommitCut.Status.FOUND);
  }

  private void receiveAmbiguousBoundaries() {
    for (long tick = 1_025; tick <= 1_250; tick += 25) {
      instant++;
      receiveMargins(tick, KEY_NAMES, KEY_NAMES);
    }
  }

  /**
   * Receives commits of the previous instant: at its start on shard 0, and at its end on shard 1.
   */
  private void receiveMargins(long tick, List<String> startKeys, List<String> endKeys) {
    var span = new CommitTimes.Span(tick - 1, tick, instant - 1, instant - 1);
    List<CommitTimes.Span> spans =
        List.of(
            span.withMargins(KeyHashes.of(startKeys), KeyHashes.NONE),
            span.withMargins(KeyHashes.NONE, KeyHashes.of(endKeys)));
    for (int shard = 0; shard < spans.size(); shard++) {
      receiveDelta(
          shard,
          1,
          tick,
          Dependencies.NONE,
          new CommitTimes(instant, ClockOffset.ZERO, List.of(spans.get(shard))));
    }
  }

  private CommitCut createCut() {
    return new CommitCut(state, new int[] {0, 1}, KEYS);
  }

  private void jumpClock() {
    instant += LeaseClock.JUMP_NANOS / INSTANT_NANOS;
    for (int shard = 0; shard < state.getShardCount(); shard++) {
      state.getStream(shard).recordResumption(getNowNanos());
    }
  }

  private CommitCut.Status searchCutAfterCommits(long tick) {
    instant++;
    receiveCommit(0, tick, Dependencies.NONE);
    receiveCommit(1, tick, Dependencies.NONE);
    return createCut().advanceSearch(getNowNanos());
  }

  private void receiveStampedDelta(int shard, long toTick, long stampNanos, CommitTimes times) {
    receiver.acceptDelta(
        new Delta(
            shard,
            new Lineage(1, 1, 0),
            1_000,
            toTick,
            KeySet.EMPTY,
            Dependencies.NONE,
            stampNanos,
            times),
        getNowNanos());
  }

  /** Receives one commit of the previous instant. */
  private void receiveCommit(int shard, long tick, Dependencies dependencies) {
    var span = new CommitTimes.Span(tick - 1, tick, instant - 1, instant - 1);
    receiveDelta(
        shard, 1, tick, dependencies, new CommitTimes(instant, ClockOffset.ZERO, List.of(span)));
  }

  private void receiveDelta(
      int shard, long epoch, long toTick, Dependencies dependencies, CommitTimes times) {
    receiver.acceptDelta(
        new Delta(
            shard,
            new Lineage(1, epoch, 0),
            receiver.getReceivedTick(shard),
            toTick,
            KeySet.EMPTY,
            dependencies,
            getNowNanos(),
            times),
        getNowNanos());
  }

  private long getNowNanos() {
    return instant * INSTANT_NANOS;
  }
}
