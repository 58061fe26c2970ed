package dev.candor.server.edge.http;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.causal.CausalState;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.server.edge.CaffeineEntryCache;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** An {@link EdgeReader} whose values and verdict a test sets. */
final class ScriptedReader implements EdgeReader {
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  volatile ReadResult.Source source = ReadResult.Source.HIT;
  volatile ReadResult.Refused refusal;
  volatile List<Version> lastAfter;
  volatile boolean answersAtOnce;
  volatile Runnable readListener = () -> {};

  void putValue(String key, String version, String contentType, byte[] body) {
    Value value = new Value(Version.parse(version), contentType, body);
    EntryStore store = new EntryStore(new CausalState(4, 0), new CaffeineEntryCache(1 << 30));
    entries.put(
        key, store.install(key, new ShardReader.StoredVersion(0, value, value.version().tick())));
  }

  @Override
  public Entry findHit(String key, List<Version> after) {
    lastAfter = after;
    return refusal == null && source == ReadResult.Source.HIT ? entries.get(key) : null;
  }

  @Override
  public Version getReceivedVersion(String key) {
    return entries.containsKey(key) ? entries.get(key).getVersion() : new Version(0, 0, 0);
  }

  @Override
  public void read(ReadRequest request, Executor executor, Consumer<ReadResult> receiver) {
    Consumer<ReadResult> callback = result -> executor.execute(() -> receiver.accept(result));
    lastAfter = request.after();
    readListener.run();
    List<Value> values = request.keys().stream().map(key -> entries.get(key).getValue()).toList();
    ReadResult result = refusal != null ? refusal : new ReadResult.Served(values, source);
    if (answersAtOnce) {
      callback.accept(result);
    } else {
      Thread.startVirtualThread(() -> callback.accept(result));
    }
  }
}
