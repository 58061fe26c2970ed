package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three replicas of one shard, whose routes are reloaded one at a time. Replica 0 leads first. */
class CollectionAgreementTest {
  private static final List<CollectionDefinition> CARTS =
      List.of(CollectionDefinition.forStoredKeys("/carts/*"));
  private static final List<Address> ADDRESSES =
      IntStream.range(0, 3).mapToObj(index -> new Address("origin", index)).toList();

  private final List<OriginNode> nodes = new ArrayList<>();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final List<Runnable> sentConfirmations = new ArrayList<>();
  private ManualStorage storage = new ManualStorage(new MemoryStore());
  private long nowNanos;

  @BeforeEach
  void startReplicas() {
    for (int index = 0; index < ADDRESSES.size(); index++) {
      nodes.add(createNode(index));
    }
    moveLeadership(0);
  }

  @Test
  void leaderAloneAddsNoCollection() {
    reloadRoutes(0, CARTS);
    assertThat(listStoredDefinitions()).isEmpty();

    reloadRoutes(1, CARTS);
    assertThat(listStoredDefinitions()).isEqualTo(CARTS);
  }

  @Test
  void successorThatMissedTheReloadKeepsTheCollection() {
    reloadRoutes(0, CARTS);
    reloadRoutes(1, CARTS);

    moveLeadership(2);

    assertThat(listStoredDefinitions()).isEqualTo(CARTS);
  }

  @Test
  void confirmationsOfAnEarlierLeadershipDoNotCount() {
    moveLeadership(2);
    List<Runnable> earlierConfirmations = List.copyOf(sentConfirmations);
    moveLeadership(0);
    reloadRoutes(0, CARTS);
    reloadRoutes(1, CARTS);

    moveLeadership(2);
    earlierConfirmations.forEach(Runnable::run);
    advanceMillis(1_000);

    assertThat(listStoredDefinitions()).isEqualTo(CARTS);
  }

  @Test
  void majorityRemovesACollection() {
    reloadRoutes(0, CARTS);
    reloadRoutes(1, CARTS);

    reloadRoutes(0, List.of());

    assertThat(listStoredDefinitions()).isEmpty();
  }

  private List<CollectionDefinition> listStoredDefinitions() {
    return CollectionCatalog.load(storage.store.openSnapshot())
        .listDefinitions(CollectionCatalog.Source.ROUTES);
  }

  private void reloadRoutes(int index, List<CollectionDefinition> definitions) {
    nodes.get(index).setRouteCollections(definitions);
    advanceMillis(1_000);
  }

  private void moveLeadership(int index) {
    nodes.forEach(OriginNode::stopLeading);
    storage = new ManualStorage(storage.store);
    nodes.get(index).startLeading(storage, StampAuthority.SINGLE_COPY);
    advanceMillis(3_000);
    assertThat(nodes.get(index).getStatus().state()).isEqualTo(OriginStatus.State.SERVING);
  }

  private void advanceMillis(int millis) {
    for (int count = 0; count < millis; count++) {
      nowNanos += 1_000_000;
      for (int pendingCount = deliveries.size(); pendingCount > 0; pendingCount--) {
        deliveries.remove().run();
      }
      storage.completeCommits();
      storage.completeReads();
      nodes.forEach(node -> node.poll(nowNanos));
    }
  }

  private OriginNode createNode(int index) {
    Peer self = new Peer("origin", Role.ORIGIN, "r", ADDRESSES.get(index), index + 1);
    Network network =
        new Network() {
          @Override
          public void send(Address destination, Message message) {
            deliveries.add(() -> nodes.get(destination.port()).onMessage(self, message, nowNanos));
            if (message instanceof OriginMessage.CollectionCheck check && check.isConfirmation()) {
              sentConfirmations.add(
                  () -> nodes.get(destination.port()).onMessage(self, check, nowNanos));
            }
          }

          @Override
          public boolean isWritable(Address destination, Lane lane) {
            return true;
          }
        };
    return new OriginNode(
        self,
        new OriginSettings(0, index, 10, 1_000_000, 0),
        new Topology(List.of(ADDRESSES), List.of(), _ -> 0),
        network,
        (_, _, _, _, _) -> {},
        new SplittableRandom(index));
  }
}
