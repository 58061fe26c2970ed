package dev.candor.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.causal.CausalState;
import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class KeyIdIndexTest {
  private static final long TICK = 100;

  /** The IDs span two segments. */
  private static final int SEGMENT_BOUNDARY = 1 << 19;

  private static KeyIdIndex createIndex() {
    return new KeyIdIndex(0, new CausalState(1, 0).getStream(0), new ResidencyFilter());
  }

  /** Compares the index with the rule: a delta invalidates the older entries under its IDs. */
  @Property(seed = "1", tries = 150)
  void deltasOfAnySizeInvalidateExactlyTheirOlderEntries(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    KeyIdIndex index = createIndex();
    List<Entry> validEntries = new ArrayList<>();
    int idRange = 1 << random.nextInt(8, 20);
    int fillBits = random.nextInt(1, 12);
    for (int round = 0; round < 40; round++) {
      for (int count = random.nextInt(1 << random.nextInt(fillBits)); count >= 0; count--) {
        Entry entry =
            new Entry("", createId(random, idRange), new Value(new Version(0, 1, 0), "", null));
        entry.validThrough = random.nextInt(20) == 0 ? TICK : TICK - 1;
        index.add(entry);
        validEntries.add(entry);
      }
      if (random.nextBoolean()) {
        index.remove(validEntries.remove(random.nextInt(validEntries.size())));
      }
      BitSet changedIds = new BitSet();
      for (int count = random.nextInt(1 << random.nextInt(4, 14)); count > 0; count--) {
        changedIds.set(createId(random, idRange));
      }
      validEntries.stream()
          .filter(_ -> random.nextInt(10) == 0)
          .forEach(entry -> changedIds.set(entry.keyId));
      List<Entry> expected =
          validEntries.stream()
              .filter(entry -> entry.validThrough < TICK && changedIds.get(entry.keyId))
              .toList();

      index.invalidate(KeySet.of(changedIds), TICK);

      assertThat(validEntries.stream().filter(Entry::isInvalidated).toList()).isEqualTo(expected);
      validEntries.removeIf(Entry::isInvalidated);
    }
  }

  @Test
  void listIsBuiltOnlyForSetsThatRepayIt() {
    List<Integer> builtRounds = new ArrayList<>();
    int[] round = {0};
    ProbeList list =
        new ProbeList(
            () -> {
              builtRounds.add(round[0]);
              return IntStream.range(0, 300).toArray();
            });

    assertThat(IntStream.range(0, 1_000)).noneMatch(_ -> list.prepareProbe(300, 300));
    for (; round[0] < 100; round[0]++) {
      assertThat(list.prepareProbe(3_000, 300)).isEqualTo(!builtRounds.isEmpty());
    }

    assertThat(builtRounds).singleElement().matches(builtRound -> builtRound > 0 && builtRound < 5);
    assertThat(list.prepareProbe(300, 300)).isFalse();
  }

  private static int createId(RandomGenerator random, int idRange) {
    return SEGMENT_BOUNDARY + random.nextInt(-idRange / 2, idRange / 2);
  }
}
