package dev.candor.core.read;

import dev.candor.core.node.Address;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The edge that an HTTP loop asks for each shard's values. The control thread publishes a new
 * instance for every change. A wrong route costs time, and never causes a wrong answer.
 */
public final class HolderRoutes {
  private final @Nullable Address[] holders;

  /** Creates routes that leave every miss to the control thread. */
  public HolderRoutes(int shardCount) {
    this(new Address[shardCount]);
  }

  private HolderRoutes(@Nullable Address[] holders) {
    this.holders = holders;
  }

  /**
   * Returns another edge that holds {@code shard} and is healthy, or null if the control thread
   * must fetch its values.
   */
  public @Nullable Address getHolder(int shard) {
    return holders[shard];
  }

  /** Returns these routes with {@code holder} for {@code shard}. */
  public HolderRoutes withHolder(int shard, @Nullable Address holder) {
    if (Objects.equals(holders[shard], holder)) {
      return this;
    }
    @Nullable Address[] changed = Arrays.copyOf(holders, holders.length);
    changed[shard] = holder;
    return new HolderRoutes(changed);
  }
}
