package dev.candor.core.causal;

import dev.candor.client.Version;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeyHashes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the ticks at which one snapshot reads shards that follow databases: the lowest ones, from
 * the applied vector, that show the same instants on all its shards and are causally closed.
 *
 * <p>The search only raises the ticks and the instant, until neither condition raises them further.
 * It waits whenever a shard has not closed the instant yet, so it can wait for the farthest one.
 *
 * <p>Clocks differ a little, so a boundary is ambiguous if one shard changed a key of the snapshot
 * just before it and another shard just after it. The search then takes the next one.
 */
public final class CommitCut {
  /**
   * Only clocks that disagree let a dependency have a later instant than its dependent. Each round
   * of the search could then cause another, so it follows such dependencies only for this long. A
   * round that only the bounds of unknown dependencies cause proves nothing, and does not count.
   */
  private static final long MAX_PURSUIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A dependency on a shard that has been silent this long is not waited for. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Keys that change within the clocks' error at each boundary have no provable cut. After this
   * many instants the search trusts the clocks, since it would otherwise never end
   * (journal/bugs/small-clock-error-inverts-commit-order.md).
   */
  private static final int MAX_AMBIGUOUS_INSTANTS = 8;

  /** The keys of a snapshot. */
  public interface KeyMatcher {
    /** Returns whether {@code hashes} may contain one of them that belongs to {@code shard}. */
    boolean matchesAny(int shard, KeyHashes hashes);
  }

  /** The state of a search. */
  public enum Status {
    WAITING,
    FOUND,
    /** Found, but the clocks differ a little, so the versions need {@link #findProofTick}. */
    SKEWED,
    /** The clocks disagree, so instants cannot order the snapshot. */
    UNORDERED
  }

  private final CausalState state;
  private final int[] shards;
  private final KeyMatcher keys;
  private final long[] appliedTicks;
  private final long[] ticks;
  private long instant;

  /** The last instant that all shards had closed, and when; each later one is a further round. */
  private long alignedInstant;

  private long[] alignedTicks = {};
  private long alignedNanos;
  private int roundCount;
  private long firstAmbiguousInstant = Long.MAX_VALUE;
  private long pursuitStartNanos = Long.MAX_VALUE;

  /** Each of {@code shards} must {@linkplain ShardStream#hasDatabase have a database}. */
  public CommitCut(CausalState state, int[] shards, KeyMatcher keys) {
    this.keys = keys;
    this.state = state;
    this.shards = shards;
    appliedTicks =
        IntStream.range(0, state.getShardCount()).mapToLong(state::getAppliedTick).toArray();
    ticks = appliedTicks.clone();
  }

  /**
   * Returns whether all {@code shards} have closed the instants of the current {@code versions}.
   */
  public static boolean areClosed(
      CausalState state, int[] shards, KeyMatcher keys, List<Version> versions, long nowNanos) {
    long latest = 0;
    for (Version version : versions) {
      CommitTimeline timeline = state.getStream(version.shard()).timeline;
      latest = timeline == null ? latest : Math.max(latest, timeline.findInstant(version.tick()));
    }
    for (int shard : shards) {
      if (!getTimeline(state, shard).isClosed(latest)) {
        return false;
      }
    }
    return isMarginClosed(state, shards, keys, latest)
        && findSkewInstants(state, shards, nowNanos) == 0;
  }

