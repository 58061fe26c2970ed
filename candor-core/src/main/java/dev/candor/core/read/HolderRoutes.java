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
  private final long[] routeStamps;

  /** Creates routes that leave every miss to the control thread. */
  public HolderRoutes(int shardCount) {
    this(new Address[shardCount], new long[shardCount]);
  }

  private HolderRoutes(@Nullable Address[] holders, long[] routeStamps) {
    this.routeStamps = routeStamps;
    this.holders = holders;
  }

  /**
   * Returns another edge that holds {@code shard} and is healthy, or null if the control thread
   * must fetch its values.
   */
  public @Nullable Address getHolder(int shard) {
    return holders[shard];
  }

  /**
   * Returns a number that rises with each change of the shard's holders. A holder sends a query
   * with a lower one to the control path, where the asker learns of the change.
   */
  public long getRouteStamp(int shard) {
    return routeStamps[shard];
  }

  /** Returns these routes with {@code holder} and {@code routeStamp} for {@code shard}. */
  public HolderRoutes withHolder(int shard, @Nullable Address holder, long routeStamp) {
    if (Objects.equals(holders[shard], holder) && routeStamps[shard] == routeStamp) {
      return this;
    }
    @Nullable Address[] changed = Arrays.copyOf(holders, holders.length);
    changed[shard] = holder;
    long[] changedStamps = routeStamps.clone();
    changedStamps[shard] = routeStamp;
    return new HolderRoutes(changed, changedStamps);
  }
}
