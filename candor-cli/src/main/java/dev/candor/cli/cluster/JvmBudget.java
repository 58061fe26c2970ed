package dev.candor.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.candor.cli.support.CommandException;
import dev.candor.server.config.ByteSize;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides one machine among many JVMs, each of which would otherwise size itself for all of it. */
public record JvmBudget(int processorCount, long memoryBytes, int processCount) {
  /** The initial heap is resident, and in a local cluster many nodes share one machine. */
  static final List<String> SMALL_INITIAL_HEAP = List.of("-XX:InitialRAMPercentage=0.1");

  /** The largest initial heap that {@code bin/candor} chooses. */
  private static final long LAUNCHER_HEAP_BYTES = 1L << 30;

  private static final long MIN_HEAP_BYTES = 128L << 20;
  private static final long MAX_HEAP_BYTES = 16L << 30;

  /** Over twice what an edge holds while it follows the reference stream. */
  private static final long INITIAL_HEAP_BYTES_PER_EDGE = 64L << 20;

  /** Class metadata, compiled code and thread stacks of one node. */
  private static final long JVM_OVERHEAD_BYTES = 96L << 20;

  private static final long MAX_BLOCK_CACHE_BYTES = 256L << 20;
  private static final int MAX_PROCESSES_PER_PROCESSOR_FOR_C2 = 4;

  public static JvmBudget divideMachine(int processCount) {
    return new JvmBudget(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        processCount);
  }

  /**
   * Returns one JVM's options.
   *
   * @param heap null for an equal share of half the memory
   * @param nodeFraction the fraction of the machine's nodes that the JVM hosts
   */
  public List<String> createJavaOptions(@Nullable ByteSize heap, double nodeFraction) {
    long heapBytes = (heap != null ? heap : computeHeap(MAX_HEAP_BYTES)).bytes();
    List<String> options = new ArrayList<>();
    options.add("-Xmx" + (heapBytes >> 20) + "m");
    options.add(
        "-XX:ActiveProcessorCount="
            + Math.max(2, Math.min(processorCount, (int) (2 * processorCount * nodeFraction))));
    if (processCount > MAX_PROCESSES_PER_PROCESSOR_FOR_C2 * processorCount) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    return options;
  }

  /**
   * Returns the options that touch the heap of {@code edgeCount} edges at the start, unless the
   * launcher's 1 GiB covers it. A heap that grows when the first writes arrive stalls every edge of
   * the process (journal/startup-and-gc.md).
   */
  public List<String> createInitialHeapOptions(int edgeCount) {
    long bytes = edgeCount * INITIAL_HEAP_BYTES_PER_EDGE;
    // Unlike -Xms, a percentage yields to a lower maximum.
    return bytes > LAUNCHER_HEAP_BYTES
        ? List.of(
            "-XX:InitialRAMPercentage=" + Math.min(100, Math.ceilDiv(100 * bytes, memoryBytes)),
            "-XX:-ZUncommit")
        : List.of();
  }

  /**
   * Returns the options for the initial heap of a local edge. It keeps that of a deployed edge if
   * {@code heap} is larger and the machine has room, because with a small one it collects garbage
   * several times as often (journal/read-loops.md).
   */
  List<String> createLocalEdgeOptions(@Nullable ByteSize heap) {
    boolean hasRoom = computeHeap(MAX_HEAP_BYTES).bytes() >= LAUNCHER_HEAP_BYTES;
    return heap != null && heap.bytes() > LAUNCHER_HEAP_BYTES && hasRoom
        ? List.of()
        : SMALL_INITIAL_HEAP;
  }

  /**
   * Returns an equal share of half the memory, up to {@code maxBytes}. The other half is for native
   * memory.
   */
  ByteSize computeHeap(long maxBytes) {
    return new ByteSize(
        Math.clamp(
            memoryBytes / 2 / processCount, MIN_HEAP_BYTES, Math.min(maxBytes, MAX_HEAP_BYTES)));
  }

  /** Returns the size of one origin's block cache, which is outside its heap. */
  ByteSize computeBlockCache() {
    return new ByteSize(Math.min(MAX_BLOCK_CACHE_BYTES, memoryBytes / 16 / processCount));
  }

  /** Throws if the processes exceed the memory even with the smallest heap. */
  void requireEnoughMemory() {
    long requiredBytes = processCount * (MIN_HEAP_BYTES + JVM_OVERHEAD_BYTES);
    if (requiredBytes > memoryBytes) {
      throw new CommandException(
          "%d processes need at least %d MiB, but this machine has %d MiB; raise --edges-per-process, or start fewer nodes"
              .formatted(processCount, requiredBytes >> 20, memoryBytes >> 20));
    }
  }
}
