package dev.candor.simulator.engine;

import dev.candor.core.membership.MemberKey;
import dev.candor.core.membership.MembershipMessage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run's sockets. A message's arrival time is the sum of the sender's CPU time, a handshake on
 * first contact, the egress queue, serialization, propagation and jitter. TCP lanes add slow start,
 * and a retransmission with head-of-line blocking for each loss.
 */
final class Endpoint implements Network {
  private static final int PACKET_PAYLOAD_BYTES = 1_370;

  /** IP, UDP, the session header and its authentication tag, and a length prefix. */
  private static final int DATAGRAM_HEADER_BYTES = 54;

  /** IP, TCP with timestamps, a TLS record and a length prefix. */
  private static final int SEGMENT_HEADER_BYTES = 78;

  private static final int INITIAL_WINDOW_PACKETS = 10;
  private static final int HANDSHAKE_ROUND_TRIPS = 2;
  private static final int HIGH_WATER_MARK_BYTES = 256 << 10;

  /** What the kernels of both ends hold for a process that does not read, as measured. */
  private static final int SOCKET_BUFFER_BYTES = 1_400 << 10;

  private static final long MAX_DATAGRAM_QUEUE_NANOS = Scheduler.SECOND;
  private static final long BUSY_PING_NANOS = Scheduler.SECOND;

  /** How long the connection that has created a session between edges remains for the live lane. */
  private static final long SESSION_CONNECTION_NANOS = 3 * Scheduler.SECOND;

  private static final long MEAN_JITTER_NANOS = 100 * Scheduler.MICROSECOND;

  /** A FIFO queue in front of a link of some rate. */
  private static final class SendQueue {
    long emptyNanos;

    /** Returns the time at which the last byte leaves. */
    long enqueue(long nowNanos, int byteCount, long bitsPerSecond) {
      emptyNanos = Math.max(emptyNanos, nowNanos) + computeTransferNanos(byteCount, bitsPerSecond);
      return emptyNanos;
    }
  }

  private static final class Connection {
    final SendQueue queue = new SendQueue();
    long readyNanos;
    long writableNanos;
    long lastArrivalNanos;
    long dialNanos = Long.MIN_VALUE;

    /** Whether the handshake still waits in the acceptor's queue. */
    boolean isPending;
  }

  record ConnectionKey(Host peer, Lane lane) {}

  private final SimulatedNetwork network;
  private final Geography geography;
  private final Host host;
  private final Peer sender;
  private final RandomGenerator random;
  private final Map<ConnectionKey, Connection> connections = new HashMap<>();
  private final Map<Host, Connection> derivedSessions = new HashMap<>();
  private final SendQueue liveEgress = new SendQueue();
  private final SendQueue bulkEgress = new SendQueue();
  private final Map<Host, Integer> pendingPacketBytes = new HashMap<>();
  private long batchNanos;
  private int cleanupSize;

  Endpoint(SimulatedNetwork network, Host host, RandomGenerator random) {
    this.network = network;
    this.geography = network.getGeography();
    this.host = host;
    this.sender = host.getPeer();
    this.random = random;
  }

  @Override
  public boolean isWritable(Address address, Lane lane) {
    Host destination = network.findHost(address);
    if (destination == null) {
      return true;
    }
    Connection connection = connections.get(new ConnectionKey(destination, lane));
    return connection == null
        || (host.getCompletionNanos() >= connection.writableNanos
            && destination.getUnreadBytes(new ConnectionKey(host, lane))
                < SOCKET_BUFFER_BYTES + HIGH_WATER_MARK_BYTES);
  }

  @Override
  public boolean isRefusing(Address address) {
    Host destination = network.findHost(address);
    return destination != null
        && !destination.isRunning()
        && destination.machine.isPowered
        && isConnected(destination);
  }

  @Override
  public boolean isAcknowledging(Address address) {
    Host destination = network.findHost(address);
    return destination != null
        && destination.isRunning()
        && isConnected(destination)
        && network.findFaults(host, destination).stream()
            .noneMatch(active -> active.fault().effect() instanceof LinkFault.TcpBlackHole);
  }

  @Override
  public boolean isBusy(Address address) {
    Host destination = network.findHost(address);
    Connection connection =
        destination == null ? null : connections.get(new ConnectionKey(destination, Lane.DATAGRAM));
    return destination != null
        && connection != null
        && connection.isPending
        && host.getCompletionNanos() - BUSY_PING_NANOS > connection.dialNanos
        && !destination.isPaused()
        && isAcknowledging(address);
  }

  private boolean isConnected(Host destination) {
    return !network.isCut(host, destination) && !network.isCut(destination, host);
  }

  @Override
  public void send(Address address, Message message) {
    Host destination = network.findHost(address);
    if (destination == null) {
      return;
    }
    Transcoder.Decoded decoded = network.getTranscoder().transcodeMessage(message);
    boolean isOversized = decoded.byteCount() > Lane.MAX_DATAGRAM_BYTES;
    Lane lane = message.lane() == Lane.DATAGRAM && isOversized ? Lane.LIVE : message.lane();
    int packetCount = Math.ceilDiv(decoded.byteCount(), PACKET_PAYLOAD_BYTES);
    int headerBytes = lane == Lane.DATAGRAM ? DATAGRAM_HEADER_BYTES : SEGMENT_HEADER_BYTES;
    int byteCount = decoded.byteCount() + packetCount * headerBytes;
    host.chargeSend(message, byteCount);
    transmit(
        new SimulatedNetwork.Envelope(
            host, sender, destination, decoded.message(), lane, byteCount),
        packetCount);
  }

