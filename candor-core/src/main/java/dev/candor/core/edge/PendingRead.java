package dev.candor.core.edge;

import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryBudget;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.cache.HeldVersion;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.CommitCut;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.delta.KeyHashes;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Topology;
import dev.candor.core.read.HitPath;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.read.ShardBudget;
import dev.candor.core.region.FetchRequest;
import dev.candor.core.region.Fetcher;
import dev.candor.core.region.FillStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The read rule for one read that the hit path could not answer.
 *
 * <ol>
 *   <li>Once the streams cover {@code Candor-After}, each key gets its required tick. A snapshot
 *       raises those ticks to the applied vector, which is causally closed, and if its shards
 *       follow databases, further to a {@link CommitCut}. If their clocks disagree, each version
 *       must also stay current through {@link CommitCut#findProofTick}.
 *   <li>Each key needs a version that was current at its tick, or, in a plain read, after it.
 *   <li>The answer leaves when each version is applied, and the stamp of the last tick at which it
 *       was current is fresh. If that stamp is too old, the read starts again.
 * </ol>
 */
final class PendingRead {

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int[] NO_SHARDS = {};
  private static final long NOT_WAITING = Long.MAX_VALUE;

  /** What every read of an edge shares. {@code fetchListener} learns when a read's fills end. */
  record Context(
      Topology topology,
      CausalState state,
      EntryStore store,
      HitPath hitPath,
      Fetcher fetcher,
      Consumer<PendingRead> fetchListener,
      EntryBudget snapshotBudget) {}

  private enum Phase {
    CHOOSE_TICKS,
    CLOSE_SNAPSHOT,
    COLLECT
  }

  private static final class Input {
    final String key;
    final int shard;
    final ShardStream stream;
    long requiredTick;
    long incarnation;
    @Nullable Entry entry;

    Input(String key, int shard, ShardStream stream) {
      this.key = key;
      this.shard = shard;
      this.stream = stream;
    }
  }

  private final Context context;
  private final CausalState state;
  private final List<Version> after;
  private final List<Input> inputs = new ArrayList<>(1);
  private final List<Entry> retainedEntries = new ArrayList<>(0);
  private final List<PendingRead> laterAttempts = new ArrayList<>(0);
  private final long deadlineNanos;
  private PendingRead firstAttempt = this;
  private Phase phase = Phase.CHOOSE_TICKS;
  private ReadResult.Source source = ReadResult.Source.HIT;
  private ReadResult.Cause cause = ReadResult.Cause.TIMEOUT;
  private int[] databaseShards = NO_SHARDS;
  private @Nullable CommitCut cut;
  private boolean isUnordered;
  private int blockingShard;
  private int fetchCount;
  private boolean isReleased;
  private long dependencyWaitNanos = NOT_WAITING;
  private long retryNanos = Long.MIN_VALUE;

  PendingRead(Context context, ReadRequest request, long deadlineNanos) {
    this.context = context;
    this.state = context.state;
    this.after = request.after();
    this.deadlineNanos = deadlineNanos;
    for (String key : request.keys()) {
      int shard = context.topology.getShard(key);
      inputs.add(new Input(key, shard, state.getStream(shard)));
    }
  }

  /** Creates a further attempt at this read, which chooses its own ticks. */
  PendingRead createAttempt() {
    List<String> keys = inputs.stream().map(input -> input.key).toList();
    PendingRead attempt = new PendingRead(context, new ReadRequest(keys, after), deadlineNanos);
    attempt.firstAttempt = this;
    laterAttempts.add(attempt);
    attempt.source = ReadResult.Source.MISS;
    return attempt;
  }

  PendingRead getFirstAttempt() {
    return firstAttempt;
  }

  int selectBusiestShard(ShardBudget budget) {
    int shard = inputs.getFirst().shard;
    for (Input input : inputs) {
      shard = budget.selectBusier(shard, input.shard);
    }
    return shard;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  /** Releases the entries of this first attempt and of all later ones. */
  void releaseEntries() {
    isReleased = true;
    retainedEntries.forEach(context.snapshotBudget::releaseEntry);
    retainedEntries.clear();
    laterAttempts.forEach(PendingRead::releaseEntries);
    inputs.forEach(input -> input.entry = null);
  }

  boolean isFetching() {
    return fetchCount > 0;
  }

  /** Returns the refusal that names what the read is waiting for. */
  ReadResult createRefusal() {
    // A reader drops an unknown version, so only a timeout in real time may report one.
    boolean isTimeoutUnproven =
        cause == ReadResult.Cause.UNKNOWN_VERSION
            && state
                .getStream(blockingShard)
                .hasResumedSince(deadlineNanos - ReadRequest.TIMEOUT_NANOS);
    return new ReadResult.Refused(
        isTimeoutUnproven ? ReadResult.Cause.TIMEOUT : cause, blockingShard);
  }

  /** Returns the result, or null if the read must wait for a fill or for the streams. */
  @Nullable ReadResult advance(long nowNanos) {
    if (cause == ReadResult.Cause.OVERLOADED) {
      return createRefusal();
    }
    cause = ReadResult.Cause.SHARD_UNREACHABLE;
    if (isBlocked(input -> input.stream.isUnreachable(nowNanos))) {
      if (state.getStream(blockingShard).hasLiveDatabaseOrigin(nowNanos)) {
        cause = ReadResult.Cause.POSTGRES_UNAVAILABLE;
      }
      return createRefusal();
    }
    if (isBlocked(input -> !input.stream.isLeaseLive(nowNanos))) {
      return null;
    }
    for (Version version : after) {
      if (state.isLost(version)) {
        return new ReadResult.Refused(ReadResult.Cause.LOST_VERSION, version.shard());
      }
    }
    cause = isUnordered ? ReadResult.Cause.CLOCK_SKEW : ReadResult.Cause.TIMEOUT;
    if (phase == Phase.CHOOSE_TICKS && (nowNanos < retryNanos || !chooseTicks(nowNanos))) {
      return null;
    }
    if (phase == Phase.CLOSE_SNAPSHOT) {
      if (collectHits(nowNanos)) {
        return createAnswer();
      }
      if (isStreamBehind() || !closeSnapshot(nowNanos)) {
        return null;
      }
    }
    if (isStreamBehind()
        || !collectEntries(nowNanos)
        || !awaitApplied(input -> getEntry(input).getVersion().tick(), nowNanos)) {
      return null;
    }
    if (isBlocked(input -> !isFresh(input, nowNanos))) {
      return restartRead(nowNanos);
    }
    return isUnordered ? proveCommitOrder(nowNanos) : createAnswer();
  }

  private @Nullable ReadResult restartRead(long nowNanos) {
    phase = Phase.CHOOSE_TICKS;
    return advance(nowNanos);
  }

  /**
   * Answers once stamps or instants prove the order, and starts again if a key changes before that.
   */
  private @Nullable ReadResult proveCommitOrder(long nowNanos) {
    List<Version> versions = new VersionVector(listVersions()).versions();
    boolean isProven = true;
    for (Input input : inputs) {
      long throughTick = context.store.getCurrentThrough(getEntry(input));
      if (throughTick
          < CommitCut.findProofTick(state, input.shard, this::matchesAny, versions, nowNanos)) {
        if (throughTick < input.stream.getReceivedTick()) {
          return restartRead(nowNanos);
        }
        blockingShard = input.shard;
        isProven = false;
      }
    }
    return isProven ? createAnswer() : null;
  }

  private boolean chooseTicks(long nowNanos) {
    long arrivalNanos = deadlineNanos - ReadRequest.TIMEOUT_NANOS;
    for (Version version : after) {
      if (isBlocked(input -> !state.coversPast(input.shard, version, arrivalNanos, nowNanos))
          && !state.isApplied(version)) {
        cause = ReadResult.Cause.UNKNOWN_VERSION;
        blockingShard = version.shard();
        return false;
      }
    }
    for (Input input : inputs) {
      input.entry = null;
      input.incarnation = input.stream.getSeenPosition().lineage().incarnation();
      input.requiredTick = state.getRequiredTick(input.shard);
      if (input.stream.getHighestTick() > input.requiredTick) {
        // A delta beyond a gap stops the old version at once.
        Entry held = context.store.find(input.shard, input.key, input.requiredTick, false);
        if (held != null && held.isInvalidated()) {
          input.requiredTick = input.stream.getHighestTick();
        }
      }
    }
    cut = null;
    if (isSnapshot() && inputs.stream().anyMatch(input -> input.stream.hasDatabase())) {
      databaseShards =
          inputs.stream()
              .mapToInt(input -> input.shard)
              .distinct()
              .filter(shard -> state.getStream(shard).hasDatabase())
              .toArray();
    }
    phase = isSnapshot() ? Phase.CLOSE_SNAPSHOT : Phase.COLLECT;
    return true;
  }

  /**
   * Plain hits at one instant already are a snapshot, unless another shard may have an earlier
   * commit.
   */
  private boolean collectHits(long nowNanos) {
    for (Input input : inputs) {
      input.entry = context.hitPath.findHit(input.key, List.of(), nowNanos);
      if (input.entry == null) {
        return false;
      }
    }
    return databaseShards.length < 2
        || CommitCut.areClosed(state, databaseShards, this::matchesAny, listVersions(), nowNanos);
  }

  private boolean matchesAny(int shard, KeyHashes hashes) {
    return !hashes.isEmpty()
        && inputs.stream().anyMatch(input -> input.shard == shard && hashes.mayContain(input.key));
  }

  private List<Version> listVersions() {
    return inputs.stream().map(input -> getEntry(input).getVersion()).toList();
  }

  private boolean closeSnapshot(long nowNanos) {
    if (!awaitApplied(input -> input.requiredTick, nowNanos)) {
      return false;
    }
    if (databaseShards.length > 1) {
      cut = cut != null ? cut : new CommitCut(state, databaseShards, this::matchesAny);
      CommitCut.Status status = cut.advanceSearch(nowNanos);
      if (status == CommitCut.Status.WAITING) {
        return false;
      }
      isUnordered = status != CommitCut.Status.FOUND;
      cut = status == CommitCut.Status.UNORDERED ? null : cut;
    }
    for (Input input : inputs) {
      input.requiredTick =
          cut == null ? state.getAppliedTick(input.shard) : cut.getTick(input.shard);
      input.entry = null;
    }
    phase = Phase.COLLECT;
    return true;
  }

  private boolean collectEntries(long nowNanos) {
    // Counting this loop as a fetch keeps a synchronous failure from reporting an early end.
    fetchCount++;
    for (Input input : inputs) {
      if (input.entry == null && cause != ReadResult.Cause.OVERLOADED) {
        Entry cached = isSnapshot() ? context.store.getNewest(input.key) : null;
        Entry found = context.store.find(input.shard, input.key, input.requiredTick, isSnapshot());
        if (found == null) {
          fetchEntry(input, nowNanos);
        } else if (!isSnapshot() || found.equals(cached) || firstAttempt.tryRetainEntry(found)) {
          input.entry = found;
        } else {
          // A version from a slot's log is copied to the heap, as a fetched one is.
          cause = ReadResult.Cause.OVERLOADED;
        }
      }
    }
    fetchCount--;
    return !isBlocked(input -> input.entry == null);
  }

  private void fetchEntry(Input input, long nowNanos) {
    HeldVersion held = context.store.findNewest(input.shard, input.key);
    fetchCount++;
    context.fetcher.fetch(
        new FetchRequest(input.key, input.shard, input.requiredTick, isSnapshot(), deadlineNanos),
        (status, entry, fetchedNanos) -> {
          boolean isRefused =
              status == FillStatus.OVERLOADED
                  || (entry != null && isSnapshot() && !firstAttempt.tryRetainEntry(entry));
          input.entry = isRefused ? null : entry;
          if (isRefused) {
            cause = ReadResult.Cause.OVERLOADED;
          } else if (entry == null) {
            phase = Phase.CHOOSE_TICKS;
            retryNanos = fetchedNanos + RETRY_DELAY_NANOS;
          } else if (held == null || !held.version().equals(entry.getVersion())) {
            source = ReadResult.Source.MISS;
          } else if (source == ReadResult.Source.HIT) {
            source = ReadResult.Source.REVALIDATED;
          }
          if (--fetchCount == 0) {
            context.fetchListener.accept(this);
          }
        },
        nowNanos);
  }

  /** Returns whether each input's tick is applied. An origin has reached each of these ticks. */
  private boolean awaitApplied(ToLongFunction<Input> tickOfInput, long nowNanos) {
    for (Input input : inputs) {
      long tick = tickOfInput.applyAsLong(input);
      if (!state.isApplied(new Version(input.shard, tick, 0))) {
        dependencyWaitNanos = Math.min(dependencyWaitNanos, nowNanos);
        if (nowNanos - dependencyWaitNanos < ReadRequest.DEPENDENCY_TIMEOUT_NANOS) {
          blockingShard = input.shard;
          return false;
        }
        state.raiseFloor(tick);
      }
    }
    dependencyWaitNanos = NOT_WAITING;
    return true;
  }

  private boolean isFresh(Input input, long nowNanos) {
    return input.incarnation == input.stream.getSeenPosition().lineage().incarnation()
        && input.stream.isFreshAt(context.store.getCurrentThrough(getEntry(input)), nowNanos);
  }

  private boolean tryRetainEntry(Entry entry) {
    if (isReleased || !context.snapshotBudget.tryRetainEntry(entry)) {
      releaseEntries();
      return false;
    }
    retainedEntries.add(entry);
    return true;
  }

  private boolean isStreamBehind() {
    return isBlocked(input -> input.stream.getReceivedTick() < input.requiredTick);
  }

  private boolean isSnapshot() {
    return inputs.size() > 1;
  }

  private boolean isBlocked(Predicate<Input> condition) {
    for (Input input : inputs) {
      if (condition.test(input)) {
        blockingShard = input.shard;
        return true;
      }
    }
    return false;
  }

  private ReadResult createAnswer() {
    for (Input input : inputs) {
      if (getEntry(input).getValue().isWithheld()) {
        return ReadResult.Refused.forWithheld(getEntry(input).getValue());
      }
    }
    List<Value> values = new ArrayList<>(inputs.size());
    inputs.forEach(input -> values.add(getEntry(input).getValue()));
    return new ReadResult.Served(values, source);
  }

  private static Entry getEntry(Input input) {
    return Objects.requireNonNull(input.entry);
  }
}
