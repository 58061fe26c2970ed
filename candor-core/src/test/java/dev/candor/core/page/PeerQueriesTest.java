package dev.candor.core.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.cache.MapEntryCache;
import dev.candor.core.causal.CausalState;
import dev.candor.core.membership.Membership;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.read.HitPath;
import dev.candor.core.region.EdgeFills;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeerQueriesTest {
  private static final Peer OWNER = createPeer(1);
  private static final Peer READER = createPeer(2);

  private final QueuedNetwork network = new QueuedNetwork();
  private final EdgePages pages = createPages(network.connect(OWNER));

  @Test
  void queryThatTimedOutDuringTheOwnersPauseIsGrantedNoRender() {
    sendQuery(1, 0);
    sendQuery(2, 0);
    assertThat(takeGrantedIds()).containsExactly(1L);

    long resumeNanos = TimeUnit.SECONDS.toNanos(6);
    pages.poll(resumeNanos);
    sendQuery(3, resumeNanos);

    assertThat(takeGrantedIds()).containsExactly(3L);
  }

  private void sendQuery(long id, long nowNanos) {
    var request = new PageRequest("/page", List.of());
    pages.onMessage(READER, new PageMessage.Query(id, request, SealedTicks.NONE), nowNanos);
    pages.poll(nowNanos);
  }

  private List<Long> takeGrantedIds() {
    return network
        .takeMessages(envelope -> envelope.message() instanceof PageMessage.Grant)
        .stream()
        .map(envelope -> ((PageMessage) envelope.message()).id())
        .toList();
  }

  private static Peer createPeer(int port) {
    return new Peer("edge-" + port, Role.EDGE, "region", new Address("host", port), port);
  }

  private static EdgePages createPages(Network network) {
    CausalState state = new CausalState(1, 0);
    MapEntryCache cache = new MapEntryCache();
    var environment =
        new EdgeFills.Environment(
            OWNER,
            new Topology(List.of(List.of(new Address("host", 0))), List.of(), _ -> 0),
            network,
            new Membership(OWNER, List.of(), network, new SplittableRandom(1)),
            _ -> List.of(),
            _ -> Set.of());
    return new EdgePages(
        environment,
        state,
        new EdgeFills(environment, state, cache),
        new HitPath(state, cache),
        new EmptyPageCache(),
        _ -> 0);
  }

  private static final class EmptyPageCache implements PageCache {
    @Override
    public PageSlot get(String key) {
      return null;
    }

    @Override
    public void put(String key, PageSlot slot) {}

    @Override
    public void remove(String key, PageSlot slot) {}
  }
}
