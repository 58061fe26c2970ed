package dev.candor.core.loop;

import dev.candor.core.cache.Entry;
import dev.candor.core.causal.CausalState;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import dev.candor.core.lease.Stamps;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The read rule for one read, from published state alone.
 *
 * <ol>
 *   <li>Each key gets its shard's chain, stamp and received tick, loaded in that order, which is
 *       the opposite of their publication. The stamp therefore vouches for the tick.
 *   <li>A snapshot raises those ticks to one published applied vector, which is causally closed.
 *   <li>Each key needs a version that was current at its tick or, in a plain read, after it.
 *   <li>The answer leaves when each version is applied, each chain is unchanged, and each stamp is
 *       fresh.
 * </ol>
 *
 * <p>A served version is at most {@code applied}, and so at most the tick of any later read. That
 * keeps causal order whether or not it is cached. Lapsed leases, gaps, the floor, an uncovered or
 * lost {@code Candor-After}, commit order and large values are left to the control thread.
 */
final class LoopRead {
  /** What the read needs next. */
  enum Step {
    ANSWER,
    /** A fetch for each input without a value. */
    FETCH,
    /** A publication after which {@link #isBlocked} is false. */
    WAIT,
    /** A later stamp for the value of a plain read. */
    RENEW_STAMP,
    /** The control thread, for the whole read. */
    DELEGATE
  }

  private enum Phase {
    CHOOSE_TICKS,
    CLOSE_SNAPSHOT,
    LOOK_UP,
    CHECK
  }

  final ReadRequest request;
  final ReadInput[] inputs;
  final Consumer<ReadResult> callback;
  final long deadlineNanos;

  /** The shard whose budget holds this read. */
  int budgetShard;

  /** The keys that this read holds in that budget. */
  int budgetKeyCount;

  int fetchCount;

  /** The start of the consecutive waits. */
  long blockedNanos = Long.MAX_VALUE;

  /** When it began to wait for a {@link FetchWindow}. */
  long queuedNanos;

  /** Whether it has passed the windows, which a later attempt does not wait for again. */
  boolean mayFetch;

  boolean isHedged;
  boolean isDelegated;
  boolean isAnswered;

  /** The input whose {@link #awaitedTick} or install is awaited. */
  ReadInput blockingInput;

  /** A tick that must be applied, or 0. An origin has reached it. */
  long awaitedTick;

  private final LoopContext context;
  private final CausalState state;
  private final PendingInstalls installs;
  private Phase phase = Phase.CHOOSE_TICKS;
  private ReadResult.Source source = ReadResult.Source.HIT;
  private boolean hasRenewedStamp;

  LoopRead(ReadLoops loops, ReadRequest request, Consumer<ReadResult> callback, long nowNanos) {
    this.request = request;
    this.callback = callback;
    context = loops.context;
    state = context.state();
    installs = loops.installs;
    deadlineNanos = nowNanos + request.timeoutNanos();
    inputs = new ReadInput[request.keys().size()];
    for (int index = 0; index < inputs.length; index++) {
      String key = request.keys().get(index);
      int shard = context.topology().getShard(key);
      inputs[index] = new ReadInput(this, key, shard, state.getStream(shard));
    }
    blockingInput = inputs[0];
  }

  boolean isSnapshot() {
    return inputs.length > 1;
  }

  /** Returns whether the loop still works on this read. */
  boolean isActive() {
    return !isDelegated && !isAnswered;
  }

  /**
   * Call it only while no fetch is pending. {@code nowNanos} was read after the request arrived.
   */
  Step advance(long nowNanos) {
    if (phase == Phase.CHOOSE_TICKS) {
      if (!chooseTicks(nowNanos) || hasLostVersion() || needsCommitOrder()) {
        return Step.DELEGATE;
      }
      if (isSnapshot() && collectHits(nowNanos)) {
        return Step.ANSWER;
      }
      phase = isSnapshot() ? Phase.CLOSE_SNAPSHOT : Phase.LOOK_UP;
    }
    Step step = phase == Phase.CLOSE_SNAPSHOT ? closeSnapshot() : null;
    step = step == null && phase == Phase.LOOK_UP ? lookUpValues(nowNanos) : step;
    return step != null ? step : checkValues(nowNanos);
  }

