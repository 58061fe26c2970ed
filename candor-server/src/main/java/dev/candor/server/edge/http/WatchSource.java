package dev.candor.server.edge.http;

import dev.candor.core.causal.CausalState;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Topology;
import dev.candor.core.read.HitPath;

/** The parts of an edge that watches use. They call only the thread-safe methods. */
public record WatchSource(
    EdgeReader reader,
    HitPath hitPath,
    CausalState state,
    Topology topology,
    LeaseClock clock,
    RequestMetrics metrics) {}
