package dev.candor.server.replication;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.replication.ChangeRules;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.server.replication.ReplicaAnswer.Outcome;
import dev.candor.server.replication.ReplicaAnswer.State;
import dev.candor.server.store.ShardStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Commits the changes of a shard's replicas, one at a time (journal/replica-changes.md). A new
 * replica is a learner, which any leader promotes once it is current, so no change depends on the
 * process that requested it. Thread-safe.
 */
final class ReplicaChanger {

  /**
   * In this time the gateways subscribe to a learner, and it learns the other shards' positions.
   */
  private static final long MIN_LEARNER_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A follower that is further behind would delay the commits that need it. */
  private static final long MAX_LAG_ENTRIES = 32;

  private static final Duration CANDIDATE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(10);

  /** The parts of one run of the replica. */
  record Parts(
      RaftReplica replica,
      ReplicaLinks links,
      RaftTransport transport,
      QuorumProber prober,
      LeaderPreference preference,
      RaftLog log) {}

  private final ReplicaGroup group;
  private final Parts parts;
  private final LeaseClock clock;
  private final Lock changeLock = new ReentrantLock();
  private final AtomicBoolean isHandoverRequested = new AtomicBoolean();
  private volatile long leadingTerm;
  private volatile boolean isServing;
  private @Nullable Thread promotionThread;

  ReplicaChanger(ReplicaGroup group, Parts parts, LeaseClock clock) {
    this.group = group;
    this.parts = parts;
    this.clock = clock;
    parts.transport.setChangeHandler(
        (_, payload, _) -> executeRequest(ReplicaRequest.decode(payload)).encode());
  }

  /** Returns why {@code origin} cannot be added now, or null if it answers and may be added. */
  static @Nullable ReplicaAnswer checkCandidate(
      ReplicaGroup group, ReplicaLinks links, Replica origin) {
    ReplicaSet set = group.members().getSet();
    String problem = ChangeRules.findAdditionProblem(set, origin, group.members().getDirectory());
    if (problem != null) {
      return ReplicaAnswer.createFailure(Outcome.REFUSED, problem, set);
    }
    try {
      links.checkCandidate(origin, CANDIDATE_TIMEOUT);
      return null;
    } catch (IOException e) {
      String detail =
          "no origin that can join shard %d as %s answers on the replication port %d: %s"
              .formatted(set.shard(), origin.address(), origin.replicationPort(), e);
      return ReplicaAnswer.createFailure(Outcome.UNAVAILABLE, detail, set);
    }
  }

