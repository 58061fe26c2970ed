package dev.candor.server.origin;

import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Problem;
import dev.candor.server.http.Responses;
import dev.candor.server.metrics.Meters;
import dev.candor.server.postgres.PostgresSource;
import dev.candor.server.store.BackupArchive;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.StorageThreads;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The admin port's endpoints behind {@code candor store}. */
public final class StoreAdmin implements AutoCloseable {
  public static final String ACCEPT_LOSS_PATH = "/store/accept-loss";
  public static final String BACKUP_PATH = "/store/backup";

  private static final Logger LOGGER = LoggerFactory.getLogger(StoreAdmin.class);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration SURVEY_TIMEOUT = Duration.ofMillis(1_500);
  private static final Duration SURVEY_POLL_INTERVAL = Duration.ofMillis(20);

  /** With {@link #SURVEY_TIMEOUT}, below the command's default {@code --timeout}. */
  private static final Duration ACCEPTANCE_TIMEOUT = Duration.ofSeconds(8);

  private final LocalShard localShard;
  private final ShardStore store;
  private final DataDirectory directory;
  private final ExecutorService backupThread = StorageThreads.createPool("store-backup", 1);
  private final Semaphore backupPermit = new Semaphore(1);

  StoreAdmin(LocalShard localShard, ShardStore store, DataDirectory directory) throws IOException {
    BackupArchive.deleteTemporaryFiles(directory);
    this.localShard = localShard;
    this.store = store;
    this.directory = directory;
  }

  Map<String, HttpHandler> getHandlers() {
    return Map.of(
        ACCEPT_LOSS_PATH, requireMethod(HttpMethod.POST, this::acceptLoss),
        BACKUP_PATH, requireMethod(HttpMethod.GET, this::startBackup));
  }

  @Override
  public void close() {
    backupThread.shutdownNow();
  }

  private static HttpHandler requireMethod(HttpMethod method, HttpHandler handler) {
    return exchange -> {
      if (exchange.getMethod().equals(method)) {
        handler.handle(exchange);
      } else {
        exchange.respond(Responses.createMethodNotAllowed(exchange, method.name()));
      }
    };
  }

  private void acceptLoss(HttpExchange exchange) {
    exchange.respond(
        CompletableFuture.supplyAsync(this::tryAcceptLoss, Thread::startVirtualThread));
  }

  /** Returns the shards that have not reported their positions within {@link #SURVEY_TIMEOUT}. */
  private List<Integer> awaitOtherShards() {
    long startNanos = System.nanoTime();
    while (true) {
      List<Integer> silentShards = localShard.querySilentShards().join();
      if (silentShards.isEmpty() || System.nanoTime() - startNanos > SURVEY_TIMEOUT.toNanos()) {
        return silentShards;
      }
      LockSupport.parkNanos(SURVEY_POLL_INTERVAL.toNanos());
    }
  }

