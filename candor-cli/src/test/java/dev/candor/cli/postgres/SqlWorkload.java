package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.RunClock;
import dev.candor.checker.Event;
import dev.candor.checker.Item;
import dev.candor.checker.Promise;
import dev.candor.checker.Read;
import dev.candor.checker.Write;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.audit.SnapshotApplication;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.CandorClient;
import dev.candor.client.CandorException;
import dev.candor.client.Session;
import dev.candor.client.Snapshot;
import dev.candor.client.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Writes with SQL, reads at edges, and records both as a history. JDBC writers commit chains of
 * transactions in which each depends on the previous one, on another shard; half of the chains
 * declare that, and half make no Candor call. pgbench, if enabled, updates rows of its own on every
 * shard.
 */
final class SqlWorkload implements AutoCloseable {
  /** Rows per shard of the JDBC writers, followed by as many of pgbench. */
  private static final int ROW_COUNT = 60;

  private static final int WRITER_COUNT = 4;
  private static final int PGBENCH_CLIENT_COUNT = 2;

  private interface Step {
    void run(RandomGenerator random) throws Exception;
  }

  /**
   * @param pause between the steps of each loop
   * @param allowsFailedReads whether edges may be killed or paused
   */
  record Options(Duration pause, boolean allowsFailedReads) {}

  private final Options options;
  private final List<TestDatabase> databases;
  private final Consumer<Event> history;
  private final RunClock clock;
  private final CandorClient writeClient;
  private final LocalCluster nodes;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> loops = new ArrayList<>();
  private final AtomicLong sequence = new AtomicLong();
  private final AtomicLong dependentCount = new AtomicLong();
  private final AtomicLong pgbenchCount = new AtomicLong();
  private final AtomicLong pageCount = new AtomicLong();

  /** The key of the latest effect, and that of its cause. */
  private volatile List<String> lastChain = List.of("/items/0", "/items/1");

  private volatile boolean isRunning = true;

  SqlWorkload(
      PostgresCluster cluster,
      List<TestDatabase> databases,
      Consumer<Event> history,
      RunClock clock) {
    this(
        cluster.nodes(),
        cluster.buildClient(),
        databases,
        history,
        clock,
        new Options(Duration.ofMillis(5), false));
  }

  SqlWorkload(
      LocalCluster nodes,
      CandorClient.Builder client,
      List<TestDatabase> databases,
      Consumer<Event> history,
      RunClock clock,
      Options options) {
    this.nodes = nodes;
    this.options = options;
    this.databases = databases;
    this.history = history;
    this.clock = clock;
    writeClient = client.timeout(Duration.ofMillis(500)).build();
  }

  void startLoops(Path directory, SplittableRandom seeds) {
    for (int index = 0; index < WRITER_COUNT; index++) {
      startLoop(seeds, this::writeChain);
    }
    for (int index = 0; index < databases.size(); index++) {
      int shard = index;
      for (ClusterManifest.Node edge : nodes.getEdges()) {
        startLoop(
            seeds,
            random ->
                readKeys(edge, List.of("/items/" + getId(shard, random.nextInt(2 * ROW_COUNT)))));
      }
      if (System.getProperty(Pgbench.PROPERTY) != null) {
        startLoop(seeds, _ -> runPgbench(directory, shard));
      }
    }
    for (ClusterManifest.Node edge : nodes.getEdges()) {
      startLoop(seeds, _ -> lastChain.forEach(key -> readKeys(edge, List.of(key))));
      startLoop(seeds, _ -> readKeys(edge, lastChain));
      startLoop(
          seeds,
          random ->
              readKeys(
                  edge,
                  random
                      .ints(0, 2 * ROW_COUNT * databases.size())
                      .distinct()
                      .limit(20)
                      .mapToObj(id -> "/items/" + id)
                      .toList()));
    }
  }

  /**
   * Adds readers of the pages of a {@link SnapshotApplication}, each with pgbench's and JDBC rows.
   */
  void startPageLoops(SplittableRandom seeds) {
    for (ClusterManifest.Node edge : nodes.getEdges()) {
      startLoop(
          seeds,
          random -> {
            List<String> keys =
                random.nextBoolean()
                    ? lastChain
                    : IntStream.range(0, 16)
                        .mapToObj(index -> "/items/" + getId(index % databases.size(), 7 * index))
                        .toList();
            if (recordRead(
                edge, SnapshotApplication.PATH_PREFIX + edge.region(), keys, clock.getNanos())) {
              pageCount.incrementAndGet();
            }
          });
    }
  }

