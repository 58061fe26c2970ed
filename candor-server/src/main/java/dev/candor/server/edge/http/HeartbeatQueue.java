package dev.candor.server.edge.http;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * The heartbeats of one event loop that are due. Thousands become due in one poll, so each is sent
 * by a task of its own, and events and other requests pass between them (journal/watch.md).
 */
final class HeartbeatQueue {
  private final Executor loop;
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private final Runnable sendTask = this::sendFirstHeartbeat;

  HeartbeatQueue(Executor loop) {
    this.loop = loop;
  }

  void addHeartbeat(Runnable heartbeat) {
    queue.add(heartbeat);
    if (queue.size() == 1) {
      loop.execute(sendTask);
    }
  }

  private void sendFirstHeartbeat() {
    Runnable first = queue.remove();
    if (!queue.isEmpty()) {
      loop.execute(sendTask);
    }
    first.run();
  }
}
