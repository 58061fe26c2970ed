package dev.candor.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.membership.Membership;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the real membership of three edges on a fake clock. */
class CrashLogTest {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Map<Address, Membership> edges = new LinkedHashMap<>();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final CrashLog log = new CrashLog(startEdge(0));
  private long nowNanos;

  @BeforeEach
  void joinEdges() {
    startEdge(1);
    startEdge(2);
    runFor(Duration.ofSeconds(10));
  }

  @Test
  void listsACrashedEdgeForAnHour() {
    edges.remove(createAddress(1));
    runFor(Duration.ofMinutes(59));
    assertThat(log.listContacts(List.of(), nowNanos))
        .singleElement()
        .satisfies(
            contact -> {
              assertThat(contact.name()).isEqualTo("edge-1");
              assertThat(contact.silentMillis()).isBetween(58 * 60_000L, 59 * 60_000L);
            });
    runFor(Duration.ofMinutes(2));
    assertThat(log.listContacts(List.of(), nowNanos)).isEmpty();
  }

  @Test
  void listsNoEdgeThatLeftOrReturned() {
    edges.remove(createAddress(1));
    edges.remove(createAddress(2)).leave(nowNanos);
    runFor(Duration.ofMinutes(2));
    assertThat(log.listContacts(List.of(), nowNanos))
        .extracting(Contact::name)
        .containsExactly("edge-1");
    startEdge(1);
    runFor(Duration.ofSeconds(10));
    assertThat(log.listContacts(List.of(), nowNanos)).isEmpty();
  }

  private Membership startEdge(int index) {
    Peer self = new Peer("edge-" + index, Role.EDGE, "eu", createAddress(index), nowNanos + index);
    Network network =
        new Network() {
          @Override
          public void send(Address destination, Message message) {
            Membership receiver = edges.get(destination);
            if (receiver != null) {
              deliveries.add(() -> receiver.onMessage(self, message, nowNanos));
            }
          }

          @Override
          public boolean isWritable(Address destination, Lane lane) {
            return true;
          }
        };
    Membership edge =
        new Membership(self, List.of(createAddress(0)), network, new SplittableRandom(index));
    edges.put(self.address(), edge);
    return edge;
  }

  private void runFor(Duration duration) {
    for (long endNanos = nowNanos + duration.toNanos();
        nowNanos < endNanos;
        nowNanos += STEP_NANOS) {
      edges.values().forEach(edge -> edge.poll(nowNanos));
      log.poll(nowNanos);
      while (!deliveries.isEmpty()) {
        deliveries.remove().run();
      }
    }
  }

  private static Address createAddress(int index) {
    return new Address("edge", index);
  }
}
