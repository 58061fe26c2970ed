package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastMessage.FilterUpdate;
import dev.candor.core.broadcast.BroadcastMessage.FilteredPush;
import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.IdFilter;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.Message;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a relay sends to a child whose filter has the IDs 1 and 100. */
class SubscriberFiltersTest {
  private static final Peer PARENT = new Peer("a", Role.EDGE, "west", new Address("a", 1), 1);
  private static final Peer CHILD = new Peer("b", Role.EDGE, "west", new Address("b", 1), 2);

  private final QueuedNetwork network = new QueuedNetwork();
  private final Relay relay =
      new Relay(PARENT, network.connect(PARENT), BroadcastSettings.DEFAULT, 0, 1);

  @BeforeEach
  void subscribeWithAFilter() {
    relay.onMessage(
        CHILD, new BroadcastMessage.Subscribe(0, 0, false, List.of(new Cursor(0, 0, 0, 0))), 0);
    relay.applyFilterUpdate(
        CHILD,
        new FilterUpdate(List.of(new FilterUpdate.Change(0, new IdFilter(5, KeySet.of(1, 100))))));
  }

  @Test
  void stormIsMergedAndFiltered() {
    appendRow(5_000, 5_010, 1_000);
    appendRow(5_010, 5_020, 1_000);

    FilteredPush filtered = (FilteredPush) flushRows();
    assertThat(filtered.omissions()).containsExactly(new FilteredPush.Omission(0, 5, 1_999));
    assertThat(filtered.push().listRows())
        .map(DeltaRow::parseKeySet)
        .containsExactly(KeySet.of(100));
  }

  /** A late copy of a long gap is sent only on request, so the rows around it cannot be merged. */
  @Test
  void rowsAroundALongGapAreSentWhole() {
    appendRow(5_000, 5_010, 1_000);
    appendRow(1, 5_040, 20_000);
    appendRow(5_040, 5_050, 1_000);

    assertThat(((Push) flushRows()).listRows())
        .map(DeltaRow::toTick)
        .containsExactly(5_010L, 5_050L);
  }

  private void appendRow(long fromTick, long toTick, int idCount) {
    KeySet keyIds = KeySet.of(IntStream.range(0, idCount).map(index -> 100 * index).toArray());
    relay.appendRow(
        DeltaRow.of(
            new Delta(0, new Lineage(1, 1, 0), fromTick, toTick, keyIds, Dependencies.NONE, 0)),
        /* isBundled= */ false,
        0);
  }

  private Message flushRows() {
    relay.poll(0);
    return network.takeMessages(_ -> true).getLast().message();
  }
}
