package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.origin.OriginMessage.ChainReport;
import dev.candor.core.origin.OriginMessage.PositionReport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The other shards' epoch chains. The mesh thread writes them, and any thread reads them. */
final class PeerChains {
  private final Map<Integer, ChainReport> reportsByShard = new ConcurrentHashMap<>();

  void setChain(ChainReport report) {
    reportsByShard.put(report.shard(), report);
  }

  /** Advances the shard's sealed tick, or returns false if its chain lacks the reported epoch. */
  boolean tryAdvance(PositionReport report) {
    ChainReport known = reportsByShard.get(report.shard());
    if (known == null || !known.chain().isCurrent(report.position().lineage())) {
      return false;
    }
    setChain(
        new ChainReport(
            known.shard(), known.chain(), Math.max(known.sealedTick(), report.position().tick())));
    return true;
  }

  boolean isLost(Version version) {
    ChainReport known = reportsByShard.get(version.shard());
    return known != null && known.chain().excludes(version, known.sealedTick());
  }
}
