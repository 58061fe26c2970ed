package dev.candor.server.transport;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;

/**
 * Makes an event loop poll only every {@link #INTERVAL_NANOS} while misses are frequent. Arrivals
 * then wake nobody, and queries and answers share packets (journal/read-loops.md).
 *
 * <p>A client that awaits each answer before its next request would be slowed down by that. So a
 * loop compares its rate of work with that of the last window without pacing, and stops pacing for
 * a growing time if the rate has fallen.
 */
public final class LoopPacer {
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With fewer requests, queries and answers in a window, the sleeps would save few wake-ups. */
  static final int MIN_EVENT_COUNT = 200;

  private static final int PACED_WINDOW_COUNT = 30;
  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final FastThreadLocal<LoopPacer> CURRENT =
      new FastThreadLocal<>() {
        @Override
        protected LoopPacer initialValue() {
          return new LoopPacer();
        }
      };

  private boolean isInWindow;
  private long windowStartNanos;
  private int fillEventCount;
  private int requestCount;
  private double unpacedRate;
  private double pacedRateSum;
  private int pacedWindowCount;
  private boolean isPacing;
  private long backoffNanos;
  private long backoffStartNanos;
  private long pollNanos;

  /** Returns the pacer of the calling event loop. */
  public static LoopPacer getCurrent() {
    return CURRENT.get();
  }

  public void recordRequest() {
    requestCount++;
  }

  /** Records a read that is no hit, or a query or an answer that the loop sends. */
  public void recordFillEvent() {
    fillEventCount++;
  }

  /** Returns false while the loop has no misses, and so need not read the clock. */
  boolean isActive() {
    return isInWindow || fillEventCount > 0;
  }

  /** Precedes each poll that may block, and returns how long the loop sleeps before it. */
  long computeSleepNanos(long nowNanos) {
    if (!isInWindow) {
      startWindow(nowNanos);
    } else if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow(nowNanos);
    }
    long sleepNanos = isPacing ? Math.max(0, pollNanos + INTERVAL_NANOS - nowNanos) : 0;
    pollNanos = nowNanos + sleepNanos;
    return sleepNanos;
  }

  private void endWindow(long nowNanos) {
    double windowCount = (double) (nowNanos - windowStartNanos) / WINDOW_NANOS;
    double rate = (fillEventCount + requestCount) / windowCount;
    boolean isBusy = rate >= MIN_EVENT_COUNT && 4 * fillEventCount >= requestCount;
    if (!isPacing) {
      isPacing = isBusy && (backoffNanos == 0 || nowNanos - backoffStartNanos >= backoffNanos);
      unpacedRate = rate;
      pacedRateSum = 0;
      pacedWindowCount = 0;
    } else {
      pacedRateSum += rate;
      pacedWindowCount++;
      if (pacedRateSum / pacedWindowCount < unpacedRate * 2 / 3) {
        isPacing = false;
        backoffStartNanos = nowNanos;
        backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
      } else if (!isBusy || pacedWindowCount == PACED_WINDOW_COUNT) {
        isPacing = false;
        backoffNanos = 0;
      }
    }
    boolean hasMisses = fillEventCount > 0;
    startWindow(nowNanos);
    isInWindow = hasMisses;
  }

  private void startWindow(long nowNanos) {
    isInWindow = true;
    windowStartNanos = nowNanos;
    fillEventCount = 0;
    requestCount = 0;
  }
}
