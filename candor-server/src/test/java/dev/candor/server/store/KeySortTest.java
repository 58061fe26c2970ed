package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.origin.Mutations;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySortTest {
  /** Most bytes are 0, so keys share long prefixes, and many differ only in their lengths. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4, 9})
  void sortsKeysThatDifferAtEveryDepth(int commonByteCount) {
    SplittableRandom random = new SplittableRandom(commonByteCount);
    Mutations mutations = new Mutations();
    for (int count = 0; count < 5_000; count++) {
      byte[] key = new byte[commonByteCount + random.nextInt(24)];
      for (int index = commonByteCount; index < key.length; index++) {
        key[index] = (byte) (random.nextInt(6) == 0 ? 0x7F + random.nextInt(2) : 0);
      }
      mutations.delete(key);
    }
    try (WriteBuffer buffer = new WriteBuffer(0)) {
      buffer.append(mutations.getEncoded());
      int[] entries =
          IntStream.range(0, buffer.getVisibleCount()).filter(buffer::isFirstEntry).toArray();

      int[] sorted = KeySort.sortEntries(buffer, entries);

      assertThat(Arrays.stream(sorted).sorted().toArray()).isEqualTo(entries);
      assertThat(Arrays.stream(sorted).mapToObj(buffer::copyKey).toList())
          .isSortedAccordingTo(Arrays::compareUnsigned);
    }
  }
}
