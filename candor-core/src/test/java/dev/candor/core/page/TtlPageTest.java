package dev.candor.core.page;

import static dev.candor.core.page.PageRegion.OWNER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.delta.KeySet;
import dev.candor.core.page.PageRegion.Read;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Purges of pages that need no lease. No origin answers a fetch. */
class TtlPageTest {
  private static final PageRequest REQUEST =
      new PageRequest(PageRequest.TTL_KEY_PREFIX + "/page", List.of());
  private static final KeySet PURGE = KeySet.of(0);
  private static final int READER = 1;

  private final PageRegion region = new PageRegion();
  private long tick = 100;

  @Test
  void edgeWithALeaseDoesNotServeAPageThatItCannotValidate() {
    storePageThatAPurgeOvertook(600_000);

    Read read = region.startRead(OWNER, REQUEST);
    advanceWithLease(OWNER, 5_000);

    assertThat(read.result).isNull();
    assertThat(region.renders).endsWith(read);
  }

  @Test
  void pageThatExpiresWithoutALeaseIsNotRenewedConditionally() {
    storePageThatAPurgeOvertook(8_000);
    region.advanceMillis(8_000);

    Read read = region.startRead(OWNER, REQUEST);

    assertThat(region.renders).endsWith(read);
    assertThat(read.expiredPage).isNull();
  }

  @Test
  void ownerWithoutALeaseDoesNotFailAnEdgeThatHasSeenAPurge() {
    region.receiveDelta(OWNER, tick, KeySet.EMPTY);
    region.receiveDelta(READER, tick, KeySet.EMPTY);
    region.startRead(OWNER, REQUEST).completeRender(createResponse(tick, 600_000));
    region.receiveDelta(READER, ++tick, PURGE);
    region.installPurge(READER, PurgeKeys.forPath("/page"), tick);
    advanceWithLease(READER, 2_000);

    Read read = region.startRead(READER, REQUEST);
    advanceWithLease(READER, 500);

    assertThat(read.result).isNull();
    assertThat(region.renders).endsWith(read);
  }

  @Test
  void ownerDoesNotServeAPurgedCopyThatItNeverValidated() {
    storeCopyAtOwner();
    region.receiveDelta(OWNER, ++tick, PURGE);
    region.advanceMillis(5_000);

    Read read = region.startRead(OWNER, REQUEST);

    assertThat(read.result).isNull();
    assertThat(region.renders).endsWith(read);
  }

  @Test
  void ownerServesAnUnpurgedCopyThatItNeverValidated() {
    storeCopyAtOwner();
    advanceWithLease(OWNER, 10_000);
    region.advanceMillis(5_000);

    assertThat(region.startRead(OWNER, REQUEST).result).isInstanceOf(PageResult.Served.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyFromAStoppingEdgeIsServedWithoutALeaseUnlessItIsPurged(boolean isPurged) {
    region.receiveDelta(OWNER, tick, KeySet.EMPTY);
    region.receiveDelta(READER, tick, KeySet.EMPTY);
    region.startRead(OWNER, REQUEST).completeRender(createResponse(tick, 600_000));
    for (int step = 0; step < 1_000; step++) {
      region.receiveDelta(READER, tick + 1, KeySet.EMPTY);
      advanceWithLease(OWNER, 100);
    }
    region.members = region.peers.subList(0, 2);
    region.edges.get(OWNER).leave();
    region.advanceMillis(200);
    region.members = List.of(region.peers.get(READER));
    region.receiveDelta(READER, ++tick, isPurged ? PURGE : KeySet.EMPTY);
    region.advanceMillis(5_000);

    Read read = region.startRead(READER, REQUEST);

    assertThat(region.renders.contains(read)).isEqualTo(isPurged);
    assertThat(read.result instanceof PageResult.Served).isEqualTo(!isPurged);
  }

  @Test
  void edgeThatNeverHadALeaseRendersAPageOnce() {
    region.advanceMillis(5_000);
    region.startRead(OWNER, REQUEST).completeRender(createResponse(0, 600_000));

    assertThat(region.startRead(OWNER, REQUEST).result).isInstanceOf(PageResult.Served.class);
  }

  private void storeCopyAtOwner() {
    region.receiveDelta(OWNER, tick, KeySet.EMPTY);
    region.receiveDelta(READER, tick, KeySet.EMPTY);
    region.startRead(READER, REQUEST).completeRender(createResponse(tick, 600_000));
  }

  private void storePageThatAPurgeOvertook(long lifetimeMillis) {
    region.receiveDelta(OWNER, tick, KeySet.EMPTY);
    Read first = region.startRead(OWNER, REQUEST);
    RenderOutcome response = createResponse(tick, lifetimeMillis);
    region.receiveDelta(OWNER, ++tick, PURGE);
    first.completeRender(response);
    advanceWithLease(OWNER, 5_000);
    assertThat(first.result).isInstanceOf(PageResult.Served.class);
  }

  private void advanceWithLease(int edgeIndex, long millis) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 100) {
      region.receiveDelta(edgeIndex, ++tick, KeySet.EMPTY);
      region.advanceMillis(100);
    }
  }

  private static RenderOutcome createResponse(long throughTick, long lifetimeMillis) {
    var path =
        new Dependency(PurgeKeys.forPath("/page"), new Version(0, throughTick, 0), throughTick);
    return new RenderOutcome.Storable(
        new Page(
            REQUEST.key(),
            List.of(),
            List.of(path),
            lifetimeMillis,
            200,
            List.of(),
            new byte[0],
            true),
        0);
  }
}
