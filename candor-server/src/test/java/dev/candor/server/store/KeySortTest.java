package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.origin.Mutations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySortTest {
  private static final byte[] KEY_BYTES = {0, 1, (byte) 0x80, (byte) 0xFF};

  /** The keys span several windows, and many are prefixes of others or end in zeros. */
  @Test
  void ordersKeysByTheirUnsignedBytes() {
    Random random = new Random(1);
    List<byte[]> keys = new ArrayList<>(List.of(new byte[0]));
    TreeSet<byte[]> sortedKeys = new TreeSet<>(Arrays::compareUnsigned);
    sortedKeys.addAll(keys);
    while (keys.size() < 20_000) {
      byte[] key = Arrays.copyOf(keys.get(random.nextInt(keys.size())), random.nextInt(1, 80));
      key[random.nextInt(key.length)] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
      if (sortedKeys.add(key)) {
        keys.add(key);
      }
    }
    Collections.shuffle(keys, random);
    Mutations mutations = new Mutations();
    keys.forEach(mutations::delete);

    try (WriteBuffer buffer = new WriteBuffer(0)) {
      buffer.append(mutations.getEncoded());
      int[] entries = KeySort.sortEntries(buffer, IntStream.range(0, keys.size()).toArray());

      assertThat(Arrays.stream(entries).mapToObj(buffer::copyKey).toArray(byte[][]::new))
          .isDeepEqualTo(sortedKeys.toArray(byte[][]::new));
    }
  }
}
