package dev.candor.core.edge;

import static dev.candor.core.edge.EdgeFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.cache.SlotLogs;
import dev.candor.core.delta.IdFilter;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When an edge may use a row that has only the IDs of its filter. */
class FilteredRowTest {
  private static final String OTHER = "/0/other";

  private final EdgeFixture edge = new EdgeFixture(3);
  private long requestCount;

  @BeforeEach
  void cachePriceAndIdle() {
    edge.receiveFill(PRICE, 7, 50, 100);
    edge.receiveDelta(0, 100, 1_000);
  }

  @Test
  void filterHasEveryOpenIdAndAdmitsOnlyItsOwnVersion() {
    var placeholder = edge.store.addPlaceholder(OTHER, createVersion(8, 1_000));
    edge.receiveDelta(0, 1_000, 2_000);
    IdFilter filter = requestFilter();

    assertThat(placeholder.isInvalidated()).isFalse();
    assertThat(filter.keyIds().toArray()).containsExactly(7, 8);
    assertThat(acceptRows(filter.version() + 1, 2_010)).isFalse();
    assertThat(acceptRows(filter.version(), 2_010)).isTrue();
    assertThat(edge.receiver.acceptFilteredRows(1, 0, 2_010, 1)).isFalse();
  }

  @Test
  void fillAfterTheListingRejectsRowsOfThatFilterForGood() {
    long version = requestFilter().version();
    edge.receiveFill(OTHER, 8, 50, 1_000);

    assertThat(edge.findHitTick(OTHER)).isEqualTo(50);
    assertThat(acceptRows(version, 1_010)).isFalse();

    edge.receiveDelta(0, 1_000, 2_000);
    assertThat(requestFilter().keyIds().toArray()).containsExactly(7, 8);
    assertThat(acceptRows(version, 2_010)).isFalse();
  }

  @Test
  void fillBehindAnAcceptedRowIsNotCachedEvenBeforeThatRowIsApplied() {
    assertThat(acceptRows(requestFilter().version(), 1_010)).isTrue();

    edge.receiveFill(OTHER, 8, 50, 1_009);
    edge.receiveDelta(0, 1_000, 1_010);
    assertThat(edge.findHitTick(OTHER)).isZero();
    assertThat(edge.findHitTick(PRICE)).isEqualTo(50);

    edge.receiveFill(OTHER, 8, 50, 1_010);
    assertThat(edge.findHitTick(OTHER)).isEqualTo(50);
  }

  @Test
  void missRevokesTheFilterBeforeItsFillArrivesAndAHitDoesNot() {
    long version = requestFilter().version();
    assertThat(edge.startRead(PRICE)).containsExactly(50L);
    assertThat(acceptRows(version, 1_000)).isTrue();

    edge.startRead(OTHER);
    assertThat(acceptRows(version, 1_010)).isFalse();
    edge.receiveDelta(0, 1_000, 1_400);
    assertThat(requestFilter().isPresent()).isFalse();
  }

  @Test
  void missOnAnHttpLoopRevokesTheFilter() {
    long version = requestFilter().version();

    assertThat(edge.store.findVersion(0, OTHER, 1_000)).isNull();
    assertThat(acceptRows(version, 1_010)).isFalse();
  }

  @Test
  void holderOfASlotHasNoFilter() {
    long version = requestFilter().version();
    edge.store
        .getLogs()
        .appendVersion(OTHER, createVersion(8, 1_000), SlotLogs.LEADER_SOURCE, false, 0);

    assertThat(acceptRows(version, 1_010)).isFalse();
    edge.receiveDelta(0, 1_000, 2_000);
    assertThat(requestFilter().isPresent()).isFalse();
  }

  @Test
  void shardWithTooManyEntriesHasNoFilter() {
    IntStream.range(100, 100 + IdFilter.MAX_ID_COUNT)
        .forEach(id -> edge.store.install("/0/" + id, createVersion(id, 1_000)));
    edge.receiveDelta(0, 1_000, 2_000);

    assertThat(requestFilter().isPresent()).isFalse();
  }

  private IdFilter requestFilter() {
    edge.receiver.requestFilters(++requestCount * 1_000 * EdgeFixture.MILLISECOND);
    return edge.receiver.getFilter(0);
  }

  private boolean acceptRows(long version, long toTick) {
    return edge.receiver.acceptFilteredRows(0, version, toTick, 1);
  }

  private static StoredVersion createVersion(int keyId, long currentThrough) {
    return new StoredVersion(
        keyId, new Value(new Version(0, 50, 0), "", new byte[0]), currentThrough);
  }
}
