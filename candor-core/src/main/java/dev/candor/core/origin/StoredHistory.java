package dev.candor.core.origin;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The epochs and the last write of one store, by which two data directories of a shard are
 * compared. Their ticks and Raft terms cannot show a fork, since both depend on wall clocks.
 */
public record StoredHistory(EpochChain chain, long writeCount, long lastWriteTick) {
  /** Returns the keys that this class reads. */
  public static List<byte[]> listKeys() {
    return List.of(StoreKeys.forEpochChain(), StoreKeys.forMetadata(), StoreKeys.forUndoneTick());
  }

  /** Returns null if no epoch has begun on the store, which may be of any format. */
  public static @Nullable StoredHistory load(StoreView view) {
    byte[] encodedChain = view.get(StoreKeys.forEpochChain());
    if (encodedChain == null) {
      return null;
    }
    ShardMetadata metadata = ShardMetadata.load(view);
    return new StoredHistory(
        RecordMigration.decodeChain(encodedChain), metadata.writeCount, metadata.lastWriteTick);
  }

  /** Returns the last epoch with writes and its final count, or else the start of the chain. */
  public Position findLastWrite() {
    long endWriteCount = writeCount;
    long endWriteTick = lastWriteTick;
    for (EpochChain.Link link : chain.links().reversed()) {
      // A placement update raises only the count, and a write without changes only the tick.
      if (endWriteCount > link.startWriteCount() && endWriteTick > link.startTick()) {
        return createPosition(link, endWriteCount, link.startTick());
      }
      endWriteTick = link.inheritedTick();
      endWriteCount = link.startWriteCount();
    }
    EpochChain.Link oldest = chain.links().getFirst();
    return createPosition(oldest, oldest.startWriteCount(), oldest.startTick());
  }

  /**
   * Returns false if the chain proves that this store has never been at {@code position}. Unlike
   * {@link EpochChain#covers}, this also holds for an unknown epoch without writes.
   */
  public boolean mayHavePassed(Position position) {
    List<EpochChain.Link> links = chain.links();
    return !chain.contradicts(position)
        && (position.lineage().incarnation() < chain.incarnation()
            || links.stream().anyMatch(link -> link.epoch() == position.lineage().epoch())
            || (links.size() >= EpochChain.MAX_LINK_COUNT
                && position.tick() <= links.getFirst().startTick()));
  }

  /** Returns false if {@code laterStore} provably does not continue {@code store}. */
  public static boolean mayPrecede(StoreView store, StoreView laterStore) {
    StoredHistory history = load(store);
    if (history == null) {
      return true;
    }
    // An undone commit lowers the write count again.
    boolean isUndone = CommitOutcome.findOutcome(store, laterStore) == CommitOutcome.UNDONE;
    EpochChain.Link last = history.chain.links().getLast();
    Position position =
        history.createPosition(
            last,
            isUndone ? last.startWriteCount() : history.writeCount,
            Math.max(last.startTick(), history.lastWriteTick));
    StoredHistory later = load(laterStore);
    // An accepted loss clears the chain, and its tick may precede an ancestor's with the same
    // jumps.
    return later != null
        && (later.chain.incarnation() > history.chain.incarnation()
            || later.mayHavePassed(position));
  }

  private Position createPosition(EpochChain.Link link, long count, long tick) {
    return new Position(new Lineage(chain.incarnation(), link.epoch(), count), tick);
  }
}
