package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.cache.Entry;
import dev.candor.core.causal.CausalState;
import dev.candor.core.node.Address;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One page read that the hit path could not answer, from a client or, at the owner, from another
 * edge. It validates the cached page, and then the page of each render that it waits for, until one
 * is current.
 */
final class PageRead {
  private static final int MAX_RENDER_COUNT = 8;
  private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Who reads, which decides how the read may be answered. */
  enum Kind {
    /** A client whose response may come from the cache and enter it. */
    SHARED,
    /** A client that gets a render of its own. */
    UNSHARED,
    /** Another edge, for which this edge is the owner. */
    PEER
  }

  /** Which render a page comes from. */
  enum RenderSource {
    /** The read's own request. */
    OWN,
    /** Another request that this edge sent after the read arrived. */
    LATER,
    /** Any other, which may have begun before the read arrived. */
    OTHER
  }

  /** Runs reads. */
  interface Driver {
    /** Calls {@link #advance} in the next poll. */
    void wake(PageRead read);

    /** Calls {@link #onRendered} when a render of the read's page has ended. */
    void requestRender(PageRead read, long nowNanos);
  }

  /**
   * The constant part of a read.
   *
   * @param peerTicks what the edge that sent a {@link Kind#PEER} read had seen
   * @param edge the edge from which {@code renderer} calls the application
   */
  record Client(
      Kind kind,
      PageRequest request,
      List<Version> after,
      SealedTicks peerTicks,
      Address edge,
      Renderer renderer,
      Consumer<PageResult> callback) {}

  final Client client;

  private final PageContext context;
  private final Driver driver;
  private final long arrivalNanos;
  private @Nullable RequiredTicks required;
  private @Nullable Validation validation;
  private @Nullable CachedPage candidate;
  private @Nullable Page expired;
  private @Nullable PageResult earlyResult;
  private RenderSource renderSource = RenderSource.OTHER;
  private boolean isPathUnreachable;
  private boolean isWaitingForRender;
  private boolean isBypassing;
  private boolean isOversized;
  private boolean hasAskedStandby;
  private boolean ignoresPath;
  private boolean isCancelled;
  private boolean isUnsharedByError;
  private int renderCount;
  private long waitNanos = Long.MAX_VALUE;
  private long retryNanos = Long.MIN_VALUE;

  /** The body of an {@code OWN} or {@code LATER} render was begun at or after this time. */
  private long minRenderNanos;

  PageRead(PageContext context, Driver driver, Client client, long arrivalNanos) {
    this.context = context;
    this.driver = driver;
    this.client = client;
    this.arrivalNanos = arrivalNanos;
    isBypassing = client.kind == Kind.UNSHARED;
  }

  /** Returns a measure of the cost of {@link #advance}. */
  int getLookupCount() {
    return 1 + (candidate == null ? 0 : candidate.getPage().dependencies().size());
  }

  /** Returns whether the read has had the outcome of an earlier render. */
  boolean hasWaitedBefore() {
    return renderCount > 0;
  }

  /** Returns whether the read may wait for another render after the present one. */
  boolean canRetry() {
    return renderCount + 1 < MAX_RENDER_COUNT;
  }

  /** Returns since when the read has waited for the outcome of a render. */
  long getWaitNanos() {
    return waitNanos;
  }

  /** Returns whether the last unshared response that the read waited for was an error. */
  boolean isUnsharedByError() {
    return isUnsharedByError;
  }

  /** Returns an upper bound of the time that the page's previous render took, or 0. */
  long getPreviousRenderMillis() {
    return candidate == null ? 0 : candidate.getInitialAgeMillis();
  }

  /** Stops waiting for a render. The read looks at the cache again, and may then join another. */
  void resume() {
    isWaitingForRender = false;
    driver.wake(this);
  }

  /** Ends a read whose result nobody awaits, and returns whether it has ended. */
  boolean endIfAbandoned() {
    if (client.renderer.isClientGone()) {
      earlyResult = new PageResult.Failed(PageFailure.UPSTREAM_OVERLOADED);
      resume();
      return true;
    }
    return isCancelled;
  }

