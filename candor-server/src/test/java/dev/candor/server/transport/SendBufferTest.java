package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.lease.LeaseClock;
import dev.candor.server.DirectMemoryShare;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SendBufferTest {
  private final EventLoopGroup loops = EventLoops.createGroup("mesh", 1);

  @AfterEach
  void stopLoops() {
    EventLoops.shutDown(loops);
  }

  @Test
  void congestedConnectionsOfAllNodesShareOneLimit() {
    long maxBytes = DirectMemoryShare.SEND_BUFFERS.getBytes(Runtime.getRuntime().maxMemory());
    byte[] payload = new byte[4 << 20];
    List<SendBuffer> buffers = new ArrayList<>();
    try {
      for (long byteCount = 0; byteCount < maxBytes; byteCount += payload.length - (256 << 10)) {
        buffers.add(createBufferOfNewNode());
        assertThat(buffers.getLast().hasCapacity()).isTrue();
        buffers.getLast().addFrame(Frame.Type.MESSAGE, payload, payload.length);
      }
      assertThat(buffers.getLast().hasCapacity()).isFalse();
      assertThat(createBufferOfNewNode().hasCapacity()).isTrue();

      buffers.subList(0, 2).forEach(SendBuffer::discard);
      assertThat(buffers.getLast().hasCapacity()).isTrue();
    } finally {
      buffers.forEach(SendBuffer::discard);
    }
  }

  private SendBuffer createBufferOfNewNode() {
    var clock = new LeaseClock(() -> 0, () -> 0);
    var driver = new MachineDriver(loops.next(), clock, () -> {});
    return new SendBuffer(new SendBuffer.Group(driver));
  }
}
