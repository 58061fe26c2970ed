package dev.candor.simulator.cluster;

import dev.candor.client.Version;
import dev.candor.core.delta.ClockOffset;
import dev.candor.core.delta.CommitTimes;
import dev.candor.core.lease.Stamps;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.OriginNode;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.origin.WriteResult;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A model of a shard's PostgreSQL database and of the source that follows it. Each leader term
 * replays the log from its stored position, after a decoding delay, and stamps by fences.
 */
public final class SimulatedDatabase {
  private static final long POLL_NANOS = 2 * Scheduler.MILLISECOND;

  private record Commit(WriteRequest request, long commitNanos, Consumer<Version> onSealed) {}

  private final Scheduler scheduler;
  private final SimulatedDisk disk;
  private final long decodingNanos;
  private final List<Commit> log = new ArrayList<>();
  private long clockOffsetNanos;
  private ClockOffset measuredOffset = ClockOffset.ZERO;
  private boolean isStamping = true;

  SimulatedDatabase(Scheduler scheduler, SimulatedDisk disk, long decodingNanos) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.decodingNanos = decodingNanos;
  }

  /** Commits at once. {@code onSealed} never runs if the leader that stores the commit is lost. */
  public void commitChanges(List<Change> changes, List<Version> after, Consumer<Version> onSealed) {
    byte[] position = ByteBuffer.allocate(Integer.BYTES).putInt(log.size() + 1).array();
    log.add(
        new Commit(
            WriteRequest.createSourced(changes, after, position, readInstant())
                .withMargin(CommitTimes.Margin.of(readMicros())),
            scheduler.getNowNanos(),
            onSealed));
  }

  /** Steps the clock without the origin noticing, as when both share a host. */
  public void stepClock(long offsetNanos) {
    clockOffsetNanos += offsetNanos;
  }

  /** Sets the offset that the origin measures between this clock and its own. */
  public void setMeasuredOffset(ClockOffset offset) {
    measuredOffset = offset;
  }

  /** Sets whether deltas renew leases, which they do not while a source copies its database. */
  public void setStamping(boolean isStamping) {
    this.isStamping = isStamping;
  }

  /** Follows the log until {@code host} is killed, and returns the authority of that term. */
  StampAuthority startFollowing(
      Host host, OriginNode node, StampAuthority leadership, BooleanSupplier isLeading) {
    Follower follower = new Follower(host, node, leadership, isLeading);
    host.scheduleTask(POLL_NANOS, follower::poll);
    return follower;
  }

  private long readInstant() {
    return readMicros() / CommitTimes.INSTANT_MICROS;
  }

  private long readMicros() {
    // The epoch is far enough back for any step.
    return (scheduler.getNowNanos() + clockOffsetNanos + 86_400 * Scheduler.SECOND) / 1_000;
  }

  private record Fence(long startNanos, long commitNanos, long instant, int logSize) {}

  private final class Follower implements StampAuthority {
    private final Host host;
    private final OriginNode node;
    private final StampAuthority leadership;
    private final BooleanSupplier isLeading;
    private final Queue<Fence> fences = new ArrayDeque<>();
    private Fence completedFence = new Fence(Stamps.NONE, 0, 0, 0);
    private long fencedInstant;
    private int submittedCount;
    private int sealedCount;
    private boolean needsBarrier = true;
    private boolean isWaiting;

    Follower(Host host, OriginNode node, StampAuthority leadership, BooleanSupplier isLeading) {
      this.host = host;
      this.node = node;
      this.leadership = leadership;
      this.isLeading = isLeading;
    }

    @Override
    public long getStampNanos(long nowNanos) {
      return isStamping
          ? Math.min(completedFence.startNanos, leadership.getStampNanos(nowNanos))
          : Stamps.NONE;
    }

    @Override
    public long getLeadershipStampNanos(long nowNanos) {
      return leadership.getStampNanos(nowNanos);
    }

    @Override
    public boolean hasDatabase() {
      return true;
    }

    @Override
    public long getFenceInstant() {
      return completedFence.instant;
    }

    @Override
    public ClockOffset getClockOffset() {
      return measuredOffset;
    }

    void poll(long nowNanos) {
      if (!isLeading.getAsBoolean()) {
        return;
      }
      host.scheduleTask(POLL_NANOS, this::poll);
      long decodedNanos = scheduler.getNowNanos() - decodingNanos;
      if (fencedInstant != readInstant()) {
        fencedInstant = readInstant();
        fences.add(new Fence(nowNanos, scheduler.getNowNanos(), fencedInstant, log.size()));
      }
      if (needsBarrier && !isWaiting) {
        writeBarrier(nowNanos);
      }
      while (!needsBarrier
          && !isWaiting
          && submittedCount < log.size()
          && log.get(submittedCount).commitNanos <= decodedNanos) {
        submitCommit(log.get(submittedCount), nowNanos);
      }
      while (!needsBarrier
          && !fences.isEmpty()
          && fences.element().logSize <= sealedCount
          && fences.element().commitNanos <= decodedNanos) {
        completedFence = fences.remove();
      }
    }

    private void writeBarrier(long nowNanos) {
      isWaiting = true;
      node.write(
          WriteRequest.createSourced(List.of(), List.of(), new byte[0], 0),
          result -> {
            isWaiting = false;
            needsBarrier = !(result instanceof WriteResult.Written);
            byte[] position = disk.readValue(StoreKeys.forSourcePosition());
            submittedCount = position == null ? 0 : ByteBuffer.wrap(position).getInt();
            sealedCount = submittedCount;
          },
          nowNanos);
    }

    private void submitCommit(Commit commit, long nowNanos) {
      if (commit.request.after().stream()
          .anyMatch(version -> version.tick() > node.getNextTick(nowNanos))) {
        isWaiting = true;
        node.confirmDependencies(
            commit.request.after(),
            cause -> {
              isWaiting = false;
              needsBarrier |= cause != null;
            },
            nowNanos);
        return;
      }
      int count = ++submittedCount;
      node.write(
          commit.request,
          result -> {
            if (result instanceof WriteResult.Written(Version version)) {
              sealedCount = count;
              commit.onSealed.accept(version);
            } else {
              needsBarrier = true;
            }
          },
          nowNanos);
    }
  }
}