  /** Makes one attempt, here or at the leader. Blocks. */
  ReplicaAnswer submitRequest(ReplicaRequest request) {
    int leaderIndex = parts.replica.getLeaderIndex();
    if (leaderIndex == ShardStore.NO_LEADER || leaderIndex == group.ownIndex()) {
      return executeRequest(request);
    }
    try {
      var frame = new ReplicaLinks.Frame(RaftTransport.CHANGE, request.encode());
      return ReplicaAnswer.decode(parts.links.call(leaderIndex, frame, FORWARD_TIMEOUT));
    } catch (IOException | MalformedMessageException e) {
      return createFailure(Outcome.UNKNOWN, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Starts a promotion if one is due. One thread calls it.
   *
   * @param term the term that this replica leads, or 0
   * @param serves whether its store has passed the check for lost writes
   */
  void poll(long term, boolean serves) {
    leadingTerm = term;
    isServing = term > 0 && serves;
    if (isServing
        && (promotionThread == null || !promotionThread.isAlive())
        && findReadyLearner().isPresent()) {
      promotionThread =
          Thread.ofPlatform().name("replica-promotion").daemon().start(this::promoteLearner);
    }
  }

  /** Returns whether a request to remove this leader has arrived since the last call. */
  boolean takeHandoverRequest() {
    return isHandoverRequested.getAndSet(false);
  }

  private ReplicaAnswer executeRequest(ReplicaRequest request) {
    long term = leadingTerm;
    if (term == 0) {
      return createFailure(Outcome.UNAVAILABLE, "shard " + group.getShard() + " has no leader");
    }
    if (request.action() == ReplicaRequest.Action.LIST) {
      return describeReplicas();
    }
    if (!isServing) {
      return createFailure(
          Outcome.UNAVAILABLE, "shard " + group.getShard() + " does not serve; see its status");
    }
    changeLock.lock();
    try {
      return request.action() == ReplicaRequest.Action.ADD
          ? addLearner(request.requireReplica(), term)
          : removeReplica(request.requireReplica(), term);
    } finally {
      changeLock.unlock();
    }
  }

  private ReplicaAnswer addLearner(Replica origin, long term) {
    ReplicaSet set = group.members().getSet();
    if (set.findByEndpoints(origin) != null) {
      return describeReplicas();
    }
    ReplicaAnswer failure = checkCandidate(group, parts.links, origin);
    return failure != null ? failure : commitSet(set.addLearner(origin, term));
  }

  private ReplicaAnswer removeReplica(Replica member, long term) {
    ReplicaSet set = group.members().getSet();
    if (!member.isSameMember(set.findByIndex(member.index()))) {
      return describeReplicas();
    }
    String problem = ChangeRules.findRemovalProblem(set, member, this::isCurrent);
    if (problem != null) {
      // A new leader has yet to hear from its followers.
      return createFailure(
          set.listVoters().size() == 1 ? Outcome.REFUSED : Outcome.UNAVAILABLE, problem);
    }
    if (member.index() != group.ownIndex()) {
      return commitSet(set.removeReplica(member, term));
    }
    isHandoverRequested.set(
        parts.transport.listCurrentFollowers().stream()
            .anyMatch(index -> parts.preference.isWarmSuccessor(index, clock.readNanos())));
    return createFailure(
        Outcome.HANDING_OVER,
        "replica " + member.id() + " leads, and no other voter has taken over");
  }

  private void promoteLearner() {
    changeLock.lock();
    try {
      ReplicaSet set = group.members().getSet();
      findReadyLearner().ifPresent(learner -> commitSet(set.promoteLearner(learner, leadingTerm)));
    } finally {
      changeLock.unlock();
    }
  }

  private Optional<Replica> findReadyLearner() {
    ReplicaSet set = group.members().getSet();
    return set.replicas().stream()
        .filter(
            replica ->
                !replica.isVoter()
                    && isCurrent(replica)
                    && parts.prober.getEligibleSinceNanos(replica.index())
                        <= clock.readNanos() - MIN_LEARNER_NANOS
                    && ChangeRules.hasCurrentMajority(
                        set.promoteLearner(replica, 0), this::isCurrent))
        .findFirst();
  }

  /**
   * Commits {@code next} twice. A replica applies only the first entry with a version; the second
   * commit proves that a majority of the new voters uses it, so that it outlives this leader.
   */
  private ReplicaAnswer commitSet(ReplicaSet next) {
    return tryCommit(next) && next.equals(group.members().getSet()) && tryCommit(next)
        ? describeReplicas()
        : createFailure(Outcome.UNKNOWN, "the leader changed before the change was committed");
  }

  private boolean tryCommit(ReplicaSet next) {
    try {
      return next.term() > 0
          && parts.replica.getLeadingTerm() == next.term()
          && parts.replica.replicate(new Proposal(CommitFragment.fromReplicaSet(next)));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private boolean isCurrent(Replica replica) {
    return replica.index() == group.ownIndex()
        || (parts.prober.getEligibleSinceNanos(replica.index()) != Long.MAX_VALUE
            && parts.transport.getMatchIndex(replica)
                >= Math.max(0, parts.log.getLastCommittedIndex() - MAX_LAG_ENTRIES));
  }

  private ReplicaAnswer describeReplicas() {
    ReplicaSet set = group.members().getSet();
    return new ReplicaAnswer(
        Outcome.DONE, "", set, set.replicas().stream().map(this::describeProgress).toList());
  }

  private ReplicaAnswer.Progress describeProgress(Replica replica) {
    if (replica.index() == group.ownIndex()) {
      return new ReplicaAnswer.Progress(State.LEADER, null);
    }
    String problem = parts.prober.findFailure(replica);
    return new ReplicaAnswer.Progress(
        problem != null
            ? State.UNREACHABLE
            : isCurrent(replica) ? State.CURRENT : State.CATCHING_UP,
        problem);
  }

  private ReplicaAnswer createFailure(Outcome outcome, String detail) {
    return ReplicaAnswer.createFailure(outcome, detail, group.members().getSet());
  }
}
