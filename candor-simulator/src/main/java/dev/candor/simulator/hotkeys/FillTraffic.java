package dev.candor.simulator.hotkeys;

import dev.candor.core.fill.FillMessage;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.node.Role;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.engine.Host;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Counts the fill messages that a cluster's present nodes send from now on. */
final class FillTraffic {
  private final Map<String, LongSummaryStatistics> sizesByType = new TreeMap<>();
  private long originBytes;

  FillTraffic(Cluster cluster) {
    cluster.getEdges().forEach(edge -> observeHost(edge.getHost()));
    cluster.getShards().forEach(shard -> shard.getHosts().forEach(this::observeHost));
  }

  long getOriginBytes() {
    return originBytes;
  }

  String formatTable(double seconds) {
    return sizesByType.entrySet().stream()
        .map(
            row ->
                String.format(
                    Locale.ROOT,
                    "  %-9s %,9.0f messages/s %,12.0f bytes/s",
                    row.getKey().toLowerCase(Locale.ROOT),
                    row.getValue().getCount() / seconds,
                    row.getValue().getSum() / seconds))
        .collect(Collectors.joining("\n"));
  }

  private void observeHost(Host host) {
    host.setSendListener(
        (message, byteCount) -> {
          if (message instanceof FillMessage fill) {
            boolean isParity =
                fill instanceof LogMessage.Segment segment && segment.parityCount() > 0;
            sizesByType
                .computeIfAbsent(
                    isParity ? "PARITY" : fill.type().name(), _ -> new LongSummaryStatistics())
                .accept(byteCount);
            originBytes += host.getPeer().role() == Role.ORIGIN ? byteCount : 0;
          }
        });
  }
}
