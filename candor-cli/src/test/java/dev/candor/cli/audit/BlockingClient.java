package dev.candor.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.bench.workload.Batch;
import dev.candor.checker.Item;
import dev.candor.checker.Write;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.server.admin.Json;
import dev.candor.server.security.CredentialFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Sends one request at a time with any header fields, and records results. Thread-safe. */
final class BlockingClient {
  /** Half of the time for which origins remember an {@code Idempotency-Key}. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  /**
   * A write of one key; {@code value} is null for a delete. {@code headers} alternates names and
   * values.
   */
  record Request(
      String key, String value, String method, String target, String body, List<String> headers) {
    /** Creates a PUT, or a batch of one line. {@code ifMatch} is an entity tag or null. */
    static Request createWrite(String key, String value, boolean isBatch, String ifMatch) {
      if (!isBatch) {
        return new Request(
            key,
            value,
            "PUT",
            key,
            value,
            ifMatch == null ? List.of() : List.of("If-Match", ifMatch));
      }
      var line = Json.MAPPER.createObjectNode().put("key", key).put("value", value);
      if (ifMatch != null) {
        line.put("if_match", ifMatch);
      }
      return new Request(key, value, "POST", Batch.TARGET, line + "\n", List.of());
    }

    static Request createDelete(String key) {
      return new Request(key, null, "DELETE", key, "", List.of());
    }

    Request withIdempotencyKey() {
      return new Request(
          key,
          value,
          method,
          target,
          body,
          Stream.concat(
                  headers.stream(), Stream.of("Idempotency-Key", UUID.randomUUID().toString()))
              .toList());
    }
  }

  private final FaultContext context;
  private final ClusterManifest manifest;
  private final List<String> authorization;

  BlockingClient(FaultContext context) throws IOException {
    this.context = context;
    manifest = context.cluster().getManifest();
    authorization =
        manifest.tokenFile() == null
            ? List.of()
            : List.of(
                "Authorization",
                "Bearer " + CredentialFiles.readFirstToken(Path.of(manifest.tokenFile())));
  }

  /** Returns nothing if the request timed out or its connection failed. */
  private Optional<HttpResponse<String>> sendOnce(ClusterManifest.Node node, Request request) {
    String[] headers =
        Stream.concat(request.headers.stream(), authorization.stream()).toArray(String[]::new);
    try {
      return Optional.of(
          context
              .cluster()
              .send(request.method, node.url().resolve(request.target), request.body, headers));
    } catch (UncheckedIOException _) {
      return Optional.empty();
    }
  }

  /** Sends {@code request} to random replicas of its shard until one gives a final answer. */
  HttpResponse<String> sendUntilAnswered(Request request) {
    int shard = Keys.getShard(request.key, manifest.origins().getLast().shard() + 1);
    List<ClusterManifest.Node> replicas =
        manifest.origins().stream().filter(origin -> origin.shard() == shard).toList();
    return await("a final answer to " + request)
        .atMost(RETRY_TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(RETRY_DELAY)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .until(
            () ->
                sendOnce(
                        replicas.get(ThreadLocalRandom.current().nextInt(replicas.size())), request)
                    .filter(response -> !Set.of(307, 503, 504).contains(response.statusCode())),
            Optional::isPresent)
        .orElseThrow();
  }

  /**
   * Records all attempts as one write, so that a second effect violates integrity. Returns its
   * version, or nothing after a 412.
   */
  Optional<Version> writeOnce(Request request) {
    long invokedNanos = context.clock().getNanos();
    HttpResponse<String> response = sendUntilAnswered(request);
    assertThat(response.statusCode()).as("%s: %s", request, response.body()).isIn(200, 204, 412);
    Version version = response.statusCode() == 412 ? null : parseVersion(response);
    recordWrite(request, invokedNanos, version);
    return Optional.ofNullable(version);
  }

  /** Records an acknowledged write, or one that must have no effect if {@code version} is null. */
  private void recordWrite(Request request, long invokedNanos, Version version) {
    context
        .schedule()
        .accept(
            new Write(
                invokedNanos,
                context.clock().getNanos(),
                version == null ? Write.Outcome.REJECTED : Write.Outcome.ACKNOWLEDGED,
                List.of(createItem(request.key, version, request.value)),
                List.of()));
  }

  /** Reads {@code key} at its shard's leader. */
  HttpResponse<String> readAtOrigin(String key) {
    return sendUntilAnswered(new Request(key, null, "GET", key, "", List.of()));
  }

  /** Returns the bytes of {@code request} in HTTP/1.1. */
  byte[] encodeRequest(Request request) {
    String fields =
        Stream.concat(request.headers.stream(), authorization.stream())
            .gather(Gatherers.windowFixed(2))
            .map(field -> String.join(": ", field) + "\r\n")
            .collect(Collectors.joining());
    return "%s %s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(request.method, request.target, fields, request.body.length(), request.body)
        .getBytes(StandardCharsets.US_ASCII);
  }

  static Version parseVersion(HttpResponse<String> response) {
    return response.headers().firstValue("Candor-Version").map(Version::parse).orElse(null);
  }

  private static Item createItem(String key, Version version, String value) {
    return Item.of(key, version, value == null ? null : value.getBytes(StandardCharsets.UTF_8));
  }
}
