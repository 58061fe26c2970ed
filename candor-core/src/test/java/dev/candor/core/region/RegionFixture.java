package dev.candor.core.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.cache.MapEntryCache;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.FillReason;
import dev.candor.core.fill.PushPolicy;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.origin.values.FillService;
import dev.candor.core.origin.values.MemoryGrantStore;
import dev.candor.core.origin.values.SealedChanges;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One shard's leader and one region of real fill state machines, stepped a tick at a time. */
final class RegionFixture implements ShardReader, MemberView {
  static final String KEY = "/price";
  static final String OTHER_KEY = "/balance";
  static final String ORDER_BOOK_KEY = "/order-book";
  static final String LARGE_KEY = "/largest";
  static final Peer ORIGIN = new Peer("origin", Role.ORIGIN, "home", new Address("host", 0), 0);
  private static final long TICK_MILLIS = 10;

  record Edge(
      Peer peer,
      EdgeFills fills,
      DeltaReceiver receiver,
      MapEntryCache cache,
      List<Delta> backlog) {
    boolean holdsKey(String key) {
      return fills.getStore().findNewest(0, key) != null;
    }
  }

  final QueuedNetwork network = new QueuedNetwork();
  final List<Edge> edges = new ArrayList<>();
  final List<Peer> members = new ArrayList<>();
  private final List<Peer> leavers = new ArrayList<>();
  final List<Address> detours = new ArrayList<>();

  /** The edges whose deltas are held back. */
  final List<Edge> laggingEdges = new ArrayList<>();

  /** The result and reason of each fill that the origin sent. */
  final List<String> fillLog = new ArrayList<>();

  final List<FillObserver.LogEvent> logEvents = new ArrayList<>();
  final List<Message> deliveredMessages = new ArrayList<>();
  Predicate<QueuedNetwork.Envelope> isDelayed = _ -> false;
  Predicate<QueuedNetwork.Envelope> isLost = _ -> false;
  PushPolicy pushPolicy = PushPolicy.RECENT;
  final List<String> unpushedKeys = new ArrayList<>();
  boolean isLeading = true;

  /** A read of the store fails if it has one of these keys. */
  final List<String> unreadableKeys = new ArrayList<>();

  /** While not null, it receives the reads of the store, which wait until a test runs them. */
  List<Runnable> stalledReads;

  private final List<Address> stoppedAddresses = new ArrayList<>();
  final FillService service;
  private final Map<String, List<Long>> writeTicks = new HashMap<>();
  private final List<EpochChain.Link> epochs =
      new ArrayList<>(List.of(new EpochChain.Link(8, 0, 0)));
  private final long logCapacityBytes;
  private long tick = 1_000;
  private boolean isBusy;

  RegionFixture(int edgeCount) {
    this(edgeCount, Long.MAX_VALUE);
  }

  RegionFixture(int edgeCount, long logCapacityBytes) {
    this(edgeCount, logCapacityBytes, HeapSize.DEFAULT);
  }

  RegionFixture(int edgeCount, long logCapacityBytes, HeapSize originHeap) {
    this.logCapacityBytes = logCapacityBytes;
    FillObserver observer =
        new FillObserver() {
          @Override
          public void onFill(
              String region,
              String key,
              Version version,
              FillObserver.Result result,
              FillReason reason) {
            fillLog.add(result + " " + reason);
          }

          @Override
          public void onLogEvents(String region, FillObserver.LogEvent event, int count) {
            logEvents.addAll(Collections.nCopies(count, event));
          }
        };
    service =
        new FillService(
            0, network.connect(ORIGIN), this, new MemoryGrantStore(), observer, originHeap);
    service.setPushPolicies(key -> unpushedKeys.contains(key) ? PushPolicy.NEVER : pushPolicy);
    for (int index = 0; index < edgeCount; index++) {
      addEdge();
    }
    runMillis(1_000);
    logEvents.clear();
  }

  Edge addEdge() {
    members.add(createEdge("region").peer);
    return edges.getLast();
  }