  private void transmit(SimulatedNetwork.Envelope envelope, int packetCount) {
    Lane lane = envelope.lane();
    Host destination = envelope.destination();
    long delayNanos = geography.getDelayNanos(host.getRegionIndex(), destination.getRegionIndex());
    double lossRate = geography.getLossRate(host.getRegionIndex(), destination.getRegionIndex());
    long bitsPerSecond = Long.MAX_VALUE;
    long limitEndNanos = Long.MAX_VALUE;
    long faultDelayNanos = 0;
    long queueingNanos = 0;
    long duplicateDelayNanos = -1;
    for (SimulatedNetwork.ActiveFault active : network.findFaults(host, destination)) {
      switch (active.fault().effect()) {
        case LinkFault.Cut() -> {}
        case LinkFault.TcpBlackHole() -> {
          if (lane != Lane.DATAGRAM) {
            return;
          }
        }
        case LinkFault.Loss loss -> lossRate = Math.max(lossRate, loss.probability());
        case LinkFault.Bandwidth limit -> {
          bitsPerSecond = limit.bitsPerSecond();
          limitEndNanos = active.endNanos();
        }
        case LinkFault.Delay delay ->
            faultDelayNanos += delay.delayNanos() + random.nextLong(delay.jitterNanos() + 1);
        case LinkFault.Queueing queueing -> {
          if (queueing.lanes().contains(lane)) {
            queueingNanos = Math.max(queueingNanos, queueing.delayNanos());
          }
        }
        case LinkFault.Duplication duplication -> {
          if (random.nextDouble() < duplication.probability()) {
            duplicateDelayNanos = random.nextLong(duplication.maxDelayNanos());
          }
        }
      }
    }

    long nowNanos = host.getCompletionNanos();
    PacketQueues packets = network.getPacketQueues();
    if (packets != null) {
      long waitNanos = packets.getWaitNanos(host, destination, network.getNowNanos());
      // Every second segment is acknowledged, and a single one too.
      int acknowledgementCount = lane == Lane.DATAGRAM ? 0 : Math.ceilDiv(packetCount, 2);
      if (lane != Lane.DATAGRAM || !joinsPacket(envelope)) {
        packets.addPackets(
            host,
            destination,
            describeType(envelope.message()),
            packetCount + acknowledgementCount,
            network.getNowNanos());
      }
      if (lane == Lane.DATAGRAM && waitNanos > PacketQueues.MAX_WAIT_NANOS) {
        return;
      }
      delayNanos += waitNanos;
    }
    Connection connection =
        lane == Lane.DATAGRAM && mayDeriveSession(destination, envelope.message())
            ? openDerivedSession(destination, nowNanos)
            : openConnection(envelope, nowNanos, delayNanos);
    SendQueue egress = lane == Lane.DATAGRAM || lane == Lane.LIVE ? liveEgress : bulkEgress;
    if (lane == Lane.DATAGRAM
        && connection.queue.emptyNanos - nowNanos > MAX_DATAGRAM_QUEUE_NANOS) {
      return;
    }
    long egressNanos =
        Math.max(
            connection.readyNanos,
            egress.enqueue(nowNanos, envelope.byteCount(), geography.bitsPerSecond()));
    long departureNanos =
        Math.min(
            connection.queue.enqueue(egressNanos, envelope.byteCount(), bitsPerSecond),
            Math.max(egressNanos, limitEndNanos));
    connection.queue.emptyNanos = departureNanos;
    connection.writableNanos =
        departureNanos
            - computeTransferNanos(
                HIGH_WATER_MARK_BYTES, Math.min(bitsPerSecond, geography.bitsPerSecond()));

    long arrivalNanos =
        departureNanos
            + queueingNanos
            + delayNanos
            + (long) (random.nextExponential() * MEAN_JITTER_NANOS);
    if (lane != Lane.DATAGRAM) {
      arrivalNanos += 2 * delayNanos * drawExtraRoundTrips(packetCount, lossRate);
      arrivalNanos = Math.max(arrivalNanos, connection.lastArrivalNanos);
      connection.lastArrivalNanos = arrivalNanos;
    } else if (lossRate > 0 && random.nextDouble() < lossRate) {
      return;
    }
    network.scheduleDelivery(envelope, arrivalNanos + faultDelayNanos);
    if (duplicateDelayNanos >= 0) {
      network.scheduleDelivery(envelope, arrivalNanos + faultDelayNanos + duplicateDelayNanos);
    }
  }

