package dev.candor.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResidencyFilterTest {
  private static final int SHARD_COUNT = 8;

  private final ResidencyFilter filter = new ResidencyFilter();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Int2ObjectHashMap<Boolean>> tables =
      Stream.generate(Int2ObjectHashMap<Boolean>::new).limit(SHARD_COUNT).toList();

  ResidencyFilterTest() {
    IntStream.range(0, SHARD_COUNT).forEach(shard -> filter.addTable(shard, tables.get(shard)));
  }

  private void addId(int shard, int keyId) {
    tables.get(shard).put(keyId, Boolean.TRUE);
    filter.add(shard, keyId);
  }

  private List<Integer> listCandidates(int shard, int... keyIds) {
    List<Integer> candidates = new ArrayList<>();
    filter.forEachCandidate(shard, keyIds, 0, keyIds.length, candidates::add);
    return candidates;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64, 65, 256, 100_000})
  void admitsEveryAddedIdAndFewOthers(int probeCount) {
    addId(1, 0);
    addId(1, probeCount - 1);
    random.ints(10_000, 0, 1_000_000).forEach(keyId -> addId(1, keyId));
    IntStream.range(0, 10_000).forEach(keyId -> addId(2, keyId));

    List<Integer> expected =
        tables.get(1).keySet().stream().filter(keyId -> keyId < probeCount).toList();
    assertThat(listCandidates(1, IntStream.range(0, probeCount).toArray()))
        .containsAll(expected)
        .hasSizeLessThanOrEqualTo(expected.size() + 1 + probeCount / 100);
  }

  /** Each rebuild takes several steps, between which IDs enter the tables that it has copied. */
  @Test
  void rebuildsMissNoIdAndForgetTheRemovedOnes() {
    int windowSize = 8_000;
    for (int keyId = 0; keyId < 100_000; keyId++) {
      addId(keyId % SHARD_COUNT, keyId);
      tables.get(keyId % SHARD_COUNT).remove(keyId - windowSize);
      for (int held : new int[] {keyId, Math.max(0, keyId - 20), Math.max(0, keyId - 7_000)}) {
        assertThat(listCandidates(held % SHARD_COUNT, held)).hasSize(1);
      }
    }

    assertThat(listCandidates(0, IntStream.range(0, 5_000).map(id -> 8 * id).toArray()))
        .hasSizeLessThan(100);
  }
}
