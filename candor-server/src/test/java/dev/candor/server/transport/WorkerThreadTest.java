package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import java.io.IOException;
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
    Semaphore isBlocked = new Semaphore(0);
    Semaphore mayResume = new Semaphore(0);
    mesh.loops.execute(
        () -> {
          isBlocked.release();
          mayResume.acquireUninterruptibly();
        });
    isBlocked.acquireUninterruptibly();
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

  private MeshSettings createSettings() {
    return mesh.createSettings(
        mesh.createPeer(Role.EDGE, TestMesh.findFreeAddress()), null, TestMesh.PLACEMENT_HASH);
  }
}
