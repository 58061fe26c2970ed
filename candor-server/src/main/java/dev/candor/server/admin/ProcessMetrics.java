package dev.candor.server.admin;

import static dev.candor.server.metrics.Meters.registerGauge;

import com.sun.management.OperatingSystemMXBean;
import dev.candor.server.output.StandardError;
import dev.candor.server.status.Release;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;

/** Metrics of the JVM. Nodes that share a process report the same values. */
final class ProcessMetrics {
  private ProcessMetrics() {}

  static void register(PrometheusRegistry registry, List<Watchdog> watchdogs) {
    Runtime runtime = Runtime.getRuntime();
    Info.builder()
        .name("candor_build_info")
        .help("The release of this node.")
        .labelNames("release")
        .register(registry)
        .addLabelValues(Release.NAME);
    CounterWithCallback.builder()
        .name("process_cpu_seconds_total")
        .help("User and system CPU time of the process.")
        .callback(
            callback ->
                callback.call(
                    ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                            .getProcessCpuTime()
                        / 1e9))
        .register(registry);
    CounterWithCallback.builder()
        .name("jvm_gc_seconds_total")
        .help("Time spent in garbage collection.")
        .labelNames("gc")
        .callback(
            callback ->
                ManagementFactory.getGarbageCollectorMXBeans()
                    .forEach(
                        collector ->
                            callback.call(
                                collector.getCollectionTime() / 1e3, collector.getName())))
        .register(registry);
    CounterWithCallback.builder()
        .name("candor_log_dropped_lines_total")
        .help("Log lines that standard error did not accept in time.")
        .callback(callback -> callback.call((double) StandardError.getDroppedLineCount()))
        .register(registry);
    registerGauge(
        registry,
        "process_start_time_seconds",
        "Start of the process, in Unix time.",
        () -> ManagementFactory.getRuntimeMXBean().getStartTime() / 1e3);
    registerGauge(
        registry,
        "jvm_heap_used_bytes",
        "Heap in use, including garbage.",
        () -> runtime.totalMemory() - runtime.freeMemory());
    registerGauge(registry, "jvm_heap_max_bytes", "The heap's limit.", () -> runtime.maxMemory());
    registerGauge(
        registry,
        "candor_mesh_thread_stall_seconds",
        "How long the mesh thread has been unresponsive.",
        () ->
            Collections.max(watchdogs.stream().map(Watchdog::getStallDuration).toList()).toMillis()
                / 1e3);
  }
}