  /**
   * Returns a tick of {@code shard} that has every commit that returned before one of the other
   * shards' {@code versions} was sent, by stamps or by instants plus the clocks' difference.
   *
   * @return {@link Long#MAX_VALUE} until either proves one
   */
  public static long findProofTick(
      CausalState state, int shard, KeyMatcher keys, List<Version> versions, long nowNanos) {
    long stampedTick = state.findCommitOrderTick(shard, versions);
    CommitTimeline timeline = state.getStream(shard).timeline;
    if (timeline == null) {
      return stampedTick;
    }
    long instant = 0;
    for (Version version : versions) {
      CommitTimeline other = state.getStream(version.shard()).timeline;
      if (other != null && version.shard() != shard) {
        long skewInstants = timeline.clock.findSkewInstants(other.clock, nowNanos);
        long versionInstant = other.findInstant(version.tick());
        if (skewInstants == 0
            && keys.matchesAny(version.shard(), other.findEndKeys(versionInstant))) {
          skewInstants = 1;
        }
        if (skewInstants == ClockEvidence.UNBOUNDED_SKEW
            || !other.isClosed(versionInstant)
            || state.getStream(version.shard()).getReceivedTick() < version.tick()) {
          return stampedTick;
        }
        instant = Math.max(instant, versionInstant + skewInstants);
      }
    }
    return timeline.isClosed(instant)
        ? Math.min(stampedTick, timeline.findTick(instant, 0))
        : stampedTick;
  }

  /** Continues the search with what the streams have received. */
  public Status advanceSearch(long nowNanos) {
    long skewInstants = findSkewInstants(state, shards, nowNanos);
    if (skewInstants == ClockEvidence.UNBOUNDED_SKEW) {
      return Status.UNORDERED;
    }
    while (true) {
      Status status = alignInstants();
      if (status != Status.FOUND) {
        return status;
      }
      if (instant != alignedInstant && alignedInstant != 0 && hasLaterDependency()) {
        pursuitStartNanos = Math.min(pursuitStartNanos, alignedNanos);
        roundCount++;
      }
      alignedInstant = instant;
      alignedTicks = ticks.clone();
      alignedNanos = nowNanos;
      if (roundCount > 1 && nowNanos - pursuitStartNanos > MAX_PURSUIT_NANOS) {
        Arrays.stream(shards)
            .forEach(shard -> getTimeline(state, shard).clock.recordContradiction(nowNanos));
        return Status.UNORDERED;
      }
      status = closeDependencies(nowNanos);
      if (status != Status.FOUND) {
        return status;
      } else if (raiseInstant()) {
        continue;
      } else if (skewInstants > 0) {
        return Status.SKEWED;
      } else if (isAlwaysAmbiguous()) {
        return Status.FOUND;
      } else if (!isMarginClosed(state, shards, keys, instant)) {
        return Status.WAITING;
      } else if (!isAmbiguous(instant)) {
        return Status.FOUND;
      }
      firstAmbiguousInstant = Math.min(firstAmbiguousInstant, instant);
      instant++;
    }
  }

  /** Returns the tick of {@code shard} in a cut that was found. */
  public long getTick(int shard) {
    return ticks[shard];
  }

