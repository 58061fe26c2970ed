package dev.candor.server.origin;

import static dev.candor.server.store.ShardStore.NO_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class HandoverGateTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final AtomicLong nowMillis = new AtomicLong();
  private final AtomicInteger leaderIndex = new AtomicInteger(NO_LEADER);

  @Test
  void requestAfterAStallInAnElectionWaitsForTheSuccessor() {
    HandoverGate gate = createGateWithoutQuorum(leaderIndex::get);
    for (int successorIndex = 1; successorIndex <= 2; successorIndex++) {
      leaderIndex.set(NO_LEADER);
      nowMillis.addAndGet(400);
      CompletableFuture<Integer> request = submitRequest(gate);
      assertThat(request).isNotDone();
      leaderIndex.set(successorIndex);
      assertThat(request).succeedsWithin(TIMEOUT).isEqualTo(successorIndex);
    }
  }

  @Test
  void replicaThatStaysWithoutAQuorumRefusesAtOnce() {
    HandoverGate gate = createGateWithoutQuorum(leaderIndex::get);
    CompletableFuture<Integer> first = submitRequest(gate);
    nowMillis.addAndGet(300);
    assertThat(first).succeedsWithin(TIMEOUT).isEqualTo(NO_LEADER);
    assertThat(submitRequest(gate)).isCompletedWithValue(NO_LEADER);
  }

  @Test
  void quorumThatReturnedWithoutARequestRestartsTheTimeout() {
    AtomicBoolean hasQuorum = new AtomicBoolean();
    HandoverGate gate =
        new HandoverGate(
            leaderIndex::get, index -> index == NO_LEADER, hasQuorum::get, this::readNanos);
    CompletableFuture<Integer> first = submitRequest(gate);
    nowMillis.addAndGet(300);
    assertThat(first).succeedsWithin(TIMEOUT).isEqualTo(NO_LEADER);
    hasQuorum.set(true);
    gate.pollQuorum();
    hasQuorum.set(false);

    CompletableFuture<Integer> second = submitRequest(gate);
    leaderIndex.set(1);

    assertThat(second).succeedsWithin(TIMEOUT).isEqualTo(1);
  }

  @Test
  void electionThatBeginsAfterTheCheckLeavesTheRequestItsLeader() {
    leaderIndex.set(1);
    HandoverGate gate = createGateWithoutQuorum(() -> leaderIndex.getAndSet(NO_LEADER));
    assertThat(submitRequest(gate)).isCompletedWithValue(1);
  }

  private HandoverGate createGateWithoutQuorum(IntSupplier leaderIndexes) {
    return new HandoverGate(
        leaderIndexes, index -> index == NO_LEADER, () -> false, this::readNanos);
  }

  private CompletableFuture<Integer> submitRequest(HandoverGate gate) {
    var routedIndex = new CompletableFuture<Integer>();
    gate.runWhenOpen(readNanos(), Runnable::run, routedIndex::complete);
    return routedIndex;
  }

  private long readNanos() {
    return TimeUnit.MILLISECONDS.toNanos(nowMillis.get());
  }
}
