package dev.candor.bench.transport;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Message;
import dev.candor.server.config.ClusterId;
import dev.candor.server.security.CertificateAuthority;
import dev.candor.server.security.Credentials;
import dev.candor.server.transport.MeshSettings;
import dev.candor.server.transport.MeshTransport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A transport on loopback whose state machine only counts messages and calls two callbacks. */
final class BenchmarkNode implements StateMachine {
  private static final String HOST = "127.0.0.1";
  private static final Topology TOPOLOGY = new Topology(List.of(List.of()), List.of(), _ -> 0);
  private static final int BIND_ATTEMPT_COUNT = 5;

  final Address address;
  final MeshTransport transport;
  final AtomicLong messageCount = new AtomicLong();
  volatile BiConsumer<Peer, Message> handler = (_, _) -> {};
  volatile LongUnaryOperator poller = _ -> Long.MAX_VALUE;

  private BenchmarkNode(EventLoop loop, @Nullable Credentials credentials) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      address = new Address(HOST, socket.getLocalPort());
    }
    Peer self = new Peer(address.toString(), Role.EDGE, "region", address, address.port());
    InetSocketAddress bindAddress =
        new InetSocketAddress(InetAddress.ofLiteral(HOST), address.port());
    transport =
        new MeshTransport(
            new MeshSettings(
                self,
                new ClusterId("bench-transport"),
                bindAddress,
                TOPOLOGY,
                0,
                credentials,
                null),
            loop,
            new LeaseClock(System::nanoTime, System::currentTimeMillis));
  }

  static BenchmarkNode start(EventLoopGroup loops, @Nullable Credentials credentials)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      BenchmarkNode node = new BenchmarkNode(loops.next(), credentials);
      try {
        node.transport.start(node);
        return node;
      } catch (IOException e) {
        // A free TCP port can be taken for UDP.
        if (attempt == BIND_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  static Credentials createCredentials(Path directory) throws IOException {
    CertificateAuthority.openOrCreate(directory)
        .issue("benchmark", Role.EDGE, List.of(HOST), Duration.ofDays(1), directory);
    return Credentials.load(
        directory.resolve("benchmark.crt"),
        directory.resolve("benchmark.key"),
        directory.resolve(CertificateAuthority.CERTIFICATE_FILE_NAME));
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    messageCount.incrementAndGet();
    handler.accept(sender, message);
  }

  @Override
  public long poll(long nowNanos) {
    return poller.applyAsLong(nowNanos);
  }
}