  /** Returns whether the reason for the last {@link Step#WAIT} remains. */
  boolean isBlocked() {
    PendingInstalls.Install install = blockingInput.awaitedInstall;
    return awaitedTick > 0
        ? blockingInput.stream.getPublishedAppliedTick() < awaitedTick
        : install != null && !install.isDone;
  }

  /** Takes a fetched version that covers {@code input}. */
  void acceptFetched(ReadInput input, StoredVersion stored) {
    input.setValue(stored.value(), stored.currentThrough());
    recordSource(input, stored);
  }

  /** Records that {@code stored} was fetched, so that the read is no hit. */
  void recordSource(ReadInput input, StoredVersion stored) {
    if (!stored.value().version().equals(input.cachedVersion)) {
      source = ReadResult.Source.MISS;
    } else if (source == ReadResult.Source.HIT) {
      source = ReadResult.Source.REVALIDATED;
    }
  }

  /** Returns whether only the control thread may hold {@code value}, within its memory budget. */
  boolean isTooLarge(ReadInput input, Value value) {
    return isSnapshot() && !LoopMessage.Answer.canCarry(input.key, value);
  }

  /**
   * Returns the control thread's {@code result}, which is no hit if this loop has fetched for it.
   */
  ReadResult mergeSource(ReadResult result) {
    return result instanceof ReadResult.Served served && served.source().compareTo(source) < 0
        ? new ReadResult.Served(served.values(), source)
        : result;
  }

  void releaseValues() {
    for (ReadInput input : inputs) {
      input.value = null;
    }
  }

  ReadResult createAnswer() {
    Value[] values = new Value[inputs.length];
    for (int index = 0; index < inputs.length; index++) {
      values[index] = inputs[index].getValue();
      if (values[index].isWithheld()) {
        return ReadResult.Refused.forWithheld(values[index]);
      }
    }
    return new ReadResult.Served(Arrays.asList(values), source);
  }

  private boolean chooseTicks(long nowNanos) {
    hasRenewedStamp = false;
    for (ReadInput input : inputs) {
      // A version that is applied has its past received or fenced, so this precedes those loads.
      if (!context.hitPath().coversPast(input.shard, request.after())) {
        return false;
      }
    }
    for (ReadInput input : inputs) {
      input.value = null;
      input.awaitedInstall = null;
      input.chain = input.stream.getChain();
      input.stampNanos = input.stream.getStampNanos();
      long floor = state.getFloor();
      input.tick = input.stream.getReceivedTick();
      if (input.chain == null
          || !Stamps.isFresh(input.stampNanos, nowNanos)
          || floor > input.tick
          || input.tick == 0) {
        return false;
      }
    }
    return true;
  }

  private boolean hasLostVersion() {
    return context.hitPath().hasLostVersion(request.after());
  }

  /** Returns whether two of the shards follow a database. */
  private boolean needsCommitOrder() {
    int databaseShard = -1;
    for (ReadInput input : inputs) {
      if (input.shard != databaseShard && input.stream.hasDatabase()) {
        if (databaseShard >= 0) {
          return true;
        }
        databaseShard = input.shard;
      }
    }
    return false;
  }

  /**
   * Hits at one instant are a snapshot. The first pass finds every version applied, and the second
   * finds each still valid after that.
   */
  private boolean collectHits(long nowNanos) {
    Entry[] hits = new Entry[inputs.length];
    for (int index = 0; index < inputs.length; index++) {
      Entry hit = context.hitPath().findHit(inputs[index].key, List.of(), nowNanos);
      if (hit == null) {
        return false;
      }
      hits[index] = hit;
    }
    for (int index = 0; index < inputs.length; index++) {
      if (!context.hitPath().isStillHit(hits[index], inputs[index].shard, List.of(), nowNanos)) {
        return false;
      }
    }
    for (int index = 0; index < inputs.length; index++) {
      inputs[index].value = hits[index].getValue();
    }
    return true;
  }

