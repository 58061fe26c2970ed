package dev.candor.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PatternIndexTest {
  private static final List<String> LITERALS = List.of("", "a", "b", "A", "ab", "a%2Fb", "%2A");

  @Test
  void matchesEqualThoseOfLinearScan() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<PathPattern> patterns =
          Stream.generate(() -> generatePattern(random)).limit(random.nextInt(60)).toList();
      PatternIndex index = new PatternIndex(patterns);
      for (int keyIndex = 0; keyIndex < 100; keyIndex++) {
        String key = generatePath(random, LITERALS);
        BitSet expected = new BitSet();
        IntStream.range(0, patterns.size())
            .filter(patternIndex -> patterns.get(patternIndex).matches(key))
            .forEach(expected::set);
        BitSet actual = new BitSet();
        index.collectMatches(key, actual);

        assertThat(actual).as("seed %d, key %s", seed, key).isEqualTo(expected);
        assertThat(index.findFirst(key))
            .as("seed %d, key %s", seed, key)
            .isEqualTo(expected.nextSetBit(0));
      }
    }
  }

  private static PathPattern generatePattern(Random random) {
    String path =
        generatePath(random, Stream.concat(LITERALS.stream(), Stream.of("*", "*", "*")).toList())
            .replaceFirst("\\*", random.nextBoolean() ? "*" : "{id}");
    return new PathPattern(path.isEmpty() || random.nextInt(4) == 0 ? path + "/**" : path);
  }

  private static String generatePath(Random random, List<String> segments) {
    return random
        .ints(random.nextInt(5), 0, segments.size())
        .mapToObj(index -> "/" + segments.get(index))
        .collect(Collectors.joining());
  }
}
