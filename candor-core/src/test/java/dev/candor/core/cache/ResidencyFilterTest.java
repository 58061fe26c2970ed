package dev.candor.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResidencyFilterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 64, 65, 256, 100_000})
  void admitsEveryAddedIdAndFewOthers(int probeCount) {
    ResidencyFilter filter = new ResidencyFilter();
    filter.clear(10_000);
    Set<Integer> addedIds = new HashSet<>(List.of(0, probeCount - 1));
    new SplittableRandom(1).ints(10_000, 0, 1_000_000).forEach(addedIds::add);
    addedIds.forEach(filter::add);

    List<Integer> candidates = new ArrayList<>();
    filter.forEachCandidate(
        IntStream.range(0, probeCount).toArray(), 0, probeCount, candidates::add);

    List<Integer> expected = addedIds.stream().filter(keyId -> keyId < probeCount).toList();
    assertThat(candidates)
        .containsAll(expected)
        .hasSizeLessThanOrEqualTo(expected.size() + 1 + probeCount / 20);
  }
}
