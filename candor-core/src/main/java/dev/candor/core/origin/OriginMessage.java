package dev.candor.core.origin;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;

/**
 * The exchanges between shards: to confirm dependencies and placement rules, and report positions.
 */
public sealed interface OriginMessage extends Message {
  /** Asks for the receiver's sealed tick. A replica that does not serve stays silent. */
  record TickQuery(long queryNanos) implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(0);
      writer.writeSignedVarLong(queryNanos);
    }
  }

  /**
   * Answers a query.
   *
   * @param stampOffsetNanos the seal's stamp minus the time at which the query arrived
   */
  record TickReport(long queryNanos, int shard, long sealedTick, long stampOffsetNanos)
      implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(1);
      writer.writeSignedVarLong(queryNanos);
      writer.writeVarLong(shard);
      writer.writeVarLong(sealedTick);
      writer.writeSignedVarLong(stampOffsetNanos);
    }
  }

  /**
   * Asks whether the receiver's shard has stored the placement rules with {@code fingerprint}, or
   * confirms that the sender's has. Only a serving leader confirms.
   */
  record PlacementCheck(long queryId, long fingerprint, boolean isConfirmation)
      implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(2);
      writer.writeLong(queryId);
      writer.writeLong(fingerprint);
      writer.writeBoolean(isConfirmation);
    }
  }

  /**
   * The position of the sender's shard, or the furthest one that the sender has seen of the
   * receiver's.
   */
  record PositionReport(int shard, Position position) implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(3);
      writer.writeVarLong(shard);
      position.encode(writer);
    }
  }

  /**
   * Names the sets of placement rules that the sender's shard stores, by their hashes. A leader
   * answers with its own.
   */
  record StoredRules(long queryId, List<Long> ruleHashes, boolean isAnswer, boolean isServing)
      implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(4);
      writer.writeLong(queryId);
      writer.writeList(ruleHashes, (hash, output) -> output.writeLong(hash));
      writer.writeBoolean(isAnswer);
      writer.writeBoolean(isServing);
    }
  }

  /** Asks for a {@link ChainReport}. A replica that does not serve stays silent. */
  record ChainQuery() implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(5);
    }
  }

  /** The epoch chain of the sender's shard, which shows the versions that it has lost. */
  record ChainReport(int shard, EpochChain chain, long sealedTick) implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(6);
      writer.writeVarLong(shard);
      chain.encode(writer);
      writer.writeVarLong(sealedTick);
    }
  }

  /** Tells another replica of the sender's shard which PostgreSQL tables the sender maps. */
  record MappingReport(long fingerprint) implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(7);
      writer.writeLong(fingerprint);
    }
  }

  /**
   * Tells another replica of the sender's shard which servers of its database the sender polls, and
   * which standbys it ignores.
   */
  record HostsReport(List<String> hosts, List<String> ignoredStandbys) implements OriginMessage {
    public HostsReport {
      if (!hosts.stream().allMatch(host -> host.matches("[^/?@,]*"))) {
        throw new IllegalArgumentException("one of the hosts " + hosts + " is no HOST:PORT");
      }
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(13);
      writer.writeList(hosts, (host, output) -> output.writeString(host));
      writer.writeList(ignoredStandbys, (name, output) -> output.writeString(name));
    }

    @Override
    public boolean isIgnorable() {
      return true;
    }
  }

  /**
   * Asks for the result of a write with {@code key} that the receiver's shard took before it stored
   * the placement rules with {@code fingerprint}. Only a serving leader answers.
   */
  record RepeatQuery(long queryId, long fingerprint, IdempotencyKey key) implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(8);
      writer.writeLong(queryId);
      writer.writeLong(fingerprint);
      writer.writeLong(key.firstHash());
      writer.writeLong(key.secondHash());
      writer.writeInt(key.fingerprint());
    }
  }

  /** Answers a {@link RepeatQuery}. {@code tick} and {@code index} are 0 unless it was written. */
  record RepeatAnswer(long queryId, int shard, Kind kind, long tick, long index)
      implements OriginMessage {
    /** The result of the first write with the idempotency key. */
    public enum Kind {
      NONE,
      WRITTEN,
      PRECONDITION_FAILED,
      OTHER_CONTENT
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(9);
      writer.writeLong(queryId);
      writer.writeVarLong(shard);
      writer.writeEnum(kind);
      writer.writeVarLong(tick);
      writer.writeVarLong(index);
    }
  }

  /** Asks what the receiver knows of the history of {@code shard}. Followers answer too. */
  record SurveyQuery(int shard, long queryNanos) implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(10);
      writer.writeVarLong(shard);
      writer.writeSignedVarLong(queryNanos);
    }
  }

  /**
   * Answers a {@link SurveyQuery}.
   *
   * @param seenPosition the furthest position of the queried shard that the sender has seen
   * @param tick the sender's own tick, which has followed the jumps of accepted losses
   */
  record SurveyAnswer(long queryNanos, Position seenPosition, long tick) implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(11);
      writer.writeSignedVarLong(queryNanos);
      seenPosition.encode(writer);
      writer.writeVarLong(tick);
    }
  }

  /**
   * Asks whether the routes of another replica of the sender's shard have the collections with
   * {@code fingerprint}, or confirms that the sender's have.
   */
  record CollectionCheck(long queryNanos, long fingerprint, boolean isConfirmation)
      implements OriginMessage {
    @Override
    public boolean isIgnorable() {
      return true;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(12);
      writer.writeSignedVarLong(queryNanos);
      writer.writeLong(fingerprint);
      writer.writeBoolean(isConfirmation);
    }
  }

  static OriginMessage decode(WireReader reader) {
    return switch (reader.readVarInt(13)) {
      case 0 -> new TickQuery(reader.readSignedVarLong());
      case 1 ->
          new TickReport(
              reader.readSignedVarLong(),
              Topology.decodeShard(reader),
              reader.readVarLong(),
              reader.readSignedVarLong());
      case 2 -> new PlacementCheck(reader.readLong(), reader.readLong(), reader.readBoolean());
      case 3 -> new PositionReport(Topology.decodeShard(reader), Position.decode(reader));
      case 4 ->
          new StoredRules(
              reader.readLong(),
              reader.readList(WireReader::readLong),
              reader.readBoolean(),
              reader.readBoolean());
      case 5 -> new ChainQuery();
      case 6 ->
          new ChainReport(
              Topology.decodeShard(reader), EpochChain.decode(reader), reader.readVarLong());
      case 8 ->
          new RepeatQuery(
              reader.readLong(),
              reader.readLong(),
              new IdempotencyKey(reader.readLong(), reader.readLong(), reader.readInt()));
      case 9 ->
          new RepeatAnswer(
              reader.readLong(),
              Topology.decodeShard(reader),
              reader.readEnum(RepeatAnswer.Kind.values()),
              reader.readVarLong(),
              reader.readVarLong());
      case 10 -> new SurveyQuery(Topology.decodeShard(reader), reader.readSignedVarLong());
      case 11 ->
          new SurveyAnswer(
              reader.readSignedVarLong(), Position.decode(reader), reader.readVarLong());
      case 12 ->
          new CollectionCheck(reader.readSignedVarLong(), reader.readLong(), reader.readBoolean());
      case 13 ->
          new HostsReport(
              reader.readList(WireReader::readString), reader.readList(WireReader::readString));
      default -> new MappingReport(reader.readLong());
    };
  }

  @Override
  default Protocol protocol() {
    return Protocol.ORIGIN;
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