  void markCancelled() {
    isCancelled = true;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  boolean isWaitingForRender() {
    return isWaitingForRender;
  }

  /** Returns whether this edge has seen a response that the read could have shared. */
  boolean isKnownShareable() {
    return candidate != null && candidate.isReusable();
  }

  /** Returns whether the read must not wait for another request's render. */
  boolean isBypassing() {
    return isBypassing;
  }

  /** Returns whether no other edge can send the page. */
  boolean isOversized() {
    return isOversized || (candidate != null && candidate.getPage().isOversized());
  }

  /** Notes that no edge can send the page. Another edge's read ends, so that it renders there. */
  void markOversized() {
    isOversized = true;
    if (client.kind == Kind.PEER) {
      earlyResult = new PageResult.Served(null, VersionVector.EMPTY, ReadResult.Source.MISS);
      resume();
    }
  }

  /** Returns true at most once, if this edge has no copy of the page and another one's would do. */
  boolean claimStandbyLookup() {
    boolean isDue =
        !hasAskedStandby
            && candidate == null
            && renderCount == 0
            && !isPathUnreachable
            && !isOversized;
    hasAskedStandby = true;
    return isDue;
  }

  void skipStandbyLookup() {
    hasAskedStandby = true;
  }

  /** Returns whether the read needs a render that this edge begins, and no page of the owner. */
  boolean isPathUnreachable() {
    return isPathUnreachable;
  }

  /**
   * Returns whether {@link #render} certainly yields a body that is produced afterwards. A 304
   * keeps an old body, and another edge may be rendering already, under a grant that has timed out
   * here.
   */
  boolean rendersNewBody() {
    return client.kind != Kind.PEER && expired == null;
  }

  /**
   * Sends this read's request to the application, after {@code ticks} and all that is seen here.
   */
  void render(SealedTicks ticks, Renderer.Callback callback) {
    client.renderer.render(ticks.merge(SealedTicks.capture(context.state())), expired, callback);
  }

  /** Returns the result, or null if the read must wait. */
  @Nullable PageResult advance(long nowNanos) {
    if (earlyResult != null || isWaitingForRender) {
      return earlyResult;
    }
    if (required == null) {
      long unappliedTick = 0;
      for (Version version : client.after) {
        if (context.state().isLost(version)) {
          return new PageResult.Refused(
              new ReadResult.Refused(ReadResult.Cause.LOST_VERSION, version.shard()));
        }
        if (context.state().isApplied(version)) {
          continue;
        }
        unappliedTick = Math.max(unappliedTick, version.tick());
        if (!isPastReceived(version, nowNanos)) {
          // A reader drops an unknown version, so only a timeout in real time may report one.
          ReadResult.Cause cause =
              context.state().getStream(version.shard()).hasResumedSince(arrivalNanos)
                  ? ReadResult.Cause.TIMEOUT
                  : ReadResult.Cause.UNKNOWN_VERSION;
          return nowNanos - arrivalNanos < ReadRequest.TIMEOUT_NANOS
              ? null
              : new PageResult.Refused(new ReadResult.Refused(cause, version.shard()));
        }
      }
      required = new RequiredTicks(context.state(), client.peerTicks, unappliedTick, nowNanos);
    }
    while (validation != null || (nowNanos >= retryNanos && selectCachedPage(nowNanos))) {
      PageResult result = advanceValidation(Objects.requireNonNull(validation), nowNanos);
      if (validation != null) {
        return result;
      }
    }
    if (client.renderer.isClientGone()) {
      return new PageResult.Failed(PageFailure.UPSTREAM_OVERLOADED);
    }
    if (renderCount >= MAX_RENDER_COUNT) {
      return new PageResult.Failed(PageFailure.STALE_RENDER);
    }
    if (nowNanos >= retryNanos) {
      isWaitingForRender = true;
      waitNanos = Math.min(waitNanos, nowNanos);
      driver.requestRender(this, nowNanos);
    }
    return null;
  }

  /**
   * Takes the outcome of the render that the read waited for.
   *
   * @param page the stored form of a storable outcome
   */
  void onRendered(
      RenderOutcome outcome, @Nullable CachedPage page, RenderSource source, long nowNanos) {
    isWaitingForRender = false;
    minRenderNanos = expired == null ? waitNanos : Long.MIN_VALUE;
    waitNanos = outcome instanceof RenderOutcome.Abandoned ? waitNanos : Long.MAX_VALUE;
    renderSource = source;
    boolean isOwn = source == RenderSource.OWN;
    renderCount++;
    switch (isOwn ? outcome : outcome.toShared()) {
      case RenderOutcome.Storable storable -> {
        if (!storable.page().admitsRequest(client.request)) {
          isBypassing = true;
        } else if (client.request.selects(storable.page())) {
          startValidation(page, storable.page().dependencies(), nowNanos);
        }
      }
      case RenderOutcome.Unshared(List<Dependency> inputs, boolean isTransient) -> {
        isUnsharedByError = isTransient;
        isBypassing = true;
        if (isOwn || client.kind == Kind.PEER) {
          startValidation(null, inputs, nowNanos);
        }
      }
      case RenderOutcome.Failed(PageFailure failure) ->
          earlyResult = new PageResult.Failed(failure);
      case RenderOutcome.Abandoned _ -> {}
      case RenderOutcome.Oversized _ -> markOversized();
    }
    driver.wake(this);
  }

  /** Returns whether the version's shard is unreachable, and every other stream has its past. */
  private boolean isPastReceived(Version version, long nowNanos) {
    CausalState state = context.state();
    return state.getStream(version.shard()).isUnreachable(nowNanos)
        && IntStream.range(0, state.getShardCount())
            .allMatch(
                shard ->
                    state.getStream(shard).isUnreachable(nowNanos)
                        || state.coversPast(shard, version, arrivalNanos, nowNanos));
  }

  /** Starts to validate the cached page, unless the read has just rejected that one. */
  private boolean selectCachedPage(long nowNanos) {
    CachedPage cached =
        client.kind == Kind.UNSHARED
            ? null
            : context.store().find(client.request.key(), client.request);
    if (cached == null || cached.equals(candidate)) {
      return false;
    }
    renderSource = RenderSource.OTHER;
    startValidation(cached, cached.getPage().dependencies(), nowNanos);
    return true;
  }

  private void startValidation(
      @Nullable CachedPage page, List<Dependency> dependencies, long nowNanos) {
    candidate = page;
    expired = null;
    ignoresPath = false;
    validation =
        new Validation(
            context,
            dependencies,
            Objects.requireNonNull(required),
            () -> driver.wake(this),
            nowNanos);
  }

  /** Clears {@link #validation} if the candidate does not answer the read. */
  private @Nullable PageResult advanceValidation(Validation current, long nowNanos) {
    CachedPage page = candidate;
    Validation.Verdict verdict = current.advance(nowNanos);
    if (page != null
        && !ignoresPath
        && page.getPage().isLeaseExempt()
        && current.isUndecidable(verdict, nowNanos)) {
      return advanceUndecided(current, page, nowNanos);
    }
    return switch (verdict) {
      case WAITING -> null;
      case REFUSED -> {
        if (page != null && current.hasUnknownVersion(nowNanos)) {
          context.store().remove(page);
        }
        yield new PageResult.Refused(current.getRefusal());
      }
      case PATH_UNREACHABLE -> advanceWithoutPath(current, nowNanos);
      case SUPERSEDED -> {
        if (page != null) {
          page.markSuperseded();
        }
        if (renderCount >= MAX_RENDER_COUNT
            && current.getRefusal().cause() == ReadResult.Cause.SHARD_UNREACHABLE) {
          yield new PageResult.Refused(current.getRefusal());
        }
        if (current.hasForeignInput()) {
          if (page != null) {
            context.store().remove(page);
          }
          if (renderSource == RenderSource.OWN) {
            yield new PageResult.Failed(PageFailure.MALFORMED_INPUTS);
          }
        }
        // An owner without a lease would keep answering with the purged page.
        isPathUnreachable |= renderCount > 1 && page != null && page.getPage().isLeaseExempt();
        validation = null;
        if (renderSource == RenderSource.OWN) {
          retryNanos = nowNanos + (FIRST_BACKOFF_NANOS << renderCount);
        }
        yield null;
      }
      case CURRENT -> {
        if (page == null || renderSource == RenderSource.OWN || !page.isExpired(arrivalNanos)) {
          yield createAnswer(current, page, nowNanos);
        }
        // A page that may be purged is never offered for a 304: its validators may be unchanged.
        expired = ignoresPath ? null : page.getPage();
        validation = null;
        yield null;
      }
    };
  }

  /**
   * Checks only the page's age, unless this edge has seen what may be a purge of it. An edge with a
   * lease has: only then does the path need a fetch, which can fail.
   */
  private @Nullable PageResult advanceUndecided(
      Validation current, CachedPage page, long nowNanos) {
    if (renderSource == RenderSource.OTHER
        && (context.paths().mayBePurged(page) || !current.isBlockedByLease(nowNanos))) {
      // The owner may hold the same page without having seen that.
      isPathUnreachable = true;
      validation = null;
      return null;
    }
    startValidation(page, List.of(), nowNanos);
    ignoresPath = true;
    return advanceValidation(Objects.requireNonNull(validation), nowNanos);
  }

  /** A purge that this edge has missed preceded any render that began after the read arrived. */
  private @Nullable PageResult advanceWithoutPath(Validation current, long nowNanos) {
    if (client.kind == Kind.PEER) {
      return new PageResult.Refused(current.getRefusal());
    }
    isPathUnreachable = true;
    if (renderSource == RenderSource.OTHER) {
      validation = null;
      return null;
    }
    current.ignorePath(minRenderNanos);
    return advanceValidation(current, nowNanos);
  }

  private PageResult createAnswer(Validation current, @Nullable CachedPage page, long nowNanos) {
    VersionVector versions = current.getVersions();
    List<Entry> entries = current.getValidEntries();
    if (page != null && entries != null && !ignoresPath) {
      context.store().bind(page, entries, versions);
    }
    CachedPage answer = page;
    if (page != null && client.kind == Kind.PEER && !ignoresPath) {
      // The other edge may hold only later versions, from which it cannot tell that the page is
      // current.
      Page confirmed = page.getPage().withDependencies(current.listConfirmedDependencies());
      answer = new CachedPage(confirmed, page.getAgeMillis(nowNanos), nowNanos);
    }
    boolean hasWaited = renderCount > 0 || waitNanos != Long.MAX_VALUE;
    ReadResult.Source cachedSource =
        current.hasFetched() ? ReadResult.Source.REVALIDATED : ReadResult.Source.HIT;
    return new PageResult.Served(
        answer, versions, hasWaited ? ReadResult.Source.MISS : cachedSource, isPathUnreachable);
  }
}
