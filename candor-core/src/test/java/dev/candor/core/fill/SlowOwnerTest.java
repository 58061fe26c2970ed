package dev.candor.core.fill;

import static dev.candor.core.fill.RegionFixture.KEY;
import static dev.candor.core.fill.RegionFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner that is slow, but has not crashed, causes no repeated fill. */
class SlowOwnerTest {
  private final RegionFixture region = new RegionFixture(4);
  private final RegionFixture.Edge owner = region.getOwner();
  private final RegionFixture.Edge reader = region.getNonOwner();
  private final Address ownerAddress = owner.peer().address();

  @Test
  void queryThatTakesTwoRoutesIsExecutedOnce() {
    region.detours.add(reader.peer().address());
    delayLink(ownerAddress, ORIGIN.address());
    List<Object> fetch = region.startFetch(owner, KEY);
    region.runTicks(150);
    assertThat(fetch).containsExactly(region.getCurrentVersion());

    deliverAllMessages();
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateAnswerOnTheFormerRouteIsAwaited(boolean hasDetour) {
    if (hasDetour) {
      region.detours.add(reader.peer().address());
    }
    delayLink(ORIGIN.address(), ownerAddress);
    List<Object> fetch = region.startFetch(owner, KEY);
    region.runTicks(300);
    deliverAllMessages();
    assertThat(fetch).containsExactly(region.getCurrentVersion());
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ");
  }

  @Test
  void answerLostInACutIsFetchedThroughTheDetour() {
    region.detours.add(reader.peer().address());
    delayLink(ORIGIN.address(), ownerAddress);
    List<Object> fetch = region.startFetch(owner, KEY);
    region.runTicks(490);
    assertThat(fetch).containsExactly(region.getCurrentVersion());
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "VALUE RETRY");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausedOwnerIsAwaited(boolean isRemovedFromView) {
    fillOwner();
    pauseOwner();
    region.startFetch(reader, KEY);
    region.runTicks(500);
    if (isRemovedFromView) {
      region.removeMember(owner.peer());
    }
    List<Object> fetch = region.startFetch(reader, KEY);
    region.runTicks(250);
    deliverAllMessages();
    assertThat(fetch).containsExactly(region.getCurrentVersion());
    assertThat(region.fillLog).filteredOn(line -> line.startsWith("VALUE")).hasSize(1);
  }

  @Test
  void ownerThatStaysPausedIsReplacedWithinTheConvergenceTime() {
    fillOwner();
    pauseOwner();
    region.startFetch(reader, KEY);
    region.runTicks(500);
    region.removeMember(owner.peer());
    List<Object> fetch = region.startFetch(reader, KEY);
    region.runTicks(450);
    assertThat(fetch).containsExactly(region.getCurrentVersion());
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "VALUE OWNER_CHANGED");
  }

  @Test
  void ownerWithoutAStreamRevalidatesItsCopy() {
    fillOwner();
    region.laggingEdges.add(owner);
    region.runTicks(600);
    List<Object> fetch = region.startFetch(reader, KEY);
    region.runTicks(200);
    assertThat(fetch).containsExactly(region.getCurrentVersion());
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "NOT_MODIFIED INVALIDATED");
  }

  @Test
  void ownerWithoutAStreamOrFillsPassesItsCopyOn() {
    fillOwner();
    region.laggingEdges.add(owner);
    delayLink(ownerAddress, ORIGIN.address());
    region.runTicks(600);
    List<Object> fetch = region.startFetch(reader, KEY);
    region.runTicks(300);
    assertThat(fetch).containsExactly(region.getCurrentVersion());
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "NOT_MODIFIED INVALIDATED");
  }

  @Test
  void outdatedSnapshotDemandFetchesNoUnpinnedVersion() {
    fillOwner();
    long oldTick = region.getSeal().tick();
    region.writeKey();
    fillOwner();
    region.runTicks(250);
    owner
        .fills()
        .getFetcher()
        .fetch(
            new Demand(KEY, 0, oldTick, true, Long.MAX_VALUE),
            (_, _, _) -> {},
            region.getSeal().stampNanos());
    region.runTicks(10);
    assertThat(region.fillLog).filteredOn(line -> line.startsWith("VALUE")).hasSize(2);
  }

  @Test
  void edgeOutsideItsOwnRankingAsksARemovedOwner() {
    RegionFixture large = new RegionFixture(40);
    RegionFixture.Edge formerOwner = large.getOwner();
    large.startFetch(formerOwner, KEY);
    large.runTicks(1);
    large.removeMember(formerOwner.peer());
    var query =
        new FillQuery(
            1,
            FillQuery.Mode.LATEST,
            KEY,
            large.getSeal().tick(),
            List.of(),
            FillReason.FIRST_READ);
    var request =
        new FillMessage.Request(
            0, FillMessage.Target.FINAL_OWNER, "region", 0, null, List.of(query));
    large
        .edges
        .getLast()
        .fills()
        .onMessage(large.getNonOwner().peer(), request, large.getSeal().stampNanos());
    large.runTicks(10);
    assertThat(large.edges.getLast().fills().getStore().getNewest(KEY)).isNotNull();
    assertThat(large.fillLog).containsExactly("VALUE FIRST_READ");
  }

  private void fillOwner() {
    region.startFetch(owner, KEY);
    region.runTicks(1);
  }

  private void pauseOwner() {
    region.network.acknowledgingAddresses.add(ownerAddress);
    region.isDelivered =
        envelope ->
            !envelope.destination().equals(ownerAddress) && !envelope.sender().equals(owner.peer());
  }

  private void delayLink(Address source, Address destination) {
    region.isDelivered =
        envelope ->
            !(envelope.sender().address().equals(source)
                && envelope.destination().equals(destination));
  }

  private void deliverAllMessages() {
    region.isDelivered = envelope -> true;
    region.runTicks(20);
  }
}
