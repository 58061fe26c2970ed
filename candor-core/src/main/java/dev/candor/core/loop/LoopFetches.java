package dev.candor.core.loop;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.lease.Stamps;
import dev.candor.core.loop.FetchWindow.FetchState;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.read.HolderRoutes;
import dev.candor.core.region.FetchRequest;
import dev.candor.core.region.FillStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The versions that one loop waits for. A fetch queries the shard's holder, or else goes to the
 * control thread.
 *
 * <p>Lateness creates bounded work. A few late fetches of each shard also go to the control thread,
 * which judges the holder and changes the route. The others are repeated only if the holder has
 * answered a later query, and within a budget: a holder's hits also overtake the queries for which
 * it waits for the leader, and those are not lost.
 */
final class LoopFetches {
  static final int MAX_LATE_COUNT_PER_SHARD = 16;

  private static final int MAX_SEND_COUNT = 3;

  /** This many answers of a shard permit one repeated query. */
  private static final int ANSWERS_PER_REPEAT = 16;

  private static final int MAX_CREDIT_COUNT = 64 * ANSWERS_PER_REPEAT;
  private static final long CHECK_INTERVAL_NANOS = Report.INTERVAL_NANOS / 2;

  /** How a fetch ended for one input. */
  enum Outcome {
    /** With a version, or without one, after which the read starts again. */
    ENDED,
    DELEGATE,
    OVERLOADED
  }

  /** Receives what happens to the waiting inputs. */
  interface Listener {
    void onFetchEnded(
        ReadInput input, Outcome outcome, @Nullable StoredVersion stored, long nowNanos);

    /** Runs in each check of a fetch that is late. */
    void onFetchLate(ReadInput input, long nowNanos);
  }

  private static final class Fetch {
    /** The first waiter. All have its key, tick, chain and exactness. */
    final ReadInput input;

    final long startNanos;
    @Nullable Fetch nextOfKey;
    @Nullable Address holder;
    int sendCount;
    long sentNanos;
    long retryNanos;
    long checkNanos;

    /** The last answer for an earlier tick, which the stream may show to be still current. */
    @Nullable StoredVersion earlierAnswer;

    boolean isOnControl;
    boolean countsAsLate;
    boolean measuresPath;
    FetchState state = FetchState.TIMELY;
    boolean isEnded;

    Fetch(ReadInput input, long startNanos) {
      this.input = input;
      this.startNanos = startNanos;
    }

    long getExpiryNanos() {
      return startNanos + Stamps.LEASE_NANOS;
    }

    boolean isExpired(long nowNanos) {
      return nowNanos >= getExpiryNanos()
          || (input.read.isSnapshot() && FetchRequest.isBeyondHistory(input.stream, input.tick));
    }
  }

  private final ReadLoops loops;
  private final int loopIndex;
  private final Network network;
  private final ControlClient control;
  private final Listener listener;
  private final Map<String, Fetch> fetchesByKey = new HashMap<>();
  private final int[] lateCounts;
  private final @Nullable FetchWindow[] windows;

  /** For each shard, the latest time at which an answered query was sent. */
  private final long[] answeredSentNanos;

  /** For each shard, the credit that repeated queries have taken, less the answers since. */
  private final int[] spentCreditCounts;

  /** For each shard, when the control thread is next told that its holder answers. */
  private final long[] nextEvidenceNanos;

  private long nextCheckNanos = Long.MAX_VALUE;

  LoopFetches(
      ReadLoops loops, int loopIndex, Network network, ControlClient control, Listener listener) {
    this.loops = loops;
    this.loopIndex = loopIndex;
    this.network = network;
    this.control = control;
    this.listener = listener;
    lateCounts = new int[loops.context.topology().shardCount()];
    windows = new FetchWindow[lateCounts.length];
    answeredSentNanos = new long[lateCounts.length];
    spentCreditCounts = new int[lateCounts.length];
    nextEvidenceNanos = new long[lateCounts.length];
    Arrays.fill(nextEvidenceNanos, Stamps.NONE);
  }

  FetchWindow getWindow(int shard) {
    FetchWindow window = windows[shard];
    if (window == null) {
      window = new FetchWindow();
      windows[shard] = window;
    }
    return window;
  }

  /** Returns false if the fetch needs the control thread, whose queue is full. */
  boolean tryFetch(ReadInput input, long nowNanos) {
    Fetch first = fetchesByKey.get(input.key);
    Fetch fetch = first;
    while (fetch != null
        && (fetch.input.tick != input.tick
            || !fetch.input.hasChain(input.chain)
            || fetch.input.read.isSnapshot() != input.read.isSnapshot())) {
      fetch = fetch.nextOfKey;
    }
    if (fetch == null) {
      fetch = new Fetch(input, nowNanos);
      if (!tryRoute(fetch, nowNanos)) {
        return false;
      }
      fetch.measuresPath = getWindow(input.shard).recordStart();
      input.nextWaiter = null;
      fetch.checkNanos = fetch.retryNanos;
      fetch.nextOfKey = first;
      fetchesByKey.put(input.key, fetch);
    } else {
      input.nextWaiter = fetch.input.nextWaiter;
      fetch.input.nextWaiter = input;
    }
    fetch.checkNanos = Math.min(fetch.checkNanos, input.read.deadlineNanos);
    nextCheckNanos = Math.min(nextCheckNanos, fetch.checkNanos);
    return true;
  }