  /** Returns null once every input has its tick of one vector. */
  private @Nullable Step closeSnapshot() {
    long[] appliedTicks = state.getPublishedAppliedTicks();
    for (ReadInput input : inputs) {
      if (appliedTicks[input.shard] < input.tick) {
        return waitFor(input, input.tick);
      }
    }
    for (ReadInput input : inputs) {
      input.tick = appliedTicks[input.shard];
      if (input.tick > input.stream.getReceivedTick()) {
        return Step.DELEGATE;
      }
    }
    phase = Phase.LOOK_UP;
    return null;
  }

  /** Returns null if every value is in this edge's memory. */
  private @Nullable Step lookUpValues(long nowNanos) {
    boolean isMissing = false;
    for (ReadInput input : inputs) {
      Step step = input.value == null ? lookUpValue(input, nowNanos) : null;
      if (step == Step.FETCH) {
        isMissing = true;
      } else if (step != null) {
        return step;
      } else if (isTooLarge(input, input.getValue())) {
        return Step.DELEGATE;
      }
    }
    phase = Phase.CHECK;
    return isMissing ? Step.FETCH : null;
  }

  /** Returns null if it has set the input's value. */
  private @Nullable Step lookUpValue(ReadInput input, long nowNanos) {
    PendingInstalls.Install install = installs.find(input.key);
    Entry cached = context.cache().get(input.key);
    // A delta beyond a gap stops the version that it names at once.
    boolean hasGap = input.stream.hasGap();
    if (cached != null) {
      long currentThrough = context.store().getCurrentThrough(cached);
      input.cachedVersion = cached.getVersion();
      if (input.isCoveredBy(input.cachedVersion, currentThrough)) {
        input.setValue(cached.getValue(), currentThrough);
        return hasGap && cached.isInvalidated() ? Step.DELEGATE : null;
      }
    }
    if (install != null && input.hasChain(install.chain)) {
      StoredVersion stored = install.stored;
      if (!hasGap && input.isCoveredBy(stored.value().version(), stored.currentThrough())) {
        input.setValue(stored.value(), stored.currentThrough());
        return null;
      }
      // Only the control thread can tell whether the later deltas have left this version valid.
      if (input.awaitedInstall == null && stored.currentThrough() < input.tick) {
        input.awaitedInstall = install;
        return waitFor(input, 0);
      }
    }
    if (context.heldValues().hasLargeVersion(input.shard, input.key, input.tick)) {
      return Step.DELEGATE;
    }
    StoredVersion held = context.heldValues().findVersion(input.shard, input.key, input.tick);
    if (held != null && input.isCoveredBy(held.value().version(), held.currentThrough())) {
      if (hasGap
          || !input.isChainCurrent()
          || !LoopMessage.Answer.canCarry(input.key, held.value())) {
        return Step.DELEGATE;
      }
      input.setValue(held.value(), held.currentThrough());
      installs.addHeld(input.key, input.getChain(), held, cached != null, nowNanos);
      return null;
    }
    if (cached == null && held != null) {
      input.cachedVersion = held.value().version();
    }
    return cached == null || LoopMessage.Answer.canCarry(input.key, cached.getValue())
        ? Step.FETCH
        : Step.DELEGATE;
  }

  private Step checkValues(long nowNanos) {
    for (ReadInput input : inputs) {
      if (input.value == null) {
        return restart(nowNanos);
      }
      if (!context.hitPath().isApplied(input.value.version())) {
        return waitFor(input, input.value.version().tick());
      }
    }
    for (ReadInput input : inputs) {
      if (!input.isChainCurrent()) {
        return Step.DELEGATE;
      }
      if (!Stamps.isFresh(input.stampNanos, nowNanos)) {
        if (isSnapshot() || hasRenewedStamp || input.currentThrough == input.tick) {
          return restart(nowNanos);
        }
        hasRenewedStamp = true;
        return Step.RENEW_STAMP;
      }
    }
    return hasLostVersion() ? Step.DELEGATE : Step.ANSWER;
  }

  /** Chooses new ticks. Call it only while no fetch is pending. */
  Step restart(long nowNanos) {
    phase = Phase.CHOOSE_TICKS;
    return advance(nowNanos);
  }

  private Step waitFor(ReadInput input, long tick) {
    blockingInput = input;
    awaitedTick = tick;
    return Step.WAIT;
  }
}
