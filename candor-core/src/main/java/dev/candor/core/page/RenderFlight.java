package dev.candor.core.page;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The reads that wait for one render. The request of the first is the one to be rendered. Until a
 * page is known to be shareable, its response may be personal, so the others wait only for a time.
 */
final class RenderFlight {
  private static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Applies to a read with other cookies than the leader's. */
  private static final long OTHER_USER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long startNanos;
  private final PageStore store;
  private final List<PageRead> waiters = new ArrayList<>();

  /** The first this many waiters are known to have arrived before the render began. */
  private int earlyWaiterCount;

  RenderFlight(PageStore store, long startNanos) {
    this.startNanos = startNanos;
    this.store = store;
  }

  void add(PageRead read) {
    waiters.add(read);
  }

  void forEachWaiter(Consumer<PageRead> action) {
    waiters.forEach(action);
  }

  /**
   * Removes and returns all reads but the leader once one has timed out. They form a new flight.
   */
  List<PageRead> removeOverdueWaiters(long nowNanos) {
    List<PageRead> followers = waiters.subList(1, waiters.size());
    long ageNanos = nowNanos - startNanos;
    if (ageNanos < OTHER_USER_TIMEOUT_NANOS
        || followers.stream()
            .noneMatch(
                read ->
                    !read.isKnownShareable()
                        && (ageNanos >= WAIT_TIMEOUT_NANOS || isOtherUser(read)))) {
      return List.of();
    }
    List<PageRead> removed = List.copyOf(followers);
    followers.clear();
    earlyWaiterCount = Math.min(earlyWaiterCount, 1);
    return removed;
  }

  /**
   * Returns whether any waiter is left. Call it before {@link #render}: the render of a cancelled
   * read would never end, and would block every later read of the page.
   */
  boolean removeCancelledWaiters() {
    waiters.removeIf(PageRead::isCancelled);
    return !waiters.isEmpty();
  }

  PageRead getLeader() {
    return waiters.getFirst();
  }

  /** Renders the leader's request after {@code ticks} and all that the waiters' edges have seen. */
  void render(SealedTicks ticks, Renderer.Callback callback) {
    earlyWaiterCount = getLeader().rendersNewBody() ? waiters.size() : 0;
    SealedTicks merged = ticks;
    for (PageRead read : waiters) {
      merged = merged.merge(read.client.peerTicks());
    }
    getLeader().render(merged, callback);
  }

  /**
   * Stores the outcome and resumes the waiters; {@code isOwn} if it answers the leader's request.
   */
  void complete(RenderOutcome outcome, boolean isOwn, long nowNanos) {
    PageRequest request = getLeader().client.request();
    CachedPage page = store.add(request, outcome, nowNanos);
    if (outcome.toShared() instanceof RenderOutcome.Unshared) {
      store.addBypass(request, nowNanos);
    }
    for (int index = 0; index < waiters.size(); index++) {
      PageRead.RenderSource source =
          index < earlyWaiterCount ? PageRead.RenderSource.LATER : PageRead.RenderSource.OTHER;
      PageRead read = waiters.get(index);
      read.onRendered(
          appliesTo(outcome, read) ? outcome : new RenderOutcome.Abandoned(),
          page,
          isOwn && index == 0 ? PageRead.RenderSource.OWN : source,
          nowNanos);
    }
  }

  /**
   * Returns false if the leader's cookies may have caused {@code outcome}, so that {@code read}
   * retries.
   */
  private boolean appliesTo(RenderOutcome outcome, PageRead read) {
    return switch (outcome) {
      case RenderOutcome.Failed _ ->
          read.isKnownShareable() || !isOtherUser(read) || read.hasWaitedBefore();
      case RenderOutcome.Unshared _ ->
          read.client.request().hasCookie() || !isOtherUser(read) || read.hasWaitedBefore();
      default -> true;
    };
  }

  private boolean isOtherUser(PageRead read) {
    return !Objects.equals(
        read.client.request().getField("cookie"), getLeader().client.request().getField("cookie"));
  }
}
