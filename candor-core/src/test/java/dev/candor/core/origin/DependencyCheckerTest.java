package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The clock of shard 0 shows {@link #START_TICK} at time 0, when a dependency on shard 1 arrives.
 */
class DependencyCheckerTest {
  private static final long START_TICK = 1_000_000;
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final RecordingNetwork network = new RecordingNetwork();
  private final List<Message> queries = network.messages;
  private final TickClock clock = new TickClock(new OriginSettings(0, 0, 10, START_TICK, 0));
  private final DependencyChecker checker =
      new DependencyChecker(
          new Topology(
              List.of(List.of(new Address("first", 1)), List.of(new Address("second", 1))),
              List.of(),
              _ -> 0),
          network,
          clock);

  static final class RecordingNetwork implements Network {
    final List<Message> messages = new ArrayList<>();

    @Override
    public void send(Address destination, Message message) {
      messages.add(message);
    }

    @Override
    public boolean isWritable(Address destination, Lane lane) {
      return true;
    }
  }

  /** Ticks are relative to {@link #START_TICK}. */
  @ParameterizedTest
  @CsvSource({
    "the dependency arrived without delay, 50, 100, 100, 150",
    "a slow query does not carry the clock past the other shard's, 50, 140, 100, 150",
    "a predicted tick adds at most half the round trip, 100, 100, 100, 150",
    "a slow report adds at most 250 ms, 5000, 5000, 1500, 5250",
    "an unconfirmed tick adds nothing, 110, 100, 100, 100"
  })
  void confirmedDependencyRemovesTheLagOfTheClock(
      String name, long dependencyTick, long reportedTick, long roundTripMillis, long expected) {
    probeLead(dependencyTick, 0);
    assertThat(queries).containsExactly(new OriginMessage.TickQuery(0));
    assertThat(clock.getTick(0)).isEqualTo(START_TICK);

    long nowNanos = roundTripMillis * NANOS_PER_MILLI;
    checker.onReport(new OriginMessage.TickReport(0, 1, START_TICK + reportedTick, 0), nowNanos);

    assertThat(clock.getTick(nowNanos)).as(name).isEqualTo(START_TICK + expected);
  }

  /** The query takes 100 ms and the report none, so the other clock shows the reported tick. */
  @Test
  @ExpectedToFail(
      value = "It equals a sealed dependency with a fast query and a slow report",
      withExceptions = AssertionError.class)
  void predictedTickDoesNotCarryTheClockPastTheOtherShards() {
    long nowNanos = 100 * NANOS_PER_MILLI;
    probeLead(80, 0);
    checker.onReport(new OriginMessage.TickReport(0, 1, START_TICK + 100, 0), nowNanos);

    assertThat(clock.getTick(nowNanos)).isEqualTo(START_TICK + 100);
  }

  @Test
  void onlyOneQueryRunsAndOnlyForADependencyThatIsAhead() {
    probeLead(0, 0);
    assertThat(queries).isEmpty();

    probeLead(50, 0);
    probeLead(500, 100 * NANOS_PER_MILLI);
    assertThat(queries).hasSize(1);

    probeLead(5_000, DependencyChecker.TIMEOUT_NANOS);
    assertThat(queries).hasSize(2);
  }

  private void probeLead(long relativeTick, long nowNanos) {
    checker.probeLead(List.of(new Version(1, START_TICK + relativeTick, 0)), nowNanos);
  }
}
