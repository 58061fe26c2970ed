package dev.candor.core.edge;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.cache.MapEntryCache;
import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.DeltaSink;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Address;
import dev.candor.core.node.Topology;
import dev.candor.core.read.HitPath;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.region.FetchRequest;
import dev.candor.core.region.Fetcher;
import dev.candor.core.region.FillStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The real read rule on three shards that join at tick 100. The test supplies deltas and fills. */
final class EdgeFixture {
  static final long MILLISECOND = 1_000_000;
  static final Lineage LINEAGE = new Lineage(0, 8, 5);
  static final EpochChain.Link FIRST_LINK = new EpochChain.Link(8, 0, 0);
  static final String PRICE = "/0/price";
  static final String BALANCE = "/1/balance";
  static final String PORTFOLIO = "/2/portfolio";

  private record Fetch(FetchRequest fetchRequest, Fetcher.Callback callback) {}

  final CausalState state = new CausalState(3, 0);
  final MapEntryCache cache = new MapEntryCache();
  final EntryStore store = new EntryStore(state, cache);
  final DeltaReceiver receiver = new DeltaReceiver(state, store, 0);
  final HitPath hitPath = new HitPath(state, cache);
  long nowNanos;
  byte[] body = new byte[0];

  private final List<Fetch> fetches = new ArrayList<>();
  private final ReadScheduler reads =
      new ReadScheduler(
          new Topology(
              Collections.nCopies(3, List.of(new Address("origin", 1))),
              List.of(),
              EdgeFixture::getShard),
          state,
          store,
          hitPath,
          (fetchRequest, callback, fetchNanos) -> fetches.add(new Fetch(fetchRequest, callback)),
          new MemoryBudget(EdgeSettings.LARGEST_SNAPSHOT_BYTES));

  EdgeFixture(int joinedShardCount) {
    for (int shard = 0; shard < 3; shard++) {
      receiver.acceptChain(shard, new EpochChain(0, List.of(FIRST_LINK)), 0);
      if (shard < joinedShardCount) {
        receiveDelta(shard, 90, 100);
      }
    }
  }

  static int getShard(String key) {
    return key.charAt(1) - '0';
  }

  Delta createDelta(int shard, long fromTick, long toTick, long[] dependencies, int... keyIds) {
    return createDelta(shard, fromTick, toTick, dependencies, KeySet.of(keyIds));
  }

  Delta createDelta(int shard, long fromTick, long toTick, long[] dependencies, KeySet keyIds) {
    return new Delta(
        shard, LINEAGE, fromTick, toTick, keyIds, Dependencies.of(dependencies), nowNanos);
  }

  void receiveDelta(int shard, long fromTick, long toTick, int... keyIds) {
    receiveDelta(createDelta(shard, fromTick, toTick, new long[0], keyIds));
  }

  DeltaSink.Outcome receiveDelta(Delta delta) {
    DeltaSink.Outcome outcome = receiver.acceptDelta(delta, nowNanos);
    advanceMillis(1);
    return outcome;
  }

  /** Installs a fill, and completes the fetches that it covers. */
  void receiveFill(String key, int keyId, long versionTick, long currentThrough) {
    Value value = new Value(new Version(getShard(key), versionTick, 0), "", body);
    Entry entry = store.install(key, new ShardReader.StoredVersion(keyId, value, currentThrough));
    for (Fetch fetch : List.copyOf(fetches)) {
      if (fetch.fetchRequest.key().equals(key)
          && store.covers(entry, fetch.fetchRequest.tick(), fetch.fetchRequest.isExact())) {
        fetches.remove(fetch);
        fetch.callback.onFetched(FillStatus.OK, entry, nowNanos);
      }
    }
    advanceMillis(1);
  }

  /** Returns the tick of the version that the hit path serves, or 0. */
  long findHitTick(String key) {
    Entry entry = hitPath.findHit(key, List.of(), nowNanos);
    return entry == null ? 0 : entry.getVersion().tick();
  }

  /** Starts a read. The list receives the ticks of the served versions, or the refusal's cause. */
  List<Object> startRead(List<Version> after, String... keys) {
    return startRead(new ReadRequest(List.of(keys), after));
  }

  List<Object> startRead(ReadRequest request) {
    List<Object> outcome = new ArrayList<>();
    reads.read(
        request,
        result -> {
          switch (result) {
            case ReadResult.Served served ->
                served.values().forEach(value -> outcome.add(value.version().tick()));
            case ReadResult.Refused refused -> outcome.add(refused.cause());
          }
        },
        nowNanos);
    return outcome;
  }

  List<Object> startRead(String... keys) {
    return startRead(List.of(), keys);
  }

  void advanceMillis(long millis) {
    nowNanos += millis * MILLISECOND;
    state.raiseFloorToLiveShards(nowNanos);
    reads.advanceReads(nowNanos);
  }
}
