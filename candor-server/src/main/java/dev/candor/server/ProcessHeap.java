package dev.candor.server;

import dev.candor.core.cache.HeapSize;

/** This JVM's maximum heap, which the core must not read itself. */
public final class ProcessHeap {
  private ProcessHeap() {}

  public static HeapSize getSize(int nodeCount) {
    return new HeapSize(Runtime.getRuntime().maxMemory(), nodeCount);
  }
}
