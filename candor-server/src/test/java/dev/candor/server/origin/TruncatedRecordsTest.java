package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.Mutations;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.postgres.MisplacedRows;
import dev.candor.server.store.TruncatedStore;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The checks of a store agree with reads that a truncated record is absent. */
class TruncatedRecordsTest {
  private final MemoryStore store = new MemoryStore();

  @BeforeEach
  void truncateRows() {
    store.apply(TruncatedStore.createMutations());
  }

  @Test
  void onlyALaterRowPreventsAPlacementChange() {
    NodeConfig config =
        ConfigLoader.parse(
            """
            shards: [['127.0.0.1:7100'], ['127.0.0.1:7110']]
            routes: [{path: '/rows/**', access: public, placement: {shard: 1}}]
            """);
    var settings = new StoredSettings(config, config.toTopology());
    assertThat(settings.findConflict(store.openSnapshot())).contains("stores the key /rows/2,");

    Mutations delete = new Mutations();
    delete.delete("v/rows/2".getBytes(StandardCharsets.UTF_8));
    store.apply(delete);

    assertThat(settings.findConflict(store.openSnapshot())).isNull();
  }

  @Test
  void truncatedMarkerIsNoMarker() {
    assertThat(MisplacedRows.isMarker(store.openSnapshot(), TruncatedStore.TRUNCATED_MARKER_KEY))
        .isFalse();
  }
}
