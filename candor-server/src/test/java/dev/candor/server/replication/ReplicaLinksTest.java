package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.candor.core.node.Role;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.security.Credentials;
import dev.candor.server.security.TestAuthority;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.transport.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which callers a replication port with mutual TLS admits. */
class ReplicaLinksTest {
  private static final byte[] PAYLOAD = {1, 2, 3};
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final int port = TestPorts.reservePort();
  private final AtomicInteger handledCallCount = new AtomicInteger();
  private final Object handlerLock = new Object();
  @TempDir Path directory;
  private TestAuthority authority;
  private ReplicaLinks receiver;

  @BeforeEach
  void startReceiver() throws IOException {
    authority = new TestAuthority(directory);
    Credentials credentials = authority.issueCredentials("receiver", Role.ORIGIN);
    receiver = createLinks(0, 0, credentials);
    receiver.listen(
        (_, payload, _) -> {
          synchronized (handlerLock) {
            handledCallCount.incrementAndGet();
          }
          return payload;
        });
  }

  @AfterEach
  void stopReceiver() throws IOException {
    receiver.close();
    authority.close();
  }

  @Test
  void admitsOnlyOriginsOfItsShard() throws IOException {
    Credentials origin = authority.issueCredentials("caller", Role.ORIGIN);

    assertRejected(1, origin);
    assertThat(sendCall(0, origin)).isEqualTo(PAYLOAD);
  }

  @Test
  void rejectsPlaintextAndEdgeCertificates() throws IOException {
    assertRejected(0, null);
    assertRejected(0, authority.issueCredentials("edge", Role.EDGE));
  }

  @Test
  void rejectsAnOriginOfAnotherAuthority() throws IOException {
    try (TestAuthority other = new TestAuthority(directory.resolve("other"))) {
      other.issueFiles("caller", Role.ORIGIN, TestAuthority.HOST);
      Path bundle =
          Files.writeString(
              directory.resolve("bundle.crt"),
              Files.readString(authority.getFile("ca.crt"))
                  + Files.readString(other.getFile("ca.crt")));

      assertRejected(0, other.loadCredentials("caller", bundle));
    }
  }

  @Test
  void openConnectionEndsWhenItsAuthorityIsRemoved() throws IOException {
    try (TestAuthority retired = new TestAuthority(directory.resolve("retired"))) {
      Path caFile = authority.getFile("ca.crt");
      String currentAuthority = Files.readString(caFile);
      String bundle = currentAuthority + Files.readString(retired.getFile("ca.crt"));
      Files.writeString(caFile, bundle);
      retired.issueFiles("caller", Role.ORIGIN, TestAuthority.HOST);
      Credentials credentials =
          retired.loadCredentials("caller", Files.writeString(directory.resolve("both"), bundle));
      var request = new ReplicaLinks.Frame(0, PAYLOAD);
      try (ReplicaLinks caller = createLinks(0, 1, credentials)) {
        await().ignoreExceptions().until(() -> caller.call(0, request, TIMEOUT).length > 0);

        Files.writeString(caFile, currentAuthority);

        await()
            .untilAsserted(
                () -> assertThatIOException().isThrownBy(() -> caller.call(0, request, TIMEOUT)));
        assertThatIOException().isThrownBy(() -> caller.call(0, request, TIMEOUT));
      }
    }
  }

  @Test
  void callToASilentPeerWaitsForOnlyOneTimeout() throws IOException {
    Duration timeout = Duration.ofSeconds(2);
    var request = new ReplicaLinks.Frame(0, PAYLOAD);
    try (ReplicaLinks caller =
        createLinks(0, 1, authority.issueCredentials("caller", Role.ORIGIN))) {
      assertThat(caller.call(0, request, TIMEOUT)).isEqualTo(PAYLOAD);
      synchronized (handlerLock) {
        long startNanos = System.nanoTime();
        assertThatIOException().isThrownBy(() -> caller.call(0, request, timeout));

        assertThat(System.nanoTime() - startNanos).isLessThan(2 * timeout.toNanos());
      }
    }
  }

  private void assertRejected(int shard, Credentials credentials) {
    assertThatIOException().isThrownBy(() -> sendCall(shard, credentials));
    assertThat(handledCallCount).hasValue(0);
  }

  private byte[] sendCall(int shard, Credentials credentials) throws IOException {
    try (ReplicaLinks caller = createLinks(shard, 1, credentials)) {
      return caller.call(0, new ReplicaLinks.Frame(0, PAYLOAD), TIMEOUT);
    }
  }

  private ReplicaLinks createLinks(int shard, int replicaIndex, Credentials credentials)
      throws IOException {
    String settings =
        """
        role: origin
        origin: {shard: %d, replica: %d}
        shards:
          - [{host: 127.0.0.1, mesh_port: 10, replication_port: %3$d}, '127.0.0.1:20', '127.0.0.1:30']
          - [{host: 127.0.0.1, mesh_port: 40, replication_port: %3$d}, '127.0.0.1:50', '127.0.0.1:60']
        """
            .formatted(shard, replicaIndex, port);
    try (DataDirectory data = DataDirectory.lock(directory.resolve(shard + "-" + replicaIndex))) {
      NodeConfig config =
          ConfigLoader.parse(
              settings + "cluster_id: test\nreplication: {memory_dir: '" + directory + "'}");
      StoreBootstrap bootstrap = StoreBootstrap.open(data, config);
      bootstrap.getIdentity().saveHistoryId(1);
      return new ReplicaLinks(
          ReplicaGroup.create(
              config,
              bootstrap,
              new ShardMembers(config, bootstrap.getIdentity(), config.toTopology().replicas()),
              credentials,
              null),
          new ForkGuard(replicaIndex, new BranchFile(data), null));
    }
  }
}
