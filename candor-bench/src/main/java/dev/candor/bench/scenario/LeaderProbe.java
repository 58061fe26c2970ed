package dev.candor.bench.scenario;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Response;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.workload.KeySpace;
import dev.candor.checker.Item;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Times one failover of a shard. One worker writes a key after the fault, and each worker polls it
 * at its own edges. The body tells them the round, and whether the leader was lost. The methods
 * block.
 */
final class LeaderProbe {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final String LEADER_LOST = " leader lost ";

  private record Answer(Node node, Response response) {}

  private final ScenarioContext context;
  private final ClientLoop loop;
  private final List<Node> replicas;
  private final String key;
  private final long faultNanos;
  private final Map<Node, Endpoint> endpoints = new HashMap<>();

  LeaderProbe(ScenarioContext context, int shard, long faultNanos) {
    this.faultNanos = faultNanos;
    this.context = context;
    loop = context.thread().loop();
    replicas = context.plan().cluster().getReplicas(shard);
    key = KeySpace.findKey("/bench/leader-", shard, context.plan().cluster().getShardCount());
    replicas.forEach(replica -> endpoints.put(replica, loop.createEndpoint(replica.url(), 1)));
  }

  /** Waits until every replica is ready, and returns the one that takes writes. */
  Node findLeader() throws IOException, InterruptedException {
    for (Node replica : replicas) {
      awaitAnswer(
          List.of(replica),
          node -> loop.sendGet(node.adminUrl(), "/readyz").join(),
          response -> response.status() == 200);
      // Completes the handshake before the fault.
      writeKey(replica, "");
    }
    return awaitAnswer(replicas, replica -> writeKey(replica, ""), Response::isAcknowledged).node;
  }

  /** Writes until a surviving replica acknowledges, and records the time if the leader was lost. */
  void measureWrites(List<Node> lostNodes, Set<Node> lostLeaders)
      throws IOException, InterruptedException {
    List<Node> survivors = new ArrayList<>(replicas);
    survivors.removeAll(lostNodes);
    boolean isLeaderLost = !Collections.disjoint(replicas, lostLeaders);
    String prefix = getRoundPrefix() + (isLeaderLost ? LEADER_LOST : " follower lost ");
    awaitAnswer(survivors, replica -> writeKey(replica, prefix), Response::isAcknowledged);
    if (isLeaderLost) {
      context
          .thread()
          .summary()
          .recordLatency(Latency.LEADER_LOSS_TO_WRITES, loop.getNanos() - faultNanos);
    }
  }

  /** Polls {@code edge} from the fault until it serves the write of {@link #measureWrites}. */
  void measureReads(Node edge) throws IOException, InterruptedException {
    readKey(edge);
    context.clock().sleepUntil(faultNanos);
    Answer answer =
        awaitAnswer(
            List.of(edge),
            this::readKey,
            response -> response.getText().startsWith(getRoundPrefix()));
    if (answer.response.getText().contains(LEADER_LOST)) {
      context
          .thread()
          .summary()
          .recordFinish(Latency.LEADER_LOSS_TO_READS, edge, loop.getNanos() - faultNanos);
    }
  }

  private String getRoundPrefix() {
    return "after " + faultNanos;
  }

  private Answer awaitAnswer(
      List<Node> nodes, Function<Node, Response> request, Predicate<Response> isExpected)
      throws IOException, InterruptedException {
    long deadlineNanos = loop.getNanos() + TIMEOUT.toNanos();
    while (loop.getNanos() < deadlineNanos) {
      for (Node node : nodes) {
        Response response = request.apply(node);
        if (isExpected.test(response)) {
          return new Answer(node, response);
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IOException(
        "none of "
            + nodes.stream().map(Node::name).toList()
            + " recovered in "
            + TIMEOUT.toSeconds()
            + " s");
  }

  private Response writeKey(Node replica, String bodyPrefix) {
    long invokedNanos = loop.getNanos();
    byte[] body = (bodyPrefix + invokedNanos).getBytes(StandardCharsets.US_ASCII);
    Response response =
        loop.sendRequest(Objects.requireNonNull(endpoints.get(replica)), "PUT", key, body).join();
    context
        .thread()
        .history()
        .recordWrite(
            List.of(Item.of(key, null, body)),
            null,
            new Interval(invokedNanos, loop.getNanos()),
            response);
    return response;
  }

  private Response readKey(Node edge) {
    long invokedNanos = loop.getNanos();
    Response response = loop.sendGet(edge.url(), key).join();
    context
        .thread()
        .history()
        .recordRead(edge, key, new Interval(invokedNanos, loop.getNanos()), response);
    return response;
  }
}
