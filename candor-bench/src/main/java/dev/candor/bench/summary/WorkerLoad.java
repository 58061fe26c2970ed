package dev.candor.bench.summary;

import dev.candor.bench.cluster.FailedReads;
import dev.candor.bench.cluster.HostUsage;
import dev.candor.bench.cluster.MachineTimes;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How busy one worker's machine was. All times are those of the whole machine.
 *
 * @param host its name on a fleet
 * @param cpuPercent the share of all its processors in use during the measured interval
 * @param stealPercent the share of that interval in which its hypervisor withheld them
 * @param cpuShares its time while probes were written: in the storms, after the heal or the fault
 * @param startCpuShares its time until 90% of its edges had started, on a fleet
 * @param p99Millis the p99 of each latency that this worker recorded
 * @param usage its threads and network during the measured interval; null if that was not reached
 * @param messagesPerSecond the most frequent mesh messages and packets of its nodes, by their
 *     labels
 * @param failedReads the reads and polls that its connected edges did not serve
 */
public record WorkerLoad(
    int workerIndex,
    @Nullable String host,
    double cpuPercent,
    double stealPercent,
    MachineTimes.Shares cpuShares,
    MachineTimes.@Nullable Shares startCpuShares,
    Map<Latency, Double> p99Millis,
    @Nullable HostUsage usage,
    Map<String, Long> messagesPerSecond,
    List<FailedReads.Group> failedReads) {}
