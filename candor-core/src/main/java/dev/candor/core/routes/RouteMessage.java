package dev.candor.core.routes;

import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/** The messages of the {@link RouteGossip}. Any of them may be lost or skipped. */
public sealed interface RouteMessage extends Message {
  /** The number of origins whose rule set has {@code rulesHash}. */
  record OriginCount(long rulesHash, int count) {}

  /**
   * What a node tells its peers.
   *
   * @param rulesHash that of its own rule set
   * @param hopCount the number of edges through which {@code originCounts} has reached it
   */
  record State(long rulesHash, int hopCount, List<OriginCount> originCounts) {
    Stream<Long> listHashes() {
      return Stream.concat(Stream.of(rulesHash), originCounts.stream().map(OriginCount::rulesHash));
    }
  }

  /**
   * Is repeated until an {@link Acknowledgement} lacks no rule set.
   *
   * @param revision rises with each change of the sender's {@code state}
   * @param needsOffer whether the sender lacks the receiver's state
   */
  record Offer(long revision, State state, boolean needsOffer) implements RouteMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(0);
      writer.writeVarLong(revision);
      writer.writeLong(state.rulesHash);
      writer.writeVarLong(state.hopCount);
      writer.writeList(
          state.originCounts,
          (entry, out) -> {
            out.writeLong(entry.rulesHash);
            out.writeVarLong(entry.count);
          });
      writer.writeBoolean(needsOffer);
    }
  }

  /** Answers an {@link Offer}, and requests the rule sets that its receiver lacks. */
  record Acknowledgement(long revision, List<Long> missingHashes) implements RouteMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(1);
      writer.writeVarLong(revision);
      writer.writeList(missingHashes, (hash, out) -> out.writeLong(hash));
    }
  }

  /** A requested rule set. */
  record Rules(RuleSet rules) implements RouteMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(2);
      writer.writeBytes(rules.getBytes());
    }
  }

  static RouteMessage decode(WireReader reader) {
    return switch (reader.readVarInt(2)) {
      case 0 -> new Offer(reader.readVarLong(), decodeState(reader), reader.readBoolean());
      case 1 -> new Acknowledgement(reader.readVarLong(), reader.readList(WireReader::readLong));
      default -> new Rules(new RuleSet(reader.readBytes()));
    };
  }

  private static State decodeState(WireReader reader) {
    return new State(
        reader.readLong(),
        reader.readVarInt(RouteGossip.MAX_HOP_COUNT),
        reader.readList(in -> new OriginCount(in.readLong(), in.readVarInt(Short.MAX_VALUE))));
  }

  @Override
  default Protocol protocol() {
    return Protocol.ROUTES;
  }

  @Override
  default Lane lane() {
    return Lane.DATAGRAM;
  }

  @Override
  default TrafficKind trafficKind() {
    return TrafficKind.CONTROL;
  }

  @Override
  default boolean isIgnorable() {
    return true;
  }
}
