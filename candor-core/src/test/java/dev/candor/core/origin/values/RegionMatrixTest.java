package dev.candor.core.origin.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RegionMatrixTest {
  @Test
  void matchesASetForEachIdWhileRegionsAreAdded() {
    SplittableRandom random = new SplittableRandom(1);
    RegionMatrix matrix = new RegionMatrix();
    Map<Integer, BitSet> expected = new HashMap<>();
    for (int step = 0; step < 256_000; step++) {
      int keyId = random.nextInt(4) * 3 * 4_096 + 4_064 + random.nextInt(64);
      int regionIndex = random.nextInt(1 + step / 1_000);
      BitSet regions = expected.computeIfAbsent(keyId, _ -> new BitSet());
      if (random.nextInt(8) > 0) {
        assertThat(matrix.addRegion(keyId, regionIndex)).isEqualTo(!regions.get(regionIndex));
        regions.set(regionIndex);
      } else {
        int firstRegion = regionIndex / Long.SIZE * Long.SIZE;
        assertThat(BitSet.valueOf(new long[] {matrix.takeMask(keyId, firstRegion)}))
            .isEqualTo(regions.get(firstRegion, firstRegion + Long.SIZE));
        regions.clear(firstRegion, firstRegion + Long.SIZE);
      }
    }
  }

  @Test
  void idBeyondTheLastPageHasNoRegion() {
    assertThat(new RegionMatrix().takeMask(Integer.MAX_VALUE - 1, 0)).isZero();
  }
}
