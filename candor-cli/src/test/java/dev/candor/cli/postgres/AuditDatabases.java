package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.RunClock;
import dev.candor.checker.Event;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.CandorClient;
import dev.candor.client.TrustStores;
import dev.candor.server.security.CredentialFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A server with one database per shard, and the {@link SqlWorkload} for the fault audit. */
public final class AuditDatabases implements AutoCloseable {
  /** The route of the mapped table. */
  public static final String ROUTE =
      "{path: '/items/{id}', access: public, placement: {modulo: id}}";

  private static final Duration PAUSE = Duration.ofMillis(100);

  private final PostgresServer server;
  private final List<TestDatabase> databases = new ArrayList<>();
  private SqlWorkload workload;

  /** Listens on loopback and on {@code address}, where it requires {@code password}. */
  public AuditDatabases(InetSocketAddress address, String password, int shardCount)
      throws IOException, SQLException {
    server =
        new PostgresServer(
            address.getPort(),
            "listen_addresses = '127.0.0.1, " + address.getHostString() + "'",
            "max_wal_senders = 64",
            "max_replication_slots = 64",
            "max_connections = 300");
    Files.writeString(
        server.getDataDirectory().resolve("pg_hba.conf"),
        "host all all all scram-sha-256\n",
        StandardOpenOption.APPEND);
    new TestDatabase(server, "postgres")
        .execute("ALTER ROLE postgres PASSWORD '" + password + "'; SELECT pg_reload_conf()");
    for (int shard = 0; shard < shardCount; shard++) {
      databases.add(server.createDatabase("shard" + shard));
      databases.getLast().execute(PostgresCluster.ITEM_SCHEMA);
    }
  }

  /** Returns the section {@code postgres} for a server with the constructor's arguments. */
  public static String formatSettings(InetSocketAddress address, String password, int shardCount) {
    String urls =
        IntStream.range(0, shardCount)
            .mapToObj(
                shard ->
                    "'jdbc:postgresql://%s:%d/shard%d?user=postgres&password=%s&sslmode=disable'"
                        .formatted(address.getHostString(), address.getPort(), shard, password))
            .collect(Collectors.joining(", "));
    return "postgres: {shards: [" + urls + "], tables: [{table: items, key: '/items/{id}'}]}\n";
  }

  public int getPort() {
    return server.getPort();
  }

  public void startWorkload(
      LocalCluster cluster, Consumer<Event> history, RunClock clock, long seed) throws IOException {
    ClusterManifest manifest = cluster.getManifest();
    CandorClient.Builder client =
        CandorClient.builder()
            .origins(manifest.origins().stream().map(ClusterManifest.Node::url).toList());
    if (manifest.caFile() != null) {
      client
          .sslContext(TrustStores.createContext(Path.of(manifest.caFile())))
          .bearerToken(CredentialFiles.readFirstToken(Path.of(manifest.tokenFile())));
    }
    workload =
        new SqlWorkload(
            cluster, client, databases, history, clock, new SqlWorkload.Options(PAUSE, true));
    workload.startLoops(cluster.getDataDirectory(), new SplittableRandom(seed));
  }

  /** Ends the workload and reads every row at every edge. */
  public void sweepKeys() throws Exception {
    workload.sweepKeys();
    System.out.println(workload.getDependentCount() + " SQL commits depend on another shard");
    assertThat(workload.getDependentCount()).isPositive();
  }

  @Override
  public void close() {
    if (workload != null) {
      workload.close();
    }
    server.close();
  }
}
