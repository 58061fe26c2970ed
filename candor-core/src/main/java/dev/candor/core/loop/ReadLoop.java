package dev.candor.core.loop;

import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.read.ShardBudget;
import dev.candor.core.wire.Message;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reads and queries of one HTTP loop of one edge. Only that loop's thread calls the public
 * methods. With nothing in progress it needs no timer and is never woken.
 */
public final class ReadLoop implements StateMachine {
  static final int SHARED_WAITING_KEY_COUNT = 32_768;

  /** Beyond this, messages from the control thread are dropped, as by a full socket. */
  private static final int MAX_FORWARDED_COUNT = 16_384;

  /** Blocked reads also depend on time: the dependency timeout and their deadline. */
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The control thread's own refusal names the cause, so it gets this long to arrive. */
  private static final long CONTROL_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ReadLoops loops;
  private final TaskQueue inbox;
  private final ControlClient control;
  private final LoopFetches fetches;
  private final QueryResponder responder;
  private final ShardBudget budget;
  private final ArrayDeque<LoopRead> blockedReads = new ArrayDeque<>(0);

  /** The shards whose {@link FetchWindow} has queued reads. */
  private final BitSet queuedShards = new BitSet();

  /** The reads that have waited for the control thread. An answered one stays until it is first. */
  private final PriorityQueue<LoopRead> controlReads =
      new PriorityQueue<>(
          1, (first, second) -> Long.compare(first.deadlineNanos, second.deadlineNanos));

  private final AtomicInteger waitingCount = new AtomicInteger();
  private volatile boolean awaitsPublication;
  private long scannedPublicationCount;
  private long nextScanNanos;
  private long requestedFloor;

  ReadLoop(ReadLoops loops, int loopIndex, Network network, Runnable wakeUp) {
    this.loops = loops;
    inbox = new TaskQueue(wakeUp);
    control = new ControlClient(loops, inbox);
    fetches = new LoopFetches(loops, loopIndex, network, control, new FetchListener());
    responder = new QueryResponder(loops.context, network, control);
    budget = new ShardBudget(loops.context.topology().shardCount(), SHARED_WAITING_KEY_COUNT);
  }

  /**
   * Starts a read, after which a poll must follow. The callback runs once, on this loop, possibly
   * before this returns. It may start further reads.
   *
   * @param nowNanos read after the request arrived
   */
  public void read(ReadRequest request, Consumer<ReadResult> callback, long nowNanos) {
    LoopRead read = new LoopRead(loops, request, callback, nowNanos);
    LoopRead.Step step = read.advance(nowNanos);
    if (step == LoopRead.Step.ANSWER) {
      callback.accept(read.createAnswer());
    } else if (tryAdmit(read, read.inputs.length)) {
      takeStep(read, step, nowNanos);
    }
  }

  /**
   * As {@link #read}, on the control thread, which caches the versions before it answers. The
   * caller limits the keys of these reads, so they take nothing from this loop's budget.
   */
  public void readOnControl(ReadRequest request, Consumer<ReadResult> callback, long nowNanos) {
    LoopRead read = new LoopRead(loops, request, callback, nowNanos);
    if (tryAdmit(read, 0)) {
      delegateRead(read, nowNanos);
    }
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (!sender.region().equals(loops.context.self().region())) {
      return;
    }
    switch (message) {
      case LoopMessage.Query query -> responder.onQuery(sender.address(), query, nowNanos);
      case LoopMessage.Answer answer -> fetches.onAnswer(sender, answer, nowNanos);
      case LoopMessage.Refusal refusal -> fetches.onRefusal(sender.address(), refusal, nowNanos);
      default -> {}
    }
  }

  @Override
  public long poll(long nowNanos) {
    var _ = inbox.runTasks(Integer.MAX_VALUE, nowNanos);
    long publicationCount = loops.getPublicationCount();
    if (publicationCount != scannedPublicationCount
        || nowNanos >= Math.min(nextScanNanos, responder.getExpiryNanos())) {
      scannedPublicationCount = publicationCount;
      nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
      responder.retryEarlyQueries(nowNanos);
      scanBlockedReads(nowNanos);
    }
    fetches.checkFetches(nowNanos);
    for (int shard = -1; (shard = queuedShards.nextSetBit(shard + 1)) >= 0; ) {
      releaseReads(shard, nowNanos);
    }
    long deadlineNanos = Math.min(fetches.getCheckNanos(), responder.getExpiryNanos());
    deadlineNanos = Math.min(deadlineNanos, expireControlReads(nowNanos));
    control.flush();
    boolean isWaiting = !blockedReads.isEmpty() || responder.hasEarlyQueries();
    if (isWaiting != awaitsPublication) {
      awaitsPublication = isWaiting;
    }
    if (isWaiting && loops.getPublicationCount() != scannedPublicationCount) {
      // That publication may have preceded the store of awaitsPublication.
      return nowNanos;
    }
    return blockedReads.isEmpty() && queuedShards.isEmpty()
        ? deadlineNanos
        : Math.min(deadlineNanos, nextScanNanos);
  }

