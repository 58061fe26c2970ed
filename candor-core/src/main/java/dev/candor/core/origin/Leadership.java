package dev.candor.core.origin;

import dev.candor.core.causal.ColdStart;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.HistoryIds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One period in which this replica may write: the whole run of a single copy, or one leader term.
 * It begins an epoch, checks the resulting chain against what peers have seen, and then serves
 * through a {@link Sequencer}, unless the store was rolled back. A store that needs a {@link
 * HistoryConfirmation}, or higher versions, serves only in a second epoch.
 */
final class Leadership {
  private record Opened(EpochStart start, StoreSnapshot snapshot) {}

  private final ShardContext context;
  private final Storage storage;
  private final StampAuthority authority;
  private final PeerPositions peerPositions;
  private final RandomGenerator random;
  private final int replicaIndex;
  private final BooleanSupplier isColdStart;
  private boolean isEpochDue = true;
  private Position lostPosition = Position.NONE;
  private long acceptedLossId;
  private long historyId;
  private boolean isCopied;
  private boolean isConfirmed;
  private boolean needsConfirmation;
  private @Nullable Opened opened;
  private @Nullable EpochChain chain;
  private @Nullable Sequencer sequencer;
  private ShardMetadata metadata = new ShardMetadata();
  private OriginStatus.@Nullable Rollback rollback;
  private long rollbackNanos = Stamps.NONE;

  /** Until a quorum round follows the report, the unknown position may be a successor's. */
  private boolean isRollbackProven;

  private boolean isClosed;

  Leadership(
      ShardContext context,
      Storage storage,
      StampAuthority authority,
      PeerPositions peerPositions,
      RandomGenerator random,
      int replicaIndex,
      BooleanSupplier isColdStart) {
    this.context = context;
    this.storage = storage;
    this.authority = authority;
    this.peerPositions = peerPositions;
    this.random = random;
    this.replicaIndex = replicaIndex;
    this.isColdStart = isColdStart;
  }

  /** Returns null unless this replica serves. */
  @Nullable Sequencer getSequencer() {
    return sequencer;
  }

  OriginStatus getStatus() {
    if (sequencer != null) {
      return sequencer.getStatus();
    }
    if (isRollbackProven) {
      return new OriginStatus(OriginStatus.State.ROLLED_BACK, Position.NONE, 0, 0, rollback);
    }
    OriginStatus.State state =
        rollback == null ? OriginStatus.State.STARTING : OriginStatus.State.FOLLOWING;
    return new OriginStatus(state, Position.NONE, 0, 0, null);
  }

  long poll(long nowNanos) {
    if (isEpochDue) {
      isEpochDue = false;
      beginEpoch(nowNanos);
    }
    if (opened instanceof Opened(EpochStart start, StoreSnapshot snapshot)) {
      opened = null;
      // The stored ceiling now covers the downtime.
      context.clock().clearDowntime();
      chain = start.chain();
      metadata = start.metadata();
      checkPeerPositions(nowNanos);
      needsConfirmation = start.needsConfirmation() || (needsWitnessesForCopy() && !isConfirmed);
      if (rollback == null && !needsConfirmation) {
        sequencer = new Sequencer(context, storage, authority, start);
        sequencer.start(start.firstDelta(), snapshot, nowNanos);
      } else {
        snapshot.close();
      }
    }
    updateRollbackProof(nowNanos);
    if (isRollbackProven && isOnlyTickAhead()) {
      scheduleEpoch();
      return nowNanos;
    }
    if (isConfirmationDue() && !awaitsWitnesses()) {
      confirmHistory();
      return nowNanos;
    }
    return sequencer == null ? Long.MAX_VALUE : sequencer.poll(nowNanos);
  }

