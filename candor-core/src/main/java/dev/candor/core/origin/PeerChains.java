package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.origin.OriginMessage.ChainReport;
import dev.candor.core.origin.OriginMessage.PositionReport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The other shards' epoch chains. The mesh thread writes them, and any thread reads them. */
final class PeerChains {
  private final Map<Integer, ChainReport> reportsByShard = new ConcurrentHashMap<>();

  void setChain(ChainReport report) {
    reportsByShard.put(report.shard(), report);
  }

  /** Advances the shard's sealed tick, or returns false if its chain lacks the reported epoch. */
  boolean tryAdvance(PositionReport report) {
    ChainReport known = findReport(report);
    if (known == null) {
      return false;
    }
    setChain(
        new ChainReport(
            known.shard(), known.chain(), Math.max(known.sealedTick(), report.position().tick())));
    return true;
  }

  /** Returns the chain whose current epoch is the reported one, or null. */
  @Nullable EpochChain findChain(PositionReport report) {
    ChainReport known = findReport(report);
    return known == null ? null : known.chain();
  }

  private @Nullable ChainReport findReport(PositionReport report) {
    ChainReport known = reportsByShard.get(report.shard());
    return known != null && known.chain().isCurrent(report.position().lineage()) ? known : null;
  }

  boolean isLost(Version version) {
    ChainReport known = reportsByShard.get(version.shard());
    return known != null && known.chain().excludes(version, known.sealedTick());
  }
}
