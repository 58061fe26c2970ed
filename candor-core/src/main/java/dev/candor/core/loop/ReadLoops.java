package dev.candor.core.loop;

import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** The control thread's side of an edge's {@link ReadLoop}s. */
public final class ReadLoops {
  /** The tasks of one step, which take some milliseconds. Deltas are applied between steps. */
  static final int TASKS_PER_STEP = 256;

  final LoopContext context;
  final ControlPath controlPath;
  final PendingInstalls installs;
  final TaskQueue tasks;
  final ReplyBudget replyBudget;
  final BacklogLimit backlogLimit = new BacklogLimit(2 * TASKS_PER_STEP);

  /** The holders that have answered a loop since the last step. */
  final Set<Peer> answeringHolders = ConcurrentHashMap.newKeySet();

  private final List<ReadLoop> loops = new CopyOnWriteArrayList<>();

  /** Rises after each change that a blocked read or query may wait for. */
  private final AtomicLong publicationCount = new AtomicLong();

  private volatile Runnable controlWakeUp = () -> {};

  public ReadLoops(LoopContext context, ControlPath controlPath) {
    this.context = context;
    this.controlPath = controlPath;
    installs = new PendingInstalls(context);
    replyBudget = new ReplyBudget(context.cache().getHeapPool());
    tasks = new TaskQueue(() -> controlWakeUp.run());
    context.state().setPublicationListener(this::notifyLoops);
  }

  /** Sets a thread-safe action that causes a poll of the edge. */
  public void setControlWakeUp(Runnable wakeUp) {
    controlWakeUp = wakeUp;
  }

  /**
   * Creates the loop with the next index. Create all loops before the edge starts.
   *
   * @param network used only on the loop's thread
   * @param wakeUp thread-safe; causes a poll of the loop
   */
  public ReadLoop createLoop(Network network, Runnable wakeUp) {
    loops.add(new ReadLoop(this, loops.size(), network, wakeUp));
    return loops.getLast();
  }

  /** Passes on a message that did not arrive on its loop's socket. */
  public void forwardMessage(Peer sender, LoopMessage message) {
    if (!loops.isEmpty()) {
      loops.get(message.loopIndex() % loops.size()).forwardMessage(sender, message);
    }
  }

  /** Caches what the loops have fetched. Call it before a batch of deltas. */
  public void installVersions() {
    if (installs.installAll()) {
      notifyLoops();
    }
  }

  /** Returns whether {@link #installVersions} would take longer than one step of tasks. */
  public boolean hasManyInstalls() {
    return installs.getQueuedCount() > TASKS_PER_STEP;
  }

  /** Runs a bounded number of the loops' tasks, and returns whether another step is needed. */
  public boolean runTasks(long nowNanos) {
    if (!answeringHolders.isEmpty()) {
      for (Iterator<Peer> holders = answeringHolders.iterator(); holders.hasNext(); ) {
        controlPath.recordAnswer(holders.next());
        holders.remove();
      }
    }
    int taskCount = tasks.runTasks(TASKS_PER_STEP, nowNanos);
    backlogLimit.recordStep(taskCount, tasks.getTaskCount(), nowNanos);
    boolean hasTasks = !tasks.isEmpty();
    // A loop may have requested its wake-up for an install that was queued during this step.
    installVersions();
    return hasTasks;
  }

  /** Returns whether the control thread has a standing queue of the loops' tasks. */
  public boolean isOverloaded() {
    return backlogLimit.isBacklogged();
  }

  /** Returns the number of reads in progress on all loops. Thread-safe. */
  public int countWaitingReads() {
    return loops.stream().mapToInt(ReadLoop::getWaitingCount).sum();
  }

  long getPublicationCount() {
    return publicationCount.get();
  }

  private void notifyLoops() {
    publicationCount.incrementAndGet();
    for (int index = 0; index < loops.size(); index++) {
      loops.get(index).onPublication();
    }
  }
}
