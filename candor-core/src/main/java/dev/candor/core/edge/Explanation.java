package dev.candor.core.edge;

import dev.candor.core.cache.HeldVersion;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.region.EdgeFills;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How a read of one key would end now.
 *
 * @param heldVersion the newest version in this edge's memory, if any
 * @param owner the edge that fetches the key for this region
 */
public record Explanation(
    String key,
    int shard,
    String verdict,
    String reason,
    @Nullable String heldVersion,
    long receivedTick,
    long appliedTick,
    long floor,
    long leaseAgeMillis,
    String owner) {
  private enum Situation {
    UNREACHABLE("refuse", "The shard's lease has lapsed: no recent stamp has reached this edge."),
    LAPSED("wait", "The shard's lease has just lapsed. A read waits briefly for a new stamp."),
    FENCED("wait", "The shard's stream is below the floor. A read waits for it to catch up."),
    NOT_CACHED("miss", "The key is not in this edge's memory. A read asks its owner."),
    INVALIDATED("miss", "A delta has invalidated the held version. A read asks the key's owner."),
    NOT_APPLIED("wait", "The held version depends on invalidations that have not arrived yet."),
    HIT("hit", "The held version is valid and applied, and the shard's lease is live.");

    final String verdict;
    final String reason;

    Situation(String verdict, String reason) {
      this.verdict = verdict;
      this.reason = reason;
    }
  }

  static Explanation create(
      String key, int shard, CausalState state, EdgeFills fills, long nowNanos) {
    ShardStream stream = state.getStream(shard);
    HeldVersion held = fills.getStore().findNewest(shard, key);
    Situation situation = classify(state, stream, held, nowNanos);
    return new Explanation(
        key,
        shard,
        situation.verdict,
        situation.reason,
        held == null ? null : held.version().toString(),
        stream.getReceivedTick(),
        state.getAppliedTick(shard),
        state.getFloor(),
        TimeUnit.NANOSECONDS.toMillis(stream.getLeaseAgeNanos(nowNanos)),
        fills.getSlotOwner(shard).toString());
  }

  private static Situation classify(
      CausalState state, ShardStream stream, @Nullable HeldVersion held, long nowNanos) {
    if (!stream.isLeaseLive(nowNanos)) {
      return stream.isUnreachable(nowNanos) ? Situation.UNREACHABLE : Situation.LAPSED;
    }
    if (stream.getReceivedTick() < state.getFloor()) {
      return Situation.FENCED;
    }
    if (held == null) {
      return Situation.NOT_CACHED;
    }
    if (!held.isOpen()) {
      return Situation.INVALIDATED;
    }
    return state.isApplied(held.version()) ? Situation.HIT : Situation.NOT_APPLIED;
  }
}
