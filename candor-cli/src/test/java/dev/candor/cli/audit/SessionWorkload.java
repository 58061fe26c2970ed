package dev.candor.cli.audit;

import dev.candor.cli.audit.BlockingClient.Request;
import dev.candor.cli.audit.Guarantees.Guarantee;
import dev.candor.client.Version;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Closed-loop clients beside the {@link AuditLoad}: conditional writes, repeated writes and
 * watches.
 */
final class SessionWorkload implements AutoCloseable {
  private static final int CLIENT_COUNT = 4;
  private static final Duration PAUSE = Duration.ofMillis(50);

  private final FaultContext context;
  private final AuditLoad load;
  private final BlockingClient client;
  private final WatchClient watches;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> loops = new ArrayList<>();

  /** Each key and version that an acknowledged conditional write has replaced. */
  private final Set<String> replacedVersions = ConcurrentHashMap.newKeySet();

  private final ReadWriteLock suspension = new ReentrantReadWriteLock(true);
  private volatile boolean isRunning = true;

  SessionWorkload(FaultContext context, AuditLoad load) throws IOException {
    this.context = context;
    this.load = load;
    client = new BlockingClient(context);
    watches = new WatchClient(context);
  }

  void startClients() {
    for (int shard = 0; shard < context.cluster().getShardCount(); shard++) {
      String key = context.cluster().findKey("/balances/", shard);

      startWriteLoop(() -> compareAndSet(key, false));
      startWriteLoop(() -> compareAndSet(key, true));
    }
    for (int index = 0; index < CLIENT_COUNT; index++) {
      boolean isBatch = index % 2 == 0;
      if (!AuditWorkload.HAS_DISTINCT_IDS) {
        startWriteLoop(() -> repeatOrder(isBatch));
      }
      startLoop(watches::watchKeys);
    }
  }

  /** Runs {@code step} while no write is in progress. Watches continue. */
  void runSuspended(FaultContext.Step step) throws Exception {
    runLocked(suspension.writeLock(), step);
  }

  private static void runLocked(Lock lock, FaultContext.Step step) throws Exception {
    lock.lock();
    try {
      step.run();
    } finally {
      lock.unlock();
    }
  }

  /** Two clients race on {@code key}. */
  private void compareAndSet(String key, boolean isBatch) {
    HttpResponse<String> current = client.readAtOrigin(key);
    if (current.statusCode() == 404) {
      client.writeOnce(
          Request.createWrite(key, UUID.randomUUID().toString(), isBatch, null)
              .withIdempotencyKey());
      return;
    }
    Version expected = BlockingClient.parseVersion(current);
    Request request =
        Request.createWrite(key, UUID.randomUUID().toString(), isBatch, "\"" + expected + "\"")
            .withIdempotencyKey();
    if (client.writeOnce(request).isPresent()) {
      context
          .guarantees()
          .addCase(
              Guarantee.CONDITIONAL_WRITE,
              replacedVersions.add(key + " " + expected),
              "two writes replaced " + key + " at " + expected);
    } else {
      context
          .guarantees()
          .addCase(
              Guarantee.CONDITIONAL_WRITE,
              !expected.equals(BlockingClient.parseVersion(client.readAtOrigin(key))),
              key + " is still at " + expected + " after a 412 for that version");
    }
    load.readEverywhere(key);
  }

  /** Creates and deletes a new key, and then repeats the create, which must not bring it back. */
  private void repeatOrder(boolean isBatch) {
    String key = "/orders/" + UUID.randomUUID();
    Request create = Request.createWrite(key, key, isBatch, null).withIdempotencyKey();
    Version first = client.writeOnce(create).orElseThrow();
    load.readEverywhere(key);
    client.writeOnce(Request.createDelete(key).withIdempotencyKey());
    HttpResponse<String> repeat = client.sendUntilAnswered(create);
    context
        .guarantees()
        .addCase(
            Guarantee.REPEATED_WRITE,
            first.equals(BlockingClient.parseVersion(repeat)),
            create + " got " + first + " and then " + repeat + " " + repeat.headers());
    load.readEverywhere(key);
  }

  private void startWriteLoop(FaultContext.Step step) {
    startLoop(() -> runLocked(suspension.readLock(), step));
  }

  private void startLoop(FaultContext.Step step) {
    loops.add(
        threads.submit(
            () -> {
              while (isRunning) {
                step.run();
                Thread.sleep(PAUSE);
              }
              return null;
            }));
  }

  @Override
  public void close() throws ExecutionException {
    isRunning = false;
    threads.close();
    watches.close();
    for (Future<?> loop : loops) {
      if (loop.state() == Future.State.FAILED) {
        throw new ExecutionException(loop.exceptionNow());
      }
    }
  }
}
