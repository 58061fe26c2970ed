package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionVectorTest {
  @Test
  void keepsHighestVersionOfEachShard() {
    assertThat(VersionVector.parse(" 2:10:0,0:5:1 ,,\t2:9:7").merge(VersionVector.parse("0:5:2")))
        .hasToString("0:5:2, 2:10:0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1",
        "1:2",
        "1::3",
        "1:2:3:4",
        "+1:2:3",
        "1:-2:3",
        "1:2:٣",
        "1:2:9999999999999999999"
      })
  void rejectsMalformedVersion(String text) {
    assertThatThrownBy(() -> VersionVector.parse(text)).hasMessageContaining("SHARD:TICK:INDEX");
  }

  @Test
  void wholeTickOfAnEarlierReleaseCoversEveryWriteOfItsTick() {
    Version write = Version.parse("0:5:999999999999899999");

    assertThat(write).hasToString("0:5:999999999999899999");
    assertThat(Version.parse("0:5:999999999"))
        .isEqualTo(new Version(0, 5, Version.WHOLE_TICK_INDEX))
        .isGreaterThan(write);
    assertThat(Version.parse("0:4:999899999")).hasToString("0:4:999899999").isLessThan(write);
  }

  @Test
  void rejectsShardOutsideCluster() {
    assertThatThrownBy(() -> VersionVector.parse("4:1:0, 0:1:0", 4)).hasMessageContaining("0..3");
  }

  @Property(seed = "1")
  void parsesItsOwnFormat(@ForAll List<@IntRange(max = 999_999) Integer> numbers) {
    var vector =
        new VersionVector(
            numbers.stream().map(each -> new Version(each % 64, each * 999_999L, each)).toList());
    assertThat(VersionVector.parse(vector.toString())).isEqualTo(vector);
  }
}
