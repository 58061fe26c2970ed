package dev.candor.server.postgres;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A loss of served commits, for whose acceptance a session waits. Thread-safe. */
final class DatabaseLoss {
  private final String description;
  private final CountDownLatch acceptance = new CountDownLatch(1);
  private final CompletableFuture<Boolean> isStored = new CompletableFuture<>();

  DatabaseLoss(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }

  /** The result is true once the acceptance is durable, and false if the session ends before. */
  CompletableFuture<Boolean> acceptLoss() {
    acceptance.countDown();
    return isStored.copy();
  }

  boolean awaitAcceptance(long timeoutMillis) throws InterruptedException {
    return acceptance.await(timeoutMillis, TimeUnit.MILLISECONDS);
  }

  /** Only the first call has an effect. */
  void completeAcceptance(boolean isDurable) {
    isStored.complete(isDurable);
  }
}
