package dev.candor.core.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.WireCopies;
import dev.candor.core.node.Address;
import dev.candor.core.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class StatusMessageTest {
  @Property(seed = "1", tries = 200)
  void messagesSurviveTheWire(
      @ForAll @LongRange(min = 0, max = 1L << 61) long requestId, @ForAll byte[] json) {
    Address address = new Address("edge", 1);
    var edge =
        new EdgeSample("a", address, EdgeSample.Phase.RUNNING, 3, List.of(2, 70), requestId, 5);
    EdgeSummary summary =
        EdgeSummary.create(
            edge,
            new Configuration("1.0.0", -1, 2, 3),
            new ReadCounts(requestId / 2, new TreeMap<>(Map.of("timeout", 3L)), List.of("a")));
    for (Message message :
        List.of(
            new StatusMessage.Request(requestId, true),
            new StatusMessage.Departure(),
            new StatusMessage.Summary(EdgeSummary.merge(List.of(summary, summary))),
            new StatusMessage.Summary(EdgeSummary.EMPTY),
            new StatusMessage.RegionSize(1_337),
            new StatusMessage.Relayed(
                address, new Address("b", 2), new StatusMessage.Response(requestId, json)),
            new StatusMessage.Response(requestId, json))) {
      assertThat(WireCopies.copyMessage(message)).usingRecursiveComparison().isEqualTo(message);
    }
  }
}
