package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SpliceTest {
  private static final List<String> MEMBERS =
      List.of("1", "{\"a\":\"],\\\"\\\\\"}", "{\"b\": [1,\n2]}", "\"é\"", "{}", "[]");

  @Test
  void splicesTurnAnyArrayIntoAnyOther() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 5_000; round++) {
      byte[] previous = createArray(random);
      byte[] current = createArray(random);
      assertThat(Splice.applySplices(previous, Splice.compareArrays(previous, current)))
          .isEqualTo(current);
    }
  }

  @Test
  void onlyChangedMembersAreSent() {
    assertThat(Splice.compareArrays(encodeText("[1,2,3,5,5,6]"), encodeText("[0,1,3,4,5,5]")))
        .containsExactly(
            new Splice(0, 0, List.of("0")),
            new Splice(2, 1, List.of()),
            new Splice(3, 0, List.of("4")),
            new Splice(6, 1, List.of()));
  }

  private static byte[] createArray(SplittableRandom random) {
    return encodeText(
        random
            .ints(random.nextInt(8), 0, MEMBERS.size())
            .mapToObj(MEMBERS::get)
            .collect(Collectors.joining(",", "[", "]")));
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
