package dev.candor.core.loop;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.region.FetchRequest;
import dev.candor.core.region.FillStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One loop's requests to the control thread, through a bounded queue. Each callback runs on the
 * loop, in a later poll.
 */
final class ControlClient {
  private static final long MAX_UNCOUNTED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Receives the outcome of a fetch. */
  interface FetchCallback {
    /** {@code stored} is null if none arrived; otherwise it is of the history of {@code chain}. */
    void onFetched(
        FillStatus status,
        @Nullable EpochChain chain,
        @Nullable StoredVersion stored,
        long nowNanos);
  }

  /** Receives the stamp of a tick. */
  interface StampCallback {
    void onStamp(long stampNanos, long nowNanos);
  }

  private final ReadLoops loops;
  private final TaskQueue inbox;
  private boolean isWakeUpDue;

  ControlClient(ReadLoops loops, TaskQueue inbox) {
    this.loops = loops;
    this.inbox = inbox;
  }

  /** Returns whether the queue has room. Callers check this before a read or a fetch. */
  boolean hasCapacity() {
    return loops.backlogLimit.tryAdmit(loops.tasks.getTaskCount());
  }

  /** Returns whether the next step would start a task. Only then is a redundant one worthwhile. */
  boolean isKeepingUp() {
    return loops.tasks.getTaskCount() < ReadLoops.TASKS_PER_STEP;
  }

  /** Wakes no thread. */
  void recordAnswer(Peer holder) {
    loops.answeringHolders.add(holder);
  }

  /**
   * The control thread may have read its clock before the request arrived, and an expired lease
   * would then look live. So the read starts at no time before {@code requestNanos}.
   */
  void read(ReadRequest request, Consumer<ReadResult> callback, long requestNanos) {
    Consumer<ReadResult> reply =
        result -> {
          List<Value> values =
              result instanceof ReadResult.Served served ? served.values() : List.of();
          if (!trySubmitValues(values, _ -> callback.accept(result))) {
            ReadResult refusal = createRefusal(ReadResult.Cause.OVERLOADED, request);
            inbox.submit(_ -> callback.accept(refusal));
          }
        };
    isWakeUpDue = true;
    loops.tasks.add(
        nowNanos -> {
          try {
            loops.controlPath.read(deductWait(request, nowNanos - requestNanos), reply, nowNanos);
          } catch (RuntimeException e) {
            reply.accept(createRefusal(ReadResult.Cause.INTERNAL_ERROR, request));
            throw e;
          }
        },
        requestNanos);
  }

  void fetch(FetchRequest request, FetchCallback callback) {
    ShardStream stream = loops.context.state().getStream(request.shard());
    addTask(
        startNanos ->
            loops.controlPath.fetch(
                request,
                (status, fetched, _) -> {
                  EpochChain chain = stream.getChain();
                  // While a shard is dropped, its entries can be of an earlier history.
                  StoredVersion stored = stream.getReceivedTick() == 0 ? null : fetched;
                  if (!trySubmitValues(
                      stored == null ? List.of() : List.of(stored.value()),
                      nowNanos -> callback.onFetched(status, chain, stored, nowNanos))) {
                    inbox.submit(
                        nowNanos ->
                            callback.onFetched(FillStatus.OVERLOADED, chain, null, nowNanos));
                  }
                },
                startNanos));
  }

  /** Looks up the latest stamp that vouches for a version that was current at {@code tick}. */
  @SuppressWarnings("ReferenceEquality")
  void findStamp(ShardStream stream, EpochChain chain, long tick, StampCallback callback) {
    addTask(
        _ -> {
          long stampNanos = stream.getChain() == chain ? stream.findStampNanos(tick) : Stamps.NONE;
          inbox.submit(nowNanos -> callback.onStamp(stampNanos, nowNanos));
        });
  }

  void probeHolder(int shard, Address holder) {
    addTask(_ -> loops.controlPath.probeHolder(shard, holder));
  }

  /** {@code tick} must be one that an origin has reached. */
  void raiseFloor(long tick) {
    addTask(_ -> loops.context.state().raiseFloor(tick));
  }

  /** Makes the control thread cache the pending installs now. */
  void requestInstalls() {
    isWakeUpDue = true;
  }

  /** Wakes the control thread once for all requests of a batch. */
  void flush() {
    if (isWakeUpDue) {
      isWakeUpDue = false;
      loops.tasks.requestWakeUp();
    }
  }

  /** A short wait is not deducted, because reads with the full timeout are cheaper to schedule. */
  private static ReadRequest deductWait(ReadRequest request, long waitNanos) {
    return waitNanos < MAX_UNCOUNTED_WAIT_NANOS
        ? request
        : new ReadRequest(request.keys(), request.after(), request.timeoutNanos() - waitNanos);
  }

  private ReadResult createRefusal(ReadResult.Cause cause, ReadRequest request) {
    return new ReadResult.Refused(
        cause, loops.context.topology().getShard(request.keys().getFirst()));
  }

  /** Submits {@code task} to the loop, unless its {@code values} exceed the {@link ReplyBudget}. */
  private boolean trySubmitValues(List<Value> values, LongConsumer task) {
    if (!loops.replyBudget.tryRetain(values)) {
      return false;
    }
    inbox.submit(
        nowNanos -> {
          loops.replyBudget.release(values);
          task.accept(nowNanos);
        });
    return true;
  }

  private void addTask(LongConsumer task) {
    loops.tasks.add(task, Long.MIN_VALUE);
    isWakeUpDue = true;
  }
}
