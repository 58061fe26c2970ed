package dev.candor.core.page;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The reads that wait for one render. The request of the first, the leader, is the one to be
 * rendered. Its response may be personal, and its edge may have an application of its own that has
 * stalled, so the followers wait only for a time.
 */
final class RenderFlight {
  private static final long WAIT_TIMEOUT_MILLIS = 5_000;

  /** Applies to a read with other cookies than the leader's. */
  private static final long OTHER_USER_TIMEOUT_MILLIS = 1_000;

  private final long startNanos;
  private final PageStore store;

  /** Each read, and whether it is known to have arrived before the render began. */
  private final LinkedHashMap<PageRead, PageRead.RenderSource> waiters = new LinkedHashMap<>();

  /** When the followers timed out, and went on to another flight. */
  private long replacedNanos = Long.MIN_VALUE;

  private boolean isRendering;
  private boolean hasRemoteFollowers;

  /** What the leader's renderer was last told. */
  private boolean hasFollowers;

  RenderFlight(PageStore store, long startNanos) {
    this.startNanos = startNanos;
    this.store = store;
  }

  void add(PageRead read) {
    waiters.put(read, PageRead.RenderSource.OTHER);
    updateHasFollowers();
  }

  /** Sets whether reads at the owner that has granted the render wait for it. */
  void setHasRemoteFollowers(boolean hasRemoteFollowers) {
    this.hasRemoteFollowers = hasRemoteFollowers;
    updateHasFollowers();
  }

  void forEachWaiter(Consumer<PageRead> action) {
    waiters.keySet().forEach(action);
  }

  void removeAbandonedFollowers() {
    var _ = removeFollowers(PageRead::endIfAbandoned);
  }

  /**
   * Ends the leader's read if it is the only one and is abandoned. Call it before {@link #render}.
   */
  boolean endIfAbandoned() {
    return waiters.size() == 1 && getLeader().endIfAbandoned();
  }

  /**
   * Resumes all followers once one has timed out, and returns whether it did. The flight must then
   * take no more reads, so that the overdue one leads another.
   */
  boolean resumeOverdueFollowers(long nowNanos) {
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos);
    List<PageRead> overdue =
        ageMillis < OTHER_USER_TIMEOUT_MILLIS
            ? List.of()
            : removeFollowers(read -> ageMillis >= getTimeoutMillis(read));
    if (overdue.isEmpty()) {
      return false;
    }
    replacedNanos = nowNanos;
    overdue.forEach(PageRead::resume);
    removeFollowers(_ -> true).forEach(PageRead::resume);
    return true;
  }

  /**
   * Returns whether any waiter is left. Call it before {@link #render}: the render of a cancelled
   * read would never end, and would block every later read of the page.
   */
  boolean removeCancelledWaiters() {
    waiters.keySet().removeIf(PageRead::isCancelled);
    return !waiters.isEmpty();
  }

  PageRead getLeader() {
    return waiters.sequencedKeySet().getFirst();
  }

  /** Renders the leader's request after {@code ticks} and all that the waiters' edges have seen. */
  void render(SealedTicks ticks, Renderer.Callback callback) {
    if (getLeader().rendersNewBody()) {
      waiters.replaceAll((_, _) -> PageRead.RenderSource.LATER);
    }
    SealedTicks merged = ticks;
    for (PageRead read : waiters.keySet()) {
      merged = merged.merge(read.client.peerTicks());
    }
    isRendering = true;
    updateHasFollowers();
    getLeader().render(merged, callback);
  }

  /**
   * Stores the outcome and resumes the waiters.
   *
   * @param isOwn whether it answers the leader's request
   * @param successor the flight that now takes the variant's reads, if there is another
   */
  void complete(
      RenderOutcome outcome, boolean isOwn, @Nullable RenderFlight successor, long nowNanos) {
    PageRead leader = getLeader();
    CachedPage page = store.add(leader.client.request(), outcome, nowNanos);
    boolean isPersonal =
        outcome.toShared() instanceof RenderOutcome.Unshared unshared && !unshared.isTransient();
    boolean isOversized = outcome.toRemote() instanceof RenderOutcome.Oversized;
    if (isPersonal || isOversized) {
      store.addBypass(leader.client.request(), isOversized, nowNanos);
    }
    if (successor != null && !(outcome instanceof RenderOutcome.Abandoned)) {
      // A follower that has timed out still takes the outcome of whichever render ends first.
      successor
          .removeFollowers(read -> isPersonal || read.getWaitNanos() <= replacedNanos)
          .forEach(this::add);
      if (page != null) {
        successor.removeFollowers(_ -> true).forEach(PageRead::resume);
      }
    }
    isRendering = false;
    updateHasFollowers();
    waiters.forEach(
        (read, source) ->
            read.onRendered(
                appliesTo(outcome, read) ? outcome : new RenderOutcome.Abandoned(),
                page,
                isOwn && read.equals(leader) ? PageRead.RenderSource.OWN : source,
                nowNanos));
  }

  private List<PageRead> removeFollowers(Predicate<PageRead> condition) {
    List<PageRead> removed = waiters.keySet().stream().skip(1).filter(condition).toList();
    removed.forEach(waiters::remove);
    updateHasFollowers();
    return removed;
  }

  private void updateHasFollowers() {
    if (hasFollowers != (isRendering && (hasRemoteFollowers || waiters.size() > 1))) {
      hasFollowers = !hasFollowers;
      getLeader().client.renderer().setHasFollowers(hasFollowers);
    }
  }

  private long getTimeoutMillis(PageRead follower) {
    if (!follower.isKnownShareable()) {
      return isOtherUser(follower) ? OTHER_USER_TIMEOUT_MILLIS : WAIT_TIMEOUT_MILLIS;
    }
    return isOtherEdge(follower)
        ? WAIT_TIMEOUT_MILLIS + 2 * follower.getPreviousRenderMillis()
        : Long.MAX_VALUE;
  }

  /**
   * Returns false if the leader's cookies or edge may have caused {@code outcome}, so that {@code
   * read} retries.
   */
  private boolean appliesTo(RenderOutcome outcome, PageRead read) {
    return switch (outcome) {
      case RenderOutcome.Failed(PageFailure failure)
          when failure != PageFailure.UPSTREAM_TIMEOUT && isOtherEdge(read) ->
          !read.canRetry();
      case RenderOutcome.Failed _ ->
          read.hasWaitedBefore()
              || !(read.isKnownShareable() ? isOtherEdge(read) : isOtherUser(read));
      case RenderOutcome.Unshared _ ->
          read.client.request().hasCookie() || !isOtherUser(read) || read.hasWaitedBefore();
      default -> true;
    };
  }

  private boolean isOtherEdge(PageRead read) {
    return !read.client.edge().equals(getLeader().client.edge());
  }

  private boolean isOtherUser(PageRead read) {
    return !Objects.equals(
        read.client.request().getField("cookie"), getLeader().client.request().getField("cookie"));
  }
}
