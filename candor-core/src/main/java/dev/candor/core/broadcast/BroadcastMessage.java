package dev.candor.core.broadcast;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.IdFilter;
import dev.candor.core.delta.KeySet;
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
   * Carries frames, after the chains that the receiver lacks for them. An empty push is a
   * heartbeat: it tells a child that its parent is alive, so that only the children of a dead relay
   * fail over, and not its whole subtree.
   *
   * @param sequence rises with each push to a subscriber, in steps of any size
   * @param sourceRanks for each stripe, the sender's {@link SourceSelector#getSourceRank}
   */
  record Push(
      Lane lane,
      TrafficKind trafficKind,
      long sequence,
      List<Integer> sourceRanks,
      List<ShardChain> chains,
      List<DeltaFrame> frames)
      implements BroadcastMessage {
    private static final int TYPE = 0;

    /** Returns an upper estimate of the encoded size. */
    int estimateBytes() {
      int byteCount = 16 + 2 * sourceRanks.size();
      for (ShardChain entry : chains) {
        byteCount +=
            13 + 23 * entry.chain().links().size() + 12 * entry.chain().coldStarts().size();
      }
      for (DeltaFrame frame : frames) {
        byteCount += frame.estimateWireBytes();
      }
      return byteCount;
    }

    Push withFrames(List<DeltaFrame> newFrames) {
      return new Push(lane, trafficKind, sequence, sourceRanks, chains, newFrames);
    }

    public List<DeltaRow> listRows() {
      return frames.stream().flatMap(frame -> frame.listRows().stream()).toList();
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeEnum(lane);
      writer.writeEnum(trafficKind);
      writer.writeVarLong(sequence);
      writer.writeList(sourceRanks, (rank, out) -> out.writeVarLong(rank));
      writer.writeList(
          chains,
          (entry, out) -> {
            out.writeVarLong(entry.shard());
            entry.chain().encode(out);
          });
      writer.writeList(frames, DeltaFrame::encode);
    }
  }

  /**
   * Subscribes to exactly the shards of {@code cursors}, and acknowledges what has arrived.
   *
   * @param number orders the messages of one subscriber
   * @param sequence the highest {@link Push#sequence} that the subscriber has processed
   * @param isReserve whether the subscriber stands in for its region's gateways
   * @param isUnserved whether no other reserve has given this one a lease in time
   * @param intervalMillis the least time between pushes that the sender requests
   */
  record Subscribe(
      long number,
      long sequence,
      boolean isReserve,
      boolean isUnserved,
      int intervalMillis,
      List<Cursor> cursors)
      implements BroadcastMessage {
    private static final int TYPE = 1;

    public Subscribe(long number, long sequence, boolean isReserve, List<Cursor> cursors) {
      this(number, sequence, isReserve, false, 0, cursors);
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(number);
      writer.writeVarLong(sequence);
      writer.writeBoolean(isReserve);
      writer.writeBoolean(isUnserved);
      writer.writeVarLong(intervalMillis);
      writer.writeList(cursors, Cursor::encode);
    }
  }

  /** Tells an origin what an edge has seen: for rollback detection, and to synchronize ticks. */
  record SeenPosition(int shard, Position position, long highestTick) implements BroadcastMessage {
    private static final int TYPE = 3;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(shard);
      position.encode(writer);
      writer.writeVarLong(highestTick);
    }
  }

  /** Asks an edge or another shard's origin what it has seen of a starting origin's shard. */
  record PositionQuery(int shard, int queryId) implements BroadcastMessage {
    private static final int TYPE = 6;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(shard);
      writer.writeVarLong(queryId);
    }
  }

  /** Answers a {@link PositionQuery}, even if {@code position} is unknown. */
  record PositionAnswer(int shard, int queryId, Position position) implements BroadcastMessage {
    private static final int TYPE = 7;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(shard);
      writer.writeVarLong(queryId);
      position.encode(writer);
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

  /**
   * Subscribes a gateway to the {@link Aggregator} of an origin.
   *
   * @param needsRedundancy whether pushes need repeats and parity
   */
  record AggregatedSubscribe(Subscribe subscribe, boolean needsRedundancy)
      implements BroadcastMessage {
    private static final int TYPE = 8;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      subscribe.encode(writer);
      writer.writeBoolean(needsRedundancy);
    }
  }

  /** A {@link Push} or a {@link Fragment} from the {@link Aggregator} of an origin. */
  record AggregatedPush(BroadcastMessage content) implements BroadcastMessage {
    private static final int TYPE = 9;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      content.encode(writer);
    }

    @Override
    public Lane lane() {
      return content.lane();
    }

    @Override
    public TrafficKind trafficKind() {
      return content.trafficKind();
    }
  }

  /** Replaces some of the filters that the sender's upstream has for it. */
  record FilterUpdate(List<Change> changes) implements BroadcastMessage {
    private static final int TYPE = 10;

    /** The new filter of a shard. */
    public record Change(int shard, IdFilter filter) {
      private static Change decode(WireReader reader) {
        int shard = Topology.decodeShard(reader);
        IdFilter filter = new IdFilter(reader.readVarLong(), KeySet.decode(reader));
        if (filter.keyIds().size() > IdFilter.MAX_ID_COUNT) {
          throw new MalformedMessageException(
              "the filter of shard %d has %d IDs; the limit is %d"
                  .formatted(shard, filter.keyIds().size(), IdFilter.MAX_ID_COUNT));
        }
        return new Change(shard, filter);
      }

      private void encode(WireWriter writer) {
        writer.writeVarLong(shard);
        writer.writeVarLong(filter.version());
        filter.keyIds().encode(writer);
      }
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeList(changes, Change::encode);
    }

    @Override
    public Lane lane() {
      return Lane.LIVE;
    }

    @Override
    public boolean isIgnorable() {
      return true;
    }
  }

  /**
   * A push whose rows of some shards have only the IDs in the receiver's filters.
   *
   * @param bootId the run of the receiver that sent those filters
   */
  record FilteredPush(Push push, long bootId, List<Omission> omissions)
      implements BroadcastMessage {
    private static final int TYPE = 11;

    /**
     * The rows of {@code shard} lack {@code omittedIdCount} IDs outside the filter {@code version}.
     */
    public record Omission(int shard, long version, long omittedIdCount) {
      private static Omission decode(WireReader reader) {
        return new Omission(
            Topology.decodeShard(reader), reader.readVarLong(), reader.readVarLong());
      }

      private void encode(WireWriter writer) {
        writer.writeVarLong(shard);
        writer.writeVarLong(version);
        writer.writeVarLong(omittedIdCount);
      }
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      push.encode(writer);
      writer.writeLong(bootId);
      writer.writeList(omissions, Omission::encode);
    }

    @Override
    public Lane lane() {
      return push.lane();
    }

    @Override
    public TrafficKind trafficKind() {
      return push.trafficKind();
    }

    /** A release that was rolled back can get a push for its predecessor's filters. */
    @Override
    public boolean isIgnorable() {
      return true;
    }
  }

  static BroadcastMessage decode(WireReader reader) {
    return decode(reader.readByte(), reader);
  }

  private static BroadcastMessage decodeNested(WireReader reader, Integer... expectedTypes) {
    int type = reader.readByte();
    if (!List.of(expectedTypes).contains(type)) {
      throw new MalformedMessageException(
          "nested broadcast message type " + type + "; expected one of " + List.of(expectedTypes));
    }
    return decode(type, reader);
  }

  private static BroadcastMessage decode(int type, WireReader reader) {
    return switch (type) {
      case Push.TYPE ->
          new Push(
              reader.readEnum(Lane.values()),
              reader.readEnum(TrafficKind.values()),
              reader.readVarLong(),
              reader.readList(in -> in.readVarInt(Integer.MAX_VALUE)),
              reader.readList(
                  in -> new ShardChain(Topology.decodeShard(in), EpochChain.decode(in))),
              reader.readList(DeltaFrame::decode));
      case Subscribe.TYPE ->
          new Subscribe(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readVarInt(Integer.MAX_VALUE),
              reader.readList(Cursor::decode));
      case SeenPosition.TYPE ->
          new SeenPosition(
              Topology.decodeShard(reader), Position.decode(reader), reader.readVarLong());
      case PositionQuery.TYPE ->
          new PositionQuery(Topology.decodeShard(reader), reader.readVarInt(Integer.MAX_VALUE));
      case PositionAnswer.TYPE ->
          new PositionAnswer(
              Topology.decodeShard(reader),
              reader.readVarInt(Integer.MAX_VALUE),
              Position.decode(reader));
      case Referral.TYPE ->
          new Referral(Topology.decodeShard(reader), reader.readList(Address::decode));
      case Fragment.TYPE ->
          new Fragment(
              reader.readEnum(TrafficKind.values()),
              reader.readVarLong(),
              ErasureCode.Symbol.decode(reader));
      case AggregatedSubscribe.TYPE ->
          new AggregatedSubscribe(
              (Subscribe) decodeNested(reader, Subscribe.TYPE), reader.readBoolean());
      case AggregatedPush.TYPE ->
          new AggregatedPush(decodeNested(reader, Push.TYPE, Fragment.TYPE));
      case FilterUpdate.TYPE -> new FilterUpdate(reader.readList(FilterUpdate.Change::decode));
      case FilteredPush.TYPE ->
          new FilteredPush(
              (Push) decodeNested(reader, Push.TYPE),
              reader.readLong(),
              reader.readList(FilteredPush.Omission::decode));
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
