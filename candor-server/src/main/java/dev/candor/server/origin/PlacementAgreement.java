package dev.candor.server.origin;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.node.Address;
import dev.candor.core.origin.OriginMessage.StoredRules;
import dev.candor.core.origin.StoredPlacement;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.store.StoreIdentity;
import dev.candor.server.transport.MeshTransport;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a leader's store has not missed a change of the placement rules, as a backup or an
 * old disk can. Confined to the mesh thread.
 *
 * <p>A shard owns only the keys that all of its stored sets of rules give it, so two shards that
 * store a common set own no common key. A rollout keeps that true. Origins with equal settings need
 * no query, and the handshakes that precede the first epoch show which ones differ.
 */
final class PlacementAgreement {
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final MeshTransport transport;

  private final int ownShard;
  private final List<Long> ruleHashes;
  private final long queryId = StoreIdentity.createId();
  private final BitSet agreeingShards = new BitSet();
  private final BitSet contradictingShards = new BitSet();
  private long nextQueryNanos;

  PlacementAgreement(NodeContext context, StoredPlacement stored) {
    transport = context.transport();

    ownShard = context.config().origin().shard();

    ruleHashes =
        Stream.concat(Stream.of(stored.rules()), stored.previousRules().stream())
            .map(Hashing.komihash5_0()::hashCharsToLong)
            .toList();
  }

  void onMessage(Address sender, StoredRules message, boolean isServing) {
    int shard = transport.getTopology().replicas().findShard(sender);
    if (!message.isAnswer()) {
      transport.send(sender, new StoredRules(message.queryId(), ruleHashes, true, isServing));
    } else if (shard >= 0 && message.queryId() == queryId) {
      if (!Collections.disjoint(ruleHashes, message.ruleHashes())) {
        agreeingShards.set(shard);
        contradictingShards.clear(shard);
      } else if (message.isServing()) {
        contradictingShards.set(shard);
      }
    }
  }

  /**
   * Sends the queries that are due, and returns why this shard may not serve, or null.
   *
   * @param isColdStart whether the store may be an old one, so that a missing answer also stops it
   */
  @Nullable String pollConflict(boolean isColdStart, long nowNanos) {
    var differingOrigins = transport.getAdmission().getShardsByOriginWithOtherRules();
    boolean isQueryDue = !differingOrigins.isEmpty() && nowNanos >= nextQueryNanos;
    nextQueryNanos = isQueryDue ? nowNanos + QUERY_INTERVAL_NANOS : nextQueryNanos;
    int conflictingShard = -1;
    for (var origin : differingOrigins.entrySet()) {
      int shard = origin.getValue();
      if (shard == ownShard) {
        continue;
      }
      if (isQueryDue) {
        transport.send(origin.getKey(), new StoredRules(queryId, ruleHashes, false, false));
      }
      if (contradictingShards.get(shard)
          || (isColdStart
              && !agreeingShards.get(shard)
              && !transport.isRefusing(origin.getKey()))) {
        conflictingShard = shard;
      }
    }
    return conflictingShard < 0
        ? null
        : "shard %d has other 'routes[].placement' rules, and has not confirmed that it still stores those of shard %d, whose store may be from before their change; give every origin the same routes"
            .formatted(conflictingShard, ownShard);
  }
}
