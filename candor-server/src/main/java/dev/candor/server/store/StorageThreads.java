package dev.candor.server.store;

import dev.candor.core.origin.KeyIndex;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.Storage;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads that block on the disk in place of the mesh thread. */
public final class StorageThreads implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StorageThreads.class);

  /** More threads than processors would take the commit thread's share of the CPU in a storm. */
  private static final int LOOKUP_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  private final Executor meshThread;
  private final ExecutorService commitThread;
  private final ExecutorService lookupThreads = createPool("store-lookup", LOOKUP_THREAD_COUNT);
  private final ExecutorService scanThread = createPool("store-scan", 1);
  private final ExecutorService reservationThread = createPool("store-reserve", 1);

  public StorageThreads(Executor meshThread) {
    this.meshThread = meshThread;
    commitThread = createPool("store-commit", 1);
  }

  /** Returns a pool of daemon threads that discards tasks after its shutdown. */
  public static ExecutorService createPool(String name, int threadCount) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().name(name + "-", 0).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  /**
   * Returns the storage of one leadership.
   *
   * @param durationListener receives the nanoseconds that each commit took
   * @param restart begins a new epoch; runs on the mesh thread if a commit could not be built
   */
  public Storage createStorage(CommitLog log, LongConsumer durationListener, Runnable restart) {
    return new Storage() {
      @Override
      public void commit(
          Function<StoreView, Mutations> builder, Consumer<StoreSnapshot> onDurable) {
        submitCommit(builder, onDurable, null);
      }

      @Override
      public void tryCommit(
          Function<StoreView, Mutations> builder,
          Consumer<StoreSnapshot> onDurable,
          Runnable onRejected) {
        submitCommit(builder, onDurable, onRejected);
      }

      private void submitCommit(
          Function<StoreView, Mutations> builder,
          Consumer<StoreSnapshot> onDurable,
          @Nullable Runnable onRejected) {
        commitThread.execute(
            () -> {
              try {
                long startNanos = System.nanoTime();
                Mutations mutations = buildMutations(log.openSnapshot(), builder);
                if (mutations == null) {
                  // A new epoch would meet the same damage, so other commits stay pending.
                  if (onRejected != null) {
                    meshThread.execute(onRejected);
                  }
                } else if (onRejected == null ? log.append(mutations) : log.tryAppend(mutations)) {
                  StoreSnapshot snapshot = log.openSnapshot();
                  meshThread.execute(() -> onDurable.accept(snapshot));
                  durationListener.accept(System.nanoTime() - startNanos);
                }
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              } catch (CommitLog.RejectedException _) {
                meshThread.execute(Objects.requireNonNull(onRejected));
              } catch (RuntimeException e) {
                (e instanceof CommitLog.LeadershipException ? LOGGER.atDebug() : LOGGER.atError())
                    .setCause(e)
                    .log("A commit failed; a new epoch begins in {}", RESTART_DELAY);
                CompletableFuture.delayedExecutor(
                        RESTART_DELAY.toMillis(), TimeUnit.MILLISECONDS, meshThread)
                    .execute(restart);
              }
            });
      }

      @Override
      public void reserveTicks(long tick, Consumer<Boolean> callback) {
        reservationThread.execute(
            () -> {
              boolean isReserved = log.reserveTicks(tick);
              meshThread.execute(() -> callback.accept(isReserved));
            });
      }

      @Override
      public boolean hasFailed() {
        return log.isFailing();
      }

      @Override
      public boolean isBacklogged() {
        return log.hasBacklog();
      }

      @Override
      public void runBetweenCommits(Predicate<StoreView> step) {
        commitThread.execute(
            () -> {
              try (StoreSnapshot view = log.openSnapshot()) {
                if (step.test(view)) {
                  runBetweenCommits(step);
                }
              } catch (RuntimeException e) {
                LOGGER.debug("A step between commits failed", e);
              }
            });
      }

      @Override
      public @Nullable KeyIndex takeKeyIndex() {
        return log.takeKeyIndex();
      }

      @Override
      public <T> void read(ReadKind kind, Supplier<T> task, Consumer<@Nullable T> callback) {
        (kind == ReadKind.SCAN ? scanThread : lookupThreads).execute(() -> runRead(task, callback));
      }
    };
  }

  @Override
  public void close() {
    // An interrupt would close the Raft log's file. A running commit ends with its store.
    commitThread.shutdown();
    lookupThreads.shutdownNow();
    scanThread.shutdownNow();
    reservationThread.shutdownNow();
  }

  /** Closes {@code view}. Returns null if the builder read a damaged block. */
  private static @Nullable Mutations buildMutations(
      StoreSnapshot view, Function<StoreView, Mutations> builder) {
    try (view) {
      return builder.apply(view);
    } catch (UncheckedIOException e) {
      if (!(e.getCause() instanceof DamagedStoreException)) {
        throw e;
      }
      LOGGER.error("Refusing writes, because {}", e.getMessage());
      return null;
    }
  }

  private <T> void runRead(Supplier<T> task, Consumer<@Nullable T> callback) {
    try {
      T result = task.get();
      meshThread.execute(() -> callback.accept(result));
    } catch (RuntimeException e) {
      LOGGER.error("A read failed: {}", e.toString());
      meshThread.execute(() -> callback.accept(null));
    }
  }
}
