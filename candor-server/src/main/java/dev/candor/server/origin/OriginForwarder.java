package dev.candor.server.origin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.candor.client.Version;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.Problem;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard's part of a request to that shard's leader. It tries another replica only when
 * the previous one certainly wrote nothing.
 */
final class OriginForwarder implements AutoCloseable {
  /** Marks a forwarded request, which its receiver never forwards again. */
  static final String SHARD_HEADER = "Candor-Shard";

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(20);
  private static final Set<String> NOT_LEADER_CAUSES = Set.of("no_leader", "shard_unreachable");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final NodeContext context;
  private final LocalShard localShard;
  private @Nullable HttpClient client;

  OriginForwarder(NodeContext context, LocalShard localShard) {
    this.context = context;
    this.localShard = localShard;
    if (context.config().shards().size() > 1) {
      Thread.ofPlatform().daemon().name("forwarder-init").start(this::getClient);
    }
  }

  /** Posts {@code body} to {@code path}, with the credentials and dependencies of the client. */
  CompletableFuture<ShardOutcome> forward(
      int shard, String path, HttpHeaders clientHeaders, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .timeout(RESPONSE_TIMEOUT)
            .header(SHARD_HEADER, Integer.toString(shard))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    for (CharSequence name : List.of(HttpHeaderNames.AUTHORIZATION, CandorHeaders.AFTER)) {
      clientHeaders.getAll(name).forEach(value -> request.header(name.toString(), value));
    }
    int replicaCount = context.config().shards().get(shard).size();
    int firstIndex = Math.max(0, localShard.getLeaderIndex(shard));
    List<HttpRequest> attempts = new ArrayList<>();
    for (int offset = 0; offset < replicaCount; offset++) {
      URI url = context.config().getOriginUrl(shard, (firstIndex + offset) % replicaCount);
      attempts.add(request.uri(url.resolve(path)).build());
    }
    return send(attempts);
  }

  @Override
  public synchronized void close() {
    if (client != null) {
      client.shutdownNow();
    }
  }

  private CompletableFuture<ShardOutcome> send(List<HttpRequest> attempts) {
    URI url = attempts.getFirst().uri();
    return getClient()
        .sendAsync(attempts.getFirst(), HttpResponse.BodyHandlers.ofByteArray())
        .thenApply(OriginForwarder::parseResponse)
        .exceptionally(failure -> describeFailure(url, failure))
        .thenCompose(
            outcome ->
                attempts.size() > 1
                        && outcome instanceof ShardOutcome.Failed(Problem problem)
                        && NOT_LEADER_CAUSES.contains(problem.cause())
                    ? send(attempts.subList(1, attempts.size()))
                    : CompletableFuture.completedFuture(outcome));
  }

  private static ShardOutcome parseResponse(HttpResponse<byte[]> response) {
    if (response.statusCode() / 100 == 2) {
      String version = response.headers().firstValue(CandorHeaders.VERSION.toString()).orElse("");
      return new ShardOutcome.Written(Version.parse(version));
    }
    try {
      JsonNode problem = MAPPER.readTree(response.body());
      return new ShardOutcome.Failed(
          new Problem(
              HttpResponseStatus.valueOf(response.statusCode()),
              problem.required("cause").asText(),
              problem.required("detail").asText()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ShardOutcome describeFailure(URI url, Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    return new ShardOutcome.Failed(
        cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException
            ? Problem.createRefusal("shard_unreachable", "cannot connect to " + url.getAuthority())
            : ShardProblems.createIndeterminate(url.getAuthority() + " did not answer: " + cause));
  }

  /** Creating the client loads the JDK's TLS classes, which must not delay the node's start. */
  private synchronized HttpClient getClient() {
    if (client == null) {
      HttpClient.Builder builder =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .connectTimeout(CONNECT_TIMEOUT);
      if (context.credentials() != null) {
        builder.sslContext(context.credentials().getClientContext());
      }
      client = builder.build();
    }
    return client;
  }
}
