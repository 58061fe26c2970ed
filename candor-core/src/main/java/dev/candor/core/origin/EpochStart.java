package dev.candor.core.origin;

import dev.candor.core.causal.ColdStart;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.HistoryIds;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The result of the commit that begins an epoch.
 *
 * @param firstDelta covers everything that the predecessor may have stored without publishing it,
 *     so edges that were current cross into this epoch without a repair
 * @param needsConfirmation whether this epoch only checks the store against the peers' positions.
 *     Another one with {@link Plan#isConfirmed} must follow it
 */
record EpochStart(
    EpochChain chain, ShardMetadata metadata, Delta firstDelta, boolean needsConfirmation) {
  /** September 2001. Ticks start at the wall clock, so a lower one was never issued, nor lost. */
  private static final long EARLIEST_ISSUED_TICK = 1_000_000_000_000L;

  /**
   * The parameters of that commit.
   *
   * @param clockTick the lowest start tick
   * @param lostPosition if known, the furthest position whose loss an operator accepts
   * @param acceptedLossId unless 0, identifies a loss that an operator accepted before an election
   * @param seenPosition the furthest position that a peer has reported
   * @param isColdStart see {@link ColdStart}
   * @param tag the {@link ColdStart#tag}, if this epoch needs a new one
   * @param historyId see {@link HistoryIds}; 0 for a store without a data directory
   * @param isConfirmed whether an earlier epoch has passed its check, and no witness is missing
   */
  record Plan(
      int shard,
      int shardCount,
      long epoch,
      long clockTick,
      Position lostPosition,
      long acceptedLossId,
      Position seenPosition,
      boolean isColdStart,
      long tag,
      long historyId,
      boolean isConfirmed) {}

  static EpochStart build(Plan plan, TickClock clock, StoreView view, Mutations mutations) {
    ShardMetadata metadata = ShardMetadata.load(view);
    byte[] storedChain = view.get(StoreKeys.forEpochChain());
    // The clock keeps the jumps of accepted losses, so that ticks still count the downtime.
    long clockTick = EpochChain.addLossJumps(plan.clockTick, metadata.ceilingTick);
    long skippedTicks = clock.computeSkippedTicks(plan.clockTick, metadata.ceilingTick);
    long startTick =
        clock.getTickAbove(Math.max(clockTick - 1, metadata.ceilingTick + skippedTicks));
    long incarnation = 1;
    List<EpochChain.Link> links = new ArrayList<>();
    List<ColdStart> coldStarts = new ArrayList<>();
    if (storedChain != null) {
      EpochChain previous = EpochChain.decode(new WireReader(storedChain));
      incarnation = previous.incarnation();
      links.addAll(previous.links());
      coldStarts.addAll(previous.coldStarts());
    }
    StoredPlacement placement = StoredPlacement.load(view);
    boolean hasNewPlacement =
        placement != null && !links.isEmpty() && placement.tick() > links.getLast().startTick();
    boolean acceptsLoss =
        hasOtherId(view, StoreKeys.forAcceptedLoss(), plan.acceptedLossId)
            || plan.lostPosition.isKnown();
    boolean isNewHistory =
        HistoryIds.isAdoptedOrRestored(plan.historyId)
            && hasOtherId(view, StoreKeys.forConfirmedHistory(), plan.historyId);
    // A second 'store init' looks like the first, so no shard may begin at version 0.
    boolean isEmpty =
        plan.historyId != 0 && metadata.lastWriteTick == 0 && metadata.minimumTick == 0;
    if (acceptsLoss) {
      saveId(mutations, StoreKeys.forAcceptedLoss(), plan.acceptedLossId);
      Position lostPosition = plan.lostPosition.isKnown() ? plan.lostPosition : plan.seenPosition;
      incarnation = Math.max(incarnation, lostPosition.lineage().incarnation()) + 1;
      links.clear();
      coldStarts.clear();
      // A clock that has followed a witness's jump lacks the downtime, which the ceiling has.
      long lostTick =
          Math.max(
              EpochChain.addLossJumps(lostPosition.tick(), startTick),
              EpochChain.addLossJumps(metadata.ceilingTick, startTick));
      startTick = clock.getTickAbove(Math.max(startTick, lostTick) + EpochChain.LOSS_JUMP_TICKS);
      metadata.minimumTick = startTick;
    } else if (plan.isConfirmed) {
      // The chain stays, so a witness that arrives later still reveals the lost writes.
      boolean isRestored = isNewHistory && HistoryIds.isRestored(plan.historyId);
      if (isRestored) {
        startTick = clock.getTickAbove(startTick + EpochChain.LOSS_JUMP_TICKS);
      }
      if (isRestored || isEmpty) {
        metadata.minimumTick = startTick;
        // An edge that holds earlier versions repairs the gap, which names every key.
        metadata.sealedTick = startTick;
      }
    }
    boolean isConfirmed = acceptsLoss || plan.isConfirmed;
    if (isNewHistory && isConfirmed) {
      saveId(mutations, StoreKeys.forConfirmedHistory(), plan.historyId);
    }
    long epoch = plan.epoch;
    if (links.isEmpty()) {
      metadata.sealedTick = startTick;
    } else {
      EpochChain.Link last = links.getLast();
      epoch |=
          new Lineage(incarnation, last.epoch(), last.startWriteCount())
              .computeSuccessorBase(metadata.writeCount);
    }
    long inheritedTick = Math.max(metadata.lastWriteTick, metadata.minimumTick);
    if (inheritedTick == 0) {
      inheritedTick = Math.min(EARLIEST_ISSUED_TICK, startTick);
    }
    links.add(new EpochChain.Link(epoch, startTick, metadata.writeCount, inheritedTick));
    if (hasNewPlacement) {
      // The update is this epoch's first write. In its predecessor, it would replace a lost one.
      metadata.writeCount++;
      // The update's own tick follows the store's ceiling, which edges have passed after a restore.
      StoredPlacement.invalidateAbsentKeys(startTick, mutations);
    }
    if (plan.isColdStart || coldStarts.isEmpty()) {
      addColdStart(coldStarts, links.getLast(), plan.tag);
    }
    EpochChain chain =
        new EpochChain(
            incarnation,
            links.subList(Math.max(0, links.size() - EpochChain.MAX_LINK_COUNT), links.size()),
            coldStarts);
    WireWriter writer = new WireWriter();
    chain.encode(writer);
    mutations.put(StoreKeys.forEpochChain(), writer);
    metadata.ceilingTick = startTick + GroupCommit.RESERVED_TICKS;

    metadata.save(mutations);

    Lineage lineage = new Lineage(incarnation, epoch, metadata.writeCount);
    ShardReader.Seal seal = new ShardReader.Seal(lineage, startTick, Stamps.NONE);
    GapDeltaFactory factory =
        new GapDeltaFactory(plan.shard, plan.shardCount, seal, metadata.lastWriteTick);
    long fromTick = metadata.sealedTick;
    return new EpochStart(
        chain,
        metadata,
        factory.createDelta(fromTick, ChangeIndex.loadChangedIds(view, fromTick)),
        (isNewHistory || isEmpty) && !isConfirmed);
  }

  /** Returns false if {@code id} is 0, or an earlier epoch has saved it under {@code key}. */
  private static boolean hasOtherId(StoreView view, byte[] key, long id) {
    return id != 0 && !Arrays.equals(encodeId(id), view.get(key));
  }

  private static void saveId(Mutations mutations, byte[] key, long id) {
    if (id != 0) {
      mutations.put(key, encodeId(id));
    }
  }

  private static byte[] encodeId(long id) {
    return ByteBuffer.allocate(Long.BYTES).putLong(id).array();
  }

  private static void addColdStart(List<ColdStart> coldStarts, EpochChain.Link link, long tag) {
    // The new one excludes all the ticks of those that no write followed.
    coldStarts.removeIf(start -> start.inheritedTick() == link.inheritedTick());
    coldStarts.add(new ColdStart(tag, link.startTick(), link.inheritedTick()));
  }
}
