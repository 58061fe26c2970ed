package dev.candor.core.fill;

import dev.candor.core.cache.EntryCache;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.causal.CausalState;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** An edge's side of the fill protocol: as a reader, an owner, a hot-key relay and a detour. */
public final class EdgeFills implements StateMachine {
  private static final long TIMEOUT_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long HANDOVER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final FillContext context;
  private final DetourSource detours;
  private final boolean isPushEnabled;
  private final LostFills lostFills = new LostFills();
  private final Owners owners;
  private final PeerFetcher peers;
  private final Map<Integer, OriginFetcher> origins = new TreeMap<>();
  private final FillRouter router;
  private final AnswerOutbox answers;
  private final OwnerService service;
  private final HandoverSender handover;
  private final OriginConnector connector;
  private long nextCheckNanos = Stamps.NONE;

  /** What an edge knows of the nodes around it. */
  public record Environment(
      Peer self,
      Topology topology,
      Network network,
      PeerClocks clocks,
      MemberView members,
      DetourSource detours) {}

  /** Creates the fill logic; {@code isPushEnabled} lets it subscribe to hot keys. */
  public EdgeFills(
      Environment environment,
      CausalState state,
      EntryCache cache,
      boolean isPushEnabled,
      Set<Address> preferredOwners) {
    Network network = environment.network;
    QueryOutbox queries = new QueryOutbox(environment.self, network, state);
    context =
        new FillContext(
            environment.self,
            environment.topology,
            network,
            environment.clocks,
            state,
            new EntryStore(state, cache, lostFills::onEvicted),
            queries,
            new PeerLiveness(queries, network, environment.members));
    detours = environment.detours;
    this.isPushEnabled = isPushEnabled;
    owners = new Owners(context, environment.members, preferredOwners);
    peers = new PeerFetcher(context);
    router = new FillRouter(context, owners, peers, this::getOrigin);
    answers = new AnswerOutbox(network);
    service = new OwnerService(context, router, answers);
    connector = new OriginConnector(context);
    handover = new HandoverSender(context, owners);
  }

  public EntryStore getStore() {
    return context.store();
  }

  public Fetcher getFetcher() {
    return router;
  }

  /** Returns the edge that this edge would ask for {@code key}. */
  public Address getOwner(String key, long nowNanos) {
    return getOwner(key, List.of(), nowNanos);
  }

  /** Returns the best owner of {@code key} apart from {@code excluded}, which are other edges. */
  public Address getOwner(String key, List<Address> excluded, long nowNanos) {
    return Objects.requireNonNull(
        owners.selectResponsiveOwner(key, context.topology().getShard(key), excluded, nowNanos));
  }

  /** Pings another edge, so that {@link #getOwner} skips it if it stays silent. */
  public void pingPeer(Address address, long nowNanos) {
    context.liveness().pingPeer(address, nowNanos);
  }

  /** Returns the replica that last led {@code shard}, as far as this edge knows. */
  public Address getLeader(int shard) {
    return context.getLeader(shard);
  }

  /** Gives up every key, and starts handing their entries over. */
  public void leave() {
    owners.leave();
    for (int shard = 0; shard < context.topology().shardCount(); shard++) {
      handover.addShard(shard);
    }
  }

  public boolean isHandoverComplete() {
    return handover.isIdle() && isIdle();
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (message instanceof FillMessage fill && fill.shard() < context.topology().shardCount()) {
      context.liveness().onMessage(sender.address());
      switch (fill) {
        case FillMessage.Request request -> onRequest(sender, request, nowNanos);
        case FillMessage.Response response -> onResponse(sender, response, nowNanos);
        case FillMessage.Handover entry -> onHandover(entry, nowNanos);
        case FillMessage.Exemption exemption ->
            owners.addExemption(sender.address(), exemption, nowNanos);
      }
    }
  }

  @Override
  public long poll(long nowNanos) {
    boolean isCheckDue = nowNanos >= nextCheckNanos;
    if (isCheckDue) {
      nextCheckNanos = nowNanos + TIMEOUT_CHECK_INTERVAL_NANOS;
      context.liveness().updateSilences(nowNanos);
      owners.removeExpired(nowNanos);
      for (int shard = 0; shard < context.topology().shardCount(); shard++) {
        if (owners.isCandidate(shard)) {
          connector.keepConnected(shard, nowNanos);
        }
        if (owners.hasOwnedKeys(shard) && owners.pollHandover(shard, nowNanos)) {
          handover.addShard(shard);
        }
      }
      peers.checkTimeouts(nowNanos);
      List.copyOf(origins.values()).forEach(origin -> origin.checkTimeouts(nowNanos));
    }
    service.processEarlyQueries(isCheckDue, nowNanos);
    handover.sendEntries(nowNanos);
    context.store().removeExpired(nowNanos);
    context.queries().flush();
    long deadlineNanos =
        Math.min(answers.flush(nowNanos), isIdle() ? Long.MAX_VALUE : nextCheckNanos);
    return handover.isIdle() ? deadlineNanos : nowNanos + HANDOVER_INTERVAL_NANOS;
  }

  private void onRequest(Peer sender, FillMessage.Request request, long nowNanos) {
    int shard = request.shard();
    if (request.target() == FillMessage.Target.ORIGIN) {
      context
          .network()
          .send(
              context.getLeader(shard),
              new FillMessage.Request(
                  shard,
                  request.target(),
                  request.region(),
                  request.epoch(),
                  sender.address(),
                  request.queries()));
      return;
    }
    if (request.target() == FillMessage.Target.FORMER_OWNER) {
      FillMessage.Exemption exemption = owners.addContender(sender, request, nowNanos);
      if (exemption != null && handover.isIdle()) {
        context.network().send(sender.address(), exemption);
      }
    }
    service.onRequest(sender.address(), request, nowNanos);
  }

  private void onResponse(Peer sender, FillMessage.Response response, long nowNanos) {
    int shard = response.shard();
    Address owner = response.relayedFor();
    if (owner != null) {
      context
          .network()
          .send(
              owner,
              new FillMessage.Response(shard, response.position(), null, response.answers()));
      return;
    }
    boolean isInHistory = context.state().getStream(shard).acceptPosition(response.position());
    OriginFetcher origin = origins.get(shard);
    for (FillAnswer answer : response.answers()) {
      if (!peers.onAnswer(answer, isInHistory, nowNanos) && origin != null) {
        origin.onAnswer(sender.address(), answer, isInHistory, nowNanos);
      }
    }
  }

  private void onHandover(FillMessage.Handover entry, long nowNanos) {
    if (!entry.fill().isBodyOmitted()
        && context.state().getStream(entry.shard()).acceptPosition(entry.position())) {
      context.store().install(entry.key(), entry.fill().stored(), true, nowNanos);
      owners.addOwnedKey(entry.key(), entry.shard(), nowNanos);
    }
  }

  private boolean isIdle() {
    for (OriginFetcher origin : origins.values()) {
      if (!origin.isIdle()) {
        return false;
      }
    }
    return peers.isIdle() && service.isIdle();
  }

  private OriginFetcher getOrigin(int shard) {
    return origins.computeIfAbsent(
        shard,
        key ->
            new OriginFetcher(
                context,
                shard,
                owners,
                lostFills,
                handover,
                new OriginRoute(context, detours, shard),
                isPushEnabled));
  }
}