  /**
   * An answer whose fetch has expired is still cached, so that the read's next attempt finds it.
   */
  void onAnswer(Peer sender, LoopMessage.Answer answer, long nowNanos) {
    String key = answer.fill().key();
    StoredVersion stored = answer.fill().stored();
    if (answer.fill().isBodyOmitted() || loops.context.topology().getShard(key) != answer.shard()) {
      return;
    }
    if (nowNanos >= nextEvidenceNanos[answer.shard()]) {
      nextEvidenceNanos[answer.shard()] = nowNanos + CHECK_INTERVAL_NANOS;
      control.recordAnswer(sender);
    }
    EpochChain chain = findChain(answer);
    if (chain != null) {
      loops.installs.addFetched(key, chain, stored, nowNanos);
    }
    for (Fetch fetch = fetchesByKey.get(key); fetch != null; fetch = fetch.nextOfKey) {
      ReadInput input = fetch.input;
      fetch.earlierAnswer = stored;
      if (!fetch.isEnded && input.isCoveredBy(stored.value().version(), stored.currentThrough())) {
        answeredSentNanos[input.shard] = Math.max(answeredSentNanos[input.shard], fetch.sentNanos);
        spentCreditCounts[input.shard] = Math.max(0, spentCreditCounts[input.shard] - 1);
        endFetch(fetch, input.hasChain(chain) ? Outcome.ENDED : Outcome.DELEGATE, stored, nowNanos);
      }
    }
  }

  /**
   * Returns the stream's chain if the answer is of its epoch, or else null. A version above {@code
   * received} also gives null: the control thread must record its position, to detect a rollback.
   */
  private @Nullable EpochChain findChain(LoopMessage.Answer answer) {
    ShardStream stream = loops.context.state().getStream(answer.shard());
    EpochChain chain = stream.getChain();
    return chain != null
            && chain.incarnation() == answer.incarnation()
            && chain.getCurrentEpoch() == answer.epoch()
            && answer.fill().getVersion().tick() <= stream.getReceivedTick()
        ? chain
        : null;
  }

  void onRefusal(Address sender, LoopMessage.Refusal refusal, long nowNanos) {
    for (Fetch fetch = fetchesByKey.get(refusal.key()); fetch != null; fetch = fetch.nextOfKey) {
      if (fetch.input.tick == refusal.tick() && sender.equals(fetch.holder)) {
        endFetch(
            fetch,
            refusal.isOverloaded() ? Outcome.OVERLOADED : Outcome.DELEGATE,
            fetch.earlierAnswer,
            nowNanos);
      }
    }
  }

  /** Returns the time by which {@link #checkFetches} must run. */
  long getCheckNanos() {
    return fetchesByKey.isEmpty() ? Long.MAX_VALUE : nextCheckNanos;
  }

  void checkFetches(long nowNanos) {
    if (fetchesByKey.isEmpty()) {
      nextCheckNanos = Long.MAX_VALUE;
    } else if (nowNanos >= nextCheckNanos) {
      nextCheckNanos = Long.MAX_VALUE;
      listDueFetches(nowNanos).forEach(fetch -> checkFetch(fetch, nowNanos));
      nextCheckNanos = Math.max(nextCheckNanos, nowNanos + CHECK_INTERVAL_NANOS / 2);
    }
  }

  private List<Fetch> listDueFetches(long nowNanos) {
    List<Fetch> dueFetches = new ArrayList<>();
    for (Fetch first : fetchesByKey.values()) {
      for (Fetch fetch = first; fetch != null; fetch = fetch.nextOfKey) {
        if (nowNanos >= fetch.checkNanos) {
          fetch.checkNanos = nowNanos + CHECK_INTERVAL_NANOS;
          dueFetches.add(fetch);
        }
        nextCheckNanos = Math.min(nextCheckNanos, fetch.checkNanos);
      }
    }
    return dueFetches;
  }

  private void checkFetch(Fetch fetch, long nowNanos) {
    FetchWindow window = getWindow(fetch.input.shard);
    if (fetch.state == FetchState.TIMELY
        && !fetch.isEnded
        && nowNanos - fetch.startNanos
            > window.computeTargetNanos(fetch.input.stream.getLeaseAgeNanos(nowNanos))) {
      fetch.state = window.recordOverdue();
    }
    boolean isAwaited = false;
    for (ReadInput input = fetch.input; input != null && !fetch.isEnded; input = input.nextWaiter) {
      listener.onFetchLate(input, nowNanos);
      isAwaited |= input.read.isActive();
    }
    StoredVersion cached =
        fetch.earlierAnswer != null && !fetch.isEnded ? findCached(fetch.input) : null;
    if (cached != null || !isAwaited || fetch.isExpired(nowNanos)) {
      endFetch(fetch, Outcome.ENDED, cached, nowNanos);
    } else if (!fetch.isOnControl && nowNanos >= fetch.retryNanos) {
      retryFetch(fetch, Objects.requireNonNull(fetch.holder), nowNanos);
    }
  }

