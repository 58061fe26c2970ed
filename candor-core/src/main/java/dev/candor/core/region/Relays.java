package dev.candor.core.region;

import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The edges through which this one asks the owners of a large region. The region is hashed into
 * blocks, and each block has one relay for each shard. An owner therefore answers a hot key once
 * per block, and a new owner accepts one connection per block, not one per edge.
 */
final class Relays {
  /** A block has between one and two times this many edges on average. */
  private static final int MIN_BLOCK_SIZE = 32;

  /** Separate these rendezvous subjects from those of other duties. */
  private static final long BLOCK_SUBJECT = 1L << 42;

  private static final long SUBJECT_BASE = BLOCK_SUBJECT + 1;
  private static final int RELAY_COUNT = 3;

  private final List<Peer> block;
  private final Int2ObjectHashMap<List<Peer>> relaysByShard = new Int2ObjectHashMap<>();

  /** Selects the block of {@code self} from {@code members}. The {@code owners} relay nothing. */
  Relays(Peer self, List<Peer> members, Set<Peer> owners) {
    int blockCount = Integer.highestOneBit(members.size() / MIN_BLOCK_SIZE);
    block =
        blockCount < 2
            ? List.of()
            : members.stream()
                .filter(peer -> getBlock(peer, blockCount) == getBlock(self, blockCount))
                .filter(peer -> !owners.contains(peer))
                .toList();
  }

  /** Returns the relay of {@code shard}, then its fallbacks; none in a small region. */
  List<Peer> getRelays(int shard) {
    return relaysByShard.computeIfAbsent(
        shard, _ -> Rendezvous.selectTop(block, SUBJECT_BASE + shard, RELAY_COUNT));
  }

  private static int getBlock(Peer peer, int blockCount) {
    return Math.floorMod(Rendezvous.computeWeight(peer.address(), BLOCK_SUBJECT), blockCount);
  }
}
