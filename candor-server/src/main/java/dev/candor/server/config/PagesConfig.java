package dev.candor.server.config;

import dev.candor.core.page.Page;
import java.time.Duration;

/**
 * Settings of the routes that have an {@code upstream}.
 *
 * @param cacheSize the limit on the bytes of cached pages, per edge
 * @param maxPageSize the body size above which a response is not sent to other edges
 * @param taggedLifetime the lifetime of a page that has tags but no lifetime of its own
 * @param connectTimeout how long a connection to an application server may take
 * @param responseTimeout how long an application server may take to begin its response
 * @param bodyTimeout how long an application server may pause within a response body
 * @param maxRequests the limit on an edge's concurrent requests to each application server
 */
public record PagesConfig(
    @Default("64MiB") ByteSize cacheSize,
    @Default("1MiB") ByteSize maxPageSize,
    @Default("3600s") Duration taggedLifetime,
    @Default("2s") Duration connectTimeout,
    @Default("60s") Duration responseTimeout,
    @Default("60s") Duration bodyTimeout,
    @Default("1024") int maxRequests) {
  public PagesConfig {
    ConfigException.requireRange(maxPageSize.bytes(), 0, Page.MAX_BODY_BYTES, "max_page_size");
    ConfigException.requireRange(maxRequests, 1, 1 << 16, "max_requests");
    requireTimeout(connectTimeout, "connect_timeout");
    requireTimeout(responseTimeout, "response_timeout");
    requireTimeout(bodyTimeout, "body_timeout");
  }

  static void requireTimeout(Duration timeout, String setting) {
    ConfigException.require(
        timeout.toMillis() >= 100 && timeout.toSeconds() <= 3_600,
        setting,
        "must be from 100ms to 3600s");
  }
}