  /** Returns whether the datagram fits the packet that this batch has begun for its destination. */
  private boolean joinsPacket(SimulatedNetwork.Envelope envelope) {
    if (batchNanos != network.getNowNanos()) {
      batchNanos = network.getNowNanos();
      pendingPacketBytes.clear();
    }
    int pendingBytes = pendingPacketBytes.getOrDefault(envelope.destination(), 0);
    int messageBytes = envelope.byteCount() - DATAGRAM_HEADER_BYTES;
    boolean fits = pendingBytes > 0 && pendingBytes + messageBytes <= Lane.MAX_DATAGRAM_BYTES;
    pendingPacketBytes.put(envelope.destination(), (fits ? pendingBytes : 0) + messageBytes);
    return fits;
  }

  private String describeType(Message message) {
    Object body = message instanceof MembershipMessage membership ? membership.body() : message;
    return message.protocol()
        + " "
        + body.getClass().getSimpleName()
        + (sender.role() == Role.ORIGIN ? " of an origin" : "");
  }

  /** Assumes that the edges of a region have each other's keys, which joining edges may not. */
  private boolean mayDeriveSession(Host destination, Message message) {
    return sender.role() == Role.EDGE
        && destination.getPeer().role() == Role.EDGE
        && host.getRegionIndex() == destination.getRegionIndex()
        && MemberKey.mayCarry(message)
        && !connections.containsKey(new ConnectionKey(destination, Lane.DATAGRAM));
  }

  private Connection openDerivedSession(Host destination, long nowNanos) {
    Connection session = derivedSessions.computeIfAbsent(destination, _ -> new Connection());
    session.readyNanos = Math.max(session.readyNanos, openRoute(destination, nowNanos));
    return session;
  }

  private long openRoute(Host destination, long nowNanos) {
    long maxSetupNanos = network.getMaxRouteSetupNanos();
    return maxSetupNanos == 0
        ? nowNanos
        : host.machine.openRoute(
            destination.machine, nowNanos, () -> random.nextLong(maxSetupNanos));
  }

  private Connection openConnection(
      SimulatedNetwork.Envelope envelope, long nowNanos, long delayNanos) {
    Host destination = envelope.destination();
    Lane lane = envelope.lane();
    if (connections.size() > cleanupSize) {
      connections.keySet().removeIf(key -> !key.peer.isRunning());
      cleanupSize = 2 * connections.size();
    }
    long readyNanos = openRoute(destination, nowNanos);
    ConnectionKey key = new ConnectionKey(destination, lane);
    Connection connection = connections.get(key);
    if (connection == null) {
      connection = new Connection();
      Endpoint remote = destination.endpoint;
      if (remote == null) {
        return connection;
      }
      Connection shared = findSharedHandshake(destination, lane, nowNanos);
      if (shared != null) {
        readyNanos = Math.max(readyNanos, shared.readyNanos);
      } else if (!remote.connections.containsKey(new ConnectionKey(host, lane))
          && remote.findSharedHandshake(host, lane, nowNanos) == null) {
        readyNanos += 2 * delayNanos * HANDSHAKE_ROUND_TRIPS;
        Connection dialed = connection;
        dialed.dialNanos = nowNanos;
        dialed.isPending = true;
        host.chargeHandshake();
        PacketQueues packets = network.getPacketQueues();
        if (packets != null) {
          packets.addPackets(
              host,
              destination,
              "handshake for " + describeType(envelope.message()),
              PacketQueues.HANDSHAKE_PACKET_COUNT,
              network.getNowNanos());
        }
        destination.scheduleTask(
            readyNanos - nowNanos,
            _ -> {
              dialed.isPending = false;
              destination.chargeHandshake();
            });
      }
      connections.put(key, connection);
    }
    connection.readyNanos = Math.max(connection.readyNanos, readyNanos);
    return connection;
  }

  /** Between edges, one handshake opens the live lane and creates the datagram session. */
  private @Nullable Connection findSharedHandshake(Host peer, Lane lane, long nowNanos) {
    if (sender.role() != Role.EDGE || peer.getPeer().role() != Role.EDGE) {
      return null;
    }
    if (lane == Lane.DATAGRAM) {
      return connections.get(new ConnectionKey(peer, Lane.LIVE));
    }
    Connection session = connections.get(new ConnectionKey(peer, Lane.DATAGRAM));
    return lane == Lane.LIVE
            && session != null
            && session.dialNanos > nowNanos - SESSION_CONNECTION_NANOS
        ? session
        : null;
  }

  /** Returns the round trips that TCP adds for slow start and for retransmissions. */
  private int drawExtraRoundTrips(int packetCount, double lossRate) {
    int roundTripCount = 0;
    for (int sentCount = INITIAL_WINDOW_PACKETS; sentCount < packetCount; roundTripCount++) {
      sentCount = 2 * sentCount + INITIAL_WINDOW_PACKETS;
    }
    double probability = lossRate == 0 ? 0 : 1 - StrictMath.pow(1 - lossRate, packetCount);
    while (random.nextDouble() < probability) {
      roundTripCount++;
      probability = lossRate;
    }
    return roundTripCount;
  }

  private static long computeTransferNanos(int byteCount, long bitsPerSecond) {
    return Scheduler.SECOND * Byte.SIZE * byteCount / bitsPerSecond;
  }
}
