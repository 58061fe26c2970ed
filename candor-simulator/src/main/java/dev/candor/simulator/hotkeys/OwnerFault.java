package dev.candor.simulator.hotkeys;

import dev.candor.core.node.Role;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import dev.candor.simulator.engine.Scheduler;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;

/** A fault of the edge that owns the most slots, which lasts for the whole measurement. */
public enum OwnerFault {
  NONE,
  PAUSE,
  POWER_CUT,
  /** It loses its links to other regions. */
  REMOTE_CUT,
  /** Nothing that it sends arrives. */
  OUTBOUND_CUT,
  /** Nothing reaches it. */
  INBOUND_CUT,
  /** What it sends is 400 ms late. */
  SLOW_UPLINK,
  /** Each origin reaches it at 3 Mbit/s. */
  NARROW_LINK,
  /** It leaves, and a new edge joins. */
  CHURN;

  void inject(Cluster cluster, SimulatedEdge edge, long durationNanos) {
    Host host = edge.getHost();
    BiConsumer<BiPredicate<Host, Host>, LinkFault.Effect> injector =
        (selector, effect) ->
            cluster.getNetwork().injectFault(new LinkFault(selector, effect), durationNanos);
    switch (this) {
      case NONE -> {}
      case PAUSE -> host.pauseFor(durationNanos);
      case POWER_CUT -> {
        edge.killNode();
        host.cutPower();
      }
      case REMOTE_CUT ->
          injector.accept(
              (from, to) ->
                  (from.equals(host) || to.equals(host))
                      && from.getRegionIndex() != to.getRegionIndex(),
              new LinkFault.Cut());
      case OUTBOUND_CUT -> injector.accept((from, _) -> from.equals(host), new LinkFault.Cut());
      case INBOUND_CUT -> injector.accept((_, to) -> to.equals(host), new LinkFault.Cut());
      case SLOW_UPLINK ->
          injector.accept(
              (from, _) -> from.equals(host), new LinkFault.Delay(400 * Scheduler.MILLISECOND, 0));
      case NARROW_LINK ->
          injector.accept(
              (from, to) -> to.equals(host) && from.getPeer().role() == Role.ORIGIN,
              new LinkFault.Bandwidth(3_000_000));
      case CHURN -> {
        edge.leaveCluster();
        cluster.addEdge(host.getRegionIndex()).startNode();
      }
    }
  }
}
