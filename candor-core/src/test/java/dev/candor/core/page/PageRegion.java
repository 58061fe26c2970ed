package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.cache.MapEntryCache;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.read.HitPath;
import dev.candor.core.region.EdgeFills;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The page logic of three edges, of which the first owns every page. They have no leases until
 * {@link #receiveDelta}. The test plays the applications and the origins.
 */
final class PageRegion {
  static final int OWNER = 0;
  static final List<Peer> ORIGINS =
      List.of(createPeer(Role.ORIGIN, 10), createPeer(Role.ORIGIN, 11));
  private static final long STEP_MILLIS = 10;

  /** A client's read, and its requests to the application. */
  final class Read implements Renderer {
    PageResult result;
    boolean isClientGone;
    boolean hasFollowers;
    Page expiredPage;
    private Renderer.Callback callback;

    @Override
    public void render(SealedTicks ticks, Page expired, Renderer.Callback renderCallback) {
      callback = renderCallback;
      expiredPage = expired;
      renders.add(this);
    }

    @Override
    public boolean isClientGone() {
      return isClientGone;
    }

    @Override
    public void setHasFollowers(boolean hasFollowers) {
      this.hasFollowers = hasFollowers;
    }

    void completeRender(RenderOutcome outcome) {
      callback.onRendered(outcome, nowNanos);
      advanceMillis(10 * STEP_MILLIS);
    }
  }

  final QueuedNetwork network = new QueuedNetwork();
  final List<EdgePages> edges = new ArrayList<>();

  /** The read of each render that has begun. */
  final List<Read> renders = new ArrayList<>();

  /** The index of an edge that does not run. Its messages wait. */
  int pausedIndex = -1;

  long nowNanos;

  /** The calls of all page caches that an eviction policy counts as reads. */
  int accessCount;

  final List<Peer> peers =
      List.of(createPeer(Role.EDGE, 1), createPeer(Role.EDGE, 2), createPeer(Role.EDGE, 3));

  /** The edges that may own pages. A test that changes them changes their number. */
  List<Peer> members = List.of(peers.get(OWNER));

  private final Map<Peer, DeltaReceiver> receivers = new HashMap<>();
  private final Map<Peer, EntryStore> entryStores = new HashMap<>();

  PageRegion() {
    peers.forEach(peer -> edges.add(createPages(peer)));
  }

  /** Returns a request for the only page. {@code fields} alternates names and values. */
  static PageRequest createRequest(String... fields) {
    return new PageRequest(
        "/page",
        IntStream.range(0, fields.length / 2)
            .mapToObj(index -> new Field(fields[2 * index], fields[2 * index + 1]))
            .toList());
  }

  static RenderOutcome createResponse(
      PageRequest request, int status, long lifetimeMillis, String... varyNames) {
    List<String> names = List.of(varyNames);
    return new RenderOutcome.Storable(
        new Page(
            request.getVariantKey(request.key(), names),
            names,
            List.of(),
            lifetimeMillis,
            status,
            List.of(),
            new byte[0],
            true),
        0);
  }

  Read startRead(int edgeIndex, PageRequest request) {
    Read read = new Read();
    edges.get(edgeIndex).read(request, List.of(), read, result -> read.result = result, nowNanos);
    advanceMillis(4 * STEP_MILLIS);
    return read;
  }

  /**
   * Gives an edge the tick after {@code tick - 1} of shard 0, and a lease from now on. Every path
   * has the key ID 0.
   */
  void receiveDelta(int edgeIndex, long tick, KeySet keyIds) {
    var delta =
        new Delta(0, new Lineage(0, 1, 0), tick - 1, tick, keyIds, Dependencies.NONE, nowNanos);
    var _ = receivers.get(peers.get(edgeIndex)).acceptDelta(delta, nowNanos);
  }

  /** Caches the delete of {@code key} at {@code tick} of shard 0, as the answer to a fetch does. */
  void installPurge(int edgeIndex, String key, long tick) {
    var absent = new Value(new Version(0, tick, 1), "", null);
    var _ = entryStores.get(peers.get(edgeIndex)).install(key, new StoredVersion(0, absent, tick));
  }

  /** Replaces an edge with one that has no pages. */
  void restartEdge(int edgeIndex) {
    edges.set(edgeIndex, createPages(peers.get(edgeIndex)));
  }

  CachedPage findHit(int edgeIndex, PageRequest request) {
    return edges.get(edgeIndex).findHit(request.key(), request, List.of(), nowNanos);
  }

  void advanceMillis(long millis) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += STEP_MILLIS) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(STEP_MILLIS);
      IntStream.range(0, edges.size()).filter(index -> index != pausedIndex).forEach(this::runEdge);
    }
  }

  private void runEdge(int index) {
    EdgePages edge = edges.get(index);
    network
        .takeMessages(envelope -> envelope.destination().equals(peers.get(index).address()))
        .forEach(envelope -> edge.onMessage(envelope.sender(), envelope.message(), nowNanos));
    edge.poll(nowNanos);
  }

  private static Peer createPeer(Role role, int port) {
    return new Peer("node-" + port, role, "region", new Address("host", port), port);
  }

  /** A key is on shard 1 if it contains {@code shard-1}, and otherwise on shard 0. */
  private EdgePages createPages(Peer self) {
    CausalState state = new CausalState(ORIGINS.size(), 0);
    MapEntryCache cache = new MapEntryCache();
    MemberView view =
        new MemberView() {
          @Override
          public List<Peer> getMembers() {
            return members;
          }

          @Override
          public long getRevision() {
            return members.size();
          }
        };
    var topology =
        new Topology(
            ORIGINS.stream().map(origin -> List.of(origin.address())).toList(),
            List.of(),
            key -> key.contains("shard-1") ? 1 : 0);
    var environment =
        new EdgeFills.Environment(
            self, topology, network.connect(self), view, _ -> List.of(), _ -> Set.of());
    var fills = new EdgeFills(environment, state, cache);
    var receiver = new DeltaReceiver(state, fills.getStore(), 0);
    receiver.acceptChain(0, new EpochChain(0, List.of(new EpochChain.Link(1, 0, 0))), nowNanos);
    receivers.put(self, receiver);
    entryStores.put(self, fills.getStore());
    return new EdgePages(
        environment, state, fills, new HitPath(state, cache), new MapPageCache(), _ -> 0);
  }

  private final class MapPageCache implements PageCache {
    private final Map<String, PageSlot> slots = new HashMap<>();

    @Override
    public PageSlot get(String key) {
      accessCount++;
      return peek(key);
    }

    @Override
    public void updateWeight(String key, PageSlot slot) {
      accessCount++;
    }

    @Override
    public PageSlot peek(String key) {
      return slots.get(key);
    }

    @Override
    public Iterator<PageSlot> iterateSlots() {
      return List.copyOf(slots.values()).iterator();
    }

    @Override
    public void put(String key, PageSlot slot) {
      accessCount++;
      slots.put(key, slot);
    }

    @Override
    public void remove(String key, PageSlot slot) {
      slots.remove(key, slot);
    }
  }
}
