package dev.candor.core.origin;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.lease.Stamps;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The result of the commit that begins an epoch.
 *
 * @param firstDelta covers everything that the predecessor may have stored without publishing it,
 *     so edges that were current cross into this epoch without a repair
 */
record EpochStart(EpochChain chain, ShardMetadata metadata, Delta firstDelta) {
  /** September 2001. Ticks start at the wall clock, so a lower one was never issued, nor lost. */
  private static final long EARLIEST_ISSUED_TICK = 1_000_000_000_000L;

  /**
   * The parameters of that commit.
   *
   * @param clockTick the lowest start tick
   * @param lostIncarnation if positive, the highest incarnation whose loss an operator accepts
   */
  record Plan(int shard, int shardCount, long epoch, long clockTick, long lostIncarnation) {}

  static EpochStart build(Plan plan, TickClock clock, StoreView view, Mutations mutations) {
    ShardMetadata metadata = ShardMetadata.load(view);
    byte[] storedChain = view.get(StoreKeys.forEpochChain());
    long startTick = Math.max(plan.clockTick, clock.getTickAbove(metadata.ceilingTick));
    long incarnation = 1;
    List<EpochChain.Link> links = new ArrayList<>();
    if (storedChain != null) {
      EpochChain previous = EpochChain.decodeStored(storedChain);
      incarnation = previous.incarnation();
      links.addAll(previous.links());
    }
    if (plan.lostIncarnation > 0) {
      incarnation = Math.max(incarnation, plan.lostIncarnation) + 1;
      links.clear();
      startTick = clock.getTickAbove(startTick);
      metadata.minimumTick = startTick;
    }
    if (links.isEmpty()) {
      metadata.sealedTick = startTick;
    }
    long inheritedTick = Math.max(metadata.lastWriteTick, metadata.minimumTick);
    if (inheritedTick == 0) {
      inheritedTick = Math.min(EARLIEST_ISSUED_TICK, startTick);
    }
    links.add(new EpochChain.Link(plan.epoch, startTick, metadata.writeCount, inheritedTick));
    EpochChain chain =
        new EpochChain(
            incarnation,
            links.subList(Math.max(0, links.size() - EpochChain.MAX_LINK_COUNT), links.size()));
    WireWriter writer = new WireWriter();
    chain.encode(writer);
    mutations.put(StoreKeys.forEpochChain(), writer);
    metadata.ceilingTick = startTick + GroupCommit.RESERVED_TICKS;

    metadata.save(mutations);

    Lineage lineage = new Lineage(incarnation, plan.epoch, metadata.writeCount);
    ShardReader.Seal seal = new ShardReader.Seal(lineage, startTick, Stamps.NONE);
    GapDeltaFactory factory =
        new GapDeltaFactory(plan.shard, plan.shardCount, seal, metadata.lastWriteTick);
    long fromTick = metadata.sealedTick;
    return new EpochStart(
        chain, metadata, factory.createDelta(fromTick, ChangeIndex.loadChangedIds(view, fromTick)));
  }
}
