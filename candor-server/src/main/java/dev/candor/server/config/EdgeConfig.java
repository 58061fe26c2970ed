package dev.candor.server.config;

/**
 * Settings of an edge.
 *
 * @param cacheSize the limit on cached bytes, per edge
 */
public record EdgeConfig(@Default("128MiB") ByteSize cacheSize) {}