  long getPageCount() {
    return pageCount.get();
  }

  /** Ends the load and reads every key at every edge, which exposes any lost commit. */
  void sweepKeys() throws Exception {
    isRunning = false;
    for (Future<?> loop : loops) {
      loop.get();
    }
    Thread.sleep(Duration.ofNanos(Promise.FRESHNESS_NANOS));
    nodes.getEdges().parallelStream()
        .forEach(
            edge ->
                IntStream.range(0, 2 * ROW_COUNT)
                    .forEach(
                        row ->
                            readKeys(
                                edge,
                                IntStream.range(0, databases.size())
                                    .mapToObj(shard -> "/items/" + getId(shard, row))
                                    .toList())));
  }

  long getDependentCount() {
    return dependentCount.get();
  }

  long getPgbenchCount() {
    return pgbenchCount.get();
  }

  @Override
  public void close() {
    isRunning = false;
    threads.close();
    writeClient.close();
  }

  private void startLoop(SplittableRandom seeds, Step step) {
    RandomGenerator random = seeds.split();
    loops.add(
        threads.submit(
            () -> {
              while (isRunning) {
                step.run(random);
                Thread.sleep(options.pause());
              }
              return null;
            }));
  }

  private void writeChain(RandomGenerator random) {
    Session session = random.nextBoolean() ? writeClient.openSession() : null;
    String causeKey = null;
    int shard = random.nextInt(databases.size());
    for (int length = 0; length < 4; length++) {
      shard = (shard + random.nextInt(1, databases.size())) % databases.size();
      try (Connection connection = databases.get(shard).openConnection()) {
        int[] ids =
            random.ints(0, ROW_COUNT).distinct().limit(random.nextInt(1, 4)).sorted().toArray();
        for (int index = 0; index < ids.length; index++) {
          ids[index] = getId(shard, ids[index]);
        }
        commitRows(session, connection, ids, random.nextInt(10) == 0, causeKey);
        causeKey = "/items/" + ids[0];
      } catch (SQLException | CandorException _) {
        return;
      }
    }
  }

  private void commitRows(
      Session session, Connection connection, int[] ids, boolean isDelete, String causeKey)
      throws SQLException {
    List<Version> after = session == null ? List.of() : session.getVersions().versions();
    Map<String, byte[]> bodies = new TreeMap<>();
    connection.setAutoCommit(false);
    for (int id : ids) {
      if (isDelete && TestDatabase.execute(connection, "DELETE FROM items WHERE id = " + id) == 1) {
        bodies.put("/items/" + id, null);
      } else {
        String value = "jdbc-" + sequence.incrementAndGet();
        TestDatabase.execute(connection, formatUpsert(id + ", '" + value + "'"));
        bodies.put("/items/" + id, encodeItem(id, value));
      }
    }
    if (session != null) {
      session.declareDependencies(connection);
    }
    Write.Outcome outcome = Write.Outcome.INDETERMINATE;
    Version upperBound = null;
    long invokedNanos = clock.getNanos();
    long completedNanos = invokedNanos;
    try {
      connection.commit();
      completedNanos = clock.getNanos();
      outcome = Write.Outcome.COMMITTED;
      if (causeKey != null) {
        lastChain = List.of("/items/" + ids[0], causeKey);
        dependentCount.incrementAndGet();
      }
      upperBound = session == null ? null : session.recordCommits(connection);
    } finally {
      Version version = upperBound;
      List<Item> items =
          bodies.entrySet().stream()
              .map(entry -> Item.of(entry.getKey(), version, entry.getValue()))
              .toList();
      history.accept(new Write(invokedNanos, completedNanos, outcome, items, after));
    }
  }

