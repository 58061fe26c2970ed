package dev.candor.core.repair;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The messages with which an edge finds a node that is ahead of it. */
public sealed interface RepairMessage extends Message {
  /** Asks for the digest of the shards {@code stripe + n * stripeCount}. */
  record Probe(Lane lane, int stripe, int stripeCount, long sentMillis) implements RepairMessage {
    private static final int TYPE = 1;

    public Probe {
      if (stripe >= stripeCount) {
        throw new IllegalArgumentException(
            "stripe " + stripe + " is not below stripeCount " + stripeCount);
      }
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeEnum(lane);
      writer.writeVarLong(stripe);
      writer.writeVarLong(stripeCount);
      writer.writeSignedVarLong(sentMillis);
    }
  }

  /**
   * Answers a probe.
   *
   * @param ticks the sender's received tick for each probed shard; 0 where its lease has lapsed. An
   *     origin sends one tick, with its shard as {@code stripe}
   * @param leaseAgesMillis the age of the sender's stamp for each of {@code ticks}
   * @param echoMillis the probe's {@code sentMillis}
   * @param sourceRank the rank of the edge at which the sender's stream enters the region
   * @param referrals edges outside the prober's region, through which it could receive the stripe
   * @param impairedShards the shards whose direct stream does not reach the sender's gateway
   */
  record Digest(
      Lane lane,
      int stripe,
      List<Long> ticks,
      List<Integer> leaseAgesMillis,
      long echoMillis,
      int sourceRank,
      List<Address> referrals,
      List<Integer> impairedShards)
      implements RepairMessage {
    private static final int TYPE = 2;

    public Digest {
      if (ticks.size() != leaseAgesMillis.size()) {
        throw new IllegalArgumentException(
            "ticks has "
                + ticks.size()
                + " elements, but leaseAgesMillis has "
                + leaseAgesMillis.size());
      }
    }

    /** Returns the element of {@code leaseAgesMillis} for a stamp. */
    public static int computeAgeMillis(long stampNanos, long nowNanos) {
      return (int)
          TimeUnit.NANOSECONDS.toMillis(Math.clamp(nowNanos - stampNanos, 0, Stamps.LEASE_NANOS));
    }

    /** Estimates the stamp that the sender's stream would give the prober. It proves no lease. */
    public long estimateStampNanos(int index) {
      return ticks.get(index) == 0
          ? Stamps.NONE
          : TimeUnit.MILLISECONDS.toNanos(echoMillis - leaseAgesMillis.get(index));
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeEnum(lane);
      writer.writeVarLong(stripe);
      writer.writeVarLong(ticks.size());
      long previousTick = 0;
      for (int index = 0; index < ticks.size(); index++) {
        // A shard takes one byte without a tick, and otherwise about three.
        long tick = ticks.get(index);
        writer.writeVarLong(tick == 0 ? 0 : 1L + leaseAgesMillis.get(index));
        if (tick != 0) {
          writer.writeSignedVarLong(tick - previousTick);
          previousTick = tick;
        }
      }
      writer.writeSignedVarLong(echoMillis);
      writer.writeVarLong(sourceRank);
      writer.writeList(referrals, Address::encode);
      writer.writeList(impairedShards, (shard, out) -> out.writeVarLong(shard));
    }

    private static Digest decode(WireReader reader) {
      Lane lane = reader.readEnum(Lane.values());
      int stripe = reader.readVarInt(Topology.MAX_SHARD_COUNT);
      int shardCount = reader.readVarInt(Topology.MAX_SHARD_COUNT);
      List<Long> ticks = new ArrayList<>(shardCount);
      List<Integer> agesMillis = new ArrayList<>(shardCount);
      for (long tick = 0; ticks.size() < shardCount; ) {
        int ageMillis = reader.readVarInt(Integer.MAX_VALUE) - 1;
        if (ageMillis >= 0) {
          tick += reader.readSignedVarLong();
          if (tick >>> 62 != 0) {
            throw new MalformedMessageException("a digest's tick " + tick + " is out of range");
          }
        }
        ticks.add(ageMillis < 0 ? 0 : tick);
        agesMillis.add(ageMillis < 0 ? computeAgeMillis(Stamps.NONE, 0) : ageMillis);
      }
      return new Digest(
          lane,
          stripe,
          ticks,
          agesMillis,
          reader.readSignedVarLong(),
          reader.readVarInt(Integer.MAX_VALUE),
          reader.readList(Address::decode),
          reader.readList(Topology::decodeShard));
    }
  }

  static RepairMessage decode(WireReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case Probe.TYPE ->
          new Probe(
              reader.readEnum(Lane.values()),
              reader.readVarInt(Topology.MAX_SHARD_COUNT),
              reader.readVarInt(Topology.MAX_SHARD_COUNT),
              reader.readSignedVarLong());
      case Digest.TYPE -> Digest.decode(reader);
      default -> throw new MalformedMessageException("unknown repair message type " + type);
    };
  }

  @Override
  default Protocol protocol() {
    return Protocol.REPAIR;
  }

  @Override
  default Lane lane() {
    return Lane.DATAGRAM;
  }

  @Override
  default TrafficKind trafficKind() {
    return TrafficKind.REPAIR;
  }
}
