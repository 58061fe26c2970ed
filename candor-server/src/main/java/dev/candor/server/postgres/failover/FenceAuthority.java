package dev.candor.server.postgres.failover;

import dev.candor.client.Version;
import dev.candor.core.delta.ClockOffset;
import dev.candor.core.lease.Stamps;
import dev.candor.core.origin.StampAuthority;
import dev.candor.server.http.Problem;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The stamps of one leadership: the start of the last fence whose preceding transactions are all
 * sealed. A COMMIT that returned before a fence started precedes it in the WAL. Thread-safe.
 */
public final class FenceAuthority implements StampAuthority {
  static final Duration VERSION_TIMEOUT = Duration.ofSeconds(2);

  /** Longer than 1 s of real time on a clock that runs 8.3% fast. */
  public static final Duration LEASE_EXPIRY_WAIT = Duration.ofMillis(1_100);

  private static final int MAX_REQUEST_COUNT = 16_384;

  private record VersionRequest(long arrivalNanos, CompletableFuture<Version> result) {}

  private final StampAuthority leadership;
  private final LongSupplier clock;
  private final Queue<VersionRequest> requests = new ArrayDeque<>();
  private final DatabaseClock databaseClock = new DatabaseClock(InstantSource.system());
  private final Semaphore fenceFetchRequest = new Semaphore(0);
  private volatile long fenceNanos = Stamps.NONE;
  private volatile long fenceInstant;
  private volatile boolean isRevoked;

  public FenceAuthority(StampAuthority leadership, LongSupplier clock) {
    this.leadership = leadership;
    this.clock = clock;
  }

  @Override
  public long getStampNanos(long nowNanos) {
    return Math.min(fenceNanos, leadership.getStampNanos(nowNanos));
  }

  @Override
  public long getLeadershipStampNanos(long nowNanos) {
    return leadership.getStampNanos(nowNanos);
  }

  @Override
  public boolean hasDatabase() {
    return true;
  }

  @Override
  public long getFenceInstant() {
    return fenceInstant;
  }

  @Override
  public ClockOffset getClockOffset() {
    return databaseClock.getRecentOffset();
  }

  public DatabaseClock getDatabaseClock() {
    return databaseClock;
  }

  /** Records that the leadership has ended. */
  public void revokeAuthority() {
    isRevoked = true;
  }

  public boolean isRevoked() {
    return isRevoked;
  }

  /** Records that every transaction before the fence is sealed at or below {@code version}. */
  public synchronized void completeFence(long startNanos, long instant, Version version) {
    fenceInstant = instant;
    fenceNanos = startNanos;
    while (!requests.isEmpty() && requests.element().arrivalNanos < startNanos) {
      requests.remove().result.complete(version);
    }
  }

  /**
   * Returns once no node serves this shard, so that the store may pass through states that the
   * database never had. No fence may be pending; the next one resumes serving.
   *
   * <p>The wait also orders what was committed before this call after its dependencies, which may
   * be unknown: each of them is then over 1 s old, so freshness alone hides what it replaced.
   */
  public void expireLeases() throws InterruptedException {
    fenceNanos = Stamps.NONE;
    Thread.sleep(LEASE_EXPIRY_WAIT);
  }

  /** Returns a version that covers every transaction that has committed by now. */
  public synchronized CompletableFuture<Version> requestVersion() {
    while (!requests.isEmpty() && requests.element().result.isDone()) {
      requests.remove();
    }
    if (requests.size() >= MAX_REQUEST_COUNT) {
      return CompletableFuture.failedFuture(
          Problem.createRefusal(
                  "overloaded", MAX_REQUEST_COUNT + " requests already wait for a fence")
              .toException());
    }
    CompletableFuture<Version> result = new CompletableFuture<>();
    requests.add(new VersionRequest(clock.getAsLong(), result));
    fenceFetchRequest.drainPermits();
    fenceFetchRequest.release();
    return result.orTimeout(VERSION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns after {@code timeout}, or earlier if a request needs a fence. */
  public void awaitFetchRequest(Duration timeout) throws InterruptedException {
    var _ = fenceFetchRequest.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }
}