  /** Stops serving if a peer has seen a position that the store lacks. */
  void checkPeerPositions(long nowNanos) {
    if (rollback == null) {
      rollbackNanos = nowNanos;
    }
    if (sequencer != null) {
      metadata = sequencer.getMetadata();
    }
    rollback = chain == null ? null : peerPositions.findRollback(chain, metadata);
    updateRollbackProof(nowNanos);
    if (rollback != null) {
      closeSequencer();
    }
  }

  /** Must precede the first poll. See {@link EpochStart.Plan#acceptedLossId}. */
  void setAcceptedLossId(long lossId) {
    acceptedLossId = lossId;
  }

  /** Must precede the first poll. See {@link EpochStart.Plan#historyId}. */
  void setHistory(long historyId, DirectoryEvidence evidence) {
    this.historyId = historyId;
    isCopied = evidence == DirectoryEvidence.COPIED;
  }

  /** Returns whether the store serves only after {@link #confirmHistory}. */
  boolean awaitsWitnesses() {
    return isConfirmationDue()
        && (HistoryIds.isAdoptedOrRestored(historyId) || needsWitnessesForCopy());
  }

  void confirmHistory() {
    isConfirmed = true;
    scheduleEpoch();
  }

  /** Returns whether the next poll may begin an incarnation for {@link #setAcceptedLossId}. */
  boolean isAcceptanceDue() {
    return isEpochDue && acceptedLossId != 0;
  }

  /** Returns the tick ceiling of the store, or 0 before the first epoch has begun. */
  long getCeilingTick() {
    return metadata.ceilingTick;
  }

  boolean acceptLoss() {
    if (rollback == null || !isRollbackProven) {
      return false;
    }
    lostPosition = rollback.seenPosition();
    confirmHistory();
    return true;
  }

  void close() {
    isClosed = true;
    if (opened != null) {
      opened.snapshot.close();
    }
    closeSequencer();
  }

  private boolean isConfirmationDue() {
    return needsConfirmation && rollback == null;
  }

  /** Beside a replica that has served, the election has shown that this one is current. */
  private boolean needsWitnessesForCopy() {
    return isCopied && isColdStart.getAsBoolean();
  }

  private void scheduleEpoch() {
    needsConfirmation = false;
    isRollbackProven = false;
    rollback = null;
    chain = null;
    isEpochDue = true;
  }

  /**
   * Returns whether the reported position has no lost write, but a tick above this epoch's start.
   * The clock has followed that tick, so the next epoch begins above it, as after a restart.
   */
  private boolean isOnlyTickAhead() {
    if (rollback == null || chain == null) {
      return false;
    }
    Position seen = rollback.seenPosition();
    long startTick = chain.links().getLast().startTick();
    return seen.tick() > startTick
        && !lostPosition.isKnown()
        && !chain.contradicts(new Position(seen.lineage(), startTick));
  }

  private void updateRollbackProof(long nowNanos) {
    isRollbackProven =
        rollback != null && authority.getLeadershipStampNanos(nowNanos) >= rollbackNanos;
  }

  private void closeSequencer() {
    Sequencer closing = sequencer;
    sequencer = null;
    if (closing != null) {
      closing.close();
    }
  }

  private void beginEpoch(long nowNanos) {
    EpochStart.Plan plan =
        new EpochStart.Plan(
            context.shard(),
            context.topology().shardCount(),
            Lineage.createEpoch(random, replicaIndex),
            context.clock().getTick(nowNanos),
            lostPosition,
            acceptedLossId,
            peerPositions.findFurthestPosition(),
            isColdStart.getAsBoolean(),
            ColdStart.createTag(random),
            historyId,
            isConfirmed);
    List<EpochStart> result = new ArrayList<>(1);
    storage.commit(
        view -> {
          Mutations mutations = new Mutations();
          result.add(EpochStart.build(plan, context.clock(), view, mutations));
          return mutations;
        },
        snapshot -> {
          if (isClosed) {
            snapshot.close();
          } else {
            opened = new Opened(result.getFirst(), snapshot);
          }
        });
  }
}
