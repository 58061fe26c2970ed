package dev.candor.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.wire.WireWriter;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SortColumnTest {
  @Test
  void numbersAreOrderedByValue() {
    assertAscending(
        SortColumn.Type.NUMBER,
        "-Infinity|-1e+300|-10|-9.5|-9.49|-9|-1e-07|0|1e-07|0.5|9|9.01|10|9007199254740992|9007199254740993|Infinity|NaN");
    SortColumn column = new SortColumn("", SortColumn.Type.NUMBER, false);
    assertThat(encodeValue(column, "1.50")).isEqualTo(encodeValue(column, "1.5"));
    assertThat(encodeValue(column, "-0")).isEqualTo(encodeValue(column, "0.00"));
  }

  @Test
  void timesAreOrderedByValue() {
    assertAscending(
        SortColumn.Type.DATE,
        "-infinity|0044-03-15T00:00:00+00:00 BC|0044-12-01T00:00:00+00:00 BC|0001-01-01T00:00:00+00:00 BC|0001-01-01T00:00:00+00:00|2027-01-10T07:00:00+00:00|2027-01-10T07:00:00.25+00:00|2027-01-10T07:00:00.3+00:00|10000-01-01T00:00:00+00:00|infinity");
  }

  @Test
  void textIsOrderedByCodePoint() {
    assertAscending(SortColumn.Type.TEXT, "|-Infinity|10|9|B|NaN|a|a b|ab|é|\uFB01|😀");
  }

  /**
   * Also checks that NULL is highest, that descending reverses all, and that no code is a prefix.
   */
  private static void assertAscending(SortColumn.Type type, String valueList) {
    String[] texts = valueList.split("\\|", -1);
    String[] values = Arrays.copyOf(texts, texts.length + 1);
    for (boolean isDescending : new boolean[] {false, true}) {
      SortColumn column = new SortColumn("", type, isDescending);
      for (int index = 1; index < values.length; index++) {
        byte[] lower = encodeValue(column, values[index - 1]);
        byte[] higher = encodeValue(column, values[index]);
        assertThat(Integer.signum(Arrays.compareUnsigned(higher, lower)))
            .as(values[index])
            .isEqualTo(isDescending ? -1 : 1);
        assertThat(Arrays.mismatch(lower, higher))
            .isLessThan(Math.min(lower.length, higher.length));
      }
    }
  }

  private static byte[] encodeValue(SortColumn column, String text) {
    WireWriter output = new WireWriter();
    column.encodeValue(text, output);
    return output.toByteArray();
  }
}