  /** Thread-safe. */
  int getWaitingCount() {
    return waitingCount.get();
  }

  /** Thread-safe. */
  void onPublication() {
    if (awaitsPublication) {
      inbox.requestWakeUp();
    }
  }

  /** Thread-safe. */
  void forwardMessage(Peer sender, LoopMessage message) {
    if (inbox.getTaskCount() < MAX_FORWARDED_COUNT) {
      inbox.submit(nowNanos -> onMessage(sender, message, nowNanos));
    }
  }

  private boolean tryAdmit(LoopRead read, int keyCount) {
    int shard = read.inputs[0].shard;
    for (ReadInput input : read.inputs) {
      shard = budget.selectBusier(shard, input.shard);
    }
    read.budgetShard = shard;
    read.budgetKeyCount = keyCount;
    if (keyCount > 0 && !budget.tryAcquire(shard, keyCount)) {
      read.callback.accept(new ReadResult.Refused(ReadResult.Cause.OVERLOADED, shard));
      return false;
    }
    waitingCount.setOpaque(waitingCount.getPlain() + 1);
    return true;
  }

  private void advanceRead(LoopRead read, long nowNanos) {
    if (read.isActive()) {
      takeStep(read, read.advance(nowNanos), nowNanos);
    }
  }

  private void takeStep(LoopRead read, LoopRead.Step step, long nowNanos) {
    if (step != LoopRead.Step.ANSWER && nowNanos > read.deadlineNanos) {
      refuseRead(read, ReadResult.Cause.TIMEOUT, read.blockingInput.shard);
      return;
    }
    if (step != LoopRead.Step.WAIT) {
      read.blockedNanos = Long.MAX_VALUE;
    }
    switch (step) {
      case ANSWER -> answerRead(read, read.createAnswer());
      case FETCH -> startFetches(read, nowNanos);
      case WAIT -> blockRead(read, nowNanos);
      case RENEW_STAMP -> renewStamp(read, read.inputs[0]);
      case DELEGATE -> delegateRead(read, nowNanos);
    }
  }

  private void startFetches(LoopRead read, long nowNanos) {
    for (ReadInput input : read.inputs) {
      if (!read.mayFetch
          && input.value == null
          && !fetches.getWindow(input.shard).isOpen(nowNanos)) {
        read.blockingInput = input;
        read.releaseValues();
        fetches.getWindow(input.shard).addRead(read, nowNanos);
        queuedShards.set(input.shard);
        return;
      }
    }
    read.mayFetch = true;
    for (ReadInput input : read.inputs) {
      if (input.value == null) {
        if (!fetches.tryFetch(input, nowNanos)) {
          refuseRead(read, ReadResult.Cause.OVERLOADED, input.shard);
          return;
        }
        read.fetchCount++;
      }
    }
  }

  private void releaseReads(int shard, long nowNanos) {
    FetchWindow window = fetches.getWindow(shard);
    for (LoopRead read; (read = window.pollReleased(nowNanos)) != null; ) {
      read.mayFetch = true;
      takeStep(read, read.restart(nowNanos), nowNanos);
    }
    for (LoopRead read; (read = window.pollShed(nowNanos)) != null; ) {
      refuseRead(read, ReadResult.Cause.OVERLOADED, shard);
    }
    queuedShards.set(shard, window.hasQueuedReads());
  }

  private void blockRead(LoopRead read, long nowNanos) {
    read.blockedNanos = Math.min(read.blockedNanos, nowNanos);
    blockedReads.add(read);
    if (read.awaitedTick == 0) {
      control.requestInstalls();
    }
  }

  private void scanBlockedReads(long nowNanos) {
    long floor = requestedFloor;
    for (int remaining = blockedReads.size(); remaining > 0; remaining--) {
      LoopRead read = blockedReads.removeFirst();
      if (!read.isBlocked() || !read.isActive() || nowNanos > read.deadlineNanos) {
        advanceRead(read, nowNanos);
      } else {
        blockedReads.add(read);
        if (nowNanos - read.blockedNanos >= ReadRequest.DEPENDENCY_TIMEOUT_NANOS) {
          floor = Math.max(floor, read.awaitedTick);
        }
      }
    }
    if (floor > requestedFloor) {
      requestedFloor = floor;
      control.raiseFloor(floor);
    }
  }

