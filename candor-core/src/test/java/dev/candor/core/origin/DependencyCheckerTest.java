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

  /** The query takes 100 ms and the report none, so the other clock shows the reported tick. */
  @Test
  void predictedTickDoesNotCarryTheClockPastTheOtherShards() {
    long nowNanos = 100 * NANOS_PER_MILLI;
    checker.confirm(List.of(new Version(1, START_TICK + 80, 0)), _ -> {}, 0);
    assertThat(queries).containsExactly(new OriginMessage.TickQuery(0));
    checker.onReport(new OriginMessage.TickReport(0, 1, START_TICK + 100, 0), nowNanos);

    assertThat(clock.getTick(nowNanos)).isEqualTo(START_TICK + 100);
  }
}
