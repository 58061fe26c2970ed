package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.region.FetchRequest;
import dev.candor.core.region.FillStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The read rule for one page and one read. Each edge applies it for itself, so safety depends
 * neither on the owner nor on the application forwarding {@code Candor-After}.
 *
 * <p>The page answers the read if, for each dependency, it was rendered through the read's required
 * tick, or the key is known to be unchanged at that tick. Later writes do not matter, which is why
 * inputs that change every tick cannot starve a read. Only latest versions are fetched: a slow
 * render outlasts the region's memory of older ones (journal/page-protocol.md).
 */
final class Validation {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  enum Verdict {
    WAITING,
    CURRENT,
    SUPERSEDED,
    /** Only the path's shard is unreachable, so only a render after the read's arrival will do. */
    PATH_UNREACHABLE,
    REFUSED
  }

  private static final class Lookup {
    final Dependency dependency;
    final int shard;
    @Nullable Entry entry;
    boolean isFetching;

    /** The tick through which the past of the page's other snapshots may reach on this shard. */
    long pastTick;

    Lookup(Dependency dependency, int shard) {
      this.dependency = dependency;
      this.shard = shard;
    }

    boolean isPath() {
      return PurgeKeys.isPathKey(dependency.key());
    }

    boolean isInput() {
      return !PurgeKeys.isPurgeKey(dependency.key());
    }

    /** Returns whether the key had another version than the page shows at its tick. */
    boolean isForeign() {
      return entry != null
          && isInput()
          && !isChanged()
          && !entry.getVersion().equals(dependency.version());
    }

    /** After a later purge, the entry no longer tells which one the page reflects. */
    Version getPurgeVersion() {
      return entry == null || isChanged()
          ? new Version(shard, dependency.throughTick(), Version.WHOLE_TICK_INDEX)
          : entry.getVersion();
    }

    boolean isChanged() {
      return entry != null && entry.getVersion().tick() > dependency.throughTick();
    }
  }

  private final PageContext context;
  private final CausalState state;
  private final RequiredTicks required;
  private final List<Lookup> lookups = new ArrayList<>();
  private final Runnable fetchListener;
  private final long deadlineNanos;
  private ReadResult.Cause cause = ReadResult.Cause.TIMEOUT;
  private int blockingShard;
  private int fetchCount;
  private boolean hasFetched;
  private @Nullable Lookup ignoredPath;
  private long renderNanos;
  private boolean hasPastTicks;
  private long retryNanos = Long.MIN_VALUE;
  private long dependencyWaitNanos = Long.MAX_VALUE;

  /** Creates a validation that runs {@code fetchListener} when its fills have ended. */
  Validation(
      PageContext context,
      List<Dependency> dependencies,
      RequiredTicks required,
      Runnable fetchListener,
      long nowNanos) {
    this.context = context;
    this.state = context.state();
    this.required = required;
    this.fetchListener = fetchListener;
    this.deadlineNanos = nowNanos + ReadRequest.TIMEOUT_NANOS;
    for (Dependency dependency : dependencies) {
      lookups.add(
          new Lookup(dependency, context.environment().topology().getShard(dependency.key())));
    }
    hasPastTicks = dependencies.stream().allMatch(dependency -> dependency.joinedTick() == 0);
  }

  Verdict advance(long nowNanos) {
    Predicate<Lookup> isUnreachable =
        lookup -> state.getStream(lookup.shard).isUnreachable(nowNanos);
    if (isBlocked(isUnreachable.and(lookup -> !lookup.isPath()))) {
      cause = ReadResult.Cause.SHARD_UNREACHABLE;
    } else if (isBlocked(isUnreachable)) {
      return Verdict.PATH_UNREACHABLE;
    } else if (!isBlockedByLease(nowNanos)) {
      lookups.forEach(this::findEntry);
      if (findWithheld() != null) {
        return Verdict.REFUSED;
      }
      if (isBlocked(this::isSuperseded)) {
        return Verdict.SUPERSEDED;
      }
      if (isBlocked(Validation::isUnresolved)) {
        lookups.forEach(lookup -> fetchEntry(lookup, nowNanos));
      } else if (awaitApplied(nowNanos)) {
        if (hasPastTicks) {
          if (!isBlockedByUnseenPast(nowNanos)) {
            return Verdict.CURRENT;
          } else if (cause == ReadResult.Cause.SHARD_UNREACHABLE) {
            return Verdict.SUPERSEDED;
          }
        } else if (raisePastTicks(nowNanos)) {
          return advance(nowNanos);
        }
      }
    }
    return cause == ReadResult.Cause.TIMEOUT && nowNanos < deadlineNanos
        ? Verdict.WAITING
        : Verdict.REFUSED;
  }

