package dev.candor.server.replication;

import dev.candor.core.replication.StarvationDetector;
import java.util.concurrent.locks.LockSupport;

/** The sleeping thread whose wake-ups a {@link StarvationDetector} counts. */
final class WakeUpMonitor implements AutoCloseable {
  private volatile boolean isClosed;

  WakeUpMonitor(ReplicatedStore store) {
    Thread.ofPlatform().name("replica-cpu").daemon().start(() -> reportWakeUps(store));
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void reportWakeUps(ReplicatedStore store) {
    while (!isClosed) {
      LockSupport.parkNanos(StarvationDetector.SLEEP_NANOS);
      store.recordWakeUp(System.nanoTime());
    }
  }
}
