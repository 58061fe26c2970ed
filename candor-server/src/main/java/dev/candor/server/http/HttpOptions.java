package dev.candor.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.candor.core.cache.HeapShare;
import dev.candor.core.cache.HeapSize;
import dev.candor.server.DirectMemoryShare;
import dev.candor.server.ProcessHeap;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.HttpConfig;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The limits and TLS settings of one port.
 *
 * @param maxConnections open connections above which a new one replaces an idle one, or gets 503
 * @param maxBufferedBytes total size of the request bodies held in memory, above which 503
 * @param clientTimeout how long a client may take to send a request head, to send the next 16 KiB
 *     of a body, or to drain a full send buffer
 * @param idleTimeout how long a connection stays open between requests
 * @param tls creates the TLS handler of each new connection, or null for cleartext
 * @param forwardingTls replaces {@code tls} for another origin, or null if {@code tls} serves it
 * @param hasShortReads whether each connection gets only a short turn in an iteration of its loop
 */
public record HttpOptions(
    int maxConnections,
    long maxBufferedBytes,
    Duration clientTimeout,
    Duration idleTimeout,
    @Nullable Function<ByteBufAllocator, SslHandler> tls,
    @Nullable Function<ByteBufAllocator, SslHandler> forwardingTls,
    boolean hasShortReads) {
  public static final int MAX_REQUEST_LINE_BYTES = 32 << 10;
  public static final int MAX_HEADER_BYTES = 32 << 10;
  public static final int MAX_STREAMS_PER_CONNECTION = 128;
  public static final int MAX_PIPELINED_REQUESTS = 1_024;

  /** Bounds the buffers of one stalled HTTP/1.1 connection: its input and two output slices. */
  private static final int CONNECTION_BUFFER_BYTES = 256 << 10;

  public HttpOptions(
      int maxConnections,
      long maxBufferedBytes,
      Duration clientTimeout,
      Duration idleTimeout,
      @Nullable Function<ByteBufAllocator, SslHandler> tls) {
    this(maxConnections, maxBufferedBytes, clientTimeout, idleTimeout, tls, null, false);
  }

  public static HttpOptions createDefault() {
    return create(ConfigLoader.parse("{}").http());
  }

  /** Returns cleartext options for the only node of a process. */
  public static HttpOptions create(HttpConfig config) {
    return create(config, ProcessHeap.getSize(1));
  }

  /** Returns cleartext options that fit {@code heap}, whose size also bounds direct memory. */
  public static HttpOptions create(HttpConfig config, HeapSize heap) {
    int maxConnections =
        config.maxConnections() > 0
            ? config.maxConnections()
            : computeConnectionLimit(
                DirectMemoryShare.CLIENT_CONNECTIONS.getBytes(heap.bytes()),
                ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                    .getMaxFileDescriptorCount());
    return new HttpOptions(
        maxConnections,
        heap.getShareBytes(HeapShare.HTTP_BODIES),
        config.clientTimeout(),
        config.idleTimeout(),
        null);
  }

  /** Returns the limit on the connections of all admin ports of a process with {@code heap}. */
  public static int computeAdminConnectionLimit(HeapSize heap) {
    long bufferBytes = DirectMemoryShare.ADMIN_CONNECTIONS.getBytes(heap.bytes());
    return Math.clamp(bufferBytes / CONNECTION_BUFFER_BYTES, 16, 4_096);
  }

  /** Leaves file descriptors for the store, the mesh and the admin port. */
  static int computeConnectionLimit(long bufferBytes, long maxFileCount) {
    long spareFileCount = maxFileCount - Math.min(maxFileCount / 2, 8_192);
    return (int) Math.min(Math.min(65_536, spareFileCount), bufferBytes / CONNECTION_BUFFER_BYTES);
  }

  public HttpOptions withTls(Function<ByteBufAllocator, SslHandler> factory) {
    return new HttpOptions(
        maxConnections,
        maxBufferedBytes,
        clientTimeout,
        idleTimeout,
        factory,
        forwardingTls,
        hasShortReads);
  }

  public HttpOptions withForwardingTls(Function<ByteBufAllocator, SslHandler> factory) {
    return new HttpOptions(
        maxConnections, maxBufferedBytes, clientTimeout, idleTimeout, tls, factory, hasShortReads);
  }

  public HttpOptions withShortReads(boolean isEnabled) {
    return new HttpOptions(
        maxConnections,
        maxBufferedBytes,
        clientTimeout,
        idleTimeout,
        tls,
        forwardingTls,
        isEnabled);
  }
}