  /** Returns whether {@code verdict} is a refusal, or a wait for a lease. */
  boolean isUndecidable(Verdict verdict, long nowNanos) {
    return switch (verdict) {
      case CURRENT, SUPERSEDED -> false;
      case PATH_UNREACHABLE, REFUSED -> true;
      case WAITING -> isBlockedByLease(nowNanos);
    };
  }

  /** Returns whether the shard of a dependency has no live lease. */
  boolean isBlockedByLease(long nowNanos) {
    return isBlocked(lookup -> !state.getStream(lookup.shard).isLeaseLive(nowNanos));
  }

  /**
   * Stops checking the path. A page that is validated this way does not become a hit.
   *
   * @param minRenderNanos the render began at or after this time
   */
  void ignorePath(long minRenderNanos) {
    renderNanos = minRenderNanos;
    ignoredPath =
        lookups.stream()
            .filter(Lookup::isPath)
            .max(Comparator.comparingLong(lookup -> lookup.dependency.joinedTick()))
            .orElseThrow();
    lookups.removeIf(Lookup::isPath);
  }

  ReadResult.Refused getRefusal() {
    return Objects.requireNonNullElse(findWithheld(), new ReadResult.Refused(cause, blockingShard));
  }

  boolean hasFetched() {
    return hasFetched;
  }

  /** Returns whether an input of a superseded page has a version that its key did not have here. */
  boolean hasForeignInput() {
    return lookups.stream().anyMatch(Lookup::isForeign);
  }