  /**
   * The row and value of each transaction follow from its client and number, and its times from the
   * log.
   */
  private void runPgbench(Path parentDirectory, int shard)
      throws IOException, InterruptedException {
    long run = sequence.incrementAndGet();
    Path directory = parentDirectory.resolve("pgbench-" + run);
    String script =
        """
        \\set count :count + 1
        \\set id (%d + (:count * %d + :client_id) %% %1$d) * %d + %d
        """
                .formatted(ROW_COUNT, PGBENCH_CLIENT_COUNT, databases.size(), shard)
            + formatUpsert(":id, concat_ws('-', " + run + ", :client_id::int, :count::int)");
    long startNanos = clock.getNanos();
    Pgbench.runScript(
        databases.get(shard),
        directory,
        script,
        "--client=" + PGBENCH_CLIENT_COUNT,
        "--rate=500",
        "--time=5",
        "--define=count=0",
        "--log");
    int[] counts = new int[PGBENCH_CLIENT_COUNT];
    try (var logs = Files.newDirectoryStream(directory, "pgbench_log.*")) {
      for (Path log : logs) {
        for (String line : Files.readAllLines(log)) {
          // client, transaction, duration in microseconds, script, end in seconds and microseconds,
          // and the part of the duration before the transaction was sent
          long[] fields = Arrays.stream(line.split(" ", -1)).mapToLong(Long::parseLong).toArray();
          int client = (int) fields[0];
          long endNanos = fields[4] * 1_000_000_000 + fields[5] * 1_000;
          history.accept(
              new Write(
                  endNanos - (fields[2] - fields[6]) * 1_000,
                  endNanos,
                  Write.Outcome.COMMITTED,
                  createPgbenchItems(shard, run, client, ++counts[client]),
                  List.of()));
          pgbenchCount.incrementAndGet();
        }
      }
    }
    for (int client = 0; client < PGBENCH_CLIENT_COUNT; client++) {
      history.accept(
          new Write(
              startNanos,
              clock.getNanos(),
              Write.Outcome.INDETERMINATE,
              createPgbenchItems(shard, run, client, counts[client] + 1),
              List.of()));
    }
    Thread.sleep(100);
  }

  private List<Item> createPgbenchItems(int shard, long run, int client, int count) {
    int id = getId(shard, ROW_COUNT + (count * PGBENCH_CLIENT_COUNT + client) % ROW_COUNT);
    return List.of(Item.of("/items/" + id, null, encodeItem(id, run + "-" + client + "-" + count)));
  }

  private void readKeys(ClusterManifest.Node edge, List<String> keys) {
    long invokedNanos = clock.getNanos();
    try {
      recordRead(edge, "/_candor/snapshot", keys, invokedNanos);
    } catch (UncheckedIOException e) {
      if (!options.allowsFailedReads()) {
        throw e;
      }
      List<Item> items = keys.stream().map(key -> Item.of(key, null, null)).toList();
      history.accept(
          new Read(
              edge.name(), invokedNanos, clock.getNanos(), Read.Outcome.FAILED, items, List.of()));
    }
  }

  /** Returns whether the read was served. Several keys are read through {@code snapshotPath}. */
  private boolean recordRead(
      ClusterManifest.Node edge, String snapshotPath, List<String> keys, long invokedNanos) {
    HttpResponse<String> response =
        nodes.get(
            edge,
            keys.size() == 1
                ? keys.getFirst()
                : snapshotPath + "?key=" + String.join("&key=", keys));
    long completedNanos = clock.getNanos();
    assertThat(response.statusCode()).isIn(200, 404, 503);
    byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
    List<Item> items;
    if (response.statusCode() == 503) {
      items = keys.stream().map(key -> Item.of(key, null, null)).toList();
    } else if (keys.size() == 1) {
      Version version =
          Version.parse(response.headers().firstValue("Candor-Version").orElseThrow());
      items =
          List.of(Item.of(keys.getFirst(), version, response.statusCode() == 404 ? null : body));
    } else {
      items =
          Snapshot.parse(body, "").entries().stream()
              .map(entry -> Item.of(entry.key(), entry.version(), entry.body()))
              .toList();
    }
    history.accept(
        new Read(
            edge.name(),
            invokedNanos,
            completedNanos,
            response.statusCode() == 503 ? Read.Outcome.REFUSED : Read.Outcome.SERVED,
            items,
            List.of()));
    return response.statusCode() != 503;
  }

  private int getId(int shard, int row) {
    return row * databases.size() + shard;
  }

  private static String formatUpsert(String values) {
    return "INSERT INTO items VALUES ("
        + values
        + ") ON CONFLICT (id) DO UPDATE SET value = excluded.value";
  }

  private static byte[] encodeItem(int id, String value) {
    return PostgresCluster.formatItem(id, value).getBytes(StandardCharsets.UTF_8);
  }
}
