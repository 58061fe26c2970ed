package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredRecordTest {
  private final MemoryStore store = new MemoryStore();

  @Test
  void scanOfContentsEndsOnceItsWeightIsSpent() {
    Mutations records = new Mutations();
    for (String key : List.of("/a/1", "/a/2", "/a/3", "/b/1")) {
      records.put(StoreKeys.forRecord(key), new byte[1_000]);
    }
    store.apply(records);
    List<String> keys = new ArrayList<>();
    StoreView view = store.openSnapshot();

    assertThat(StoredRecord.scanContents(view, "/a/", 2_000, stored -> keys.add(stored.key())))
        .isNotPositive();
    assertThat(keys).containsExactly("/a/1", "/a/2");
    assertThat(StoredRecord.scanContents(view, "/a/", 5_000, _ -> true))
        .isEqualTo(5_000 - 3 * (1_000 + KeyIds.RECORD_WEIGHT));
  }
}
