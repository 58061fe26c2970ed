package dev.candor.core.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryBudget;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.cache.MapEntryCache;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The holders of values beside the cache, in a heap where a value of 530 KB takes 2 MiB. */
class SmallHeapTest {
  private static final HeapSize HEAP = new HeapSize(192 << 20);
  private static final ShardReader.StoredVersion LARGE_VERSION =
      new ShardReader.StoredVersion(1, new Value(new Version(0, 1, 0), "", new byte[530_000]), 1);

  private final MapEntryCache cache = new MapEntryCache(HEAP);
  private final EntryStore store = new EntryStore(new CausalState(1, 0), cache, _ -> {}, _ -> {});

  @Test
  void pinsHoldASixteenthOfTheHeap() {
    List<Entry> entries = installEntries();
    entries.forEach(entry -> cache.evictKey(entry.getKey()));
    store.removeExpired(0);
    assertThat(entries.stream().filter(entry -> store.getNewest(entry.getKey()) != null).count())
        .isEqualTo(6);
  }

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
    var outbox = new AnswerOutbox(fullNetwork, HEAP);
    for (int index = 0; index < 20; index++) {
      var fill = new Fill("/" + index, LARGE_VERSION, false);
      outbox.send(
          new Address("host", 1),
          new RegionMessage.Answer(0, new Position(new Lineage(0, 8, 0), 1), fill),
          0);
    }
    assertThat(refusals).hasSize(8).allMatch(RegionMessage.Refusal.class::isInstance);
  }

  @Test
  void copiesBeyondTheBudgetAreNotDelayed() {
    List<Entry> entries = installEntries();
    List<Entry> output = new ArrayList<>();
    var budget = new EntryBudget(HEAP, 6 << 20);
    var delayed = new DelayedCopies(budget, output::add);
    entries.forEach(entry -> delayed.addEntry(entry, true, 0));
    assertThat(output).isEqualTo(entries.subList(3, entries.size()));

    delayed.discardEntries();
    assertThat(entries.subList(3, 6)).allMatch(budget::tryRetainEntry);
  }

  @Test
  void copySessionIsReplacedOnlyWhenItsBacklogExceedsASixteenthOfTheHeap() {
    var region = new RegionFixture(2, new HeapSize(16 << 20));
    RegionFixture.Edge owner = region.getOwner();
    RegionFixture.Edge standby = region.getCandidate(1);
    readKeys(region, "/healthy/");
    assertThat(countSessions(region)).isEqualTo(1);

    region.isDelayed =
        RegionFixture.matchLink(owner.peer(), standby.peer())
            .and(RegionFixture.matchType(Copy.class));
    readKeys(region, "/delayed/");
    region.isDelayed = _ -> false;
    region.runMillis(5_000);
    long sessionCount = countSessions(region);
    assertThat(sessionCount).isGreaterThan(1);
    assertThat(standby.cache().get("/delayed/5999")).isNotNull();

    readKeys(region, "/recovered/");
    assertThat(countSessions(region)).isEqualTo(sessionCount);
  }

  private List<Entry> installEntries() {
    return IntStream.range(0, 20)
        .mapToObj(index -> store.install("/" + index, LARGE_VERSION, EntryStore.Source.REQUEST, 0))
        .toList();
  }

  /** Makes the owner fetch entries of 2.5 MiB. */
  private static void readKeys(RegionFixture region, String prefix) {
    RegionFixture.Edge owner = region.getOwner();
    for (int index = 0; index < 6_000; index++) {
      region.startRead(owner, prefix + index);
      region.runMillis(index % 200 == 199 ? 10 : 0);
    }
    region.runMillis(200);
  }

  private static long countSessions(RegionFixture region) {
    return region.deliveredMessages.stream()
        .filter(Copy.class::isInstance)
        .map(message -> ((Copy) message).session())
        .distinct()
        .count();
  }
}
