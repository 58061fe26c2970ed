package dev.candor.server.transport;

import static org.awaitility.Awaitility.await;

import dev.candor.core.cache.HeapPool;
import dev.candor.core.edge.EdgeNode;
import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.edge.EdgeStream;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.membership.Member;
import dev.candor.core.membership.MemberKey;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.server.ProcessHeap;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.edge.CaffeineEntryCache;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Label;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A real transport around a state machine that records what it receives. */
final class TestNode implements StateMachine {
  final Peer self;
  final MeshTransport transport;
  final Queue<Long> receivedIndexes = new ConcurrentLinkedQueue<>();
  final Set<Peer> senders = ConcurrentHashMap.newKeySet();

  /** The membership from which the transport derives sessions. */
  final Map<Address, Member> members = new ConcurrentHashMap<>();

  final MemberKey key;
  private final LinkShaper shaper;
  private final PrometheusRegistry registry = new PrometheusRegistry();

  TestNode(
      MeshSettings settings,
      EventLoop loop,
      @Nullable EventLoop controlLoop,
      Consumer<MeshTransport> beforeStart)
      throws IOException {
    self = settings.self();
    shaper = settings.shaper();
    transport =
        new MeshTransport(
            settings, loop, new LeaseClock(System::nanoTime, System::currentTimeMillis));
    transport.registerMetrics(registry);
    key = transport.deriveSessions(members::get, _ -> {});
    if (controlLoop != null) {
      transport.splitThreads(
          createIdleStream(settings), controlLoop, new HeapPool(ProcessHeap.getSize(1), Role.EDGE));
    }
    beforeStart.accept(transport);
    transport.start(this);
  }

  private static EdgeStream createIdleStream(MeshSettings settings) {
    Network silence =
        new Network() {
          @Override
          public void send(Address destination, Message message) {}

          @Override
          public boolean isWritable(Address destination, Lane lane) {
            return true;
          }
        };
    return new EdgeNode(
            settings.self(),
            settings.topology(),
            silence,
            new CaffeineEntryCache(1 << 20),
            new SplittableRandom(1),
            new EdgeSettings(ConfigLoader.parse("{}").mesh().toBroadcastSettings()),
            0)
        .detachStream();
  }

  static void waitUntil(BooleanSupplier condition) {
    await()
        .atMost(Duration.ofSeconds(30))
        .pollInterval(Duration.ofMillis(5))
        .until(condition::getAsBoolean);
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    senders.add(sender);
    receivedIndexes.add(TestMessage.getIndex(message));
  }

  @Override
  public long poll(long nowNanos) {
    return Long.MAX_VALUE;
  }

  /** Sends the messages in one batch, and returns whether the last one's lane is still writable. */
  boolean sendMessages(Address destination, TestMessage... messages) {
    return transport
        .submit(
            _ -> {
              for (TestMessage message : messages) {
                transport.send(destination, message);
              }
              return transport.isWritable(destination, messages[messages.length - 1].lane());
            })
        .join();
  }

  void sendOnceAndWait(TestNode receiver, Lane lane, long index) {
    sendMessages(receiver.self.address(), new TestMessage(lane, index, 0));
    waitUntil(() -> receiver.receivedIndexes.contains(index));
  }

  void resendUntilReceived(TestNode receiver, Lane lane, long index) {
    waitUntil(
        () -> {
          sendMessages(receiver.self.address(), new TestMessage(lane, index, 0));
          return receiver.receivedIndexes.contains(index);
        });
  }

  /** Creates a session and waits for its connection to close, so that later datagrams use UDP. */
  void establishSession(TestNode receiver) {
    sendOnceAndWait(receiver, Lane.DATAGRAM, 0);
    waitUntil(
        () -> getMetric("candor_mesh_sessions") == 1 && getMetric("candor_mesh_connections") == 0);
    receiver.receivedIndexes.clear();
  }

  void addMember(TestNode other) {
    members.put(other.self.address(), Member.createAlive(other.self, 1, true, other.key));
  }

  void setRule(TestNode destination, LinkRule rule) {
    shaper.setRules(Map.of(destination.self.address(), rule));
  }

  double getErrorCount(String reason) {
    return getMetric("candor_mesh_errors", reason);
  }

  double getMetric(String name, String... labelValues) {
    return registry.scrape().stream()
        .filter(metric -> metric.getMetadata().getName().equals(name))
        .flatMap(metric -> metric.getDataPoints().stream())
        .filter(
            point ->
                point.getLabels().stream()
                    .map(Label::getValue)
                    .toList()
                    .equals(List.of(labelValues)))
        .mapToDouble(
            point ->
                point instanceof CounterDataPointSnapshot counter
                    ? counter.getValue()
                    : ((GaugeDataPointSnapshot) point).getValue())
        .findFirst()
        .orElseThrow();
  }
}
