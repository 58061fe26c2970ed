package dev.candor.simulator.engine;

import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The hosts, the active link faults, and the delivery of messages between them. */
public final class SimulatedNetwork {
  private static final long RETRANSMISSION_NANOS = 250 * Scheduler.MILLISECOND;
  private static final int MAX_RETRANSMISSION_COUNT = 12;

  /** A message in flight. {@code byteCount} includes framing and packet headers. */
  record Envelope(
      Host source, Peer sender, Host destination, Message message, Lane lane, int byteCount) {}

  /** A fault that is in effect until {@code endNanos}. */
  record ActiveFault(LinkFault fault, long endNanos) {}

  private final Scheduler scheduler;
  private final Geography geography;
  private final SplittableRandom random;
  private final Map<Address, Host> hosts = new LinkedHashMap<>();
  private final List<ActiveFault> faults = new ArrayList<>();
  private final Transcoder transcoder = new Transcoder();
  private @Nullable PacketQueues packetQueues;
  private @Nullable PrintStream trace;
  private long maxRouteSetupNanos;

  public SimulatedNetwork(Scheduler scheduler, Geography geography, SplittableRandom random) {
    this.scheduler = scheduler;
    this.geography = geography;
    this.random = random;
  }

  public Host addHost(String name, Role role, int regionIndex, CpuCosts costs) {
    int hostIndex = hosts.size();
    Address address =
        new Address(
            "10." + (hostIndex >> 16) + "." + (hostIndex >> 8 & 255) + "." + (hostIndex & 255),
            7400);
    return addHost(name, role, regionIndex, costs, address);
  }

  public Host addHost(String name, Role role, int regionIndex, CpuCosts costs, Address address) {
    Peer identity = new Peer(name, role, "region-" + regionIndex, address, 0);
    Host host = new Host(scheduler, identity, regionIndex, costs);
    hosts.put(address, host);
    return host;
  }

  /** Starts a new run on {@code host}, with a new boot ID, lease clock and set of connections. */
  public <T extends StateMachine> T startNode(Host host, Function<Network, T> factory) {
    return host.startNode(
        random.nextLong(),
        () -> {
          host.endpoint = new Endpoint(this, host, random.split());
          return factory.apply(host.endpoint);
        });
  }

  public void injectFault(LinkFault fault, long durationNanos) {
    ActiveFault active = new ActiveFault(fault, scheduler.getNowNanos() + durationNanos);
    faults.add(active);
    scheduler.scheduleAfter(durationNanos, () -> faults.remove(active));
  }

  /** Returns a hash of every message sent so far, which equal runs share. */
  public long getTraceHash() {
    return transcoder.getTraceHash();
  }

  /** Decodes a message once for each receiver, so that no two nodes share its memory. */
  public void disableMessageSharing() {
    transcoder.isSharing = false;
  }

  /** Prints a line for each delivered message to {@code output}, unless it is null. */
  public void setTrace(@Nullable PrintStream output) {
    trace = output;
  }

  /**
   * Delays the first packets between machines that were idle for 30 s by up to {@code maxNanos}.
   */
  public void setMaxRouteSetupNanos(long maxNanos) {
    maxRouteSetupNanos = maxNanos;
  }

  /** Starts to count the packets between IP addresses. */
  public PacketQueues enablePacketQueues() {
    packetQueues = new PacketQueues();
    return packetQueues;
  }

  @Nullable PacketQueues getPacketQueues() {
    return packetQueues;
  }

  long getMaxRouteSetupNanos() {
    return maxRouteSetupNanos;
  }

  long getNowNanos() {
    return scheduler.getNowNanos();
  }

  Geography getGeography() {
    return geography;
  }

  /** Lists every host that was ever added. */
  public List<Host> listHosts() {
    return List.copyOf(hosts.values());
  }

  public boolean isCut(Host source, Host destination) {
    for (ActiveFault active : findFaults(source, destination)) {
      if (active.fault.effect() instanceof LinkFault.Cut) {
        return true;
      }
    }
    return false;
  }

  @Nullable Host findHost(Address address) {
    return hosts.get(address);
  }

  Transcoder getTranscoder() {
    return transcoder;
  }

  List<ActiveFault> findFaults(Host source, Host destination) {
    if (faults.isEmpty()) {
      return List.of();
    }
    List<ActiveFault> selected = new ArrayList<>();
    for (ActiveFault active : faults) {
      if (active.fault.selector().test(source, destination)) {
        selected.add(active);
      }
    }
    return selected;
  }

  void scheduleDelivery(Envelope envelope, long arrivalNanos) {
    scheduler.scheduleAt(arrivalNanos, () -> attemptDelivery(envelope, 0));
  }

  private void attemptDelivery(Envelope envelope, int retransmissionCount) {
    if (!isCut(envelope.source, envelope.destination)) {
      if (trace != null) {
        trace.printf(
            Locale.ROOT,
            "%.6f %s -> %s %s%n",
            scheduler.getNowNanos() / 1e9,
            envelope.source.getName(),
            envelope.destination.getName(),
            envelope.message);
      }
      envelope.destination.receiveMessage(envelope);
    } else if (envelope.lane != Lane.DATAGRAM && retransmissionCount < MAX_RETRANSMISSION_COUNT) {
      scheduler.scheduleAfter(
          RETRANSMISSION_NANOS, () -> attemptDelivery(envelope, retransmissionCount + 1));
    }
  }
}
