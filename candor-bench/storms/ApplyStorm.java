import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.repair.FrameLog;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.edge.CaffeineEntryCache;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times the stages of an edge that can cost time per key, without sockets: decoding, the index, the
 * receipt log, a relay's log and encoding. It checks every entry after every storm.
 *
 * <pre>
 * java -XX:+UseZGC -cp 'candor-cli/target/lib/*' candor-bench/storms/ApplyStorm.java OBJECTS KEYS COMMITS
 * </pre>
 *
 * <p>Each of 64 shards sends its share of KEYS uniform keys in COMMITS deltas.
 */
final class ApplyStorm {
  private static final int SHARD_COUNT = 64;
  private static final int KEYS_PER_SHARD = 1_250_000;
  private static final int WARM_UP_COUNT = 15;
  private static final int STORM_COUNT = 7;
  private static final long TICK_NANOS = 10_000_000;
  private static final Lineage LINEAGE = new Lineage(0, 8, 0);

  private final SplittableRandom random = new SplittableRandom();
  private final CausalState state = new CausalState(SHARD_COUNT, 0);
  private final EntryStore store =
      new EntryStore(state, new CaffeineEntryCache(1L << 32));
  private final DeltaReceiver receiver = new DeltaReceiver(state, store, 0);
  private final FrameLog log = new FrameLog(0, SHARD_COUNT, 24 << 20);
  private long tick = 1_000;

  void main(String[] arguments) {
    if (arguments.length != 3) {
      throw new IllegalArgumentException("expected the arguments OBJECTS KEYS COMMITS");
    }
    Entry[] entries = new Entry[Integer.parseInt(arguments[0])];
    int commitCount = Integer.parseInt(arguments[2]);
    int idsPerDelta = Integer.parseInt(arguments[1]) / SHARD_COUNT / commitCount;
    joinStreams();
    double[] applyMillis = new double[STORM_COUNT];
    double[] encodeMillis = new double[STORM_COUNT];
    long byteCount = 0;
    for (int storm = -WARM_UP_COUNT; storm < STORM_COUNT; storm++) {
      refillCache(entries);
      List<BitSet> changedIds = Stream.generate(BitSet::new).limit(SHARD_COUNT).toList();
      List<int[]> idLists = new ArrayList<>();
      for (int index = 0; index < commitCount * SHARD_COUNT; index++) {
        idLists.add(random.ints(idsPerDelta, 0, KEYS_PER_SHARD).toArray());
        IntStream.of(idLists.getLast()).forEach(changedIds.get(index % SHARD_COUNT)::set);
      }
      double startMillis = readCpuMillis();
      List<byte[]> pushes = encodePushes(idLists);
      double encodedMillis = readCpuMillis();
      pushes.forEach(this::applyPush);
      applyMillis[Math.max(0, storm)] = readCpuMillis() - encodedMillis;
      encodeMillis[Math.max(0, storm)] = encodedMillis - startMillis;
      byteCount = pushes.stream().mapToLong(push -> push.length).sum();
      for (Entry entry : entries) {
        if (entry.isInvalidated() != changedIds.get(entry.getShard()).get(entry.getKeyId())) {
          throw new AssertionError("wrong validity of " + entry.getKey());
        }
      }
    }
    Arrays.sort(applyMillis);
    Arrays.sort(encodeMillis);
    System.out.printf(
        "edge: median %.1f ms, worst %.1f ms; origins: median %.1f ms; %.2f MB%n",
        applyMillis[STORM_COUNT / 2],
        applyMillis[STORM_COUNT - 1],
        encodeMillis[STORM_COUNT / 2],
        byteCount / 1e6);
  }

  private void joinStreams() {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      receiver.acceptChain(shard, new EpochChain(0, List.of(new EpochChain.Link(8, 0, 0))), 0);
      receiver.acceptDelta(createDelta(shard, KeySet.EMPTY), tick * TICK_NANOS);
    }
  }

  private void refillCache(Entry[] entries) {
    for (int index = 0; index < entries.length; index++) {
      if (entries[index] == null || entries[index].isInvalidated()) {
        Value value = new Value(new Version(index % SHARD_COUNT, tick, 0), "", new byte[0]);
        var stored = new ShardReader.StoredVersion(random.nextInt(KEYS_PER_SHARD), value, tick);
        entries[index] = store.install("/" + index, stored);
      }
    }
  }

  /** Returns one push of all shards for each tick. */
  private List<byte[]> encodePushes(List<int[]> idLists) {
    List<byte[]> pushes = new ArrayList<>();
    for (int start = 0; start < idLists.size(); start += SHARD_COUNT) {
      tick++;
      List<Delta> deltas = new ArrayList<>();
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        deltas.add(createDelta(shard, KeySet.of(idLists.get(start + shard))));
      }
      WireWriter writer = new WireWriter();
      FrameBuilder.packRows(deltas.stream().map(DeltaRow::of).toList()).getFirst().encode(writer);
      pushes.add(writer.toByteArray());
    }
    return pushes;
  }

  private void applyPush(byte[] push) {
    DeltaFrame frame = DeltaFrame.decode(new WireReader(push));
    long nowNanos = frame.getToTick(0) * TICK_NANOS;
    for (DeltaRow row : frame.listRows()) {
      receiver.acceptRow(row, nowNanos);
      log.append(row);
    }
    receiver.finishRows(nowNanos);
    log.sealRows(true).getFirst().encode(new WireWriter(push.length + 64));
  }

  private Delta createDelta(int shard, KeySet keyIds) {
    return new Delta(shard, LINEAGE, tick - 1, tick, keyIds, Dependencies.NONE, tick * TICK_NANOS);
  }

  private static double readCpuMillis() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e6;
  }
}
