package dev.candor.core.page;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Holds the waiting page reads, advances them, and sends each to the render that it may share. */
final class PageScheduler implements PageRead.Driver {
  static final int MAX_READ_COUNT = 16_384;
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Spaces out scans of a long list, so that they take a bounded share of the mesh thread. */
  private static final long SCAN_DELAY_PER_LOOKUP_NANOS = 1_000;

  /** Keeps one poll short when a render resumes thousands of reads. */
  private static final int MAX_LOOKUPS_PER_POLL = 4_096;

  private final PageContext context;
  private final OwnerRenders renders;
  private final OwnerClient owners;
  private final Set<PageRead> reads = new HashSet<>();
  private final LinkedHashSet<PageRead> readyReads = new LinkedHashSet<>();

  /** The reads that wait for a stream, a fill or a timer. */
  private final Set<PageRead> blockedReads = new LinkedHashSet<>();

  private long scanNanos;

  PageScheduler(PageContext context, OwnerRenders renders, OwnerClient owners) {
    this.context = context;
    this.renders = renders;
    this.owners = owners;
  }

  /** Returns the started read, or null if the limit has failed it. */
  @Nullable PageRead start(PageRead.Client client, long nowNanos) {
    if (reads.size() >= MAX_READ_COUNT) {
      client.callback().accept(new PageResult.Failed(PageFailure.UPSTREAM_OVERLOADED));
      return null;
    }
    PageRead read = new PageRead(context, this, client, nowNanos);
    reads.add(read);
    wake(read);
    return read;
  }

  boolean isIdle() {
    return reads.isEmpty();
  }

  /** Ends {@code read} without a result. */
  void cancel(PageRead read) {
    read.markCancelled();
    reads.remove(read);
  }

  @Override
  public void wake(PageRead read) {
    readyReads.add(read);
  }

  @Override
  public void requestRender(PageRead read, long nowNanos) {
    PageRequest request = read.client.request();
    PageSlot.Bypass bypass = context.store().findBypass(request, nowNanos);
    if (read.isOversized() || (bypass != null && bypass.isOversized())) {
      read.markOversized();
    }
    if (read.client.kind() == PageRead.Kind.PEER) {
      if (!read.isOversized()) {
        renders.add(read, nowNanos);
      }
    } else if (read.isBypassing() || (bypass != null && !bypass.isOversized())) {
      read.render(
          SealedTicks.NONE,
          (outcome, renderedNanos) ->
              read.onRendered(
                  outcome,
                  context.store().add(request, outcome, renderedNanos),
                  PageRead.RenderSource.OWN,
                  renderedNanos));
    } else if (read.isPathUnreachable() || read.isOversized()) {
      renders.add(read, nowNanos);
    } else {
      owners.add(read, nowNanos);
    }
  }

  /** Advances the reads that are due, and returns the time by which it must run again. */
  long advanceReads(long nowNanos) {
    if (nowNanos >= scanNanos && !blockedReads.isEmpty()) {
      readyReads.addAll(blockedReads);
      blockedReads.clear();
    }
    for (int lookupCount = 0; lookupCount < MAX_LOOKUPS_PER_POLL && !readyReads.isEmpty(); ) {
      PageRead read = readyReads.removeFirst();
      if (reads.contains(read)) {
        advance(read, nowNanos);
        lookupCount += read.getLookupCount();
      }
    }
    if (!readyReads.isEmpty()) {
      return nowNanos;
    }
    return blockedReads.isEmpty() ? Long.MAX_VALUE : scanNanos;
  }

  private void advance(PageRead read, long nowNanos) {
    PageResult result = read.advance(nowNanos);
    if (result != null) {
      reads.remove(read);
      read.client.callback().accept(result);
    } else if (!read.isWaitingForRender()) {
      if (blockedReads.isEmpty()) {
        scanNanos = nowNanos + SCAN_INTERVAL_NANOS;
      }
      if (blockedReads.add(read)) {
        scanNanos += read.getLookupCount() * SCAN_DELAY_PER_LOOKUP_NANOS;
      }
    }
  }
}
