package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.node.Address;
import dev.candor.server.store.CommitLog;
import dev.candor.server.transport.LinkRule;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.metrics.SegmentedRaftLogMetrics;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

/** The faults of journal/ratis-faults.md, provoked in real Ratis servers. */
class RatisGuardTest extends ReplicaCluster {
  /** A log's lock that stalls the next append before it, and so after Ratis's check of the term. */
  private static final class StallingLock extends ReentrantReadWriteLock implements AutoCloseable {
    final CompletableFuture<Boolean> stalled = new CompletableFuture<>();
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();

    @Override
    public ReentrantReadWriteLock.WriteLock writeLock() {
      boolean isAppend =
          StackWalker.getInstance()
              .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("appendImpl")));
      if (isAppend && stalled.complete(true)) {
        released.join();
      }
      return super.writeLock();
    }

    @Override
    public void close() {
      released.complete(true);
    }
  }

  /** RATIS-2644. */
  @Test
  void voteDuringAStalledAppendLosesNoAcknowledgedWrite() throws Exception {
    Replica leader = writeEverywhere();
    Replica cutOff = getFollower(leader, 2);
    CommitLog log = leader.log;
    FutureTask<Boolean> append;
    Replica stalled = getFollower(leader, 1);
    Object term = stalled.store.getDetails().get("term");
    try (StallingLock lock = installStallingLock(stalled)) {
      cutLink(leader, cutOff);
      cutLink(cutOff, leader);
      append = startTask(() -> log.append(createPut(2, new byte[10])));
      lock.stalled.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      // The follower that is cut off starts several elections in 1 s. A vote ends the stall.
      for (int millis = 0;
          millis < 1_000 && term.equals(stalled.store.getDetails().get("term"));
          millis++) {
        Thread.sleep(1);
      }
    }
    boolean isAcknowledged = append.get();
    leader.stop();

    assertThat(read(2) != null || !isAcknowledged).as("an acknowledged write exists").isTrue();
  }

  /** RATIS-2646. */
  @Test
  void deposedLeaderDoesNotWaitForItsCallToAStalledFollower() throws Exception {
    Replica leader = writeEverywhere();
    Replica successor = getFollower(leader, 2);
    try (StallingLock lock = installStallingLock(getFollower(leader, 1))) {
      for (int key = 2; key < 10; key++) {
        write(key, 10);
      }
      lock.stalled.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      Object leaderState =
          readField(leader.store, "replica.division.role.leaderState", AtomicReference.class).get();
      for (Object sender : (Iterable<?>) readField(leaderState, "senders", Object.class)) {
        LogAppender appender = (LogAppender) sender;
        if (ReplicaGroup.toIndex(appender.getFollowerId()) != successor.index) {
          assertThat(appender.stopAsync()).isDone();
        }
      }

      var _ =
          startTask(
              () -> {
                leader.store.transferLeadership();
                return true;
              });

      await().atMost(TIMEOUT).until(() -> successor.log != null);
      assertThat(write(10, 10)).isNotNull();
    }
  }

  /** RATIS-2834. */
  @Test
  void leaderCommitsAfterATransferThatFailedAtOnce() throws Exception {
    Replica leader = writeEverywhere();
    Object division = readField(leader.store, "replica.division", Object.class);
    ExecutorService executor = readField(division, "serverExecutor", ExecutorService.class);
    String injectionPoint = "RaftServerImpl.startLeaderElection";
    CompletableFuture<Boolean> refused = new CompletableFuture<>();
    CodeInjectionForTesting.put(
        injectionPoint,
        (_, _, _) -> {
          refused.complete(true);
          throw new IllegalStateException("the test refuses the election");
        });
    try {
      // The call must have failed by the time that Ratis has submitted it.
      writeField(
          division,
          division.getClass(),
          "serverExecutor",
          MoreExecutors.newDirectExecutorService());
      leader.store.transferLeadership();
    } finally {
      writeField(division, division.getClass(), "serverExecutor", executor);
      CodeInjectionForTesting.remove(injectionPoint);
    }

    assertThat(refused).isCompleted();
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> write(2, 10) != null);
  }

  /** RATIS-2843. */
  @Test
  void wipedFollowerCountsTowardsTheMajorityOfTheSameTerm() throws Exception {
    Replica leader = writeEverywhere();
    Replica wiped = getFollower(leader, 1);
    wiped.stop();
    wiped.path = root.resolve("empty");
    wiped.start();
    await().atMost(TIMEOUT).until(wiped.store::isCurrent);
    getFollower(leader, 2).stop();

    assertThat(write(2, 10)).isNotNull();
  }

  /** RATIS-2719. */
  @Test
  void closingEndsTheCacheEvictionBeforeItTakesTheLogsLock() throws Exception {
    Replica follower = getFollower(writeEverywhere(), 1);
    RaftLogBase log = getRaftLog(follower);
    Thread eviction = (Thread) readField(log, "cacheEviction.daemon", AtomicReference.class).get();
    FutureTask<Boolean> stop;
    isolate(follower);

    try (var _ = log.readLock()) {
      stop =
          startTask(
              () -> {
                follower.stop();
                return true;
              });
      assertThat(eviction.join(TIMEOUT)).isTrue();
    }
    assertThat(stop.get()).isTrue();
  }

  @Test
  void replicaRestartsIfApplyingFailsWhileItCloses() throws Exception {
    Replica follower = getFollower(writeEverywhere(), 1);
    ShardStateMachine stateMachine =
        readField(follower.store, "replica.stateMachine", ShardStateMachine.class);
    Object updater =
        readField(follower.store, "replica.division.state.stateMachineUpdater", Supplier.class)
            .get();
    AtomicReference<?> stopIndex = readField(updater, "stopIndex", AtomicReference.class);
    // Delays the exception until the supervisor, which has seen the failure, stops the updater.
    Runnable listener = () -> await().atMost(TIMEOUT).until(() -> stopIndex.get() != null);
    writeField(stateMachine, ShardStateMachine.class, "changeListener", listener);
    stateMachine.getStore().close();

    write(2, 10);

    await().atMost(TIMEOUT).until(() -> stopIndex.get() != null);
    await().atMost(TIMEOUT).until(follower.store::isCurrent);
  }

  /** A purge of the log fails a read in the same way. */
  @Test
  void followerCatchesUpAfterAFailedReadOfARequestsSecondEntry() throws Exception {
    Replica leader = writeEverywhere();
    Replica follower = getFollower(leader, 1);
    follower.stop();
    write(2, 10);
    write(3, 10);
    AtomicInteger readCount = new AtomicInteger();
    RaftServer.Division division =
        readField(leader.store, "replica.division", RaftServer.Division.class);
    var failingMetrics =
        new SegmentedRaftLogMetrics(division.getMemberId()) {
          @Override
          public void onRaftLogCacheHit() {
            if (Thread.currentThread().getName().contains("->" + follower.index)
                && readCount.incrementAndGet() == 2) {
              throw new IllegalStateException("an injected failure");
            }
          }
        };
    writeField(division.getRaftLog(), SegmentedRaftLog.class, "metrics", failingMetrics);

    follower.start();

    waitUntilApplied();
    assertThat(readCount).hasValueGreaterThan(2);
  }

  @Test
  void majorityElectsALeaderAfterBothOfItsDisksRefusedAnEntry() throws Exception {
    Replica leader = writeEverywhere();
    Replica follower = getFollower(leader, 1);
    getFollower(leader, 2).stop();
    CompletableFuture<Boolean> sent = new CompletableFuture<>();
    injectWriteFailure(leader, sent::join);
    injectWriteFailure(follower, () -> sent.complete(true));

    CommitLog log = leader.log;
    var _ = startTask(() -> log.append(createPut(2, new byte[10])));
    await().atMost(TIMEOUT).until(() -> leader.store.getFailure() != null);

    assertThat(read(1)).hasSize(10);
  }

  @Test
  void followerDoesNotConfirmARepeatedEntryThatItHasOnlyCached() throws Exception {
    Replica leader = writeEverywhere();
    Replica follower = getFollower(leader, 1);
    getFollower(leader, 2).stop();
    CompletableFuture<Boolean> failed = new CompletableFuture<>();
    injectWriteFailure(follower, () -> failed.complete(true));
    // Pauses the supervisor, so that the leader repeats its append before the replica restarts.
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    CompletableFuture<Boolean> paused = new CompletableFuture<>();
    Semaphore changes =
        new Semaphore(0) {
          @Override
          public boolean tryAcquire(long timeout, TimeUnit unit) {
            paused.complete(true);
            return released.join();
          }
        };
    writeField(follower.store, ReplicatedStore.class, "changes", changes);
    paused.join();

    Semaphore repeatedCalls = new Semaphore(0);
    String injectionPoint = "RaftServerImpl.appendEntries";
    CodeInjectionForTesting.put(
        injectionPoint,
        (_, _, _) -> {
          if (failed.isDone()) {
            repeatedCalls.release();
          }
          return true;
        });
    CommitLog log = leader.log;
    FutureTask<Boolean> append = startTask(() -> log.append(createPut(2, new byte[10])));
    try {
      await()
          .atMost(TIMEOUT)
          .until(() -> repeatedCalls.availablePermits() >= 20 || append.isDone());
      // A probe that is answered during a call would keep the leader from stepping down.
      cutLink(leader, follower);
      cutLink(follower, leader);
      assertThat(append.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isFalse();
    } finally {
      CodeInjectionForTesting.remove(injectionPoint);
      released.complete(true);
    }
  }

  @Test
  void leaderWhoseFirstEntryIsNeverSyncedHandsOver() throws Exception {
    Replica leader = writeEverywhere();
    Replica stalled = getFollower(leader, 1);
    CompletableFuture<Boolean> blocked = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    // A new term closes the open segment.
    replaceLogOutput(
        stalled,
        new SegmentedRaftLogOutputStream(
            root.resolve("unused").toFile(), false, 1024, 1024, ByteBuffer.allocate(1024)) {
          @Override
          public void close() {
            blocked.complete(true);
            released.join();
          }
        });
    try {
      stalled.store.setFitness(false, 1);
      blocked.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);

      // The previous leader can still be refusing commits for its transfer.
      Replica writer =
          await()
              .atMost(TIMEOUT)
              .ignoreException(CommitLog.LeadershipException.class)
              .until(() -> write(2, 10), Objects::nonNull);
      assertThat(writer).isNotSameAs(stalled);
    } finally {
      released.complete(true);
    }
  }

  @Test
  void commitWaitsForTheLeadersOwnSync() throws Exception {
    Replica leader = writeEverywhere();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    long index = getRaftLog(leader).getNextIndex();
    injectWriteFailure(leader, released::join);
    CommitLog log = leader.log;
    FutureTask<Boolean> append = startTask(() -> log.append(createPut(2, new byte[10])));
    try {
      await()
          .atMost(TIMEOUT)
          .until(() -> getRaftLog(getFollower(leader, 1)).getFlushIndex() >= index);

      // This takes the locks of the server and of the log, which the blocked write must not hold.
      assertThat(leader.store.getDetails()).containsKey("log_position");
      assertThat(append).isNotDone();
    } finally {
      released.complete(true);
    }
    await().atMost(TIMEOUT).until(() -> leader.store.getFailure() != null);
  }

  @Test
  void leaderRestartsIfItCannotApplyItsCommit() throws Exception {
    Replica leader = writeEverywhere();
    CommitLog log = leader.log;
    readField(leader.store, "replica.stateMachine", ShardStateMachine.class).getStore().close();

    FutureTask<Boolean> append = startTask(() -> log.append(createPut(2, new byte[10])));

    assertThat(append.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isFalse();
    await().atMost(TIMEOUT).until(() -> leader.store.getFailure() != null);
    await().atMost(TIMEOUT).until(leader.store::isCurrent);
    assertThat(read(1)).hasSize(10);
  }

  private static void replaceLogOutput(Replica replica, SegmentedRaftLogOutputStream output)
      throws Exception {
    Object worker = readField(getRaftLog(replica), "fileLogWorker", Object.class);
    readField(worker, "out", Closeable.class).close();
    writeField(worker, worker.getClass(), "out", output);
  }

  /** Makes the next write of the log run {@code action} and fail, as on a full disk. */
  private void injectWriteFailure(Replica replica, Runnable action) throws Exception {
    File file = root.resolve("unused-" + replica.index).toFile();
    var output =
        new SegmentedRaftLogOutputStream(file, false, 1024, 1024, ByteBuffer.allocate(1024)) {
          @Override
          public void write(LogEntryProto entry) throws IOException {
            action.run();
            throw new IOException("No space left on device");
          }
        };
    replaceLogOutput(replica, output);
  }

  private Replica writeEverywhere() {
    Replica leader = write(1, 10);
    waitUntilApplied();
    return leader;
  }

  private Replica getFollower(Replica leader, int offset) {
    return replicas.get((leader.index + offset) % replicas.size());
  }

  private static void cutLink(Replica sender, Replica receiver) {
    sender.shaper.setRules(
        Map.of(
            new Address("127.0.0.1", receiver.index + 1), new LinkRule(true, Duration.ZERO, 0, 0)));
  }

  private static StallingLock installStallingLock(Replica replica)
      throws ReflectiveOperationException {
    StallingLock lock = new StallingLock();
    writeField(getRaftLog(replica), RaftLogBase.class, "lock", lock);
    return lock;
  }

  private static void writeField(Object target, Class<?> owner, String name, Object value)
      throws ReflectiveOperationException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    field.set(target, value);
  }

  private static RaftLogBase getRaftLog(Replica replica) {
    return (RaftLogBase)
        readField(replica.store, "replica.division", RaftServer.Division.class).getRaftLog();
  }

  private static <T> T readField(Object target, String path, Class<T> type) {
    return FieldSupport.extraction().fieldValue(path, type, target);
  }

  private static FutureTask<Boolean> startTask(Callable<Boolean> callable) {
    FutureTask<Boolean> task = new FutureTask<>(callable);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