  /** Refuses the reads that a stalled control thread holds, and returns the next such time. */
  private long expireControlReads(long nowNanos) {
    for (LoopRead read; (read = controlReads.peek()) != null; ) {
      if (!read.isAnswered && nowNanos < read.deadlineNanos + CONTROL_GRACE_NANOS) {
        return read.deadlineNanos + CONTROL_GRACE_NANOS;
      }
      controlReads.remove();
      if (!read.isAnswered) {
        refuseRead(read, ReadResult.Cause.TIMEOUT, read.budgetShard);
      }
    }
    return Long.MAX_VALUE;
  }

  private void renewStamp(LoopRead read, ReadInput input) {
    controlReads.add(read);
    control.findStamp(
        input.stream,
        input.getChain(),
        input.currentThrough,
        (stampNanos, nowNanos) -> {
          input.stampNanos = stampNanos;
          advanceRead(read, nowNanos);
        });
  }

  private void delegateRead(LoopRead read, long nowNanos) {
    read.isDelegated = true;
    if (control.hasCapacity()) {
      controlReads.add(read);
      control.read(
          createRemainder(read, nowNanos),
          result -> answerRead(read, read.mergeSource(result)),
          nowNanos);
    } else {
      refuseRead(read, ReadResult.Cause.OVERLOADED, read.budgetShard);
    }
  }

  /**
   * While a snapshot waits for one late fetch, its other versions go stale. The control thread
   * makes overlapping attempts at later ticks, and the first answer counts.
   */
  private void hedgeSnapshot(LoopRead read, long nowNanos) {
    long arrivalNanos = read.deadlineNanos - read.request.timeoutNanos();
    if (read.isSnapshot()
        && !read.isHedged
        && nowNanos - arrivalNanos >= ReadRequest.HEDGE_DELAY_NANOS
        && budget.getTotalCount() <= ReadRequest.MAX_HEDGED_KEY_COUNT
        && control.isKeepingUp()) {
      read.isHedged = true;
      control.read(
          createRemainder(read, nowNanos),
          result -> {
            if (result instanceof ReadResult.Served) {
              answerRead(read, read.mergeSource(result));
            }
          },
          nowNanos);
    }
  }

  private static ReadRequest createRemainder(LoopRead read, long nowNanos) {
    return new ReadRequest(
        read.request.keys(), read.request.after(), read.deadlineNanos - nowNanos);
  }

  private void refuseRead(LoopRead read, ReadResult.Cause cause, int shard) {
    answerRead(read, new ReadResult.Refused(cause, shard));
  }

  private void answerRead(LoopRead read, ReadResult result) {
    if (!read.isAnswered) {
      read.isAnswered = true;
      budget.release(read.budgetShard, read.budgetKeyCount);
      waitingCount.setOpaque(waitingCount.getPlain() - 1);
      read.releaseValues();
      read.callback.accept(result);
    }
  }

  private final class FetchListener implements LoopFetches.Listener {
    @Override
    public void onFetchEnded(
        ReadInput input,
        LoopFetches.Outcome outcome,
        @Nullable StoredVersion stored,
        long nowNanos) {
      LoopRead read = input.read;
      read.fetchCount--;
      if (!read.isActive()) {
        return;
      }
      if (outcome == LoopFetches.Outcome.OVERLOADED) {
        refuseRead(read, ReadResult.Cause.OVERLOADED, input.shard);
      } else if (outcome == LoopFetches.Outcome.DELEGATE
          || (stored != null && read.isTooLarge(input, stored.value()))) {
        if (stored != null) {
          read.recordSource(input, stored);
        }
        delegateRead(read, nowNanos);
      } else {
        if (stored != null) {
          read.acceptFetched(input, stored);
        }
        if (read.fetchCount == 0) {
          advanceRead(read, nowNanos);
        }
      }
    }

    @Override
    public void onFetchLate(ReadInput input, long nowNanos) {
      LoopRead read = input.read;
      if (read.isActive() && nowNanos >= read.deadlineNanos) {
        refuseRead(read, ReadResult.Cause.TIMEOUT, input.shard);
      } else if (read.isActive()) {
        hedgeSnapshot(read, nowNanos);
      }
    }
  }
}
