package dev.candor.core.causal;

import dev.candor.core.delta.CommitTimes;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeyHashes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** The recent {@link CommitTimes} and dependencies of one shard that follows a database. */
final class CommitTimeline {
  /** Longer than any read waits. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The ticks {@code (fromTick, toTick]} depend on {@code dependencies}. */
  record Step(long fromTick, long toTick, Dependencies dependencies, long receivedNanos) {}

  final ClockEvidence clock = new ClockEvidence();
  final StampHistory stamps = new StampHistory();

  /** The first one starts at tick 0. */
  private final Deque<CommitTimes.Span> spans = new ArrayDeque<>();

  private final Deque<Step> steps = new ArrayDeque<>();
  private long forgottenTick;
  private long openInstant;

  /** Starts with the delta at which the stream is joined. */
  CommitTimeline(Delta delta, CommitTimes times) {
    spans.addAll(times.withoutHistory(delta.toTick()).spans());
    forgottenTick = delta.toTick();
  }

  /** Adds the part of {@code delta} above {@code receivedTick}. */
  void addDelta(Delta delta, CommitTimes times, long receivedTick, long nowNanos) {
    if (delta.toTick() < receivedTick) {
      return;
    }
    openInstant = times.openInstant();
    clock.addTimes(times, delta.stampNanos(), nowNanos);
    for (CommitTimes.Span span : times.spans()) {
      if (span.toTick() > Math.max(receivedTick, spans.getLast().toTick())) {
        spans.add(spans.getLast().sharesInstant(span) ? spans.removeLast().join(span) : span);
      }
    }
    if (delta.toTick() > Math.max(receivedTick, forgottenTick)) {
      steps.add(new Step(receivedTick, delta.toTick(), delta.dependencies(), nowNanos));
    }
    while (!steps.isEmpty() && nowNanos - steps.getFirst().receivedNanos > RETENTION_NANOS) {
      forgottenTick = steps.removeFirst().toTick;
    }
    CommitTimes.Span oldest = spans.removeFirst();
    while (!spans.isEmpty() && spans.getFirst().toTick() <= forgottenTick) {
      oldest = oldest.join(spans.removeFirst());
    }
    spans.addFirst(oldest);
  }

  /** Returns whether every commit through {@code instant} has been received. */
  boolean isClosed(long instant) {
    return instant < openInstant;
  }

  /** Returns an instant that no commit through {@code tick} exceeds. */
  long findInstant(long tick) {
    for (CommitTimes.Span span : spans.reversed()) {
      if (span.fromTick() < tick) {
        return span.lastInstant();
      }
    }
    return 0;
  }

  /** Returns the received keys that changed in the first margin of {@code instant}. */
  KeyHashes findStartKeys(long instant) {
    KeyHashes keys = KeyHashes.NONE;
    for (CommitTimes.Span span : spans.reversed()) {
      if (span.lastInstant() < instant) {
        break;
      } else if (span.firstInstant() == instant) {
        keys = keys.union(span.startKeys());
      }
    }
    return keys;
  }

  /** Returns those of the last margin. A span of the whole history does not name them. */
  KeyHashes findEndKeys(long instant) {
    KeyHashes keys = KeyHashes.NONE;
    for (CommitTimes.Span span : spans.reversed()) {
      if (span.lastInstant() < instant) {
        break;
      } else if (span.lastInstant() == instant) {
        keys = keys.union(span.fromTick() == 0 ? KeyHashes.ALL : span.endKeys());
      }
    }
    return keys;
  }

  /** Returns an instant that some commit through {@code tick} reaches, or 0. */
  long findMinInstant(long tick) {
    for (CommitTimes.Span span : spans.reversed()) {
      if (span.fromTick() < tick) {
        return span.firstInstant();
      }
    }
    return 0;
  }

  /**
   * Raises {@code pastTicks}, by shard, to the dependencies of the steps that end by {@code tick},
   * and returns whether any of them rose.
   */
  boolean addKnownPast(long tick, long[] pastTicks) {
    boolean isRaised = false;
    for (Step step : steps) {
      for (int index = 0; step.toTick <= tick && index < step.dependencies.size(); index++) {
        int shard = step.dependencies.getShard(index);
        if (shard < pastTicks.length && step.dependencies.getTick(index) > pastTicks[shard]) {
          pastTicks[shard] = step.dependencies.getTick(index);
          isRaised = true;
        }
      }
    }
    return isRaised;
  }

  /**
   * Returns the lowest tick from {@code minTick} that has the received commits of {@code instant}.
   */
  long findTick(long instant, long minTick) {
    for (CommitTimes.Span span : spans.reversed()) {
      if (span.toTick() <= minTick || span.firstInstant() <= instant) {
        return Math.max(minTick, span.toTick());
      }
    }
    return minTick;
  }

  /** Returns the tick through which no step is retained. */
  long getForgottenTick() {
    return forgottenTick;
  }

  /** Returns the steps, newest first. */
  Iterable<Step> listSteps() {
    return steps.reversed();
  }
}
