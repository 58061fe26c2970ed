package dev.candor.core.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.cache.MapEntryCache;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.page.PageMessage;
import dev.candor.core.page.PageRequest;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.page.RenderOutcome;
import dev.candor.core.page.SealedTicks;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PurgeRelayTest {
  private static final Peer ORIGIN =
      new Peer("origin", Role.ORIGIN, "a", new Address("host", 1), 1);
  private static final Peer RELAY = new Peer("relay", Role.EDGE, "b", new Address("host", 2), 2);
  private static final Peer SENDER = new Peer("sender", Role.EDGE, "c", new Address("host", 3), 3);

  private final QueuedNetwork network = new QueuedNetwork();
  private final EdgeNode relay =
      new EdgeNode(
          RELAY,
          new Topology(List.of(List.of(ORIGIN.address())), List.of(), _ -> 0),
          network.connect(RELAY),
          new MapEntryCache(),
          new SplittableRandom(1),
          EdgeSettings.DEFAULT,
          0);

  @Test
  void edgeWithoutPagesDeclinesToOwnOne() {
    relay.onMessage(
        SENDER, new PageMessage.Query(7, new PageRequest("/a", List.of()), SealedTicks.of(), 0), 0);
    assertThat(takePageMessages(SENDER))
        .containsExactly(new PageMessage.Outcome(7, true, new RenderOutcome.Abandoned(), 0));
  }

  @Test
  void edgeWithoutPagesRelaysPurges() {
    relay.onMessage(SENDER, new PageMessage.Purge(7, PurgeKeys.forTag("news"), 0, null), 0);
    List<PageMessage> relayed = takePageMessages(ORIGIN);
    assertThat(relayed).hasSize(1);

    var version = new Version(0, 1, 0);
    relay.onMessage(ORIGIN, new PageMessage.Purged(relayed.getFirst().id(), version), 0);
    assertThat(takePageMessages(SENDER)).containsExactly(new PageMessage.Purged(7, version));
  }

  private List<PageMessage> takePageMessages(Peer receiver) {
    return network
        .takeMessages(
            sent ->
                sent.destination().equals(receiver.address())
                    && sent.message() instanceof PageMessage)
        .stream()
        .map(sent -> (PageMessage) sent.message())
        .toList();
  }
}
