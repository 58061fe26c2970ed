package dev.candor.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.MessageCodec;
import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReplicaGossipTest {
  private static final Address FORMER = new Address("former", 1);
  private static final Address ADDED = new Address("added", 1);
  private static final Address SEED = new Address("seed", 1);
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  private final Map<Address, Node> nodes = new HashMap<>();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private List<Address> seeds = List.of(SEED);
  private long nowNanos;
  private int sentCount;
  private boolean losesMessages;

  /** A node whose settings list only {@link #FORMER}. */
  private final class Node implements Network {
    final Peer self;
    final Topology topology = new Topology(List.of(List.of(FORMER)), seeds, _ -> 0);
    final ReplicaGossip gossip;
    ReplicaAnnouncer announcer;
    boolean isServing = true;

    Node(Role role, Address address) {
      self = new Peer(address.host(), role, "region", address, nodes.size());
      gossip = new ReplicaGossip(role, topology.replicas(), this);
      nodes.put(address, this);
    }

    Node(ReplicaSet set) {
      this(Role.ORIGIN, set.replicas().getFirst().address());
      topology.replicas().publishOwnSet(set, 0);
      announcer =
          new ReplicaAnnouncer(self.address(), 0, topology, this, () -> set, () -> isServing);
    }

    @Override
    public void send(Address destination, Message message) {
      sentCount++;
      WireWriter writer = new WireWriter();
      MessageCodec.encode(message, writer);
      Node receiver = nodes.get(destination);
      if (receiver != null && !losesMessages) {
        deliveries.add(
            () ->
                receiver.receive(this, MessageCodec.decode(new WireReader(writer.toByteArray()))));
      }
    }

    @Override
    public boolean isWritable(Address destination, Lane lane) {
      return true;
    }

    void receive(Node sender, Message message) {
      if (announcer == null) {
        gossip.onMessage(sender.self, message, nowNanos);
      } else {
        announcer.onMessage(sender.self, message, nowNanos);
      }
    }

    List<Address> listOrigins() {
      return topology.origins().getFirst();
    }
  }

  @Test
  void unchangedClusterSendsNothing() {
    Node origin = new Node(createFirstSet(1));

    runLink(origin, new Node(Role.EDGE, SEED), 10);

    assertThat(sentCount).isZero();
  }

  @Test
  void changeCrossesEachLinkDespiteLossesAndThenCausesNoMessage() {
    Node gateway = createInformedEdge();
    Node child = new Node(Role.EDGE, new Address("child", 1));
    losesMessages = true;
    runLink(gateway, child, 2);
    losesMessages = false;

    runLink(gateway, child, 20);
    sentCount = 0;
    runLink(gateway, child, 60);

    assertThat(child.listOrigins()).containsExactly(ADDED);
    assertThat(child.topology.getOrigin(0, 1)).isEqualTo(ADDED);
    assertThat(sentCount).isZero();
  }

  @Test
  void leaderReachesASeedThatHasRestartedWithTheFormerAddress() {
    Node origin = new Node(createMovedSet());
    runLink(origin, new Node(Role.EDGE, SEED), 5);
    Node restarted = new Node(Role.EDGE, SEED);

    runLink(origin, new Node(Role.EDGE, new Address("other", 1)), 3);

    assertThat(restarted.listOrigins()).containsExactly(ADDED);
  }

  @Test
  void originTakesNoSetFromAnEdge() {
    Node edge = createInformedEdge();
    Node origin = new Node(Role.ORIGIN, new Address("origin", 1));

    origin.receive(edge, new ReplicaMessage.Update(edge.topology.replicas().findAnnouncement(0)));

    assertThat(origin.listOrigins()).containsExactly(FORMER);
  }

  /** History 5 is the moved shard's own, on an old disk. */
  @ParameterizedTest
  @ValueSource(longs = {1, 5, 9})
  void restoredShardOvertakesALaterVersionOnlyOnceItServes(long historyId) {
    Node edge = createInformedEdge();
    nodes.remove(ADDED);
    Node restored = new Node(createFirstSet(historyId));
    restored.isServing = false;

    runLink(restored, edge, 5);
    assertThat(edge.listOrigins()).containsExactly(ADDED);

    assertThat(restored.announcer.hasOutdatedSet()).isEqualTo(historyId == 5);

    restored.isServing = true;
    runLink(restored, edge, 20);
    assertThat(edge.listOrigins()).containsExactly(FORMER);
  }

  @Test
  void addedReplicaGetsAnUnusedIdWithAFreeIndex() {
    ReplicaSet set = createFirstSet(1);
    Set<Integer> ids = new HashSet<>(Set.of(0));
    for (int count = 0; count < 20; count++) {
      set = set.addLearner(new Replica(0, ADDED, 0, 0, null, false), 2);
      Replica added = set.findByAddress(ADDED);
      assertThat(ids.add(added.id())).isTrue();
      assertThat(added.index()).isNotZero();
      set = set.removeReplica(added, 2);
    }
  }

  @Test
  @ExpectedToFail(
      value = "After its first round, the leader makes one offer a second, also to informed seeds",
      withExceptions = AssertionError.class)
  void seedsThatWereCutOffDuringAMoveLearnOfItWithin10Seconds() {
    seeds = IntStream.range(0, 90).mapToObj(index -> new Address("seed-" + index, 1)).toList();
    List<Node> edges = seeds.stream().map(seed -> new Node(Role.EDGE, seed)).toList();
    Node origin = new Node(createMovedSet());
    Node subscriber = new Node(Role.EDGE, new Address("other", 1));
    losesMessages = true;
    runLink(origin, subscriber, 20);
    losesMessages = false;

    runLink(origin, subscriber, 10);

    assertThat(edges.stream().filter(edge -> edge.listOrigins().contains(ADDED)).count())
        .isEqualTo(90);
  }

  private Node createInformedEdge() {
    Node edge = new Node(Role.EDGE, new Address("gateway", 1));
    runLink(new Node(createMovedSet()), edge, 1);
    return edge;
  }

  /** Lets both nodes hear from each other ten times a second, as over a subscription. */
  private void runLink(Node first, Node second, int seconds) {
    for (long endNanos = nowNanos + seconds * SECOND;
        nowNanos < endNanos;
        nowNanos += SECOND / 10) {
      first.receive(second, new BroadcastMessage.Referral(0, List.of()));
      second.receive(first, new BroadcastMessage.Referral(0, List.of()));
      if (first.announcer != null) {
        first.announcer.poll(nowNanos);
      }
      while (!deliveries.isEmpty()) {
        deliveries.remove().run();
      }
    }
  }

  private static ReplicaSet createFirstSet(long historyId) {
    return ReplicaDirectory.fromAddresses(List.of(List.of(FORMER)))
        .listSets()
        .getFirst()
        .withHistory(historyId, 1);
  }

  private static ReplicaSet createMovedSet() {
    ReplicaSet set = createFirstSet(5).addLearner(new Replica(0, ADDED, 0, 0, null, false), 2);
    return set.promoteLearner(set.findByAddress(ADDED), 2)
        .removeReplica(set.findByAddress(FORMER), 2);
  }
}
