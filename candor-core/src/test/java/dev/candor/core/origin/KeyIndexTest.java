package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyIndexTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 17, 1 << 30})
  void neverContradictsTheStoreWhileLoadingOrFull(long maxBytes) {
    SplittableRandom random = new SplittableRandom(5);
    MemoryStore store = new MemoryStore();
    Map<Integer, Integer> expectedIds = new HashMap<>();
    KeyIndex index = new KeyIndex(1, maxBytes);
    int lastUnknownStep = 0;
    for (int step = 1; step <= 150_000; step++) {
      if (step == 50_000) {
        index = new KeyIndex(2, maxBytes);
      }
      if (step % 100 == 0) {
        index.loadRecords(store.openSnapshot(), 20_000);
      }
      int number = random.nextInt(20_000);
      byte[] key = StoreKeys.forRecord("/" + number);
      KeyIndex.Lookups lookups = index.lookUp(key);
      if (lookups.getKeyId(0) == KeyIndex.UNKNOWN) {
        lastUnknownStep = step;
      } else {
        assertThat(lookups.getKeyId(0))
            .isEqualTo(expectedIds.getOrDefault(number, KeyIndex.ABSENT));
      }
      Mutations mutations = new Mutations();
      if (random.nextInt(3) == 0) {
        lookups.remove(0);
        expectedIds.remove(number);
        mutations.delete(key);
      } else {
        lookups.put(0, step);
        expectedIds.put(number, step);
        WireWriter writer = new WireWriter();
        new KeyRecord(step, 1, 0).encode(writer);
        mutations.put(key, writer);
      }
      store.apply(mutations);
    }
    assertThat(lastUnknownStep < 100_000)
        .as("the index became complete")
        .isEqualTo(maxBytes == 1 << 30);
  }

  @Test
  void failedLoadLeavesMissesUnknown() {
    KeyIndex index = new KeyIndex(1, 1 << 20);
    MemoryStore store = new MemoryStore();
    Mutations mutations = new Mutations();
    mutations.put(StoreKeys.forRecord("/undecodable"), new byte[0]);
    store.apply(mutations);

    assertThatThrownBy(() -> index.loadRecords(store.openSnapshot(), 20_000))
        .isInstanceOf(RuntimeException.class);

    assertThat(index.lookUp(StoreKeys.forRecord("/undecodable")).getKeyId(0))
        .isEqualTo(KeyIndex.UNKNOWN);
  }
}
