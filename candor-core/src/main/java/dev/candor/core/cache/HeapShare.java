package dev.candor.core.cache;

/** The limits of a node's buffers, as fractions of its part of the {@link HeapSize}. */
public enum HeapShare {
  CACHED_ENTRIES(3),
  CACHED_PAGES(3),
  /** A port allows this once for bodies, and once for pipelined requests and HTTP/2 streams. */
  HTTP_BUFFERS(8),
  WAITING_SNAPSHOTS(8),
  WATCHES(8),
  RECEIVED_MESSAGES(8),
  QUEUED_ANSWERS(8),
  RENDERED_PAGES(16),
  WAITING_PAGE_READS(8);

  final int divisor;

  HeapShare(int divisor) {
    this.divisor = divisor;
  }
}
