package dev.candor.server.edge.http;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.server.access.AccessControl;
import dev.candor.server.access.BodyPolicy;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the values that the {@link BodyPolicy} forbids. A read uses the policy of its start,
 * which belongs to the routes that authorized it.
 */
public record PermittedReader(EdgeReader delegate, AccessControl access) implements EdgeReader {
  @Override
  public @Nullable Entry findHit(String key, List<Version> after) {
    Entry hit = delegate.findHit(key, after);
    return hit == null || access.getBodyPolicy().findRefusal(key, hit.getValue()) != null
        ? null
        : hit;
  }

  @Override
  public Version getReceivedVersion(String key) {
    return delegate.getReceivedVersion(key);
  }

  @Override
  public void read(ReadRequest request, Executor executor, Consumer<ReadResult> callback) {
    BodyPolicy policy = access.getBodyPolicy();
    delegate.read(
        request, executor, result -> callback.accept(applyPolicy(policy, request.keys(), result)));
  }

  private static ReadResult applyPolicy(BodyPolicy policy, List<String> keys, ReadResult result) {
    if (result instanceof ReadResult.Served served) {
      for (int index = 0; index < keys.size(); index++) {
        ReadResult.Refused refusal =
            policy.findRefusal(keys.get(index), served.values().get(index));
        if (refusal != null) {
          return refusal;
        }
      }
    }
    return result;
  }
}