  /** Returns whether {@link #isAmbiguous} has all that it needs for the closed {@code instant}. */
  private static boolean isMarginClosed(
      CausalState state, int[] shards, KeyMatcher keys, long instant) {
    for (int shard : shards) {
      if (keys.matchesAny(shard, getTimeline(state, shard).findEndKeys(instant))) {
        for (int other : shards) {
          if (other != shard && !getTimeline(state, other).isClosed(instant + 1)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** Returns whether a commit after {@code lastInstant} may have preceded one that it includes. */
  private boolean isAmbiguous(long lastInstant) {
    for (int shard : shards) {
      if (keys.matchesAny(shard, getTimeline(state, shard).findEndKeys(lastInstant))) {
        for (int other : shards) {
          if (other != shard
              && keys.matchesAny(other, getTimeline(state, other).findStartKeys(lastInstant + 1))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** The boundaries before the search count too, so that such keys need not wait at each read. */
  private boolean isAlwaysAmbiguous() {
    return instant - firstAmbiguousInstant >= MAX_AMBIGUOUS_INSTANTS
        || LongStream.range(instant - MAX_AMBIGUOUS_INSTANTS, instant).allMatch(this::isAmbiguous);
  }

  private static long findSkewInstants(CausalState state, int[] shards, long nowNanos) {
    long skewInstants = 0;
    for (int index = 0; index < shards.length; index++) {
      ClockEvidence clock = getTimeline(state, shards[index]).clock;
      for (int otherIndex = 0; otherIndex <= index; otherIndex++) {
        ClockEvidence other = getTimeline(state, shards[otherIndex]).clock;
        skewInstants = Math.max(skewInstants, clock.findSkewInstants(other, nowNanos));
      }
    }
    return skewInstants;
  }

  private Status alignInstants() {
    raiseInstant();
    do {
      Status status = Status.FOUND;
      for (int shard : shards) {
        CommitTimeline timeline = getTimeline(state, shard);
        if (!timeline.isClosed(instant)
            || state.getStream(shard).getReceivedTick() < ticks[shard]) {
          status = Status.WAITING;
        } else {
          raiseTick(shard, timeline.findTick(instant, ticks[shard]));
        }
      }
      if (status != Status.FOUND) {
        return status;
      }
    } while (raiseInstant());
    return Status.FOUND;
  }

  private Status closeDependencies(long nowNanos) {
    for (boolean isRaised = true; isRaised; ) {
      isRaised = false;
      for (int shard = 0; shard < ticks.length; shard++) {
        ShardStream stream = state.getStream(shard);
        if (ticks[shard] == appliedTicks[shard]) {
          continue;
        } else if (ticks[shard] > stream.getReceivedTick()
            && stream.isLeaseLive(nowNanos)
            && stream.getSilenceNanos(nowNanos) < MAX_SILENCE_NANOS) {
          return Status.WAITING;
        }
        isRaised |= raiseToDependencies(shard);
      }
    }
    return Arrays.stream(shards)
            .allMatch(shard -> ticks[shard] <= state.getStream(shard).getReceivedTick())
        ? Status.FOUND
        : Status.WAITING;
  }

  private boolean raiseToDependencies(int shard) {
    boolean isRaised = false;
    CommitTimeline timeline = state.getStream(shard).timeline;
    if (timeline == null
        || ticks[shard] > state.getStream(shard).getReceivedTick()
        || appliedTicks[shard] < timeline.getForgottenTick()) {
      // Its dependencies are unknown, but by Lamport's rule none has a higher tick.
      for (int other = 0; other < ticks.length; other++) {
        isRaised |= raiseTick(other, ticks[shard]);
      }
      return isRaised;
    }
    for (CommitTimeline.Step step : timeline.listSteps()) {
      if (step.toTick() <= appliedTicks[shard]) {
        break;
      }
      Dependencies dependencies = step.dependencies();
      for (int index = 0; step.fromTick() < ticks[shard] && index < dependencies.size(); index++) {
        isRaised |=
            raiseTick(
                dependencies.getShard(index), Math.min(ticks[shard], dependencies.getTick(index)));
      }
    }
    return isRaised;
  }

  /** Returns whether the last aligned cut certainly depends on a commit of a later instant. */
  private boolean hasLaterDependency() {
    long[] pastTicks = new long[ticks.length];
    Arrays.stream(shards).forEach(shard -> pastTicks[shard] = alignedTicks[shard]);
    for (boolean isRaised = true; isRaised; ) {
      isRaised = false;
      for (int shard = 0; shard < ticks.length; shard++) {
        CommitTimeline timeline = state.getStream(shard).timeline;
        isRaised |= timeline != null && timeline.addKnownPast(pastTicks[shard], pastTicks);
      }
    }
    return Arrays.stream(shards)
        .anyMatch(
            shard -> getTimeline(state, shard).findMinInstant(pastTicks[shard]) > alignedInstant);
  }

  private boolean raiseInstant() {
    long previousInstant = instant;
    for (int shard : shards) {
      instant = Math.max(instant, getTimeline(state, shard).findInstant(ticks[shard]));
    }
    return instant > previousInstant;
  }

  private boolean raiseTick(int shard, long tick) {
    if (shard >= ticks.length || tick <= ticks[shard]) {
      return false;
    }
    ticks[shard] = tick;
    return true;
  }

  private static CommitTimeline getTimeline(CausalState state, int shard) {
    return Objects.requireNonNull(state.getStream(shard).timeline);
  }
}
