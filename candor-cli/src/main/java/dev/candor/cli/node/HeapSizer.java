package dev.candor.cli.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Keeps ZGC's soft heap limit proportional to the data in use.
 *
 * <p>By itself ZGC fills its maximum heap with garbage, and a thread that is first to touch new
 * memory stalls for longer than the pauses that ZGC avoids (journal/startup-and-gc.md).
 */
public final class HeapSizer {
  private static final String LIMIT_OPTION = "SoftMaxHeapSize";
  private static final long MIN_LIMIT_BYTES = 256L << 20;

  private HeapSizer() {}

  /** Does nothing under another collector, or if the operator has set the limit. */
  public static void startSizing() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (!Boolean.parseBoolean(options.getVMOption("UseZGC").getValue())
        || options.getVMOption(LIMIT_OPTION).getOrigin() == VMOption.Origin.VM_CREATION) {
      return;
    }
    MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    options.setVMOption(LIMIT_OPTION, Long.toString(computeLimit(0, heap)));
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector.getName().endsWith("Cycles")) {
        ((NotificationEmitter) collector)
            .addNotificationListener(
                (notification, _) -> {
                  long usedBytes = sumUsedBytes((CompositeData) notification.getUserData());
                  options.setVMOption(LIMIT_OPTION, Long.toString(computeLimit(usedBytes, heap)));
                },
                null,
                null);
      }
    }
  }

  private static long sumUsedBytes(CompositeData cycle) {
    return GarbageCollectionNotificationInfo.from(cycle)
        .getGcInfo()
        .getMemoryUsageAfterGc()
        .entrySet()
        .stream()
        .filter(pool -> pool.getKey().startsWith("ZGC"))
        .mapToLong(pool -> pool.getValue().getUsed())
        .sum();
  }

  /**
   * Returns twice {@code usedBytes}, up to the maximum of {@code heap}. The minimum leaves a
   * quarter of the initial heap, which is already touched, for allocations during a collection.
   */
  static long computeLimit(long usedBytes, MemoryUsage heap) {
    return Math.min(
        heap.getMax(), Math.max(2 * usedBytes, Math.max(MIN_LIMIT_BYTES, heap.getInit() / 4 * 3)));
  }
}
