package dev.candor.core.origin.values;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Grants without a disk, for simulations. */
public final class MemoryGrantStore implements GrantStore {
  private final Map<String, byte[]> grants = new HashMap<>();

  @Override
  public void loadGrant(String region, Consumer<byte @Nullable []> callback) {
    callback.accept(grants.getOrDefault(region, new byte[0]));
  }

  @Override
  public void storeGrant(String region, byte[] grant, Runnable onDurable) {
    grants.put(region, grant);
    onDurable.run();
  }
}
