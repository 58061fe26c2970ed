package dev.candor.core.loop;

import dev.candor.core.cache.EntryCache;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.cache.HeldValues;
import dev.candor.core.causal.CausalState;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Topology;
import dev.candor.core.read.HitPath;
import dev.candor.core.read.HolderRoutes;
import java.util.function.Supplier;

/** The state of an edge, of which its loops call only the thread-safe methods. */
public record LoopContext(
    Peer self,
    Topology topology,
    CausalState state,
    EntryCache cache,
    EntryStore store,
    HitPath hitPath,
    HeldValues heldValues,
    Supplier<HolderRoutes> routes) {}
