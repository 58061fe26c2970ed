package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.loop.LoopMessage;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Message;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LoopEndpointTest {
  private record Receipt(int endpointIndex, int loopIndex) {}

  private final TestMesh mesh = new TestMesh();
  private final EventLoopGroup httpLoops = EventLoops.createGroup("http", 5);
  private final List<LoopEndpoint> endpoints = new ArrayList<>();
  private final Queue<Receipt> receipts = new ConcurrentLinkedQueue<>();

  @AfterEach
  void stopNodes() {
    mesh.close();
    EventLoops.shutDown(httpLoops);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void eachLoopGetsItsAnswerFromAnEdgeWithFewerLoopsWhileTheStreamThreadIsBlocked()
      throws IOException {
    TestNode reader = startEdge(3);
    TestNode holder = startEdge(2);
    reader.establishSession(holder);
    Semaphore mayResume = new Semaphore(0);
    mesh.loops.execute(mayResume::acquireUninterruptibly);
    try {
      for (int index = 0; index < 3; index++) {
        LoopEndpoint endpoint = endpoints.get(index);
        var query = new LoopMessage.Query(index, 0, "/key", 1, false, 0);
        endpoint.loop.execute(() -> endpoint.send(holder.self.address(), query));
      }
      TestNode.waitUntil(() -> receipts.size() == 6);
    } finally {
      mayResume.release();
    }
    assertThat(receipts)
        .containsExactlyInAnyOrder(
            new Receipt(3, 0),
            new Receipt(4, 1),
            new Receipt(3, 2),
            new Receipt(0, 0),
            new Receipt(1, 1),
            new Receipt(2, 2));
  }

  private TestNode startEdge(int loopCount) throws IOException {
    Peer self = mesh.createPeer(Role.EDGE, TestMesh.findFreeAddress());
    return mesh.startNode(
        mesh.createSettings(self, null, TestMesh.PLACEMENT_HASH),
        true,
        transport -> {
          for (int index = 0; index < loopCount; index++) {
            attachLoop(transport, httpLoops.next());
          }
        });
  }

  private void attachLoop(MeshTransport transport, EventLoop loop) {
    LoopEndpoint endpoint = transport.attachLoop(loop);
    int endpointIndex = endpoints.size();
    endpoints.add(endpoint);
    endpoint.start(
        new StateMachine() {
          @Override
          public void onMessage(Peer sender, Message message, long nowNanos) {
            receipts.add(new Receipt(endpointIndex, ((LoopMessage) message).loopIndex()));
            if (message instanceof LoopMessage.Query query) {
              endpoint.send(
                  sender.address(),
                  new LoopMessage.Refusal(query.loopIndex(), 0, "/key", 1, false));
            }
          }

          @Override
          public long poll(long nowNanos) {
            return Long.MAX_VALUE;
          }
        });
  }
}
