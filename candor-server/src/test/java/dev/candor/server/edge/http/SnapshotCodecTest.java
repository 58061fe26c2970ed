package dev.candor.server.edge.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.fill.Value;
import dev.candor.server.http.ValueForms;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotCodecTest {
  @Property(seed = "1", tries = 100)
  void bodyRoundTripsInBoundedChunks(
      @ForAll @StringLength(max = 20) String text,
      @ForAll @IntRange(max = 10_000) int repeatCount,
      @ForAll boolean isBinary)
      throws IOException {
    byte[] expected =
        (text + "😀")
            .repeat(repeatCount)
            .getBytes(isBinary ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8);
    Value value = new Value(new Version(0, 1, 2), "", expected);
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    new SnapshotBody(List.of("/a", "/b"), List.of(value, value), new ValueForms(1 << 20))
        .forEachRemaining(
            chunk -> {
              assertThat(chunk.readableBytes()).isLessThan(70_000);
              json.writeBytes(ByteBufUtil.getBytes(chunk));
            });

    JsonNode entries = new ObjectMapper().readTree(json.toByteArray()).get("entries");
    assertThat(entries).hasSize(2);
    for (JsonNode entry : entries) {
      byte[] actual =
          isBinary && repeatCount > 0
              ? entry.get("value_base64").binaryValue()
              : entry.get("value").asText().getBytes(StandardCharsets.UTF_8);
      assertThat(actual).isEqualTo(expected);
    }
  }

  @Property(seed = "3", tries = 100)
  void asciiBodyRoundTrips(
      @ForAll @StringLength(max = 20) @CharRange(from = '\u001e', to = '\u007f') String text,
      @ForAll @IntRange(max = 500) int repeatCount)
      throws IOException {
    String expected = (text + "\"\\").repeat(repeatCount);
    Value value = new Value(new Version(0, 1, 2), "", expected.getBytes(StandardCharsets.UTF_8));
    byte[] json = new SnapshotBody(List.of("/a"), List.of(value)).encodeIfSmall();
    assertThat(new ObjectMapper().readTree(json).at("/entries/0/value").asText())
        .isEqualTo(expected);
  }

  /** A capacity of 40,000 evicts some slices of a body, and keeps others. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40_000, 1 << 24})
  void cachedTextsKeepKeysAndVersionsApart(int capacityBytes) throws IOException {
    ValueForms forms = new ValueForms(capacityBytes);
    List<String> keys = List.of("/a", "/b", "/small", "/a");
    for (int tick : new int[] {1, 1, 2, 1, 3, 3}) {
      List<String> expected =
          keys.stream()
              .map(key -> (key + "\"\0é".repeat(tick)).repeat(key.equals("/small") ? 1 : 9_000))
              .toList();
      List<Value> values =
          expected.stream()
              .map(
                  text ->
                      new Value(new Version(0, tick, 0), "", text.getBytes(StandardCharsets.UTF_8)))
              .toList();
      ByteArrayOutputStream json = new ByteArrayOutputStream();
      new SnapshotBody(keys, values, forms)
          .forEachRemaining(chunk -> json.writeBytes(ByteBufUtil.getBytes(chunk)));
      assertThat(new ObjectMapper().readTree(json.toByteArray()).findValuesAsText("value"))
          .isEqualTo(expected);
    }
  }

  @Property(seed = "2", tries = 100)
  void inputsRoundTrip(
      @ForAll @Size(max = 8) List<@StringLength(max = 20) String> segments,
      @ForAll @IntRange(min = 0) int tick) {
    List<InputsHeader.Input> inputs =
        segments.stream()
            .map(segment -> "/" + Keys.encodeSegment(segment + ",\";v="))
            .map(
                key ->
                    new InputsHeader.Input(
                        key, new Version(1, tick, key.length()), key.length() % 3))
            .toList();
    assertThat(InputsHeader.parse(InputsHeader.format(inputs, true, -1), -1))
        .isEqualTo(inputs.isEmpty() ? List.of() : List.of(inputs));
    assertThat(InputsHeader.parse(InputsHeader.format(inputs, false, -1), -1))
        .isEqualTo(inputs.stream().map(List::of).toList());
  }

  @Test
  void inputsOfAnotherClusterAreRejected() {
    String text =
        InputsHeader.format(
            List.of(new InputsHeader.Input("/a", new Version(0, 1, 0), 5)), true, 0xab);
    assertThatThrownBy(() -> InputsHeader.parse(text, 0xcd))
        .hasMessageContaining("cluster 00000000000000ab");
  }
}
