package dev.candor.core.cache;

import dev.candor.client.Version;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** One edge's log of shard 0, and its stream, in which a tick is a millisecond. */
final class LogFixture {
  static final long START_TICK = 1_000;

  final MapEntryCache cache;
  final EntryStore store;
  final SlotLogs logs;
  final DeltaReceiver receiver;
  long tick = START_TICK - 10;

  LogFixture(long capacityBytes) {
    CausalState state = new CausalState(1, 0);
    cache = new MapEntryCache(capacityBytes);
    store = new EntryStore(state, cache);
    logs = store.getLogs();
    receiver = new DeltaReceiver(state, store, 0);
    receiver.acceptChain(0, new EpochChain(0, List.of(new EpochChain.Link(8, 0, 0))), 1);
    receiveDelta(KeySet.EMPTY);
  }

  /** Returns a body that differs between keys and between versions. */
  static byte[] createBody(String key, long versionTick, int length) {
    byte[] body = new byte[length];
    Arrays.fill(body, (byte) (key.hashCode() * 31L + versionTick / 10));
    return body;
  }

  static StoredVersion createVersion(String key, int keyId, long versionTick, int length) {
    Value value =
        new Value(
            new Version(0, versionTick, 0), "text/plain", createBody(key, versionTick, length));
    return new StoredVersion(keyId, value, versionTick);
  }

  void appendVersion(String key, StoredVersion stored) {
    logs.appendVersion(key, stored, SlotLogs.LEADER_SOURCE, true, getNowNanos());
  }

  /** Appends a version of the current tick. */
  void pushVersion(String key, int keyId, int length) {
    appendVersion(key, createVersion(key, keyId, tick, length));
  }

  Delta createDelta(KeySet keyIds) {
    tick += 10;
    return new Delta(
        0, new Lineage(0, 8, 0), tick - 10, tick, keyIds, Dependencies.NONE, getNowNanos());
  }

  void receiveDelta(KeySet keyIds) {
    Delta delta = createDelta(keyIds);
    receiver.acceptDelta(delta, getNowNanos());
  }

  SlotLog getLog() {
    return Objects.requireNonNull(logs.findLog(0));
  }

  long getNowNanos() {
    return TimeUnit.MILLISECONDS.toNanos(tick);
  }
}