  /** Returns whether a dependency names a tick that its live shard has not reached. */
  boolean hasUnknownVersion(long nowNanos) {
    for (Lookup lookup : lookups) {
      ShardStream stream = state.getStream(lookup.shard);
      if (stream.isLeaseLive(nowNanos)
          && lookup.dependency.throughTick() > stream.getReceivedTick()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the highest version per shard of the inputs, the tags and the path. */
  VersionVector getVersions() {
    List<Version> versions = new ArrayList<>();
    for (Lookup lookup : lookups) {
      if (lookup.isInput()) {
        versions.add(lookup.dependency.version());
      } else if (showsVersion(lookup)
          && (lookup.getPurgeVersion().tick() > 0 || !lookup.isPath())) {
        versions.add(lookup.getPurgeVersion());
      }
    }
    return new VersionVector(versions);
  }

  /**
   * Returns the dependencies of a current page, each with the tick that it is now known to reach.
   */
  List<Dependency> listConfirmedDependencies() {
    return lookups.stream()
        .map(
            lookup ->
                new Dependency(
                    lookup.dependency.key(), lookup.dependency.version(), getLookupTick(lookup)))
        .toList();
  }

  /** Returns the entry of each dependency, or null if one of them can no longer be a hit. */
  @Nullable List<Entry> getValidEntries() {
    List<Entry> entries = new ArrayList<>(lookups.size());
    for (Lookup lookup : lookups) {
      if (lookup.entry == null
          || !lookup.entry.isValid(state.getStream(lookup.shard))
          || lookup.isChanged()) {
        return null;
      }
      entries.add(lookup.entry);
    }
    return ignoredPath != null ? null : entries;
  }

  /**
   * Makes a page that joins snapshots and purges consistent, or returns false if that needs a later
   * stamp. The past of an applied version is below both its own tick and the applied vector.
   */
  private boolean raisePastTicks(long nowNanos) {
    RequiredTicks afterCopies = required.updateLatest(this::mayFollowCopiedRows, nowNanos);
    Map<Long, List<Version>> versionsByJoinedTick = new HashMap<>();
    long[] pastTicks = new long[lookups.size()];
    for (int index = 0; index < pastTicks.length; index++) {
      Lookup lookup = lookups.get(index);
      long joinedTick = lookup.dependency.joinedTick();
      // A purge is no database commit, so commit order does not cover it.
      List<Version> joined =
          lookup.isInput()
              ? versionsByJoinedTick.computeIfAbsent(joinedTick, this::listInputVersions)
              : List.of();
      long pastTick = lookup.isInput() ? joinedTick : findPastTick(lookup.shard, joinedTick);
      pastTicks[index] =
          Math.max(
              Math.min(pastTick, state.getAppliedTick(lookup.shard)),
              state.findCommitOrderTick(lookup.shard, joined));
      if (pastTicks[index] == Long.MAX_VALUE) {
        blockingShard = lookup.shard;
        return false;
      }
      if (joinedTick > 0) {
        pastTicks[index] = Math.max(pastTicks[index], afterCopies.getTick(lookup.shard));
      }
    }
    for (int index = 0; index < pastTicks.length; index++) {
      Lookup lookup = lookups.get(index);
      if (pastTicks[index] > getLookupTick(lookup)) {
        lookup.pastTick = pastTicks[index];
        lookup.entry = null;
      }
    }
    hasPastTicks = true;
    return true;
  }

  /**
   * Returns whether an input's past may hold rows of a database's copy that arrived at or after
   * {@code sinceNanos}. Neither ticks nor dependencies bound the past of those.
   */
  private boolean mayFollowCopiedRows(long sinceNanos) {
    return IntStream.range(0, state.getShardCount())
        .filter(shard -> state.getStream(shard).mayHaveCopiedRows(sinceNanos))
        .anyMatch(
            shard ->
                state.getDependencies().hasNewDependency(shard, sinceNanos)
                    || lookups.stream()
                        .anyMatch(lookup -> lookup.isInput() && lookup.shard == shard));
  }

  /** Returns an upper bound on {@code shard} of the past of the inputs up to {@code joinedTick}. */
  private long findPastTick(int shard, long joinedTick) {
    return listInputVersions(joinedTick).stream()
        .filter(version -> version.shard() == shard)
        .mapToLong(Version::tick)
        .reduce(state.getDependencies().findDependencyTick(shard, joinedTick), Math::max);
  }

  /**
   * Returns whether the past of an input may hold a purge of the ignored path that followed the
   * render's start. Such a past leads there through dependencies that arrived since, perhaps over
   * further shards. The cause becomes {@code SHARD_UNREACHABLE} if waiting cannot exclude that.
   */
  private boolean isBlockedByUnseenPast(long nowNanos) {
    if (ignoredPath == null || ignoredPath.dependency.joinedTick() == 0) {
      return false;
    }
    if (mayFollowCopiedRows(renderNanos)) {
      blockingShard = ignoredPath.shard;
      cause = ReadResult.Cause.SHARD_UNREACHABLE;
      return true;
    }
    boolean isBlocked = false;
    for (int shard = 0; shard < state.getShardCount(); shard++) {
      ShardStream stream = state.getStream(shard);
      boolean isPathShard = shard == ignoredPath.shard;
      if (state.getDependencies().hasNewDependency(shard, renderNanos)
          && (isPathShard || stream.getReceivedTick() < ignoredPath.dependency.joinedTick())) {
        isBlocked = true;
        blockingShard = shard;
        if (isPathShard || stream.isUnreachable(nowNanos)) {
          cause = ReadResult.Cause.SHARD_UNREACHABLE;
          break;
        }
      }
    }
    return isBlocked;
  }

  /** Returns the highest version per shard of the inputs that were written by {@code maxTick}. */
  private List<Version> listInputVersions(long maxTick) {
    return new VersionVector(
            lookups.stream()
                .filter(Lookup::isInput)
                .map(lookup -> lookup.dependency.version())
                .filter(version -> version.tick() > 0 && version.tick() <= maxTick)
                .toList())
        .versions();
  }

  private long getRequiredTick(Lookup lookup) {
    return Math.max(required.getTick(lookup.shard), lookup.pastTick);
  }

  private long getLookupTick(Lookup lookup) {
    return Math.max(getRequiredTick(lookup), lookup.dependency.throughTick());
  }

  /** A page without inputs or tags has no versions, so its path needs no exact one. */
  private boolean showsVersion(Lookup lookup) {
    return lookups.size() > 1 || !lookup.isPath();
  }

  /** A marker of a withheld key does not prove that the key is unchanged. */
  private ReadResult.@Nullable Refused findWithheld() {
    for (Lookup lookup : lookups) {
      if (lookup.entry != null && lookup.entry.getValue().isWithheld() && !lookup.isChanged()) {
        return ReadResult.Refused.forWithheld(lookup.entry.getValue());
      }
    }
    return null;
  }

  private static boolean isUnresolved(Lookup lookup) {
    return lookup.entry == null;
  }

  /** Waiting for the stream also keeps a tick that the application made up away from the floor. */
  private boolean canResolve(Lookup lookup) {
    return isUnresolved(lookup)
        && !lookup.isFetching
        && state.getStream(lookup.shard).getReceivedTick() >= getLookupTick(lookup);
  }

  private boolean isSuperseded(Lookup lookup) {
    return lookup.isForeign()
        || (lookup.isChanged() && getRequiredTick(lookup) > lookup.dependency.throughTick());
  }

  private void findEntry(Lookup lookup) {
    if (canResolve(lookup)) {
      EntryStore store = context.fills().getStore();
      Entry exact = store.find(lookup.shard, lookup.dependency.key(), getLookupTick(lookup), true);
      lookup.entry =
          exact != null
              ? exact
              : store.find(lookup.shard, lookup.dependency.key(), getLookupTick(lookup), false);
      if (lookup.entry == null && !showsVersion(lookup)) {
        lookup.entry = context.paths().findUnchanged(lookup.dependency, lookup.shard);
      }
    }
  }

  private void fetchEntry(Lookup lookup, long nowNanos) {
    if (nowNanos < retryNanos || nowNanos >= deadlineNanos || !canResolve(lookup)) {
      return;
    }
    lookup.isFetching = true;
    hasFetched = true;
    fetchCount++;
    context
        .fills()
        .getFetcher()
        .fetch(
            new FetchRequest(
                lookup.dependency.key(), lookup.shard, getLookupTick(lookup), false, deadlineNanos),
            (status, entry, fetchedNanos) -> onFetched(lookup, status, entry, fetchedNanos),
            nowNanos);
  }

  private void onFetched(Lookup lookup, FillStatus status, @Nullable Entry entry, long nowNanos) {
    lookup.isFetching = false;
    lookup.entry = entry;

    if (isUnresolved(lookup)) {
      retryNanos = nowNanos + RETRY_DELAY_NANOS;
    }
    if (status == FillStatus.OVERLOADED) {
      cause = ReadResult.Cause.OVERLOADED;
    }
    if (--fetchCount == 0) {
      fetchListener.run();
    }
  }

  private boolean awaitApplied(long nowNanos) {
    dependencyWaitNanos = Math.min(dependencyWaitNanos, nowNanos);
    for (Lookup lookup : lookups) {
      long tick = lookup.dependency.version().tick();
      if (!state.isApplied(new Version(lookup.shard, tick, 0))) {
        if (nowNanos - dependencyWaitNanos < ReadRequest.DEPENDENCY_TIMEOUT_NANOS) {
          return false;
        }
        state.raiseFloor(tick);
      }
    }
    return true;
  }

  private boolean isBlocked(Predicate<Lookup> condition) {
    for (Lookup lookup : lookups) {
      if (condition.test(lookup)) {
        blockingShard = lookup.shard;
        return true;
      }
    }
    return false;
  }
}
