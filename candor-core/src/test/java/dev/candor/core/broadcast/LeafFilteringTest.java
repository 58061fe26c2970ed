package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastMessage.FilterUpdate;
import dev.candor.core.broadcast.BroadcastMessage.FilteredPush;
import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.broadcast.BroadcastMessage.Subscribe;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Invalidator;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.delta.IdFilter;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.lease.ClockMessage;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.TrafficKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The third edge of a region, which has sent its parent a filter of the only shard. */
class LeafFilteringTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long EPOCH = 8;
  private static final KeySet OPEN_IDS = KeySet.of(7);
  private static final KeySet STORM_IDS = KeySet.of(IntStream.range(100, 2_100).toArray());
  private static final List<Peer> MEMBERS =
      List.of(createEdge("a"), createEdge("b"), createEdge("c"));
  private static final Peer SELF =
      MEMBERS.stream().filter(edge -> findPosition(edge).depth() == 1).findAny().orElseThrow();
  private static final Peer PARENT = createEdge(findPosition(SELF).parents().getFirst().host());
  private static final Peer FOLLOWER = createEdge("follower");

  private final QueuedNetwork network = new QueuedNetwork();
  private final CausalState state = new CausalState(1, 0);
  private final Disseminator leaf = createLeaf();
  private long nowNanos = MILLISECOND;
  private long version;

  @BeforeEach
  void joinAndSendTheFilter() {
    leaf.poll(nowNanos);
    receive(PARENT, createPush(990, 1_000, KeySet.EMPTY));
    receive(PARENT, createPush(1_000, 1_010, STORM_IDS));

    IdFilter filter =
        takeMessages(PARENT, FilterUpdate.class).getLast().changes().getFirst().filter();
    assertThat(filter.keyIds()).isEqualTo(OPEN_IDS);
    version = filter.version();
  }

  @Test
  void rowOfARevokedFilterIsRequestedWhole() {
    receive(PARENT, createFilteredPush(1_010, 1_020, SELF.bootId()));
    state.getStream(0).revokeFilter();
    receive(PARENT, createFilteredPush(1_020, 1_030, SELF.bootId()));

    assertThat(state.getStream(0).getReceivedTick()).isEqualTo(1_020);
    assertThat(takeMessages(PARENT, FilterUpdate.class))
        .flatMap(FilterUpdate::changes)
        .containsExactly(new FilterUpdate.Change(0, IdFilter.NONE));
    assertThat(takeRequestedTick()).isEqualTo(1_020);
  }

  @Test
  void rowForAnEarlierRunOfThisEdgeIsIgnored() {
    receive(PARENT, createFilteredPush(1_010, 1_020, SELF.bootId() + 1));

    assertThat(state.getStream(0).getReceivedTick()).isEqualTo(1_010);
  }

  @Test
  void followerGetsOnlyWholeRowsOfTheFilteredTicks() {
    receive(PARENT, createFilteredPush(1_010, 1_020, SELF.bootId()));
    receive(FOLLOWER, new Subscribe(0, 0, false, List.of(new Cursor(0, EPOCH, 1_010, 1_010))));
    assertThat(takeMessages(PARENT, FilterUpdate.class))
        .flatMap(FilterUpdate::changes)
        .containsExactly(new FilterUpdate.Change(0, IdFilter.NONE));

    // These were on their way. The second could pass for the answer to the follower's request.
    receive(PARENT, createFilteredPush(1_020, 1_030, SELF.bootId()));
    assertThat(takeRequestedTick()).isEqualTo(1_010);
    receive(PARENT, createFilteredPush(1_010, 1_040, SELF.bootId()));
    assertThat(takeMessages(FOLLOWER, Push.class)).flatMap(Push::frames).isEmpty();

    receive(PARENT, createPush(1_010, 1_040, STORM_IDS));
    assertThat(takeMessages(FOLLOWER, Push.class))
        .flatMap(Push::listRows)
        .map(DeltaRow::parseKeySet)
        .isNotEmpty()
        .containsOnly(STORM_IDS);
  }

  private void receive(Peer sender, Message message) {
    nowNanos += MILLISECOND;
    leaf.onMessage(sender, message, nowNanos);
    leaf.poll(nowNanos);
  }

  private long takeRequestedTick() {
    return takeMessages(PARENT, Subscribe.class).getLast().cursors().getFirst().missingTick();
  }

  private <T> List<T> takeMessages(Peer destination, Class<T> type) {
    return network
        .takeMessages(
            envelope ->
                envelope.destination().equals(destination.address())
                    && type.isInstance(envelope.message()))
        .stream()
        .map(envelope -> type.cast(envelope.message()))
        .toList();
  }

  private Push createPush(long fromTick, long toTick, KeySet keyIds) {
    EpochChain chain = new EpochChain(1, List.of(new EpochChain.Link(EPOCH, 0, 0)));
    Delta delta =
        new Delta(
            0, new Lineage(1, EPOCH, 0), fromTick, toTick, keyIds, Dependencies.NONE, nowNanos);
    return new Push(
        Lane.LIVE,
        TrafficKind.DELTA,
        toTick,
        List.of(0),
        List.of(new BroadcastMessage.ShardChain(0, chain)),
        List.of(FrameBuilder.createFrame(delta)));
  }

  private FilteredPush createFilteredPush(long fromTick, long toTick, long bootId) {
    return new FilteredPush(
        createPush(fromTick, toTick, KeySet.EMPTY),
        bootId,
        List.of(new FilteredPush.Omission(0, version, STORM_IDS.size())));
  }

  private Disseminator createLeaf() {
    Network connection = network.connect(SELF);
    PeerClocks clocks = new PeerClocks(SELF, connection);
    clocks.watch(PARENT.address(), 0);
    clocks.onMessage(PARENT, new ClockMessage.Pong(SELF.bootId(), 0, 0), 0);
    MemberView view =
        new MemberView() {
          @Override
          public List<Peer> getMembers() {
            return MEMBERS;
          }

          @Override
          public long getRevision() {
            return 1;
          }
        };
    Invalidator cache =
        new Invalidator() {
          @Override
          public void invalidate(Delta delta) {}

          @Override
          public void dropShard(int shard) {}

          @Override
          public KeySet listOpenIds(int shard, int maxCount) {
            return OPEN_IDS;
          }
        };
    return new Disseminator(
        SELF,
        new Topology(List.of(List.of(new Address("origin", 1))), List.of(), _ -> 0),
        connection,
        clocks,
        view,
        new DeltaReceiver(state, cache, 0),
        BroadcastSettings.DEFAULT);
  }

  private static TreePosition findPosition(Peer edge) {
    return TreePosition.compute(edge.address(), MEMBERS, 0, 1, BroadcastSettings.DEFAULT);
  }

  private static Peer createEdge(String name) {
    return new Peer(name, Role.EDGE, "west", new Address(name, 1), 1);
  }
}
