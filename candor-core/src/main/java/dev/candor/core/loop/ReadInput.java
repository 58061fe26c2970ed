package dev.candor.core.loop;

import dev.candor.client.Version;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.Value;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One key of a {@link LoopRead}. */
final class ReadInput {
  final LoopRead read;
  final String key;
  final int shard;
  final ShardStream stream;

  /** The history that {@link #tick} and {@link #value} belong to. */
  @Nullable EpochChain chain;

  /** The value must have been current at this tick or, in a plain read, later. */
  long tick;

  /** Accompanied {@link #tick} or an earlier one. */
  long stampNanos;

  @Nullable Value value;
  long currentThrough;

  /** The outdated version in the cache or a log. An answer that confirms it is a revalidation. */
  @Nullable Version cachedVersion;

  /** The install that the read has waited for. It waits for no second one. */
  PendingInstalls.@Nullable Install awaitedInstall;

  /** The next input that waits for the same fetch. */
  @Nullable ReadInput nextWaiter;

  ReadInput(LoopRead read, String key, int shard, ShardStream stream) {
    this.read = read;
    this.key = key;
    this.shard = shard;
    this.stream = stream;
  }

  EpochChain getChain() {
    return Objects.requireNonNull(chain);
  }

  Value getValue() {
    return Objects.requireNonNull(value);
  }

  /** Returns whether the stream still follows {@link #chain}. */
  boolean isChainCurrent() {
    return hasChain(stream.getChain());
  }

  @SuppressWarnings("ReferenceEquality")
  boolean hasChain(@Nullable EpochChain other) {
    return other == chain;
  }

  /** Returns whether a version that is current through {@code throughTick} answers this input. */
  boolean isCoveredBy(Version version, long throughTick) {
    return throughTick >= tick && (version.tick() <= tick || !read.isSnapshot());
  }

  void setValue(Value value, long currentThrough) {
    this.value = value;
    this.currentThrough = currentThrough;
  }
}
