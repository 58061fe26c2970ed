package dev.candor.core.cache;

import dev.candor.core.node.Role;
import org.jspecify.annotations.Nullable;

/**
 * The table of a node's memory limits, as fractions of its part of the {@link HeapSize}.
 *
 * <p>Each holder always has its reserved fraction, and those of one role add up to less than 1. A
 * holder with a higher maximum borrows the difference from its node's {@link HeapPool}.
 */
public enum HeapShare {
  EDGE_POOL(Role.EDGE, 6),
  CACHED_ENTRIES(Role.EDGE, 3),
  /** Pages may also take what {@code edge.cache_size} leaves of {@link #CACHED_ENTRIES}. */
  CACHED_PAGES(Role.EDGE, 8),
  WAITING_SNAPSHOTS(Role.EDGE, 64, 8),
  WATCHES(Role.EDGE, 64, 8),
  RENDERED_PAGES(Role.EDGE, 64, 16),
  WAITING_PAGE_READS(Role.EDGE, 64, 8),
  RECEIVED_MESSAGES(Role.EDGE, 32, 8),
  QUEUED_ANSWERS(Role.EDGE, 32, 8),
  PENDING_INSTALLS(Role.EDGE, 64),
  /** Values on their way from the control thread to the HTTP loops. */
  LOOP_REPLIES(Role.EDGE, 128, 8),

  ORIGIN_POOL(Role.ORIGIN, 8.0 / 3),
  /** The largest batch, with its body. */
  BATCHES(Role.ORIGIN, 32, 32.0 / 13),
  KEY_INDEX(Role.ORIGIN, 8),
  IDEMPOTENCY_KEYS(Role.ORIGIN, 8),
  /** The inverse of a slow commit. */
  INVERSE(Role.ORIGIN, 16),
  /** The default of {@code transaction_buffer}. */
  SOURCE_TRANSACTION(Role.ORIGIN, 16),
  /** The sort of a write buffer. */
  FLUSH(Role.ORIGIN, 20),
  CLIENT_READS(Role.ORIGIN, 32),
  FILL_REQUESTS(Role.ORIGIN, 64),

  HTTP_BODIES(null, 32, 8),
  /** Pipelined requests and HTTP/2 streams. */
  HTTP_CONCURRENCY(null, 64, 8),
  ADMIN_BODIES(null, 256, 8),
  ADMIN_CONCURRENCY(null, 256, 8),
  /** Like {@link #ACCESS_LOG}, it exists once in a process, and takes all its nodes' parts. */
  VERIFIED_JWTS(null, 32),
  ACCESS_LOG(null, 128);

  /** Null if every node has this holder. */
  final @Nullable Role role;

  final double reservedDivisor;
  final double maxDivisor;

  HeapShare(@Nullable Role role, double divisor) {
    this(role, divisor, divisor);
  }

  HeapShare(@Nullable Role role, double reservedDivisor, double maxDivisor) {
    this.role = role;
    this.reservedDivisor = reservedDivisor;
    this.maxDivisor = maxDivisor;
  }
}
