package dev.candor.cli.audit;

import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.checker.Event;
import dev.candor.checker.Item;
import dev.candor.checker.Read;
import dev.candor.checker.Write;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.Entry;
import dev.candor.client.Keys;
import dev.candor.client.Snapshot;
import dev.candor.client.VersionVector;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends requests from one event loop and records each as a history event. */
final class RecordingClient {
  private static final int MAX_CONNECTION_COUNT = 64;

  private interface ResponseHandler {
    void handleResponse(Response response, long invokedNanos, long completedNanos);
  }

  private final ClientLoop loop;
  private final Consumer<Event> history;
  private final List<Endpoint> shards;
  private final Map<String, Endpoint> nodes = new HashMap<>();

  /** Separate connections, so that no key read is pipelined behind a slow render. */
  private final Map<String, Endpoint> pageNodes = new HashMap<>();

  RecordingClient(
      ClientLoop loop, ClusterManifest manifest, Cluster cluster, Consumer<Event> history) {
    this.loop = loop;
    this.history = history;
    shards = loop.createShardEndpoints(cluster, MAX_CONNECTION_COUNT);
    for (ClusterManifest.Node node : manifest.listNodes()) {
      nodes.put(node.name(), loop.createEndpoint(node.url(), MAX_CONNECTION_COUNT));
      pageNodes.put(node.name(), loop.createEndpoint(node.url(), MAX_CONNECTION_COUNT));
    }
  }

  /** Reads one key, or a snapshot of several; calls {@code onServed} with the served versions. */
  void readKeys(
      String node, List<String> keys, VersionVector after, Consumer<VersionVector> onServed) {
    String target =
        keys.size() == 1 ? keys.getFirst() : "/_candor/snapshot?key=" + String.join("&key=", keys);
    readTarget(node, target, keys, after, onServed);
  }

  /** Reads a key, or a target whose body is a snapshot of {@code keys}. */
  void readTarget(
      String node,
      String target,
      List<String> keys,
      VersionVector after,
      Consumer<VersionVector> onServed) {
    sendRequest(
        (target.startsWith(SnapshotApplication.PATH_PREFIX) ? pageNodes : nodes).get(node),
        "GET",
        target,
        after,
        null,
        (response, invokedNanos, completedNanos) -> {
          Read.Outcome outcome =
              response.isServed()
                  ? Read.Outcome.SERVED
                  : response.status() == 503 ? Read.Outcome.REFUSED : Read.Outcome.FAILED;
          List<Item> items = parseItems(target, keys, response);
          history.accept(
              new Read(node, invokedNanos, completedNanos, outcome, items, after.versions()));
          if (response.isServed()) {
            onServed.accept(new VersionVector(items.stream().map(Item::version).toList()));
          }
        });
  }

  /** Writes {@code body}, or deletes if it is null. Several keys are sent as one batch. */
  void writeKeys(
      List<String> keys, String body, VersionVector after, Consumer<VersionVector> onAcknowledged) {
    boolean isBatch = keys.size() > 1;
    sendRequest(
        shards.get(getShard(keys.getFirst())),
        isBatch ? "POST" : body == null ? "DELETE" : "PUT",
        isBatch ? "/_candor/batch" : keys.getFirst(),
        after,
        isBatch ? formatBatch(keys, body) : body,
        (response, invokedNanos, completedNanos) -> {
          VersionVector versions =
              VersionVector.parse(response.isAcknowledged() ? response.versions() : "");
          // The origin documents that these statuses mean "not written", so the checker verifies
          // it.
          boolean isRejected =
              response.status() == 503 || (response.status() >= 300 && response.status() < 500);
          Write.Outcome outcome =
              response.isAcknowledged()
                  ? Write.Outcome.ACKNOWLEDGED
                  : isRejected ? Write.Outcome.REJECTED : Write.Outcome.INDETERMINATE;
          List<Item> items =
              keys.stream()
                  .map(key -> Item.of(key, versions.getVersion(getShard(key)), encodeBody(body)))
                  .toList();
          history.accept(new Write(invokedNanos, completedNanos, outcome, items, after.versions()));
          if (response.isAcknowledged()) {
            onAcknowledged.accept(versions);
          }
        });
  }

  private void sendRequest(
      Endpoint endpoint,
      String method,
      String target,
      VersionVector after,
      String body,
      ResponseHandler handler) {
    long submittedNanos = loop.getNanos();
    endpoint.submit(
        new Exchange(method, target, after.isEmpty() ? null : after.toString(), encodeBody(body)) {
          @Override
          protected void onResponse(Response response, long nowNanos) {
            if (!Set.of(0, 200, 204, 307, 404, 503, 504).contains(response.status())) {
              loop.reportFailure(target, response);
            }
            handler.handleResponse(
                response, Math.max(submittedNanos, getSendStartNanos()), nowNanos);
          }
        });
  }

  private int getShard(String key) {
    return Keys.getShard(key, shards.size());
  }

  /** Pairs the answer with the requested keys, so that an answer for another key is a violation. */
  private static List<Item> parseItems(String target, List<String> keys, Response response) {
    if (!response.isServed()) {
      return keys.stream().map(key -> Item.of(key, null, null)).toList();
    }
    if (keys.contains(target)) {
      return List.of(
          Item.of(
              target, response.getVersion(), response.status() == 404 ? null : response.body()));
    }
    List<Entry> entries = Snapshot.parse(response.body(), "").entries();
    return IntStream.range(0, keys.size())
        .mapToObj(
            index ->
                Item.of(keys.get(index), entries.get(index).version(), entries.get(index).body()))
        .toList();
  }

  private static String formatBatch(List<String> keys, String body) {
    String operation = body == null ? "\"delete\":true" : "\"value\":\"" + body + "\"";
    return keys.stream()
        .map(key -> "{\"key\":\"" + key + "\"," + operation + "}\n")
        .collect(Collectors.joining());
  }

  private static byte[] encodeBody(String body) {
    return body == null ? null : body.getBytes(StandardCharsets.UTF_8);
  }
}
