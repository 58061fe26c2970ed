package dev.candor.core.loop;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/** The tasks that other threads give to one thread, which is woken once for each batch. */
final class TaskQueue {
  private record Task(LongConsumer action, long earliestNanos) {}

  private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();
  private final AtomicBoolean isWakeUpPending = new AtomicBoolean();
  private final Runnable wakeUp;

  /** {@code wakeUp} is thread-safe, and causes a later call of {@link #runTasks}. */
  TaskQueue(Runnable wakeUp) {
    this.wakeUp = wakeUp;
  }

  /** Thread-safe. */
  boolean isEmpty() {
    return tasks.isEmpty();
  }

  /** Thread-safe. */
  int getTaskCount() {
    return taskCount.get();
  }

  /**
   * Queues a task without waking the consumer. The time that it is passed is at least {@code
   * earliestNanos}. Thread-safe.
   */
  void add(LongConsumer task, long earliestNanos) {
    tasks.add(new Task(task, earliestNanos));
    taskCount.incrementAndGet();
  }

  /** Thread-safe. */
  void requestWakeUp() {
    if (!isWakeUpPending.get() && isWakeUpPending.compareAndSet(false, true)) {
      wakeUp.run();
    }
  }

  /** Queues a task and wakes the consumer. Thread-safe. */
  void submit(LongConsumer task) {
    add(task, Long.MIN_VALUE);
    requestWakeUp();
  }

  /** Runs up to {@code maxCount} tasks, and returns their number. */
  int runTasks(int maxCount, long nowNanos) {
    if (isWakeUpPending.get()) {
      isWakeUpPending.set(false);
    }
    int count = 0;
    for (; count < maxCount; count++) {
      Task task = tasks.peek();
      if (task == null || task.earliestNanos > nowNanos) {
        break;
      }
      tasks.remove();
      taskCount.decrementAndGet();
      task.action.accept(nowNanos);
    }
    return count;
  }
}
