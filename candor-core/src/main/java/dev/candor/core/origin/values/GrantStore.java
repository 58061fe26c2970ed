package dev.candor.core.origin.values;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The durable grants of one shard. Callbacks run on the mesh thread, or never if the epoch ends.
 */
public interface GrantStore {
  /** Calls back with the region's grant: empty if none is stored, and null if the read failed. */
  void loadGrant(String region, Consumer<byte @Nullable []> callback);

  void storeGrant(String region, byte[] grant, Runnable onDurable);
}