  Edge createEdge(String region) {
    int port = edges.size() + 1;
    Peer peer = new Peer("edge-" + port, Role.EDGE, region, new Address("host", port), port);
    CausalState state = new CausalState(1, 0);
    MapEntryCache cache = new MapEntryCache(logCapacityBytes);
    Topology topology = new Topology(List.of(List.of(ORIGIN.address())), List.of(), _ -> 0);
    EdgeFills fills =
        new EdgeFills(
            new EdgeFills.Environment(
                peer,
                topology,
                network.connect(peer),
                this,
                _ -> detours.contains(peer.address()) ? List.of() : detours,
                _ -> Set.of()),
            state,
            cache);
    DeltaReceiver receiver = new DeltaReceiver(state, fills.getStore(), 0);
    network.acknowledgingAddresses.add(peer.address());
    edges.add(new Edge(peer, fills, receiver, cache, new ArrayList<>()));
    return edges.getLast();
  }

  /** Returns the running edge that holds the grant. */
  Edge getOwner() {
    List<Edge> owners =
        listRunningEdges().stream()
            .filter(edge -> !edge.fills.listOwnedShards().isEmpty())
            .toList();
    assertThat(owners).hasSize(1);
    return owners.getFirst();
  }

  /** Returns the preferred owner, the standby or the spare. */
  Edge getCandidate(int rank) {
    Assignment assignment = new Assignment(ORIGIN, this, 1, _ -> Set.of());
    assignment.update(0);
    return edges.get(assignment.getCandidates(0).get(rank).address().port() - 1);
  }

  List<Edge> listRunningEdges() {
    return edges.stream().filter(edge -> !stoppedAddresses.contains(edge.peer.address())).toList();
  }

  void pauseEdge(Edge edge) {
    stoppedAddresses.add(edge.peer.address());
  }

  void resumeEdge(Edge edge) {
    stoppedAddresses.remove(edge.peer.address());
  }

  /** Starts a graceful departure. The edge keeps running. */
  void startLeave(Edge edge) {
    edge.fills.leave();
    members.remove(edge.peer);
    leavers.add(edge.peer);
  }

  void crashEdge(Edge edge) {
    pauseEdge(edge);
    network.refusingAddresses.add(edge.peer.address());
  }

  /** Begins an epoch, in which the leader knows only what is durable. */
  void changeLeader() {
    epochs.add(new EpochChain.Link(epochs.getLast().epoch() + 8, tick, 0));
  }

  static Predicate<QueuedNetwork.Envelope> matchLink(Peer source, Peer destination) {
    return envelope ->
        envelope.sender().equals(source) && envelope.destination().equals(destination.address());
  }

  static Predicate<QueuedNetwork.Envelope> matchType(Class<? extends Message> type) {
    return envelope -> type.isInstance(envelope.message());
  }

  /**
   * Reads at {@code edge} until it has a version. The list receives that, or a refusal's status.
   */
  List<Object> startRead(Edge edge, String key) {
    List<Object> outcome = new ArrayList<>();
    fetchVersion(edge, new FetchRequest(key, 0, tick, false, Long.MAX_VALUE), outcome);
    return outcome;
  }

  List<Object> startExactRead(Edge edge, String key, long exactTick) {
    List<Object> outcome = new ArrayList<>();
    fetchVersion(edge, new FetchRequest(key, 0, exactTick, true, Long.MAX_VALUE), outcome);
    return outcome;
  }

  /** Asserts that {@code edge} gets the current version of {@code key} within {@code millis}. */
  void assertReads(Edge edge, String key, long millis) {
    List<Object> outcome = startRead(edge, key);
    runMillis(millis);
    assertThat(outcome).containsExactly(getVersion(key));
  }

  Version getVersion(String key) {
    return new Version(0, getWriteTicks(key).getLast(), 0);
  }

  void writeKeys(String... keys) {
    tick += TICK_MILLIS;
    Stream.of(keys).forEach(key -> getWriteTicks(key).add(tick));
    sealTick(
        List.of(keys),
        Stream.of(keys)
            .map(key -> new Fill(key, listVersions(key, tick).getLast(), false))
            .toList());
  }

  /** Names {@code key} in a delta without changing it, as a merged delta does. */
  void invalidateKey(String key) {
    tick += TICK_MILLIS;
    sealTick(List.of(key), List.of());
  }

  void runMillis(long millis) {
    for (long endTick = tick + millis; tick < endTick; ) {
      tick += TICK_MILLIS;
      sealTick(List.of(), List.of());
    }
  }

