package dev.candor.server.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeartbeatQueueTest {
  private final ArrayDeque<Runnable> loopTasks = new ArrayDeque<>();
  private final HeartbeatQueue queue = new HeartbeatQueue(loopTasks::add);
  private final List<String> completed = new ArrayList<>();

  @Test
  void laterTaskWaitsForOneHeartbeatOnly() {
    for (String name : List.of("first", "second", "third")) {
      queue.addHeartbeat(() -> completed.add(name));
    }
    loopTasks.add(() -> completed.add("event"));
    runLoopTasks();
    assertThat(completed).containsExactly("first", "event", "second", "third");

    queue.addHeartbeat(() -> completed.add("fourth"));
    runLoopTasks();
    assertThat(completed).endsWith("third", "fourth");
  }

  private void runLoopTasks() {
    while (!loopTasks.isEmpty()) {
      loopTasks.remove().run();
    }
  }
}
