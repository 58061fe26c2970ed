package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.core.causal.CausalState;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.read.HitPath;
import dev.candor.core.read.ReadResult;
import dev.candor.core.region.EdgeFills;
import dev.candor.core.wire.Message;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** An edge's rendered pages: as a reader, as an owner, and as the source of purges. */
public final class EdgePages implements StateMachine {
  /** How long a request waits for a purge. It covers the election of an origin's leader. */
  public static final long PURGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long TIMEOUT_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SEND_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final Address self;
  private final HitPath hitPath;
  private final PageStore store;
  private final PageTransfers transfers;
  private final OwnerRenders renders;
  private final OwnerClient owners;
  private final PageScheduler scheduler;
  private final PeerQueries peers;
  private final PurgeClient purges;
  private long checkNanos = Stamps.NONE;

  public EdgePages(
      EdgeFills.Environment environment,
      CausalState state,
      EdgeFills fills,
      HitPath hitPath,
      PageCache cache,
      ToIntFunction<String> absentIdFunction) {
    self = environment.self().address();
    this.hitPath = hitPath;
    var paths =
        new PathEntries(
            environment.topology()::getShard, state, fills.getStore(), absentIdFunction);
    store = new PageStore(cache, paths);
    PageContext context = new PageContext(environment, state, fills, store, paths);
    transfers = new PageTransfers(context);
    renders = new OwnerRenders(store, transfers);
    owners = new OwnerClient(context, renders);
    scheduler = new PageScheduler(context, renders, owners);
    peers = new PeerQueries(context, scheduler);
    purges = new PurgeClient(context);
  }

  /**
   * Returns the page that answers a read from memory, or null if {@link #read} must decide. Any
   * thread may call it, and it takes no lock.
   */
  public @Nullable CachedPage findHit(
      String key, FieldSource fields, List<Version> after, long nowNanos) {
    CachedPage page = store.findForRead(key, fields);
    return page != null && page.isHit(hitPath, after, nowNanos) ? page : null;
  }

  /** Keeps the gzip form of the page's body, within the cache's capacity. Thread-safe. */
  public void setCompressedBody(CachedPage page, byte[] compressedBody) {
    page.setCompressedBody(compressedBody);
    store.updateWeight(page);
  }

  /** Hands this edge's pages over to their next owners, until {@link #isIdle}. */
  public void leave() {
    transfers.startOffers();
  }

  /** Returns a number that rises while {@link #leave} progresses. */
  public long getOfferCount() {
    return transfers.getOfferCount();
  }

  /**
   * Starts a read. The callback runs once, and must not call back into this edge.
   *
   * @param request null if the response must neither come from the cache nor enter it. The renderer
   *     then reports no storable outcome.
   */
  public void read(
      @Nullable PageRequest request,
      List<Version> after,
      Renderer renderer,
      Consumer<PageResult> callback,
      long nowNanos) {
    var client =
        new PageRead.Client(
            request == null ? PageRead.Kind.UNSHARED : PageRead.Kind.SHARED,
            request == null ? new PageRequest("", List.of()) : request,
            after,
            SealedTicks.NONE,
            self,
            renderer,
            callback);
    scheduler.start(client, nowNanos);
  }

  /**
   * Purges one of the {@link PurgeKeys} on every edge. The callback gets the version once that is
   * durable, or possibly null after {@link #PURGE_TIMEOUT_NANOS}. The purge goes on regardless.
   */
  public void purge(String key, Consumer<@Nullable Version> callback, long nowNanos) {
    purges.purge(key, callback, nowNanos);
  }

  /**
   * Calls back with null once the shards of its path and tags have recorded {@code intent} and
   * shown that they can write, and otherwise with the cause. After null, exactly one of the next
   * three methods must follow.
   */
  public void registerIntent(
      PurgeIntent intent, Consumer<ReadResult.@Nullable Cause> callback, long nowNanos) {
    purges.registerIntent(intent, callback, nowNanos);
  }

  /**
   * As {@link #purge}, for the path of a request that took effect and for each of {@code
   * responseKeys}, which the intent stores. The last of these purges ends the intent.
   */
  public void completeIntent(
      PurgeIntent intent,
      List<String> responseKeys,
      Consumer<@Nullable Version> callback,
      long nowNanos) {
    purges.completeIntent(intent, responseKeys, callback, nowNanos);
  }

  /** Ends the intent of a request that had no effect. */
  public void cancelIntent(PurgeIntent intent, long nowNanos) {
    purges.cancelIntent(intent, nowNanos);
  }

  /**
   * Purges the path and declared tags of a request whose outcome is unknown, and then has the
   * origins repeat that until the timeout.
   */
  public void abandonIntent(PurgeIntent intent, long nowNanos) {
    purges.abandonIntent(intent, nowNanos);
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    Address address = sender.address();
    switch (message) {
      case PageMessage.Query query -> peers.onQuery(address, query, nowNanos);
      case PageMessage.Outcome outcome when !outcome.isFromOwner() ->
          peers.onRendered(address, outcome, nowNanos);
      case PageMessage.Outcome answer when transfers.tryComplete(address, answer, nowNanos) -> {}
      case PageMessage.Lookup lookup -> transfers.onLookup(address, lookup, nowNanos);
      case PageMessage.Offer offer -> transfers.onOffer(address, offer, nowNanos);
      case PageMessage.Purge purge -> purges.relay(address, purge, nowNanos);
      case PageMessage.Purged purged -> purges.onPurged(sender, purged, nowNanos);
      case PageMessage reply -> owners.onMessage(address, reply, nowNanos);
      default -> {}
    }
  }

  @Override
  public long poll(long nowNanos) {
    peers.startPoll(nowNanos);
    if (nowNanos >= checkNanos && hasTimeouts()) {
      checkNanos = nowNanos + TIMEOUT_CHECK_INTERVAL_NANOS;
      renders.startRenders();
      renders.checkTimeouts(nowNanos);
      peers.checkTimeouts(nowNanos);
      owners.checkTimeouts(nowNanos);
      purges.checkTimeouts(nowNanos);
      transfers.checkTimeouts(nowNanos);
    }
    long deadlineNanos = scheduler.advanceReads(nowNanos);
    renders.startRenders();
    boolean hasUnsentCopies = transfers.sendAnswers(nowNanos);
    if (peers.sendAnswers(nowNanos) || hasUnsentCopies) {
      deadlineNanos = Math.min(deadlineNanos, nowNanos + SEND_RETRY_NANOS);
    }
    return hasTimeouts() ? Math.min(deadlineNanos, Math.max(checkNanos, nowNanos)) : deadlineNanos;
  }

  /** Returns whether no read, query or purge is in progress. */
  public boolean isIdle() {
    return scheduler.isIdle() && arePartsIdle();
  }

  private boolean hasTimeouts() {
    return !arePartsIdle() || purges.hasLostIntents();
  }

  /** A stopping edge does not wait for lost intents, which the origin has too. */
  private boolean arePartsIdle() {
    return renders.isIdle()
        && owners.isIdle()
        && peers.isIdle()
        && purges.isIdle()
        && transfers.isIdle();
  }
}
