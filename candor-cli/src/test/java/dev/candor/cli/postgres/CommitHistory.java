package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.checker.Promise;
import dev.candor.client.Snapshot;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Records the database's state after each commit of one writer, and meanwhile reads snapshots from
 * the edge. Each must equal one state, which is fresh and not before that of an earlier snapshot.
 * The key of a row is {@code /TABLE/ID}.
 */
final class CommitHistory {
  private static final int MAX_SNAPSHOT_KEY_COUNT = 250;

  /** A missing key has no row. {@code returnedNanos} follows the COMMIT that caused the state. */
  private record State(long sentNanos, long returnedNanos, Map<String, String> bodiesByKey) {}

  private record Read(
      long sentNanos, long returnedNanos, List<String> keys, Map<String, String> bodiesByKey) {}

  private final TestDatabase database;
  private final PostgresCluster cluster;
  private final List<String> allKeys;
  private final List<State> states = new ArrayList<>();
  private final FutureTask<List<Read>> reads;
  private volatile boolean isFinished;

  /** The edge must have the present state. Each of {@code keySets} is read as one snapshot. */
  CommitHistory(TestDatabase database, PostgresCluster cluster, List<List<String>> keySets)
      throws SQLException {
    this.database = database;
    this.cluster = cluster;
    allKeys = keySets.stream().flatMap(List::stream).distinct().toList();
    states.add(new State(System.nanoTime(), System.nanoTime(), queryBodies(allKeys)));
    Callable<List<Read>> reader = () -> readSnapshots(keySets);
    reads = new FutureTask<>(reader);
    Thread.ofPlatform().daemon().start(reads);
  }

  void commitStatements(String statements) throws SQLException {
    try (Connection connection = database.openConnection()) {
      connection.setAutoCommit(false);
      TestDatabase.execute(connection, statements);
      commitTransaction(connection);
    }
  }

  void commitTransaction(Connection connection) throws SQLException {
    long sentNanos = System.nanoTime();
    connection.commit();
    states.add(new State(sentNanos, System.nanoTime(), queryBodies(allKeys)));
  }

  /** Waits until the edge has every commit, and serves every table. */
  void awaitLastState() {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> states.getLast().bodiesByKey.equals(readBodies(allKeys)));
  }

  /** Compares the rows of {@code table} from 1 to {@code maxId} with the database. */
  void assertRows(String table, int maxId) throws SQLException {
    for (int firstId = 1; firstId <= maxId; firstId += MAX_SNAPSHOT_KEY_COUNT) {
      List<String> keys =
          IntStream.range(firstId, firstId + MAX_SNAPSHOT_KEY_COUNT)
              .mapToObj(id -> "/" + table + "/" + id)
              .toList();
      Map<String, String> served =
          await()
              .atMost(PostgresCluster.TIMEOUT)
              .pollDelay(Duration.ZERO)
              .until(() -> readBodies(keys), bodies -> bodies != null);
      assertThat(served).isEqualTo(queryBodies(keys));
    }
  }

  void stopReadsAndCheck() throws Exception {
    try {
      awaitLastState();
    } finally {
      isFinished = true;
    }
    int index = 0;
    for (Read read : reads.get()) {
      while (index < states.size() && !isPossible(index, read)) {
        index++;
      }
      assertThat(index).as("the index of the state of %.2000s", read).isLessThan(states.size());
    }
  }

  private boolean isPossible(int index, Read read) {
    State state = states.get(index);
    boolean isStale =
        index + 1 < states.size()
            && read.sentNanos - states.get(index + 1).returnedNanos > Promise.FRESHNESS_NANOS;
    var expected = new HashMap<>(state.bodiesByKey);
    expected.keySet().retainAll(read.keys);
    return !isStale && state.sentNanos < read.returnedNanos && expected.equals(read.bodiesByKey);
  }

  private List<Read> readSnapshots(List<List<String>> keySets) throws InterruptedException {
    List<Read> served = new ArrayList<>();
    while (!isFinished) {
      for (List<String> keys : keySets) {
        long sentNanos = System.nanoTime();
        Map<String, String> bodies = readBodies(keys);
        if (bodies != null) {
          served.add(new Read(sentNanos, System.nanoTime(), keys, bodies));
        }
        Thread.sleep(1);
      }
    }
    return served;
  }

  /** Returns null if the snapshot is refused. Equal bodies share one string. */
  private Map<String, String> readBodies(List<String> keys) {
    HttpResponse<String> response =
        cluster.readKey("/_candor/snapshot?key=" + String.join("&key=", keys));
    if (response.statusCode() == 503) {
      return null;
    }
    return Snapshot.parse(response.body().getBytes(StandardCharsets.UTF_8), "").entries().stream()
        .filter(entry -> entry.isPresent())
        .collect(Collectors.toMap(entry -> entry.key(), entry -> entry.getText().intern()));
  }

  private Map<String, String> queryBodies(List<String> keys) throws SQLException {
    Map<String, String> idsByTable =
        keys.stream()
            .map(key -> key.split("/", -1))
            .collect(
                Collectors.groupingBy(
                    segments -> segments[1],
                    Collectors.mapping(segments -> segments[2], Collectors.joining(","))));
    Map<String, String> bodies = new HashMap<>();
    try (Connection connection = database.openConnection();
        Statement statement = connection.createStatement()) {
      for (var entry : idsByTable.entrySet()) {
        ResultSet rows =
            statement.executeQuery(
                "SELECT '/%1$s/' || id, row_to_json(%1$s) FROM %1$s WHERE id IN (%2$s)"
                    .formatted(entry.getKey(), entry.getValue()));
        while (rows.next()) {
          bodies.put(rows.getString(1), rows.getString(2));
        }
      }
    }
    return bodies;
  }
}
