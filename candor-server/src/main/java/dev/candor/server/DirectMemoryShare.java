package dev.candor.server;

/**
 * The table of a process's network buffers, which the JVM limits to the size of its heap. All nodes
 * of the process draw on each share. The rest is for upstream requests and received frames.
 */
public enum DirectMemoryShare {
  CLIENT_CONNECTIONS(24),
  ADMIN_CONNECTIONS(1),
  /** The frames of the mesh's congested connections. */
  SEND_BUFFERS(4);

  private static final int PART_COUNT = 32;

  private final int partCount;

  DirectMemoryShare(int partCount) {
    this.partCount = partCount;
  }

  public long getBytes(long heapBytes) {
    return heapBytes / PART_COUNT * partCount;
  }
}
