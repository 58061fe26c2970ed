package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.client.Version;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
  void valuesThatWaitForABlockedWorkerTakeAnEighthOfTheHeap() throws IOException {
    TestNode reader = mesh.startNode(createSettings(), true);
    TestNode owner = mesh.startOrigin(null);
    var value = new Value(new Version(0, 1, 0), "", new byte[Value.MAX_BODY_BYTES]);
    var answer =
        new RegionMessage.Answer(
            0,
            new Position(new Lineage(0, 8, 0), 1),
            new Fill("/large", new ShardReader.StoredVersion(1, value, 1), false));
    long maxCount = Runtime.getRuntime().maxMemory() / 8 / Value.MAX_BODY_BYTES + 1;
    Semaphore mayResume = blockThread(reader.transport.listThreads().getLast().executor());
    try {
      for (int count = 0; count < maxCount + 32; count++) {
        owner.transport.execute(() -> owner.transport.send(reader.self.address(), answer));
        long sentBytes = (count + 1L) * Value.MAX_BODY_BYTES;
        TestNode.waitUntil(
            () -> reader.getMetric("candor_mesh_bytes", "received", "fill") > sentBytes);
      }
    } finally {
      mayResume.release();
    }
    owner.sendOnceAndWait(reader, Lane.FILL, 1);
    assertThat(reader.receivedIndexes.stream().filter(index -> index == TestMessage.ANSWER_INDEX))
        .hasSizeBetween((int) maxCount - 2, (int) maxCount);

    reader.receivedIndexes.clear();
    reader.transport.submit(nowNanos -> nowNanos).join();
    owner.transport.execute(() -> owner.transport.send(reader.self.address(), answer));
    TestNode.waitUntil(() -> reader.receivedIndexes.contains(TestMessage.ANSWER_INDEX));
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

  private Semaphore blockSocketThread() {
    return blockThread(mesh.loops);
  }

  /** Returns the semaphore whose release resumes the thread. */
  private static Semaphore blockThread(Executor thread) {
    Semaphore isBlocked = new Semaphore(0);
    Semaphore mayResume = new Semaphore(0);
    thread.execute(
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
