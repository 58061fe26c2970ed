package dev.candor.core.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.MessageCodec;
import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.lease.ClockMessage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three origins, and a binary tree of edges whose root subscribes to them. */
class RouteGossipTest {
  private static final RuleSet OPEN = new RuleSet("open".getBytes(UTF_8));
  private static final RuleSet CLOSED = new RuleSet("closed".getBytes(UTF_8));
  private static final Message RENEWAL =
      new BroadcastMessage.Subscribe(0, 0, false, false, 0, List.of());
  private static final Message HEARTBEAT =
      new BroadcastMessage.Push(
          Lane.DATAGRAM, TrafficKind.CONTROL, 0, List.of(), List.of(), List.of());

  private final Map<Address, Node> nodes = new HashMap<>();
  private final List<Runnable> deliveries = new ArrayList<>();
  private final List<Node> origins = createNodes(Role.ORIGIN, 3);
  private final List<Node> edges = createNodes(Role.EDGE, 31);
  private SplittableRandom random = new SplittableRandom(1);
  private double lossRate;
  private long nowNanos;
  private int edgeMessageCount;

  private final class Node implements Network {
    Peer self;
    RouteGossip gossip;
    RuleSet rules = OPEN;
    RouteVotes votes;
    boolean isConnected = true;

    Node(Role role, int index) {
      self = new Peer("node", role, "region", new Address(role.name(), index + 1), 0);
      nodes.put(self.address(), this);
      restart();
    }

    void restart() {
      self = new Peer("node", self.role(), "region", self.address(), self.bootId() + 1);
      votes = RouteVotes.NONE;
      gossip = new RouteGossip(self.role(), this, () -> rules, next -> votes = next);
    }

    @Override
    public void send(Address destination, Message message) {
      Node receiver = nodes.get(destination);
      if (message instanceof RouteMessage
          && self.role() == Role.EDGE
          && receiver.self.role() == Role.EDGE) {
        edgeMessageCount++;
      }
      WireWriter writer = new WireWriter();
      MessageCodec.encode(message, writer);
      Message decoded = MessageCodec.decode(new WireReader(writer.toByteArray()));
      if (isConnected && receiver.isConnected && random.nextDouble() >= lossRate) {
        deliveries.add(() -> receiver.gossip.onMessage(self, decoded, nowNanos));
      }
    }

    @Override
    public boolean isWritable(Address destination, Lane lane) {
      return true;
    }

    void renewSubscription(Node upstream) {
      send(upstream.self.address(), RENEWAL);
      upstream.send(self.address(), HEARTBEAT);
      upstream.send(self.address(), new ClockMessage.Pong(self.bootId(), 0, 0));
    }

    boolean hasQuorum(RuleSet expected) {
      return List.of(votes.origins(), votes.edges()).stream()
          .anyMatch(tally -> tally.countsByRules().getOrDefault(expected, 0) >= tally.quorum());
    }
  }

  @BeforeEach
  void exchangeFirstStates() {
    runSeconds(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void rulesOfMostOriginsReachEveryNodeDespiteLossAndReordering(long seed) {
    random = new SplittableRandom(seed);
    lossRate = 0.2;
    origins.get(0).rules = CLOSED;
    origins.get(1).rules = CLOSED;
    runSeconds(60);
    assertThat(nodes.values()).allMatch(node -> node.hasQuorum(CLOSED));

    origins.get(1).rules = OPEN;
    runSeconds(60);
    assertThat(nodes.values()).noneMatch(node -> node.hasQuorum(CLOSED));
  }

  @Test
  void oneWrongNodeHasNoQuorumAlsoAfterItsRestart() {
    for (Node wrong : List.of(origins.getFirst(), edges.getFirst(), edges.get(7))) {
      wrong.rules = CLOSED;
      runSeconds(3);
      wrong.restart();
      runSeconds(3);
      assertThat(nodes.values()).noneMatch(node -> node.hasQuorum(CLOSED));
      wrong.rules = OPEN;
    }
  }

  @Test
  void edgeFollowsHalfOfItsPeersWithoutTheOrigins() {
    Node missed = edges.get(3);
    edges.forEach(edge -> edge.rules = edge.equals(missed) ? OPEN : CLOSED);
    runSeconds(1);
    assertThat(missed.hasQuorum(CLOSED)).isTrue();
  }

  @Test
  void edgeNeverCountsItsOwnRulesWhichMayPrecedeAReload() {
    edges.getLast().rules = CLOSED;
    runSeconds(1);
    assertThat(edges.getLast().votes.edges().countsByRules()).containsOnlyKeys(OPEN);
  }

  @Test
  void formerSubscriberThatProbesOneOriginCopiesTheCountOfAll() {
    Node prober = edges.get(1);
    Node origin = origins.getFirst();
    prober.renewSubscription(origin);
    for (int second = 0; second < 15; second++) {
      origin.rules = second < 12 ? OPEN : CLOSED;
      prober.send(origin.self.address(), new ClockMessage.Ping(0));
      origin.send(prober.self.address(), new ClockMessage.Pong(prober.self.bootId(), 0, 0));
      runSeconds(1);
    }
    assertThat(nodes.values()).noneMatch(node -> node.hasQuorum(CLOSED));
  }

  @Test
  void agreeingEdgesSendNothingAlsoWhileAnOriginIsReplaced() {
    edgeMessageCount = 0;
    origins.getFirst().isConnected = false;
    runSeconds(200);
    origins.getFirst().restart();
    origins.getFirst().isConnected = true;
    runSeconds(200);
    assertThat(edgeMessageCount).isZero();
  }

  @Test
  void cutOffEdgesKeepTheLastCountAndReplaceItAfterTheHeal() {
    origins.forEach(origin -> origin.rules = CLOSED);
    runSeconds(3);
    origins.forEach(origin -> origin.isConnected = false);
    runSeconds(200);
    assertThat(edges).allMatch(edge -> edge.hasQuorum(CLOSED));

    origins.forEach(origin -> origin.rules = OPEN);
    origins.forEach(origin -> origin.isConnected = true);
    runSeconds(3);
    assertThat(edges).noneMatch(edge -> edge.hasQuorum(CLOSED));
  }

  @Test
  void stoppedOriginsLoseTheirVotes() {
    origins.subList(0, 2).forEach(origin -> origin.rules = CLOSED);
    runSeconds(3);
    origins.subList(0, 2).forEach(origin -> origin.isConnected = false);
    runSeconds(15);
    assertThat(edges).noneMatch(edge -> edge.hasQuorum(CLOSED));
  }

  private List<Node> createNodes(Role role, int count) {
    return IntStream.range(0, count).mapToObj(index -> new Node(role, index)).toList();
  }

  private void runSeconds(int seconds) {
    for (int round = 0; round < 5 * seconds; round++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(200);
      origins.forEach(edges.getFirst()::renewSubscription);
      for (int index = 1; index < edges.size(); index++) {
        edges.get(index).renewSubscription(edges.get((index - 1) / 2));
      }
      while (!deliveries.isEmpty()) {
        deliveries.remove(random.nextInt(deliveries.size())).run();
      }
    }
  }
}
