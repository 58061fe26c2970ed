package dev.candor.bench.http;

import dev.candor.bench.clock.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sends to a shard's leader, and moves to the next replica after a redirect or a failure. Like the
 * Java client, it avoids a replica that has owed an answer for 500 ms.
 */
final class ShardEndpoint implements Endpoint {
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final class Replica {
    final Endpoint endpoint;
    int inFlightCount;
    long silentSinceNanos;

    Replica(Endpoint endpoint) {
      this.endpoint = endpoint;
    }

    boolean isSilent(long nowNanos) {
      return inFlightCount > 0 && nowNanos - silentSinceNanos > SILENCE_NANOS;
    }
  }

  private final List<Replica> replicas;
  private final Scheduler scheduler;
  private int leaderIndex;

  ShardEndpoint(List<Endpoint> replicas, Scheduler scheduler) {
    this.replicas = replicas.stream().map(Replica::new).toList();
    this.scheduler = scheduler;
  }

  @Override
  public void submit(Exchange exchange) {
    sendAttempt(exchange, replicas.size());
  }

  private void sendAttempt(Exchange exchange, int remainingRetries) {
    long sendNanos = scheduler.getNanos();
    // A follower would forward a batch. A retry may return to a silent replica that still leads.
    if (remainingRetries == replicas.size()
        && !exchange.isBatch()
        && replicas.get(leaderIndex).isSilent(sendNanos)) {
      leaveReplica(leaderIndex);
    }
    int replicaIndex = leaderIndex;
    Replica replica = replicas.get(replicaIndex);
    if (replica.inFlightCount++ == 0) {
      replica.silentSinceNanos = sendNanos;
    }
    replica.endpoint.submit(
        exchange.withHandler(
            (response, nowNanos) -> {
              replica.inFlightCount--;
              replica.silentSinceNanos = nowNanos;
              int status = response.status();
              if (status == 307
                  || status == 0
                  || (status == 503 && response.getText().contains("no_leader"))) {
                leaveReplica(replicaIndex);
              }
              if ((status == 307 || response.equals(Response.UNSENT)) && remainingRetries > 0) {
                sendAttempt(exchange, remainingRetries - 1);
              } else {
                exchange.onResponse(response, nowNanos);
              }
            }));
  }

  private void leaveReplica(int replicaIndex) {
    if (leaderIndex == replicaIndex) {
      leaderIndex = (replicaIndex + 1) % replicas.size();
    }
  }
}
