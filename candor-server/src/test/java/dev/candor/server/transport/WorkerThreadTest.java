package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class WorkerThreadTest {
  @AutoClose private final TestMesh mesh = new TestMesh();

  @Test
  @EnabledOnOs(OS.LINUX)
  void fillsPassWhileTheStreamThreadsAreBlocked() throws IOException {
    TestNode reader = mesh.startNode(createSettings(), true);
    TestNode owner = mesh.startNode(createSettings(), true);
    reader.establishSession(owner);
    Semaphore mayResume = blockSocketThread();
    try {
      reader.sendOnceAndWait(owner, Lane.DATAGRAM, 1);
    } finally {
      mayResume.release();
    }
    assertThat(owner.senders).containsExactly(reader.self);
  }

  @Test
  void workerExchangesDatagramsWithANodeOfOneThread() throws IOException {
    TestNode edge = mesh.startNode(createSettings(), true);
    TestNode origin = mesh.startOrigin(null);
    edge.establishSession(origin);
    edge.sendOnceAndWait(origin, Lane.DATAGRAM, 1);
    origin.sendOnceAndWait(edge, Lane.DATAGRAM, 2);
    assertThat(edge.getErrorCount("invalid_datagram") + origin.getErrorCount("invalid_datagram"))
        .isZero();
  }

  @Test
  void secondNodeCannotShareThePort() throws IOException {
    MeshSettings settings = createSettings();
    mesh.startNode(settings, true);
    assertThatThrownBy(() -> mesh.startNode(settings, true))
        .hasMessageContaining("cannot bind the mesh's UDP socket");
  }

  @Test
  void laneIsUnwritableBeforeItsUnsentMessagesExceedTheSendBuffer() throws IOException {
    TestNode reader = mesh.startNode(createSettings(), true);
    TestNode owner = mesh.startNode(createSettings(), true);
    Semaphore mayResume = blockSocketThread();
    try {
      int sentMebibytes = 1;
      while (owner.sendMessages(reader.self.address(), new TestMessage(Lane.FILL, 0, 1 << 20))) {
        sentMebibytes++;
      }
      assertThat(sentMebibytes).isLessThanOrEqualTo(16);
    } finally {
      mayResume.release();
    }
  }

  @Test
  void blockedSocketThreadIsAmongTheWatchedThreads() throws IOException {
    TestNode edge = mesh.startNode(createSettings(), true);
    Semaphore mayResume = blockSocketThread();
    try {
      List<CompletableFuture<Void>> probes =
          edge.transport.listThreads().stream()
              .map(thread -> CompletableFuture.runAsync(() -> {}, thread.executor()))
              .toList();
      edge.transport.submit(nowNanos -> nowNanos).join();
      assertThat(probes).map(CompletableFuture::isDone).containsExactly(false, true);
    } finally {
      mayResume.release();
    }
  }

  /** Returns the semaphore whose release resumes the thread. */
  private Semaphore blockSocketThread() {
    Semaphore isBlocked = new Semaphore(0);
    Semaphore mayResume = new Semaphore(0);
    mesh.loops.execute(
        () -> {
          isBlocked.release();
          mayResume.acquireUninterruptibly();
        });
    isBlocked.acquireUninterruptibly();
    return mayResume;
  }

  private MeshSettings createSettings() {
    return mesh.createSettings(
        mesh.createPeer(Role.EDGE, TestMesh.findFreeAddress()), null, TestMesh.PLACEMENT_HASH);
  }
}
