package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.causal.CausalState;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** For each shard, a tick that its origin has sealed, or 0. Immutable. */
public final class SealedTicks {
  static final SealedTicks NONE = new SealedTicks(new long[0]);

  private final long[] ticks;

  private SealedTicks(long[] ticks) {
    this.ticks = ticks;
  }

  public static SealedTicks of(long... ticks) {
    return new SealedTicks(ticks.clone());
  }

  /** Returns the highest tick of each shard that any delta has shown to this edge. */
  static SealedTicks capture(CausalState state) {
    long[] ticks = new long[state.getShardCount()];
    Arrays.setAll(ticks, shard -> state.getStream(shard).getHighestTick());
    return new SealedTicks(ticks);
  }

  /**
   * Returns the dependencies on a tag or path of a render that began after these ticks. An input
   * that was written later can have a purge in its past that the render has missed.
   */
  public List<Dependency> createDependencies(
      String purgeKey, List<Dependency> inputs, Topology topology) {
    long joinedTick =
        inputs.stream()
            .map(Dependency::version)
            .filter(version -> version.tick() > getTick(version.shard()))
            .mapToLong(Version::tick)
            .max()
            .orElse(0);
    int shard = topology.getShard(purgeKey);
    Version version = new Version(shard, getTick(shard), 0);
    String orderKey = PurgeKeys.toOrderKey(purgeKey);
    return (joinedTick == 0 ? List.of(purgeKey) : PurgeKeys.listDeletedKeys(purgeKey))
        .stream()
            .map(
                key ->
                    new Dependency(
                        key, version, version.tick(), key.equals(orderKey) ? joinedTick : 0))
            .toList();
  }

  /** Returns the value of the render's {@code Candor-After}. */
  public VersionVector toVector() {
    List<Version> versions = new ArrayList<>(ticks.length);
    for (int shard = 0; shard < ticks.length; shard++) {
      if (ticks[shard] > 0) {
        versions.add(new Version(shard, ticks[shard], Version.WHOLE_TICK_INDEX));
      }
    }
    return new VersionVector(versions);
  }

  @Override
  public String toString() {
    return Arrays.toString(ticks);
  }

  long getTick(int shard) {
    return shard < ticks.length ? ticks[shard] : 0;
  }

  SealedTicks merge(SealedTicks other) {
    if (ticks.length == 0 || other.ticks.length == 0) {
      return ticks.length == 0 ? other : this;
    }
    long[] merged = new long[Math.max(ticks.length, other.ticks.length)];
    Arrays.setAll(merged, shard -> Math.max(getTick(shard), other.getTick(shard)));
    return new SealedTicks(merged);
  }

  static SealedTicks decode(WireReader reader) {
    long[] ticks = new long[reader.readVarInt(Topology.MAX_SHARD_COUNT)];
    Arrays.setAll(ticks, _ -> reader.readVarLong());
    return new SealedTicks(ticks);
  }

  void encode(WireWriter writer) {
    writer.writeVarLong(ticks.length);
    Arrays.stream(ticks).forEach(writer::writeVarLong);
  }
}