  private @Nullable StoredVersion findCached(ReadInput input) {
    StoredVersion stored =
        loops.context.heldValues().findVersion(input.shard, input.key, input.tick);
    return stored != null && input.isCoveredBy(stored.value().version(), stored.currentThrough())
        ? stored
        : null;
  }

  private void retryFetch(Fetch fetch, Address holder, long nowNanos) {
    int shard = fetch.input.shard;
    if (!holder.equals(loops.context.routes().get().getHolder(shard))) {
      var _ = tryRoute(fetch, nowNanos);
    } else if (lateCounts[shard] < MAX_LATE_COUNT_PER_SHARD && control.isKeepingUp()) {
      lateCounts[shard]++;
      fetch.countsAsLate = true;
      control.probeHolder(shard, holder);
      fetchOnControl(fetch);
    } else if (answeredSentNanos[shard] > fetch.sentNanos
        && fetch.sendCount < MAX_SEND_COUNT
        && spentCreditCounts[shard] < MAX_CREDIT_COUNT) {
      spentCreditCounts[shard] += ANSWERS_PER_REPEAT;
      var _ = tryRoute(fetch, nowNanos);
    }
  }

  private boolean tryRoute(Fetch fetch, long nowNanos) {
    ReadInput input = fetch.input;
    HolderRoutes routes = loops.context.routes().get();
    Address holder = loopIndex < LoopMessage.MAX_LOOP_COUNT ? routes.getHolder(input.shard) : null;
    if (holder != null) {
      fetch.holder = holder;
      fetch.sentNanos = nowNanos;
      network.send(
          holder,
          new LoopMessage.Query(
              loopIndex,
              input.shard,
              input.key,
              input.tick,
              input.read.isSnapshot(),
              routes.getRouteStamp(input.shard)));
    } else if (control.hasCapacity()) {
      fetchOnControl(fetch);
    } else {
      return false;
    }
    fetch.retryNanos = nowNanos + computeRetryDelayNanos(input.stream, fetch.sendCount++, nowNanos);
    return true;
  }

  /** The holder may have to ask the leader, whose round trip the lease's age estimates. */
  private static long computeRetryDelayNanos(ShardStream stream, int sendCount, long nowNanos) {
    return (Report.INTERVAL_NANOS << Math.min(sendCount, MAX_SEND_COUNT))
        + Math.clamp(stream.getLeaseAgeNanos(nowNanos), 0, Report.SILENCE_NANOS);
  }

  private void fetchOnControl(Fetch fetch) {
    ReadInput input = fetch.input;
    fetch.isOnControl = true;
    control.fetch(
        new FetchRequest(
            input.key, input.shard, input.tick, input.read.isSnapshot(), fetch.getExpiryNanos()),
        (status, chain, stored, nowNanos) -> {
          if (status == FillStatus.OVERLOADED) {
            endFetch(fetch, Outcome.OVERLOADED, null, nowNanos);
          } else if (!fetch.isEnded) {
            boolean isUsable = stored == null || input.hasChain(chain);
            endFetch(fetch, isUsable ? Outcome.ENDED : Outcome.DELEGATE, stored, nowNanos);
          }
        });
  }

  /** Keeps {@code nextOfKey}, so that a caller can continue along the list. */
  private void endFetch(
      Fetch fetch, Outcome outcome, @Nullable StoredVersion stored, long nowNanos) {
    if (fetch.isEnded) {
      return;
    }
    fetch.isEnded = true;
    lateCounts[fetch.input.shard] -= fetch.countsAsLate ? 1 : 0;
    FetchWindow window = getWindow(fetch.input.shard);
    window.recordEnd(fetch.state);
    if (stored != null) {
      window.recordAnswer(
          nowNanos - fetch.startNanos,
          fetch.measuresPath,
          fetch.input.stream.getLeaseAgeNanos(nowNanos),
          nowNanos);
    }
    unlinkFetch(fetch);
    for (ReadInput input = fetch.input, next; input != null; input = next) {
      // The listener can start the input's next fetch.
      next = input.nextWaiter;
      listener.onFetchEnded(input, outcome, stored, nowNanos);
    }
  }

  private void unlinkFetch(Fetch fetch) {
    Fetch first = Objects.requireNonNull(fetchesByKey.remove(fetch.input.key));
    Fetch remaining = first.equals(fetch) ? fetch.nextOfKey : first;
    for (Fetch other = remaining; other != null; other = other.nextOfKey) {
      if (fetch.equals(other.nextOfKey)) {
        other.nextOfKey = fetch.nextOfKey;
      }
    }
    if (remaining != null) {
      fetchesByKey.put(fetch.input.key, remaining);
    }
  }
}
