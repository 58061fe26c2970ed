package dev.candor.core.fill;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.MapEntryCache;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Lineage;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Protocol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One shard and one region of real fill state machines, stepped a tick at a time. */
final class RegionFixture implements ShardReader, MemberView {
  static final String KEY = "/price";
  static final String LARGE_KEY = "/order-book";
  static final Peer ORIGIN = createPeer(0, Role.ORIGIN);

  private static final Lineage LINEAGE = new Lineage(0, 8, 0);
  private static final int KEY_ID = 7;
  private static final long TICK_MILLIS = 10;

  record Edge(
      Peer peer, PeerClocks clocks, EdgeFills fills, DeltaReceiver receiver, MapEntryCache cache) {}

  final QueuedNetwork network = new QueuedNetwork();
  final List<Edge> edges = new ArrayList<>();
  final List<Peer> members = new ArrayList<>();
  final List<Address> detours = new ArrayList<>();

  /** The edges that get no deltas. */
  final List<Edge> laggingEdges = new ArrayList<>();

  /** The result and reason of each fill that the origin sent. */
  final List<String> fillLog = new ArrayList<>();

  Predicate<QueuedNetwork.Envelope> isDelivered = envelope -> true;

  private final FillService service =
      new FillService(
          network.connect(ORIGIN),
          this,
          (region, key, version, result, reason) -> fillLog.add(result + " " + reason));
  private final PeerClocks originClocks = new PeerClocks(ORIGIN, network.connect(ORIGIN));
  private final List<Long> writeTicks = new ArrayList<>(List.of(1L));
  private final Map<Peer, Long> removalNanos = new LinkedHashMap<>();
  private long tick = 1_000;

  RegionFixture(int edgeCount) {
    for (int index = 0; index < edgeCount; index++) {
      addEdge();
    }
  }

  private static Peer createPeer(int port, Role role) {
    return new Peer("node-" + port, role, "region", new Address("host", port), port);
  }

  Edge addEdge() {
    Peer peer = createPeer(edges.size() + 1, Role.EDGE);
    PeerClocks clocks = new PeerClocks(peer, network.connect(peer));
    CausalState state = new CausalState(1, 0);
    MapEntryCache cache = new MapEntryCache();
    Topology topology = new Topology(List.of(List.of(ORIGIN.address())), List.of(), key -> 0);
    var environment =
        new EdgeFills.Environment(
            peer, topology, network.connect(peer), clocks, this, shard -> detours);
    EdgeFills fills = new EdgeFills(environment, state, cache, true, Set.of());
    DeltaReceiver receiver = new DeltaReceiver(state, fills.getStore(), 0);
    receiver.acceptChain(0, new EpochChain(0, List.of(new EpochChain.Link(8, 0, 0))), 0);
    edges.add(new Edge(peer, clocks, fills, receiver, cache));
    members.add(peer);
    runTicks(1);
    return edges.getLast();
  }

  /** Declares {@code peer} dead, as membership does after 3 s of suspicion. */
  void removeMember(Peer peer) {
    members.remove(peer);
    removalNanos.put(peer, getNowNanos());
  }

  Edge getOwner() {
    Address owner = edges.getLast().fills.getOwner(KEY, getNowNanos());
    return edges.get(owner.port() - 1);
  }

  Edge getNonOwner() {
    return edges.get(getOwner().peer.address().port() % edges.size());
  }

  /** Fetches the current version at {@code edge}. The list receives it, or the failure's status. */
  List<Object> startFetch(Edge edge, String key) {
    List<Object> outcome = new ArrayList<>();
    Entry held = edge.fills.getStore().find(key, tick, false);
    if (held != null) {
      outcome.add(held.getVersion());
    } else {
      edge.fills
          .getFetcher()
          .fetch(
              new Demand(key, 0, tick, false, getNowNanos() + TimeUnit.SECONDS.toNanos(5)),
              (status, entry, nowNanos) -> outcome.add(entry == null ? status : entry.getVersion()),
              getNowNanos());
    }
    return outcome;
  }

  Version getCurrentVersion() {
    return new Version(0, writeTicks.getLast(), 0);
  }

  void writeKey() {
    writeTicks.add(tick + TICK_MILLIS);
    sealTick(KeySet.of(KEY_ID));
  }

  void runTicks(int tickCount) {
    for (int count = 0; count < tickCount; count++) {
      sealTick(KeySet.EMPTY);
    }
  }

  void sealTick(KeySet keyIds) {
    tick += TICK_MILLIS;
    long nowNanos = getNowNanos();
    Delta delta =
        new Delta(0, LINEAGE, tick - TICK_MILLIS, tick, keyIds, Dependencies.NONE, nowNanos);
    service.onSealed(delta);
    edges.stream()
        .filter(edge -> !laggingEdges.contains(edge))
        .forEach(edge -> edge.receiver.acceptDelta(delta, nowNanos));
    List<QueuedNetwork.Envelope> envelopes;
    do {
      service.poll(nowNanos);
      for (Edge edge : edges) {
        edge.clocks.poll(nowNanos);
        edge.fills.poll(nowNanos);
      }
      envelopes = network.takeMessages(isDelivered);
      envelopes.forEach(
          envelope ->
              getRecipient(envelope).onMessage(envelope.sender(), envelope.message(), nowNanos));
    } while (!envelopes.isEmpty());
  }

  @Override
  public Seal getSeal() {
    return new Seal(LINEAGE, tick, getNowNanos());
  }

  @Override
  public void read(List<Lookup> lookups, Consumer<Result> callback) {
    callback.accept(new Result(getSeal(), lookups.stream().map(this::listVersions).toList()));
  }

  @Override
  public List<Peer> getMembers() {
    return members;
  }

  @Override
  public long getRevision() {
    return 2L * edges.size() - members.size();
  }

  @Override
  public List<Peer> listRemoved(long ageNanos) {
    return removalNanos.keySet().stream()
        .filter(peer -> getNowNanos() - removalNanos.get(peer) <= ageNanos)
        .toList();
  }

  @Override
  public long getSuspicionNanos(Address address) {
    Long removedNanos = removalNanos.get(edges.get(address.port() - 1).peer);
    return removedNanos == null ? 0 : getNowNanos() - removedNanos + TimeUnit.SECONDS.toNanos(3);
  }

  private List<StoredVersion> listVersions(Lookup lookup) {
    List<StoredVersion> versions = new ArrayList<>();
    byte[] body = new byte[lookup.key().equals(LARGE_KEY) ? 50_000 : 9];
    long currentThrough = tick;
    for (long writeTick : writeTicks.reversed()) {
      if (versions.isEmpty() || currentThrough >= lookup.fromTick()) {
        versions.addFirst(
            new StoredVersion(
                KEY_ID,
                new Value(new Version(0, writeTick, 0), "text/plain", body),
                currentThrough));
      }
      currentThrough = writeTick - 1;
    }
    return versions;
  }

  private StateMachine getRecipient(QueuedNetwork.Envelope envelope) {
    if (envelope.destination().equals(ORIGIN.address())) {
      return envelope.message().protocol() == Protocol.CLOCK ? originClocks : service;
    }
    Edge edge = edges.get(envelope.destination().port() - 1);
    return envelope.message().protocol() == Protocol.CLOCK ? edge.clocks : edge.fills;
  }

  private long getNowNanos() {
    return TimeUnit.MILLISECONDS.toNanos(tick);
  }
}
