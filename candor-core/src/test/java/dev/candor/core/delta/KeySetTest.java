package dev.candor.core.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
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

  /** Returns up to a few thousand IDs, in clusters whose spacing is from 1 to 2^23. */
  private static int[] createClusteredIds(RandomGenerator random) {
    IntStream.Builder keyIds = IntStream.builder();
    long keyId = random.nextBoolean() ? 0 : random.nextInt(Integer.MAX_VALUE);
    for (int clusterCount = random.nextInt(1, 9); clusterCount > 0; clusterCount--) {
      int spacing = 1 << random.nextInt(random.nextBoolean() ? 4 : 24);
      for (int count = random.nextInt(1 << random.nextInt(11)); count >= 0; count--) {
        keyIds.add((int) Math.min(keyId, Integer.MAX_VALUE - 1));
        keyId += 1 + random.nextInt(spacing);
      }
    }
    return keyIds.build().distinct().toArray();
  }

  private static int[] listIds(KeySet set) {
    IntStream.Builder keyIds = IntStream.builder();
    set.forEach(keyIds);
    return keyIds.build().toArray();
  }

  /** Probes with each of {@code keyIds} and IDs near it, ascending and then in random order. */
  private static void assertProbesFind(int[] keyIds, KeySet set, RandomGenerator random) {
    Set<Integer> members = IntStream.of(keyIds).boxed().collect(Collectors.toSet());
    int[] probes =
        IntStream.of(keyIds)
            .flatMap(id -> IntStream.of(id, id - 1, id + 1, id ^ (1 << random.nextInt(31))))
            .filter(id -> id >= 0)
            .toArray();
    int[] sortedProbes = IntStream.of(probes).sorted().toArray();
    int[] fewProbes = IntStream.of(sortedProbes).filter(_ -> random.nextInt(100) == 0).toArray();
    for (int[] order : List.of(probes, sortedProbes, fewProbes)) {
      int[] expected = IntStream.of(order).filter(members::contains).toArray();
      IntStream.Builder found = IntStream.builder();
      set.forEachContained(order, order.length, found);
      assertThat(found.build().toArray()).isEqualTo(expected);
      assertThat(IntStream.of(order).filter(set::contains).toArray()).isEqualTo(expected);
    }
  }

  @Property(seed = "3", tries = 400)
  void probesFindExactlyTheIdsOfTheSet(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] keyIds =
        random.nextInt(8) == 0
            ? createMixedIds(random).stream().toArray()
            : createClusteredIds(random);
    KeySet set = transcode(KeySet.of(keyIds));

    assertThat(listIds(set)).isEqualTo(keyIds);
    assertThat(set.size()).isEqualTo(keyIds.length);
    assertProbesFind(keyIds, set, random);
  }

  /** An edge may iterate over a set that another edge probes, so both must find the same IDs. */
  @Property(seed = "4", tries = 1_500)
  void damagedSetIsMalformedOrConsistent(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    WireWriter writer = new WireWriter();
    KeySet.of(createClusteredIds(random)).encode(writer);
    byte[] bytes = new WireReader(writer.toByteArray()).readBytes();
    if (random.nextInt(4) == 0) {
      bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length));
    } else {
      int maxOffset = random.nextBoolean() ? bytes.length : Math.min(8, bytes.length);
      bytes[random.nextInt(maxOffset)] ^= (byte) random.nextInt(1, 256);
    }
    writer.clear();
    writer.writeBytes(bytes);
    KeySet set;
    try {
      set = KeySet.decode(new WireReader(writer.toByteArray()));
    } catch (MalformedMessageException _) {
      return;
    }

    int[] keyIds = listIds(set);
    assertThat(keyIds).hasSize(set.size());
    assertThat(IntStream.of(keyIds).allMatch(id -> id >= 0 && id < Integer.MAX_VALUE)).isTrue();
    assertProbesFind(keyIds, set, random);
  }

  @ParameterizedTest
  @CsvSource({
    "0.00003, 1.12",
    "0.001, 1.08",
    "0.04, 1.13",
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
    block.writeByte(BlockHeader.BITMAP);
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
  void eliasFanoBlockBeyondTheLastIdIsMalformed() {
    WireWriter block = new WireWriter();
    BlockHeader.encode(block, BlockHeader.ELIAS_FANO, 8, Integer.MAX_VALUE - 255, 1);
    block.writeRawBytes(new byte[] {1, (byte) 255, 1}, 0, 3);
    WireWriter message = new WireWriter();
    message.writeBytes(block.toByteArray());
    assertThatThrownBy(() -> KeySet.decode(new WireReader(message.toByteArray())))
        .isInstanceOf(MalformedMessageException.class);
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
