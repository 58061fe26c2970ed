package dev.candor.core.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySetTest {
  /** Returns ranges of different densities, from empty to full. */
  static BitSet createMixedIds(RandomGenerator random) {
    BitSet keyIds = new BitSet();
    int keyId = 0;
    for (int rangeCount = random.nextInt(5); rangeCount > 0; rangeCount--) {
      double density =
          Math.pow(Math.clamp(random.nextDouble(-0.1, 1.2), 0, 1), random.nextInt(1, 5));
      for (int end = keyId + random.nextInt(1 << random.nextInt(16)); keyId < end; keyId++) {
        keyIds.set(keyId, random.nextDouble() < density);
      }
    }
    return keyIds;
  }

  static BitSet toBitSet(KeySet set) {
    BitSet keyIds = new BitSet();
    set.forEach(keyIds::set);
    return keyIds;
  }

  private static KeySet transcode(KeySet set) {
    WireWriter writer = new WireWriter();
    set.encode(writer);
    return KeySet.decode(new WireReader(writer.toByteArray()));
  }

  @Property(seed = "1", tries = 300)
  void everyDensitySurvivesTheCodec(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    BitSet expected = createMixedIds(random);
    KeySet set = transcode(KeySet.of(expected));
    assertThat(toBitSet(set)).isEqualTo(expected);
    assertThat(set.size()).isEqualTo(expected.cardinality());
    assertThat(random.ints(500, 0, expected.length() + 2))
        .allMatch(keyId -> set.contains(keyId) == expected.get(keyId));
  }

  @Property(seed = "2", tries = 300)
  void unsortedAndRepeatedIdsOfTheWholeRangeAreAccepted(
      @ForAll List<@IntRange(max = Integer.MAX_VALUE - 1) Integer> keyIds) {
    KeySet set = transcode(KeySet.of(keyIds.stream().mapToInt(Integer::intValue).toArray()));
    List<Integer> visited = new ArrayList<>();
    set.forEach(visited::add);
    assertThat(visited)
        .isEqualTo(keyIds.stream().sorted().distinct().toList())
        .allMatch(set::contains);
  }

  @ParameterizedTest
  @CsvSource({
    "0.00003, 1.12",
    "0.001, 1.04",
    "0.04, 1.06",
    "0.3, 1.15",
    "0.5, 1.01",
    "0.7, 1.15",
    "0.976, 1.06"
  })
  void sizeIsNearTheEntropy(double density, double maxRatio) {
    SplittableRandom random = new SplittableRandom(1);
    int idCount = 1_250_000;
    KeySet set =
        KeySet.of(IntStream.range(0, idCount).filter(_ -> random.nextDouble() < density).toArray());
    double present = (double) set.size() / idCount;
    double entropyBits =
        -idCount
            * (present * Math.log(present) + (1 - present) * Math.log(1 - present))
            / Math.log(2);
    assertThat(Byte.SIZE * set.getEncodedBytes() / entropyBits).isLessThan(maxRatio);
  }

  @Test
  void negativeIdIsRejected() {
    assertThatThrownBy(() -> KeySet.of(3, -1)).hasMessageContaining("key ID -1");
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 3", "2147483600, 2"})
  void emptyTruncatedOrOverflowingBitmapIsMalformed(int firstId, int declaredWordCount) {
    WireWriter block = new WireWriter();
    block.writeByte(KeySetEncoder.BITMAP_MODE);
    block.writeVarLong(firstId);
    block.writeVarLong(declaredWordCount);
    block.writeLong(-1);
    block.writeLong(-1);
    WireWriter message = new WireWriter();
    message.writeBytes(block.toByteArray());
    assertThatThrownBy(() -> KeySet.decode(new WireReader(message.toByteArray())))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("bitmap of " + declaredWordCount + " words");
  }

  @Test
  void truncatedCodeIsMalformed() {
    WireWriter writer = new WireWriter();
    KeySet.of(5, 70_000, 900_000).encode(writer);
    byte[] bytes = writer.toByteArray();
    while (--bytes[0] > 0) {
      assertThatThrownBy(() -> KeySet.decode(new WireReader(bytes)))
          .isInstanceOf(MalformedMessageException.class);
    }
  }
}
