package dev.candor.simulator.engine;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.membership.MembershipMessage;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Checks that each fault has its effect, so that a passing scenario means something. */
class SimulatedNetworkTest {
  private static final int FLOOD_COUNT = 30_000;
  private static final List<Long> SENT = LongStream.range(0, 100).boxed().toList();

  private final Scheduler scheduler = new Scheduler();
  private final SimulatedNetwork network =
      new SimulatedNetwork(scheduler, new Geography(1, 1_000_000_000, 0), new SplittableRandom(1));
  private final Host sender = network.addHost("sender", Role.EDGE, 0, CpuCosts.NONE);
  private final Host receiver = network.addHost("receiver", Role.EDGE, 0, CpuCosts.NONE);
  private final List<Long> received = new ArrayList<>();
  private final Recorder source =
      network.startNode(sender, output -> new Recorder(output, List.of()));

  private record Recorder(Network output, List<Long> numbers) implements StateMachine {
    @Override
    public void onMessage(Peer peer, Message message, long nowNanos) {
      numbers.add(((MembershipMessage) message).regionMillis());
    }

    @Override
    public long poll(long nowNanos) {
      return Long.MAX_VALUE;
    }
  }

  private void sendMessages(LinkFault.Effect effect, Lane lane) {
    network.startNode(receiver, output -> new Recorder(output, received));
    network.injectFault(new LinkFault((_, _) -> true, effect), 10 * SECOND);
    MembershipMessage.Body body =
        lane == Lane.DATAGRAM
            ? new MembershipMessage.Discover()
            : new MembershipMessage.State(List.of(), false, false);
    SENT.forEach(
        number -> source.output.send(receiver.getAddress(), new MembershipMessage(number, body)));
    scheduler.runFor(SECOND);
  }

  private void floodPausedReceiver(MembershipMessage.Body body) {
    network.startNode(receiver, output -> new Recorder(output, received));
    receiver.pauseFor(2 * SECOND);
    for (long number = 0; number < FLOOD_COUNT; number++) {
      source.output.send(receiver.getAddress(), new MembershipMessage(number, body));
    }
    scheduler.runFor(SECOND);
  }

  @Test
  void fullSocketBufferDropsDatagrams() {
    floodPausedReceiver(new MembershipMessage.Discover());
    scheduler.runFor(2 * SECOND);
    assertThat(received).hasSizeBetween(5_000, 10_000);
  }

  @Test
  void fullSocketBufferBlocksTcpWithoutLoss() {
    floodPausedReceiver(new MembershipMessage.State(List.of(), false, false));
    assertThat(source.output.isWritable(receiver.getAddress(), Lane.LIVE)).isFalse();
    scheduler.runFor(2 * SECOND);
    assertThat(source.output.isWritable(receiver.getAddress(), Lane.LIVE)).isTrue();
    assertThat(received).hasSize(FLOOD_COUNT).isSorted();
  }

  @Test
  void lossDropsDatagrams() {
    sendMessages(new LinkFault.Loss(0.5), Lane.DATAGRAM);
    assertThat(received).hasSizeBetween(30, 70);
  }

  @Test
  void lossKeepsTcpLaneCompleteAndOrdered() {
    sendMessages(new LinkFault.Loss(0.5), Lane.LIVE);
    assertThat(received).isEqualTo(SENT);
  }

  @Test
  void jitterReordersMessages() {
    sendMessages(new LinkFault.Delay(0, 100 * MILLISECOND), Lane.LIVE);
    assertThat(received).isNotEqualTo(SENT).containsExactlyInAnyOrderElementsOf(SENT);
  }

  @Test
  void duplicationDeliversCopies() {
    sendMessages(new LinkFault.Duplication(1, 100 * MILLISECOND), Lane.DATAGRAM);
    assertThat(received).hasSize(2 * SENT.size());
  }

  @Test
  void longCutLosesTcpMessages() {
    sendMessages(new LinkFault.Cut(), Lane.LIVE);
    scheduler.runFor(20 * SECOND);
    assertThat(received).isEmpty();
  }

  @Test
  void narrowLinkQueuesMessages() {
    sendMessages(new LinkFault.Bandwidth(32_000), Lane.LIVE);
    assertThat(received).hasSizeBetween(40, 55);
    scheduler.runFor(2 * SECOND);
    assertThat(received).isEqualTo(SENT);
  }

  @Test
  void suspendStopsOnlyTheMonotonicClock() {
    long startMillis = receiver.getHostClock().readWallMillis();
    receiver.suspendFor(5 * SECOND);
    scheduler.runFor(6 * SECOND);
    assertThat(receiver.getHostClock().readMonotonicNanos()).isEqualTo(SECOND);
    assertThat(receiver.getHostClock().readWallMillis() - startMillis).isEqualTo(6_000);
  }
}
