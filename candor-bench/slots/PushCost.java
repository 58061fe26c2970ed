import dev.candor.client.Version;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.FillMessage;
import dev.candor.core.fill.Grant;
import dev.candor.core.fill.Ownership;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import dev.candor.core.fill.log.LogRecord;
import dev.candor.core.fill.log.LogSender;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.region.EdgeFills;
import dev.candor.core.region.FetchRequest;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.edge.CaffeineEntryCache;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The CPU that an owner and its two followers spend on a pushed version, with its copies and deltas,
 * and on a full collection while each holds a whole shard. Messages are encoded and decoded, but
 * there are no sockets and no encryption (journal/slot-log.md).
 *
 * <p>Usage: {@code java -XX:+UseZGC -Xmx6g -cp 'candor-cli/target/lib/*'
 * candor-bench/slots/PushCost.java}
 */
public final class PushCost {
  private static final int KEY_COUNT = 1_250_000;
  private static final int FIRST_KEY_ID = 1 << 18;
  private static final int WRITES_PER_TICK = 39;
  private static final int TICKS_PER_ROUND = 20_000;
  private static final Lineage LINEAGE = new Lineage(1, 8, 0);
  private static final Peer LEADER = new Peer("leader", Role.ORIGIN, "a", new Address("h", 3), 9);

  private record Members(List<Peer> getMembers, long getRevision) implements MemberView {}

  private record Packet(Peer sender, int port, byte[] bytes) {}

  private record Link(Peer sender, ArrayDeque<Packet> packets) implements Network {
    @Override
    public void send(Address destination, Message message) {
      WireWriter writer = new WireWriter();
      message.encode(writer);
      packets.add(new Packet(sender, destination.port(), writer.toByteArray()));
    }

    @Override
    public boolean isWritable(Address destination, Lane lane) {
      return true;
    }
  }

  private final ArrayDeque<Packet> packets = new ArrayDeque<>();
  private final List<EdgeFills> edges = new ArrayList<>();
  private final List<DeltaReceiver> receivers = new ArrayList<>();
  private final Link leaderLink = new Link(LEADER, packets);
  private final Peer owner;
  private final LogSender log;
  private long tick = 1_000;
  private long edgeNanos;

  private PushCost() {
    List<Peer> peers =
        IntStream.range(0, 3)
            .mapToObj(port -> new Peer("edge", Role.EDGE, "b", new Address("h", port), port + 1))
            .toList();
    var topology = new Topology(List.of(List.of(LEADER.address())), List.of(), _ -> 0);
    for (Peer peer : peers) {
      var state = new CausalState(1, 0);
      var environment =
          new EdgeFills.Environment(
              peer,
              topology,
              new Link(peer, packets),
              new Members(peers, 0),
              _ -> List.of(),
              _ -> Set.of());
      edges.add(new EdgeFills(environment, state, new CaffeineEntryCache(1L << 30)));
      receivers.add(new DeltaReceiver(state, edges.getLast().getStore(), 0));
      receivers.getLast().acceptChain(0, new EpochChain(1, List.of(new EpochChain.Link(8, 1, 0))), 0);
    }
    edges.getFirst().poll(0);
    owner = peers.get(edges.getFirst().getSlotOwner(0).port());
    log = new LogSender(0, 1, segment -> leaderLink.send(owner.address(), segment));
  }

  public static void main(String[] arguments) {
    var system = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    PushCost region = new PushCost();
    IntStream.range(0, 1_500).forEach(_ -> region.runTick(new int[0]));
    for (int first = 0; first < KEY_COUNT; first += 250) {
      region.runTick(IntStream.range(first, first + 250).toArray());
    }
    SplittableRandom random = new SplittableRandom();
    for (int round = 0; round < 4; round++) {
      region.edgeNanos = 0;
      long pushCount = 0;
      for (int count = 0; count < TICKS_PER_ROUND; count++) {
        int[] indexes =
            random
                .doubles(WRITES_PER_TICK)
                .mapToInt(uniform -> (int) (Math.pow(7.0 * KEY_COUNT, uniform) / 7))
                .distinct()
                .toArray();
        region.runTick(indexes);
        pushCount += indexes.length;
      }
      System.out.printf("round %d: %.2f us a push%n", round, region.edgeNanos / 1e3 / pushCount);
    }
    System.gc();
    long startNanos = system.getProcessCpuTime();
    System.gc();
    System.out.printf(
        "full collection with three shards: %.0f ms of CPU; heap %d MB; holders of the last key: %d%n",
        (system.getProcessCpuTime() - startNanos) / 1e6,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
        region.countHolders(formatKey(KEY_COUNT - 1)));
    Reference.reachabilityFence(region);
  }

  private static String formatKey(int index) {
    return "/bench/" + (index * 64L + 32);
  }

  private long countHolders(String key) {
    long[] count = {0};
    var request = new FetchRequest(key, 0, 1_000, false, Long.MAX_VALUE);
    edges.forEach(edge -> edge.getFetcher().fetch(request, (_, _, _) -> count[0]++, tick * 1_000_000));
    return count[0];
  }

  private void runTick(int[] indexes) {
    tick += 10;
    long nowNanos = tick * 1_000_000;
    List<Fill> fills = new ArrayList<>();
    for (int index : indexes) {
      var value = new Value(new Version(0, tick, 0), "text/plain", new byte[110 + index % 81]);
      fills.add(new Fill(formatKey(index), new StoredVersion(FIRST_KEY_ID + index, value, tick), false));
    }
    for (int first = 0; first < fills.size(); ) {
      List<Fill> rest = fills.subList(first, fills.size());
      first += log.append(new LogRecord(LogRecord.Kind.PUSH, new Position(LINEAGE, tick), rest));
    }
    log.poll(nowNanos);
    KeySet keyIds = KeySet.of(Arrays.stream(indexes).map(index -> FIRST_KEY_ID + index).toArray());
    var delta = new Delta(0, LINEAGE, tick - 10, tick, keyIds, Dependencies.NONE, nowNanos);

    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    receivers.forEach(receiver -> receiver.acceptDelta(delta, nowNanos));
    do {
      while (!packets.isEmpty()) {
        deliverPacket(packets.removeFirst(), nowNanos);
      }
      edges.forEach(edge -> edge.poll(nowNanos));
    } while (!packets.isEmpty());
    edgeNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
  }

  private void deliverPacket(Packet packet, long nowNanos) {
    FillMessage message = FillMessage.decode(new WireReader(packet.bytes));
    if (packet.port < edges.size()) {
      edges.get(packet.port).onMessage(packet.sender, message, nowNanos);
    } else if (message instanceof Report report && packet.sender.equals(owner)) {
      log.onReceipt(report.receipt());
      var ownership = new Ownership(1, owner);
      leaderLink.send(
          owner.address(),
          new Grant(
              0, 8, owner.bootId(), nowNanos, report.sentNanos(), log.getState(), ownership,
              List.of(), Report.NO_CURSOR, false, false, 0, 0));
    }
  }
}
