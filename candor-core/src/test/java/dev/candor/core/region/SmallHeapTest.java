package dev.candor.core.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.cache.HeapPool;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The holders of values beside the cache, in a heap where a value of 530 KB takes 2 MiB. */
class SmallHeapTest {
  private static final HeapSize HEAP = new HeapSize(192 << 20);
  private static final ShardReader.StoredVersion LARGE_VERSION =
      new ShardReader.StoredVersion(1, new Value(new Version(0, 1, 0), "", new byte[530_000]), 1);

  @Test
  void answersForAFullConnectionHoldAnEighthOfTheHeap() {
    List<Message> refusals = new ArrayList<>();
    Network fullNetwork =
        new Network() {
          @Override
          public void send(Address destination, Message message) {
            refusals.add(message);
          }

          @Override
          public boolean isWritable(Address destination, Lane lane) {
            return false;
          }
        };
    var outbox = new AnswerOutbox(fullNetwork, new HeapPool(HEAP, Role.EDGE));
    for (int index = 0; index < 20; index++) {
      var fill = new Fill("/" + index, LARGE_VERSION, false);
      outbox.send(
          new Address("host", 1),
          new RegionMessage.Answer(0, new Position(new Lineage(0, 8, 0), 1), fill),
          0);
    }
    assertThat(refusals).hasSize(8).allMatch(RegionMessage.Refusal.class::isInstance);
  }
}
