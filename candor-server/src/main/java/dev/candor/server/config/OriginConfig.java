package dev.candor.server.config;

import dev.candor.core.origin.OriginSettings;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Settings of an origin.
 *
 * @param shard the index of this origin's shard in {@link NodeConfig#shards}
 * @param replica the index of this origin among the shard's replicas
 * @param join whether an empty directory waits to be added to its shard even if the settings' list
 *     has no other replica
 * @param dataDir the directory of this replica's store
 * @param fillLog a file to which each fill is appended as a JSON line
 * @param fillLogSampling the log has the fills of one key in this many
 * @param tickInterval the interval between group commits, and between deltas
 * @param witnessWait how long a starting origin listens for edges that know writes which its store
 *     lacks, before it serves
 * @param blockCache the memory outside the Java heap that caches the store's files
 */
public record OriginConfig(
    @Default("0") int shard,
    @Default("0") int replica,
    @Default("false") boolean join,
    @Default("candor-data") Path dataDir,
    @Nullable Path fillLog,
    @Default("1") int fillLogSampling,
    @Default("10ms") Duration tickInterval,
    @Default("1s") Duration witnessWait,
    @Default("256MiB") ByteSize blockCache) {
  public OriginConfig {
    ConfigException.requireRange(fillLogSampling, 1, Integer.MAX_VALUE, "fill_log_sampling");
    ConfigException.require(
        tickInterval.toMillis() >= 1
            && tickInterval.toMillis() <= OriginSettings.MAX_TICK_MILLIS
            && tickInterval.equals(Duration.ofMillis(tickInterval.toMillis())),
        "tick_interval",
        "must be whole milliseconds from 1ms to " + OriginSettings.MAX_TICK_MILLIS + "ms");
  }
}
