package dev.candor.bench.cluster;

/** An edge that this worker measures. All edges of a worker share {@code failedReads}. */
public record Edge(Node node, Connectivity connectivity, FailedReads failedReads) {}
