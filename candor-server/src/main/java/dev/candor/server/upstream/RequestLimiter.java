package dev.candor.server.upstream;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Shares the permits of {@code pages.max_requests} among an upstream's paths, with a bounded queue.
 * Thread-safe.
 *
 * <p>A path gets a further permit only if it then holds at most {@code HELD_PER_FREE_PERMIT} for
 * each free one, and likewise for the queue, so stalled endpoints leave some of both. Waiting paths
 * take turns. A request that nobody awaits runs on, since its page may be stored, but only until
 * another request has to wait.
 */
final class RequestLimiter {
  private static final int HELD_PER_FREE_PERMIT = 7;
  private static final long CONTENTION_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The requests of one path. */
  private static final class Share {
    final String path;
    final LinkedHashSet<Ticket> waitingTickets = new LinkedHashSet<>();
    int heldCount;

    Share(String path) {
      this.path = path;
    }
  }

  /** One request's position in the queue, and then its permit. */
  final class Ticket {
    private final Share share;
    private final Runnable grantListener;
    private final Runnable refusalListener;
    private boolean isHeld;
    private boolean isEnded;

    private Ticket(Share share, Runnable grantListener, Runnable refusalListener) {
      this.share = share;
      this.grantListener = grantListener;
      this.refusalListener = refusalListener;
    }

    /** Sets whether nobody awaits the response. */
    void setAbandoned(boolean isAbandoned) {
      synchronized (RequestLimiter.this) {
        if (isEnded) {
          return;
        }
        if (!isAbandoned) {
          abandonedTickets.remove(this);
        } else if (isHeld) {
          abandonedTickets.add(this);
          dispatch();
        } else {
          refuse(this);
        }
      }
    }

    /** Leaves the queue, or returns the permit. Further calls do nothing. */
    void release() {
      synchronized (RequestLimiter.this) {
        remove(this);
        dispatch();
      }
    }
  }

  private final int maxWaitingCount;
  private final LongSupplier nanoClock;
  private final Map<String, Share> shares = new HashMap<>();

  /** The shares that have waiting tickets, in the order of their turns. */
  private final LinkedHashSet<Share> waitingShares = new LinkedHashSet<>();

  /** The held tickets that nobody awaits, from the longest abandoned. */
  private final LinkedHashSet<Ticket> abandonedTickets = new LinkedHashSet<>();

  private int freeCount;
  private int waitingCount;
  private volatile long contentionNanos;
  private volatile boolean hasWaitingTickets;

  RequestLimiter(int permitCount, int maxWaitingCount, LongSupplier nanoClock) {
    freeCount = permitCount;
    this.maxWaitingCount = maxWaitingCount;
    this.nanoClock = nanoClock;
    contentionNanos = nanoClock.getAsLong() - CONTENTION_MEMORY_NANOS;
  }

  /** Returns whether a request waits for a permit, or has had to within the last second. */
  boolean isContended() {
    return hasWaitingTickets || nanoClock.getAsLong() - contentionNanos < CONTENTION_MEMORY_NANOS;
  }

  /**
   * Asks for a permit. The listeners run on any thread, possibly before this returns, and must
   * neither block nor call this limiter.
   *
   * @param refusalListener runs if the queue is full, or if the request is abandoned and has lost
   *     its position or its permit
   */
  synchronized Ticket requestPermit(
      String path, boolean isAbandoned, Runnable grantListener, Runnable refusalListener) {
    Share share = shares.computeIfAbsent(path, Share::new);
    Ticket ticket = new Ticket(share, grantListener, refusalListener);
    // After each dispatch no waiting share is eligible, so this overtakes none that is.
    if (isEligible(share)) {
      grant(ticket);
      ticket.setAbandoned(isAbandoned);
      return ticket;
    }
    contentionNanos = nanoClock.getAsLong();
    if (isAbandoned || share.waitingTickets.size() >= maxWaitingCount - waitingCount) {
      refuse(ticket);
    } else {
      share.waitingTickets.add(ticket);
      waitingShares.add(share);
      waitingCount++;
      hasWaitingTickets = true;
      dispatch();
    }
    return ticket;
  }

  private boolean isEligible(Share share) {
    return freeCount > 0
        && (share.heldCount == 0 || share.heldCount < HELD_PER_FREE_PERMIT * (freeCount - 1));
  }

  private void dispatch() {
    while (!waitingShares.isEmpty()) {
      // An ineligible share holds a permit, so at most one is skipped for each permit.
      Share next =
          freeCount == 0
              ? null
              : waitingShares.stream().filter(this::isEligible).findFirst().orElse(null);
      if (next != null) {
        waitingShares.addLast(next);
        grant(next.waitingTickets.getFirst());
      } else if (!abandonedTickets.isEmpty()) {
        refuse(abandonedTickets.getFirst());
      } else {
        return;
      }
    }
  }

  private void grant(Ticket ticket) {
    dequeue(ticket);
    ticket.isHeld = true;
    ticket.share.heldCount++;
    freeCount--;
    ticket.grantListener.run();
  }

  private void refuse(Ticket ticket) {
    remove(ticket);
    ticket.refusalListener.run();
  }

  private void remove(Ticket ticket) {
    if (ticket.isEnded) {
      return;
    }
    ticket.isEnded = true;
    Share share = ticket.share;
    dequeue(ticket);
    if (ticket.isHeld) {
      abandonedTickets.remove(ticket);
      share.heldCount--;
      freeCount++;
    }
    if (share.heldCount == 0 && share.waitingTickets.isEmpty()) {
      shares.remove(share.path);
    }
  }

  private void dequeue(Ticket ticket) {
    if (ticket.share.waitingTickets.remove(ticket)) {
      contentionNanos = nanoClock.getAsLong();
      hasWaitingTickets = --waitingCount > 0;
      if (ticket.share.waitingTickets.isEmpty()) {
        waitingShares.remove(ticket.share);
      }
    }
  }
}
