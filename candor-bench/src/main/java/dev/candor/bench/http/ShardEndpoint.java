package dev.candor.bench.http;

import dev.candor.bench.clock.Scheduler;
import dev.candor.client.NodeSelector;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends to a shard's leader, which it finds as the Java client does, but without blocking. */
final class ShardEndpoint implements Endpoint {
  private final Map<URI, Endpoint> replicas;
  private final NodeSelector selector;
  private final Scheduler scheduler;

  ShardEndpoint(List<URI> urls, List<Endpoint> endpoints, Scheduler scheduler) {
    replicas =
        IntStream.range(0, urls.size())
            .boxed()
            .collect(Collectors.toMap(urls::get, endpoints::get));
    selector = new NodeSelector(urls);
    this.scheduler = scheduler;
  }

  @Override
  public void submit(Exchange exchange) {
    // A slow batch is no sign of a lost leader, and a follower would only forward the next one.
    URI replica =
        exchange.isBatch()
            ? selector.getPreferredNode()
            : selector.iterateNodes(scheduler.getNanos()).next();
    sendAttempt(exchange, replica, replicas.size());
  }

  private void sendAttempt(Exchange exchange, URI replica, int remainingRetries) {
    Objects.requireNonNull(replicas.get(replica))
        .submit(
            exchange.withHandler(
                (response, nowNanos) -> {
                  URI retryTarget = selectRetryTarget(replica, response);
                  if (retryTarget != null && remainingRetries > 0) {
                    sendAttempt(exchange, retryTarget, remainingRetries - 1);
                  } else {
                    exchange.onResponse(response, nowNanos);
                  }
                }));
  }

  /** Records {@code response}, and returns the replica for a repeat of its request, or null. */
  private @Nullable URI selectRetryTarget(URI replica, Response response) {
    int status = response.status();
    if (status == 307 && response.location() != null) {
      for (URI url : replicas.keySet()) {
        if (response.location().startsWith(url.resolve("/").toString())) {
          return url;
        }
      }
    }
    if (status == 307
        || status == 0
        || (status == 503 && response.getText().contains("no_leader"))) {
      selector.skipNode(replica);
    } else {
      selector.recordAnswer(replica);
    }
    return status == 307 || response.equals(Response.UNSENT) ? selector.getPreferredNode() : null;
  }
}
