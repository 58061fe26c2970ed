package dev.candor.server.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import java.util.List;
import org.junit.jupiter.params.provider.ValueSource;

class InputsHeaderFuzzTest {
  @ValueSource(strings = "\"/a\";v=\"0:1:2\", \"/b\";v=\"3:4:5\"")
  @FuzzTest(maxDuration = "30s")
  void rejectsOrRoundTrips(@NotNull String text) {
    List<List<InputsHeader.Input>> snapshots;
    try {
      snapshots = InputsHeader.parse(text, 1);
    } catch (IllegalArgumentException e) {
      return;
    }
    assertThat(
            InputsHeader.parse(
                String.join(
                    ",",
                    snapshots.stream()
                        .map(inputs -> InputsHeader.format(inputs, true, 1))
                        .toList()),
                1))
        .isEqualTo(snapshots);
  }
}