  /** The store has lost nothing, so its versions keep rising without a survey or an incarnation. */
  private FullHttpResponse acceptDatabaseLoss(PostgresSource source) {
    if (!source
        .acceptLoss()
        .completeOnTimeout(false, ACCEPTANCE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .join()) {
      String detail =
          "shard %d has not stored the acceptance; if its status names accept-loss again, run that command"
              .formatted(localShard.getShard());
      return new Problem(HttpResponseStatus.GATEWAY_TIMEOUT, "outcome_unknown", detail)
          .toResponse();
    }
    LOGGER.warn(
        "An operator accepted the loss of commits in the database of shard {}",
        localShard.getShard());
    return Responses.createJson(
        HttpResponseStatus.OK, Map.of("shard", localShard.getShard(), "needs_snapshot", true));
  }

  private FullHttpResponse tryAcceptLoss() {
    PostgresSource source = localShard.getSource();
    if (source != null && source.hasLoss() && !localShard.hasLostWrites()) {
      return acceptDatabaseLoss(source);
    }
    String outdated = localShard.findOutdatedReplicas();
    if (outdated != null) {
      return new Problem(HttpResponseStatus.CONFLICT, "replica_conflict", outdated).toResponse();
    }
    List<Integer> silentShards =
        localShard.hasLostWrites() || localShard.findMissingWitnesses() != null
            ? awaitOtherShards()
            : List.of();
    if (!silentShards.isEmpty()) {
      String detail =
          "the shards %s have not reported their positions, and may have seen later versions of shard %d; start most replicas of each, and run the command again"
              .formatted(silentShards, localShard.getShard());
      return Problem.createRefusal("shard_unreachable", detail).toResponse();
    }
    if (!localShard.acceptLoss().join()) {
      if (localShard.findMissingWitnesses() != null) {
        return localShard.describeUnavailability().toResponse();
      }
      String state = Meters.formatLabel(localShard.getStatus().state());
      String detail = "this replica is " + state + " and has detected no lost writes";
      return new Problem(HttpResponseStatus.CONFLICT, "not_rolled_back", detail).toResponse();
    }
    LOGGER.warn("An operator accepted the loss of writes on shard {}", localShard.getShard());
    // A leader serves only once the commit that begins the new incarnation is durable.
    if (!localShard.awaitServingLeader(ACCEPTANCE_TIMEOUT)) {
      String detail =
          "shard %d does not serve %d s after the loss was accepted; if its status names accept-loss again, run that command"
              .formatted(localShard.getShard(), ACCEPTANCE_TIMEOUT.toSeconds());
      return new Problem(HttpResponseStatus.GATEWAY_TIMEOUT, "outcome_unknown", detail)
          .toResponse();
    }
    return Responses.createJson(HttpResponseStatus.OK, Map.of("shard", localShard.getShard()));
  }

  private void startBackup(HttpExchange exchange) {
    if (store.getLeaderIndex() == ShardStore.NO_LEADER
        || localShard.getStatus().rollback() != null) {
      throw localShard.describeUnavailability().toException();
    }
    if (!backupPermit.tryAcquire()) {
      throw Problem.createRefusal("backup_running", "another backup is running").toException();
    }
    backupThread.execute(() -> sendBackup(exchange));
  }

  private void sendBackup(HttpExchange exchange) {
    ChunkStream chunks = new ChunkStream(exchange);
    Runnable finish = exchange::abort;
    try {
      // Only a leader that serves has compared the store with what other nodes have seen.
      if (!localShard.awaitServingLeader(LEADER_TIMEOUT)) {
        throw new IOException(
            "no replica of shard "
                + localShard.getShard()
                + " serves, so its store may lack acknowledged writes");
      }
      BackupArchive.write(
          store, directory, new BufferedOutputStream(chunks, HttpExchange.SLICE_BYTES));
      finish = exchange::endResponse;
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("A backup failed: {}", e.toString());
      if (!chunks.isStarted) {
        Problem problem = Problem.createRefusal("backup_failed", String.valueOf(e.getMessage()));
        finish = () -> exchange.respond(problem.toResponse());
      }
    } finally {
      backupPermit.release();
      exchange.execute(finish);
    }
  }

  /**
   * Starts the response at the first write, and blocks each write until the socket has taken it.
   */
  private static final class ChunkStream extends OutputStream {
    private final HttpExchange exchange;
    private boolean isStarted;

    ChunkStream(HttpExchange exchange) {
      this.exchange = exchange;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (!isStarted) {
        isStarted = true;
        var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers().set(HttpHeaderNames.CONTENT_TYPE, "application/zip");
        exchange.execute(() -> exchange.startResponse(head));
      }
      ByteBuf chunk = Unpooled.copiedBuffer(bytes, offset, length);
      CompletableFuture<Boolean> isWritten = new CompletableFuture<>();
      exchange.execute(
          () -> {
            var _ =
                exchange
                    .writeChunk(chunk)
                    .addListener(write -> isWritten.complete(write.isSuccess()));
          });
      if (!isWritten.completeOnTimeout(false, 1, TimeUnit.MINUTES).join()) {
        throw new IOException("the client stopped reading");
      }
    }
  }
}
