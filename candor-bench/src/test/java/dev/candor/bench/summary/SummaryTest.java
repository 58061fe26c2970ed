package dev.candor.bench.summary;

import static dev.candor.bench.cluster.Nodes.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.cluster.Node;
import java.io.IOException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SummaryTest {
  @Property(seed = "1", tries = 50)
  void mergingEncodedPartsEqualsRecordingInOneSummary(
      @ForAll List<@IntRange(max = 1_000_000_000) Integer> values) throws IOException {
    Summary expected = new Summary();
    List<Summary> parts = List.of(new Summary(), new Summary());
    for (int i = 0; i < values.size(); i++) {
      recordValue(expected, i, values.get(i));
      recordValue(parts.get(i % 2), i, values.get(i));
    }
    Summary merged = new Summary();
    for (Summary part : parts) {
      merged.mergeEncoded(part.encode());
    }
    assertThat(merged.getCount(Count.READS_HIT)).isEqualTo(expected.getCount(Count.READS_HIT));
    assertThat(merged.getLatencies()).isEqualTo(expected.getLatencies());
    assertThat(merged.getSums()).isEqualTo(expected.getSums());
    assertThat(merged.getMaxima()).isEqualTo(expected.getMaxima());
    assertThat(merged.getProbes().getMaxima(ProbeSummary.Figure.WINDOW))
        .isEqualTo(expected.getProbes().getMaxima(ProbeSummary.Figure.WINDOW));
    assertThat(merged.getProbes().getWindows()).isEqualTo(expected.getProbes().getWindows());
    assertThat(merged.getProbes().getLastEdges()).isEqualTo(expected.getProbes().getLastEdges());
  }

  @Test
  void encodedSizeDoesNotGrowWithTheEdges() throws IOException {
    assertThat(encodeEdges(10_000).length).isLessThan(2 * encodeEdges(100).length);
  }

  private static byte[] encodeEdges(int edgeCount) throws IOException {
    Summary summary = new Summary();
    for (int index = 0; index < edgeCount; index++) {
      Node edge = createNode("edge-" + index, "host");
      summary.recordFinish(Latency.HEAL_TO_SERVING, edge, index % 100 * 1_000_000L);
      for (int probeIndex = 0; probeIndex < 20; probeIndex++) {
        summary.getProbes().recordPair(probeIndex, edge, index % 100 * 1000, index);
      }
    }
    return summary.encode();
  }

  private static void recordValue(Summary summary, int index, int value) {
    summary.addCount(Count.READS_HIT, value);
    summary.recordLatency(Latency.READ, value);
    summary.addToSum("sum", value);
    summary.recordMaximum("maximum", value);
    summary.getProbes().recordPair(index % 3, createNode("edge-" + value, "host"), value, value);
  }
}
