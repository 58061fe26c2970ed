package dev.candor.core.broadcast;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaCodec;
import dev.candor.core.node.Address;
import dev.candor.core.node.Topology;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;

/**
 * The messages of the broadcast protocol. A receiver chooses its upstreams, and every subscription
 * is soft state that it renews, so any of these messages may be lost.
 */
public sealed interface BroadcastMessage extends Message {
  /** The epoch chain of a shard. */
  record ShardChain(int shard, EpochChain chain) {}

  /**
   * Carries deltas, after the chains that the receiver lacks for them. An empty push is a
   * heartbeat: it tells a child that its parent is alive, so that only the children of a dead relay
   * graft, and not its whole subtree.
   */
  record Push(Lane lane, TrafficKind trafficKind, List<ShardChain> chains, List<Delta> deltas)
      implements BroadcastMessage {
    private static final int TYPE = 0;

    static final Push HEARTBEAT =
        new Push(Lane.DATAGRAM, TrafficKind.CONTROL, List.of(), List.of());

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeEnum(lane);
      writer.writeEnum(trafficKind);
      writer.writeList(
          chains,
          (entry, out) -> {
            out.writeVarLong(entry.shard());
            entry.chain().encode(out);
          });
      DeltaCodec.encode(deltas, writer);
    }
  }

  /** Starts or renews eager push of some shards from an edge. */
  record Graft(List<Cursor> cursors) implements BroadcastMessage {
    private static final int TYPE = 1;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeList(cursors, Cursor::encode);
    }
  }

  /** Ends eager push of some shards before the subscription expires. */
  record Prune(List<Integer> shards) implements BroadcastMessage {
    private static final int TYPE = 2;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeList(shards, (shard, out) -> out.writeVarLong(shard));
    }
  }

  /** Tells an origin what an edge has seen: for rollback detection, and to synchronize ticks. */
  record Witness(int shard, Position position, long highestTick) implements BroadcastMessage {
    private static final int TYPE = 3;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(shard);
      position.encode(writer);
      writer.writeVarLong(highestTick);
    }
  }

  /**
   * Tells an origin the highest age of a gateway's lease since its last report, so that it can slow
   * its batches.
   */
  record LeaseAge(int ageMillis) implements BroadcastMessage {
    /** An older lease means a partition, and is not reported. */
    static final int MAX_AGE_MILLIS = 5_000;

    private static final int TYPE = 6;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(ageMillis);
    }
  }

  /**
   * Asks an origin to slow its batches, because this gateway's region is slow to fill a long gap.
   */
  record SlowHeal() implements BroadcastMessage {
    private static final int TYPE = 7;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
    }
  }

  /** Tells a gateway about subscribers of {@code shard} in other regions. */
  record Referral(int shard, List<Address> gateways) implements BroadcastMessage {
    private static final int TYPE = 4;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(shard);
      writer.writeList(gateways, Address::encode);
    }
  }

  /** One datagram of an encoded push that needs several. {@code pushId} is unique per sender. */
  record Fragment(TrafficKind trafficKind, long pushId, ErasureCode.Symbol symbol)
      implements BroadcastMessage {
    private static final int TYPE = 5;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeEnum(trafficKind);
      writer.writeVarLong(pushId);
      symbol.encode(writer);
    }
  }

  static BroadcastMessage decode(WireReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case Push.TYPE ->
          new Push(
              reader.readEnum(Lane.values()),
              reader.readEnum(TrafficKind.values()),
              reader.readList(
                  in -> new ShardChain(Topology.decodeShard(in), EpochChain.decode(in))),
              DeltaCodec.decode(reader));
      case Graft.TYPE -> new Graft(reader.readList(Cursor::decode));
      case Prune.TYPE -> new Prune(reader.readList(Topology::decodeShard));
      case Witness.TYPE ->
          new Witness(Topology.decodeShard(reader), Position.decode(reader), reader.readVarLong());
      case LeaseAge.TYPE -> new LeaseAge(reader.readVarInt(LeaseAge.MAX_AGE_MILLIS));
      case SlowHeal.TYPE -> new SlowHeal();
      case Referral.TYPE ->
          new Referral(Topology.decodeShard(reader), reader.readList(Address::decode));
      case Fragment.TYPE ->
          new Fragment(
              reader.readEnum(TrafficKind.values()),
              reader.readVarLong(),
              ErasureCode.Symbol.decode(reader));
      default -> throw new MalformedMessageException("unknown broadcast message type " + type);
    };
  }

  @Override
  default Protocol protocol() {
    return Protocol.BROADCAST;
  }

  @Override
  default Lane lane() {
    return Lane.DATAGRAM;
  }

  @Override
  default TrafficKind trafficKind() {
    return TrafficKind.CONTROL;
  }
}
