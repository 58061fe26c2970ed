package dev.candor.server.replication;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.replication.ChangeRules;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.replication.ReplicaAnswer.Outcome;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.SingleCopyStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An origin's store: a replica, or a single copy that becomes one when a second replica is added.
 * Thread-safe.
 */
public final class OriginStore implements ShardStore {
  private final LeaseClock clock;
  private final DataDirectory directory;
  private final ShardMembers members;
  private final Supplier<ReplicaGroup> groupFactory;
  private final long startNanos;
  private volatile ShardStore current;
  private volatile @Nullable ReplicaGroup group;
  private volatile @Nullable WakeUpMonitor wakeUpMonitor;
  private volatile @Nullable SwitchableLeadership singleLeadership;
  private volatile @Nullable Listener listener;
  private volatile Runnable handoverAction = () -> {};
  private volatile Runnable replicationListener = () -> {};
  private volatile ServiceState serviceState = ServiceState.UNKNOWN;

  /**
   * Opens the store. A single copy calls {@code groupFactory} only when a replica is to be added.
   */
  public OriginStore(
      NodeConfig config,
      DataDirectory directory,
      ShardMembers members,
      LeaseClock clock,
      Supplier<ReplicaGroup> groupFactory)
      throws IOException {
    this.clock = clock;
    this.groupFactory = groupFactory;
    this.directory = directory;
    this.members = members;
    startNanos = clock.readNanos();

    SingleCopyConversion.removeLeftovers(directory, members);
    if (members.isStored()
        || members.getSet().replicas().size() > 1
        || members.getSet().historyId() == 0
        || ReplicaGroup.hasBeenReplica(config, members.getSet().historyId())) {
      group = groupFactory.get();
      current = new ReplicatedStore(group, directory, clock, startNanos);
    } else {
      UnusedRaftLog.deleteIfPresent(directory);
      current = SingleCopyStore.openExisting(directory, config.origin().blockCache().bytes());
    }
  }

  public boolean isReplicated() {
    return current instanceof ReplicatedStore;
  }

  /** Returns whether this replica's host has kept the end of its log from an earlier run. */
  public boolean hasRememberedLog() {
    VolatileReplicaState memory = Objects.requireNonNull(group).memory();
    return memory.hasHistory(members.getSet().historyId()) && memory.getBounds() != null;
  }

  /** Sets what runs once the store is a started replica. Must precede {@link #start}. */
  public void setReplicationListener(Runnable action) {
    replicationListener = action;
  }

  /** See {@link ShardHistory#findConflict}. */
  public Optional<String> findHistoryConflict() {
    return isReplicated()
        ? Objects.requireNonNull(group).history().findConflict()
        : Optional.empty();
  }

  /** Makes one attempt at {@code request}. Blocks. */
  public ReplicaAnswer submitRequest(ReplicaRequest request) throws InterruptedException {
    if (current instanceof ReplicatedStore replicated) {
      return replicated.submitRequest(request);
    }
    ReplicaSet set = members.getSet();
    if (request.action() == ReplicaRequest.Action.REMOVE) {
      String problem = ChangeRules.findRemovalProblem(set, request.requireReplica(), _ -> true);
      return ReplicaAnswer.createFailure(Outcome.REFUSED, Objects.requireNonNull(problem), set);
    }
    if (request.action() == ReplicaRequest.Action.LIST
        || set.findByEndpoints(request.requireReplica()) != null) {
      return new ReplicaAnswer(
          Outcome.DONE,
          "",
          set,
          List.of(new ReplicaAnswer.Progress(ReplicaAnswer.State.LEADER, null)));
    }
    try {
      ReplicaAnswer failure = convertSingleCopy(request.requireReplica());
      return failure != null ? failure : submitRequest(request);
    } catch (IOException | UncheckedIOException e) {
      return ReplicaAnswer.createFailure(
          Outcome.UNAVAILABLE, "the single copy cannot become a replica: " + e.getMessage(), set);
    }
  }