  @Override
  public ShardReader.Seal getSeal() {
    return !isLeading
        ? null
        : new ShardReader.Seal(new Lineage(0, epochs.getLast().epoch(), 0), tick, getNowNanos());
  }

  @Override
  public void read(List<ShardReader.Lookup> lookups, Consumer<ShardReader.Result> callback) {
    if (stalledReads != null) {
      stalledReads.add(() -> read(lookups, callback));
      return;
    }
    // As in a node, a poll follows the callback of each read.
    isBusy = true;
    if (lookups.stream().map(ShardReader.Lookup::key).anyMatch(unreadableKeys::contains)) {
      callback.accept(null);
      return;
    }
    callback.accept(
        new ShardReader.Result(
            getSeal(),
            lookups.stream()
                .map(lookup -> listVersions(lookup.key(), lookup.fromTick()))
                .toList()));
  }

  @Override
  public List<Peer> getMembers() {
    return members;
  }

  @Override
  public List<Peer> listLeavers(long ageNanos) {
    return leavers;
  }

  @Override
  public long getRevision() {
    return 2L * edges.size() - members.size();
  }

  private void fetchVersion(Edge edge, FetchRequest fetchRequest, List<Object> outcome) {
    edge.fills
        .getFetcher()
        .fetch(
            fetchRequest,
            (status, entry, _) -> {
              if (entry == null && status == FillStatus.OK) {
                fetchVersion(edge, fetchRequest, outcome);
              } else {
                outcome.add(entry == null ? status : entry.getVersion());
              }
            },
            getNowNanos());
  }

  private void sealTick(List<String> keys, List<Fill> changes) {
    long nowNanos = getNowNanos();
    KeySet keyIds = KeySet.of(keys.stream().mapToInt(RegionFixture::getKeyId).toArray());
    Delta delta =
        new Delta(
            0, getSeal().lineage(), tick - TICK_MILLIS, tick, keyIds, Dependencies.NONE, nowNanos);
    service.onSealed(delta, SealedChanges.of(changes));
    edges.forEach(edge -> edge.backlog.add(delta));
    List<Edge> running = listRunningEdges();
    for (Edge edge : running) {
      if (!laggingEdges.contains(edge)) {
        edge.receiver.acceptChain(0, new EpochChain(0, epochs), nowNanos);
        edge.backlog.forEach(missed -> edge.receiver.acceptDelta(missed, nowNanos));
        edge.backlog.clear();
      }
    }
    isBusy = true;
    while (isBusy) {
      isBusy = false;
      if (service.poll(nowNanos) <= nowNanos) {
        isBusy = true;
      }
      running.forEach(edge -> edge.fills.poll(nowNanos));
      network.takeMessages(isLost);
      for (QueuedNetwork.Envelope envelope :
          network.takeMessages(
              isDelayed.or(held -> stoppedAddresses.contains(held.destination())).negate())) {
        int port = envelope.destination().port();
        StateMachine recipient = port == 0 ? service : edges.get(port - 1).fills;
        deliveredMessages.add(envelope.message());
        recipient.onMessage(envelope.sender(), envelope.message(), nowNanos);
        isBusy = true;
      }
    }
  }

  private List<ShardReader.StoredVersion> listVersions(String key, long fromTick) {
    List<ShardReader.StoredVersion> versions = new ArrayList<>();
    byte[] body =
        new byte
            [switch (key) {
              case LARGE_KEY -> Value.MAX_BODY_BYTES;
              case ORDER_BOOK_KEY -> 200_000;
              default -> 150;
            }];
    long currentThrough = tick;
    for (long writeTick : getWriteTicks(key).reversed()) {
      if (versions.isEmpty() || currentThrough >= fromTick) {
        versions.addFirst(
            new ShardReader.StoredVersion(
                getKeyId(key),
                new Value(new Version(0, writeTick, 0), "text/plain", body),
                currentThrough));
      }
      currentThrough = writeTick - 1;
    }
    return versions;
  }

  private List<Long> getWriteTicks(String key) {
    return writeTicks.computeIfAbsent(key, _ -> new ArrayList<>(List.of(1L)));
  }

  private static int getKeyId(String key) {
    return key.hashCode() & 0xFFFFFFF;
  }

  long getNowNanos() {
    return TimeUnit.MILLISECONDS.toNanos(tick);
  }
}
