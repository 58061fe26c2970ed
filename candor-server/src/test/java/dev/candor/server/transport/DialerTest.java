package dev.candor.server.transport;

import static dev.candor.server.transport.TestNode.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.wire.Lane;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class DialerTest {
  /** Keeps its parent from opening files, from its first line of input until that input ends. */
  private static final String LIMIT_SCRIPT =
      """
      set -e
      limit=$(prlimit --pid=$PPID --nofile --output=SOFT --noheadings --raw)
      read -r _
      prlimit --pid=$PPID --nofile=0:
      echo lowered
      read -r _ || true
      prlimit --pid=$PPID --nofile="$limit":
      """;

  /** Netty reports a socket that it could not create on its global executor. */
  @Test
  void dialWithoutAFileDescriptorFailsOnTheMeshThreadAndIsRepeated() throws Exception {
    var listenersReleased = new CompletableFuture<Void>();
    var meshReleased = new CompletableFuture<Void>();
    try (TestMesh mesh = new TestMesh()) {
      TestNode origin = mesh.startOrigin(null);
      TestNode edge = mesh.startEdge(null);
      edge.sendOnceAndWait(origin, Lane.LIVE, 1);
      double errorCount = edge.getErrorCount("broken_connection");
      try {
        blockExecutor(GlobalEventExecutor.INSTANCE, listenersReleased);
        runWithoutFileDescriptors(
            () -> {
              int taskCount = GlobalEventExecutor.INSTANCE.pendingTasks();
              edge.sendMessages(origin.self.address(), new TestMessage(Lane.FILL, 2, 0));
              waitUntil(() -> GlobalEventExecutor.INSTANCE.pendingTasks() > taskCount);
            });
        blockExecutor(edge.transport, meshReleased);
        listenersReleased.complete(null);
        GlobalEventExecutor.INSTANCE.submit(() -> {}).sync();

        assertThat(edge.getErrorCount("broken_connection")).isEqualTo(errorCount);
      } finally {
        listenersReleased.complete(null);
        meshReleased.complete(null);
      }
      waitUntil(() -> edge.getErrorCount("broken_connection") > errorCount);
      edge.resendUntilReceived(origin, Lane.FILL, 3);
    }
  }

  private static void blockExecutor(Executor executor, CompletableFuture<Void> released) {
    var started = new CompletableFuture<Void>();
    executor.execute(
        () -> {
          started.complete(null);
          released.join();
        });
    started.join();
  }

  private static void runWithoutFileDescriptors(Runnable action) throws IOException {
    Process limiter = new ProcessBuilder("sh", "-c", LIMIT_SCRIPT).start();
    try (BufferedReader output = limiter.inputReader(UTF_8)) {
      String firstLine;
      try (var input = limiter.outputWriter(UTF_8)) {
        input.write("\n");
        input.flush();
        firstLine = output.readLine();
        action.run();
      } finally {
        limiter.onExit().join();
      }
      assertThat(firstLine).isEqualTo("lowered");
    }
  }
}
