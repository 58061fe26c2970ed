package dev.candor.server.origin;

import dev.candor.client.CandorException;
import dev.candor.client.OutcomeUnknownException;
import dev.candor.client.ShardClient;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.origin.Delivery;
import dev.candor.core.origin.WriteResult;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.Problem;
import dev.candor.server.security.Credentials;
import dev.candor.server.store.ShardStore;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends one shard's part of a request to that shard's leader. */
final class OriginForwarder implements AutoCloseable {
  /** Marks a forwarded request, which its receiver never forwards again. */
  static final String SHARD_HEADER = "Candor-Shard";

  /**
   * Marks a whole batch for a {@link BatchCompletion}, with the fingerprint of the sender's
   * placement rules.
   */
  static final String COMPLETION_HEADER = "Candor-Completion";

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  /** Exceeds the time for which a {@link ShardClient} repeats a write. */
  private static final long RETIREMENT_DELAY_SECONDS = 30;

  private final NodeContext context;
  private final LocalShard localShard;

  /**
   * The connections that were verified with one generation of the certificates.
   *
   * @param shardClients by the replicas that each was created for
   */
  private record Pool(
      long generation, HttpClient client, Map<ReplicaSet, ShardClient> shardClients) {}

  private @Nullable Pool pool;

  OriginForwarder(NodeContext context, LocalShard localShard) {
    this.context = context;
    this.localShard = localShard;
    if (context.config().shards().size() > 1) {
      Thread.ofPlatform().daemon().name("forwarder-init").start(this::getPool);
    }
  }

  /**
   * Posts {@code body} to {@code path}, with the credentials and the write fields of the client.
   */
  CompletableFuture<ShardOutcome> forward(
      int shard, String path, WriteFields fields, Supplier<byte[]> body) {
    return CompletableFuture.supplyAsync(
        () -> post(shard, path, fields, Map.of(), body.get()), Thread::startVirtualThread);
  }

  /** Posts a whole batch, whose part {@code shard} completes. Blocks. */
  ShardOutcome forwardCompletion(int shard, WriteFields fields, byte[] body) {
    String fingerprint = Long.toString(context.config().computePlacementFingerprint());
    return post(shard, BatchHandler.PATH, fields, Map.of(COMPLETION_HEADER, fingerprint), body);
  }

  @Override
  public synchronized void close() {
    if (pool != null) {
      pool.client.shutdownNow();
    }
  }

  private ShardOutcome post(
      int shard, String path, WriteFields fields, Map<String, String> extraHeaders, byte[] body) {
    Map<String, String> headers = new HashMap<>(extraHeaders);
    headers.put(SHARD_HEADER, Integer.toString(shard));
    for (CharSequence name :
        List.of(HttpHeaderNames.AUTHORIZATION, CandorHeaders.AFTER, WriteFields.IDEMPOTENCY_KEY)) {
      if (fields.headers().contains(name)) {
        headers.put(name.toString(), String.join(",", fields.headers().getAll(name)));
      }
    }
    ShardClient shardClient = getShardClient(shard);
    shardClient.suggestTick(localShard.getStatus().position().tick());
    int leaderIndex = localShard.getLeaderIndex(shard);
    if (leaderIndex != ShardStore.NO_LEADER) {
      shardClient.recordLeader(
          context
              .config()
              .getForwardingUrl(
                  shard, context.topology().replicas().getReplica(shard, leaderIndex)));
    }
    // The monotonic clock is read first, so that a pause in between shortens the time.
    LongSupplier deadlineNanos =
        () ->
            System.nanoTime()
                + fields.arrivalNanos()
                + Delivery.TIMEOUT_NANOS
                - context.clock().readNanos();
    if (deadlineNanos.getAsLong() - System.nanoTime() <= 0) {
      var refusal = new WriteResult.Refused(WriteResult.Cause.WRITE_EXPIRED);
      return new ShardOutcome.Failed(
          localShard.getProblems().describeFailure(refusal, localShard.getStatus()),
          shardClient.estimateTick());
    }
    try {
      return new ShardOutcome.Written(
          shardClient.post(path, headers, body, fields.allowedTicks(), deadlineNanos));
    } catch (CandorException e) {
      return new ShardOutcome.Failed(describeFailure(e), shardClient.estimateTick());
    }
  }

  private ShardClient getShardClient(int shard) {
    ReplicaSet set = context.topology().replicas().listSets().get(shard);
    Pool current = getPool();
    Map<ReplicaSet, ShardClient> shardClients = current.shardClients;
    ShardClient known = shardClients.get(set);
    if (known != null) {
      return known;
    }
    shardClients.keySet().removeIf(other -> other.shard() == shard && !other.equals(set));
    List<URI> urls =
        set.listVoters().stream()
            .map(voter -> context.config().getForwardingUrl(shard, voter))
            .toList();
    return shardClients.computeIfAbsent(set, _ -> new ShardClient(current.client, urls));
  }

  private static Problem describeFailure(CandorException failure) {
    if (failure instanceof OutcomeUnknownException) {
      return ShardProblems.createIndeterminate(failure.getDetail());
    }
    return failure.getProblemCause().isEmpty()
        ? Problem.createRefusal("shard_unreachable", failure.getDetail())
        : new Problem(
            HttpResponseStatus.valueOf(failure.getStatus()),
            failure.getProblemCause(),
            failure.getDetail());
  }

  /**
   * Replaces the pool after a reload of the certificates, because an open connection is never
   * verified again. Creating the first loads the JDK's TLS classes, which must not delay the start.
   */
  private synchronized Pool getPool() {
    Credentials credentials = context.credentials();
    long generation = credentials == null ? 0 : credentials.getGeneration();
    if (pool != null && pool.generation == generation) {
      return pool;
    }
    if (pool != null) {
      CompletableFuture.delayedExecutor(RETIREMENT_DELAY_SECONDS, TimeUnit.SECONDS)
          .execute(pool.client::shutdownNow);
    }
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (credentials != null) {
      builder.sslContext(credentials.createForwardingContext());
    }
    pool = new Pool(generation, builder.build(), new ConcurrentHashMap<>());
    return pool;
  }
}