  @Override
  public void start(Listener next) throws IOException {
    listener = next;
    if (current instanceof ReplicatedStore replicated) {
      replicated.start(next);
      onReplicationStarted(replicated);
      return;
    }
    current.start(
        new Listener() {
          @Override
          public void onLeadershipStarted(CommitLog log, StampAuthority authority) {
            var leadership = new SwitchableLeadership(log, authority);
            singleLeadership = leadership;
            next.onLeadershipStarted(leadership, leadership);
          }

          @Override
          public void onLeadershipEnded() {
            singleLeadership = null;
            next.onLeadershipEnded();
          }
        });
  }

  @Override
  public int getLeaderIndex() {
    return current.getLeaderIndex();
  }

  @Override
  public boolean isCurrent() {
    return current.isCurrent();
  }

  @Override
  public @Nullable String getFailure() {
    return current.getFailure();
  }

  @Override
  public @Nullable String findLoss() {
    return current.findLoss();
  }

  @Override
  public boolean acceptLoss() {
    return current.acceptLoss();
  }

  @Override
  public long getAcceptedLossId() {
    return current.getAcceptedLossId();
  }

  @Override
  public StoreSnapshot openSnapshot() {
    return current.openSnapshot();
  }

  @Override
  public Map<String, Object> getDetails() {
    return current.getDetails();
  }

  @Override
  public void createCheckpoint(Path target) throws IOException {
    current.createCheckpoint(target);
  }

  @Override
  public boolean hasQuorum() {
    return current.hasQuorum();
  }

  @Override
  public void setHandoverAction(Runnable action) {
    handoverAction = action;
    current.setHandoverAction(action);
  }

  @Override
  public void setFitness(boolean isInConflict, int regionCount) {
    current.setFitness(isInConflict, regionCount);
  }

  @Override
  public void setServiceState(ServiceState state) {
    serviceState = state;
    current.setServiceState(state);
  }

  @Override
  public void announceLeaving() {
    current.announceLeaving();
  }

  @Override
  public void transferLeadership() {
    current.transferLeadership();
  }

  @Override
  public synchronized void close() throws IOException {
    singleLeadership = null;
    if (wakeUpMonitor != null) {
      wakeUpMonitor.close();
    }
    current.close();
  }

  /**
   * Returns null once the store is a replica. It stays a single copy unless {@code origin} answers.
   */
  private synchronized @Nullable ReplicaAnswer convertSingleCopy(Replica origin)
      throws IOException, InterruptedException {
    if (!(current instanceof SingleCopyStore singleCopy)) {
      return null;
    }
    SwitchableLeadership leadership = singleLeadership;
    if (leadership == null || serviceState != ServiceState.SERVING) {
      throw new IOException("it does not serve; see its status");
    }
    ReplicaGroup newGroup = Objects.requireNonNullElseGet(group, groupFactory);
    group = newGroup;
    try (var links =
        new ReplicaLinks(newGroup, new ForkGuard(0, new BranchFile(directory), null))) {
      ReplicaAnswer failure = ReplicaChanger.checkCandidate(newGroup, links, origin);
      if (failure != null) {
        return failure;
      }
      // The request is retried, and a port in use must not cost a Raft server each time.
      links.bindPort();
    }
    var replicated = new ReplicatedStore(newGroup, directory, clock, startNanos);
    replicated.setHandoverAction(handoverAction);
    replicated.setServiceState(serviceState);
    SingleCopyConversion.convertStore(
        newGroup, directory, singleCopy, leadership, replicated, Objects.requireNonNull(listener));
    current = replicated;
    onReplicationStarted(replicated);
    return null;
  }

  private void onReplicationStarted(ReplicatedStore replicated) {
    wakeUpMonitor = new WakeUpMonitor(replicated);
    replicationListener.run();
  }
}
