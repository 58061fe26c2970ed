package dev.candor.core.read;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryCache;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.lease.Stamps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a read from memory on any thread, without a lock or an allocation.
 *
 * <p>The mesh thread invalidates entries, then publishes {@code received} and the lease, and
 * publishes {@code applied} only after the ticks and the floor that it rests on. This class loads
 * them in the opposite order. An entry that is still valid at the end was therefore current at the
 * tick that the lease vouches for, and a read that starts after another one has shown a version
 * sees that version's past invalidated or fenced. An evicted entry is marked invalid before deltas
 * stop finding it, so holding a reference to one is safe.
 */
public final class HitPath {
  private final CausalState state;
  private final EntryCache cache;

  public HitPath(CausalState state, EntryCache cache) {
    this.state = state;
    this.cache = cache;
  }

  /**
   * Returns the entry that answers the read, or null if the mesh thread must decide.
   *
   * @param after the reader's {@code Candor-After}; every shard is below the shard count
   * @param nowNanos read after the request arrived
   */
  public @Nullable Entry findHit(String key, List<Version> after, long nowNanos) {
    Entry entry = cache.get(key);
    return entry != null && isHit(entry, after, nowNanos) ? entry : null;
  }

  /** Returns whether {@code entry} answers a read that arrived before {@code nowNanos}. */
  public boolean isHit(Entry entry, List<Version> after, long nowNanos) {
    return isApplied(entry.getVersion())
        && isStillHit(entry, entry.getShard(), after, nowNanos)
        && !entry.getValue().isWithheld();
  }

  /**
   * As {@link #isHit}, for an entry of {@code shard} that has answered a read. Its value is not
   * loaded.
   */
  public boolean isStillHit(Entry entry, int shard, List<Version> after, long nowNanos) {
    ShardStream stream = state.getStream(shard);
    return coversPast(shard, after)
        && stream.isLeaseLive(nowNanos)
        && state.getFloor() <= stream.getReceivedTick()
        && !hasLostVersion(after)
        && entry.isValid(stream);
  }

  /** Returns whether {@code entry} is current. Load the stamp of its {@code shard} first. */
  public boolean isValid(Entry entry, int shard) {
    return entry.isValid(state.getStream(shard));
  }

  /** Returns whether each version's past on {@code shard} is received, or below the floor. */
  public boolean coversPast(int shard, List<Version> after) {
    for (int index = 0; index < after.size(); index++) {
      Version version = after.get(index);
      if (version.tick() > state.getStream(shard).getReceivedTick() && !isApplied(version)) {
        return false;
      }
    }
    return true;
  }

  /** A version is known to be lost only once its tick is received, so load the ticks first. */
  public boolean hasLostVersion(List<Version> after) {
    for (int index = 0; index < after.size(); index++) {
      if (state.isLost(after.get(index))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the stamp until which the shard's valid entries were current, or {@link Stamps#NONE} if
   * none of them is a hit. Call it before loading the entries.
   */
  public long getServingStampNanos(int shard, long nowNanos) {
    ShardStream stream = state.getStream(shard);
    long stampNanos = nowNanos - stream.getLeaseAgeNanos(nowNanos);
    return stream.isLeaseLive(nowNanos) && state.getFloor() <= stream.getReceivedTick()
        ? stampNanos
        : Stamps.NONE;
  }

  /** Returns whether {@code version} may be shown. */
  public boolean isApplied(Version version) {
    return version.tick() <= state.getFloor()
        || version.tick() <= state.getStream(version.shard()).getPublishedAppliedTick();
  }
}
