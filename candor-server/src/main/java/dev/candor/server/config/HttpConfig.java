package dev.candor.server.config;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Settings of the client port.
 *
 * @param threads the number of event loops; 0 selects one per processor, up to one per 16 MiB of
 *     heap
 * @param maxConnections open connections above which a new one replaces an idle one, or gets 503; 0
 *     selects one per 256 KiB of heap, up to 65,536
 * @param clientTimeout how long a client may take to send a request head or the next 16 KiB of a
 *     body, or may take none of a response
 * @param idleTimeout how long a connection stays open between requests
 * @param tls whether a node with a certificate serves TLS to clients; false suits a port behind a
 *     proxy that terminates TLS, and leaves the mesh and the admin port encrypted
 * @param certificateFile a PEM chain that the client port presents in place of the node's own
 * @param keyFile the private key of {@code certificateFile}
 * @param accessLog a file of JSON Lines, or {@code -} for standard output
 */
public record HttpConfig(
    @Default("0") int threads,
    @Default("0") int maxConnections,
    @Default("10s") Duration clientTimeout,
    @Default("120s") Duration idleTimeout,
    @Default("true") boolean tls,
    @Nullable Path certificateFile,
    @Nullable Path keyFile,
    @Nullable Path accessLog) {
  /** A loop's buffers and the large value that it may be copying are in no share of the heap. */
  private static final long HEAP_BYTES_PER_THREAD = 16 << 20;

  public HttpConfig {
    ConfigException.requireRange(threads, 0, 1_024, "threads");
    ConfigException.requireRange(maxConnections, 0, 1 << 24, "max_connections");
    ConfigException.require(
        clientTimeout.toMillis() >= 100, "client_timeout", "must be at least 100ms");
    ConfigException.require(
        idleTimeout.toMillis() >= 100, "idle_timeout", "must be at least 100ms");
    ConfigException.require(
        (certificateFile == null) == (keyFile == null),
        "",
        "certificate_file and key_file must be set together");
    ConfigException.require(
        tls || certificateFile == null, "tls", "cannot be false when certificate_file is set");
  }

  /** Returns {@code threads}, or its default for a process with a heap of {@code heapBytes}. */
  public int selectThreadCount(int processorCount, long heapBytes) {
    return threads > 0 ? threads : Math.clamp(heapBytes / HEAP_BYTES_PER_THREAD, 1, processorCount);
  }
}
