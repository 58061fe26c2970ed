package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Address;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of rendered pages. A page's owner decides which edge of its region renders it, and
 * that edge calls the application with its own client's request. A private or endless response
 * therefore reaches its client directly, and no request is sent twice to find that out.
 */
public sealed interface PageMessage extends Message {
  /** Identifies a query or purge among all runs of the edge that began it. */
  long id();

  /**
   * Asks the owner for a page that is current at {@code ticks}. It is repeated as a heartbeat.
   *
   * @param sentNanos on the sender's clock
   */
  record Query(long id, PageRequest request, SealedTicks ticks, long sentNanos)
      implements PageMessage {
    private static final int TYPE = 0;

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, id, writer);
      request.encode(writer);
      ticks.encode(writer);
      writer.writeLong(sentNanos);
    }
  }

  /** Answers a heartbeat, so that a slow render differs from a dead owner. */
  record Pending(long id) implements PageMessage {
    private static final int TYPE = 1;

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, id, writer);
    }
  }

  /**
   * Tells the sender of a query to render the page for its region.
   *
   * @param sentNanos on the sender's clock
   * @param hasFollowers whether other reads wait at the owner; each heartbeat's reply updates it
   */
  record Grant(long id, SealedTicks ticks, long sentNanos, boolean hasFollowers)
      implements PageMessage {
    private static final int TYPE = 2;

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, id, writer);
      ticks.encode(writer);
      writer.writeLong(sentNanos);
      writer.writeBoolean(hasFollowers);
    }
  }

  /**
   * Ends a query: from the owner, or, after a grant, from the edge that rendered.
   *
   * @param sentNanos a lower bound on the receiver's clock: the time in its query or grant, plus
   *     the time since that arrived
   */
  record Outcome(long id, boolean isFromOwner, RenderOutcome outcome, long sentNanos)
      implements PageMessage {
    private static final int TYPE = 3;

    @Override
    public boolean isIgnorable() {
      return outcome instanceof RenderOutcome.Oversized;
    }

    @Override
    public int estimatePayloadBytes() {
      return outcome instanceof RenderOutcome.Storable(Page page, _) ? page.body().length : 0;
    }

    /**
     * Returns the outcome with its age at the receiver, however long it has waited in a socket. A
     * wait that may include a suspend has no known length.
     */
    RenderOutcome getAgedOutcome(long nowNanos) {
      return outcome instanceof RenderOutcome.Storable
              && nowNanos - sentNanos >= LeaseClock.JUMP_NANOS
          ? new RenderOutcome.Abandoned()
          : outcome.addAge(Math.max(0, nowNanos - sentNanos));
    }

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, id, writer);
      writer.writeBoolean(isFromOwner);
      outcome.encode(writer);
      writer.writeLong(sentNanos);
    }
  }

  /**
   * Asks for the receiver's copy of a page, current or not. The {@link Outcome} is {@code
   * Abandoned} if it has none.
   *
   * @param sentNanos on the sender's clock
   */
  record Lookup(long id, PageRequest request, long sentNanos) implements PageMessage {
    private static final int TYPE = 6;

    @Override
    public boolean isIgnorable() {
      return true;
    }

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, id, writer);
      request.encode(writer);
      writer.writeLong(sentNanos);
    }
  }

  /** Names a page of a stopping edge, which the receiver looks up unless it has a copy. */
  record Offer(long id, PageRequest request) implements PageMessage {
    private static final int TYPE = 7;

    @Override
    public boolean isIgnorable() {
      return true;
    }

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, id, writer);
      request.encode(writer);
    }
  }

  /**
   * Asks an origin to purge one of the {@link PurgeKeys}. An edge that receives it is a detour.
   *
   * @param relayCount the edges that have passed it on
   * @param intent if not null, the purge is due only if an unsafe request's outcome is lost
   */
  record Purge(long id, String key, int relayCount, @Nullable Intent intent)
      implements PageMessage {
    private static final int TYPE = 4;

    public Purge {
      if (!PurgeKeys.isPurgeKey(key)) {
        throw new IllegalArgumentException("key is not that of a tag or a path");
      }
    }

    @Override
    public int estimatePayloadBytes() {
      return intent == null ? 0 : intent.responseKeys.stream().mapToInt(String::length).sum();
    }

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, id, writer);
      writer.writeString(key);
      writer.writeByte(relayCount);
      writer.writeBoolean(intent != null);
      if (intent != null) {
        intent.encode(writer);
      }
    }
  }

  /**
   * The state of an unsafe request, for the origin that purges its path if its edge falls silent.
   *
   * @param requestId unique among all runs of {@code edge}
   * @param timeoutMillis for how long after the last message the application may still commit
   * @param responseKeys with {@code ANSWER}, the {@link PurgeKeys} that the response names besides
   *     the path
   */
  record Intent(
      Address edge, long requestId, Phase phase, int timeoutMillis, List<String> responseKeys) {
    /** An edge's lost responses of one path share this ID. Its renewals postpone no purge. */
    public static final long LOST_RESPONSES_ID = 0;

    /** {@code RENEW} gets no {@link Purged}. */
    public enum Phase {
      BEGIN,
      RENEW,
      ANSWER,
      END
    }

    public Intent {
      if (!responseKeys.stream().allMatch(PurgeKeys::isPurgeKey)) {
        throw new IllegalArgumentException("responseKeys has a key that is no tag or path");
      }
    }

    public Intent(Address edge, long requestId, Phase phase, int timeoutMillis) {
      this(edge, requestId, phase, timeoutMillis, List.of());
    }

    static Intent decode(WireReader reader) {
      return new Intent(
          Address.decode(reader),
          reader.readLong(),
          reader.readEnum(Phase.values()),
          reader.readVarInt(Integer.MAX_VALUE),
          reader.readList(WireReader::readString));
    }

    void encode(WireWriter writer) {
      edge.encode(writer);
      writer.writeLong(requestId);
      writer.writeEnum(phase);
      writer.writeVarLong(timeoutMillis);
      writer.writeList(responseKeys, (key, output) -> output.writeString(key));
    }
  }

  /**
   * Confirms that a purge or an intent's phase is durable.
   *
   * @param lane not encoded
   */
  record Purged(long id, Version version, Lane lane) implements PageMessage {
    private static final int TYPE = 5;

    public Purged(long id, Version version) {
      this(id, version, Lane.FILL);
    }

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, id, writer);
      Dependency.encodeVersion(version, writer);
    }
  }

  static PageMessage decode(WireReader reader) {
    int type = reader.readByte();
    long id = reader.readLong();
    return switch (type) {
      case Query.TYPE ->
          new Query(id, PageRequest.decode(reader), SealedTicks.decode(reader), reader.readLong());
      case Lookup.TYPE -> new Lookup(id, PageRequest.decode(reader), reader.readLong());
      case Offer.TYPE -> new Offer(id, PageRequest.decode(reader));
      case Pending.TYPE -> new Pending(id);
      case Grant.TYPE ->
          new Grant(id, SealedTicks.decode(reader), reader.readLong(), reader.readBoolean());
      case Outcome.TYPE ->
          new Outcome(id, reader.readBoolean(), RenderOutcome.decode(reader), reader.readLong());
      case Purge.TYPE ->
          new Purge(
              id,
              reader.readString(),
              reader.readByte(),
              reader.readBoolean() ? Intent.decode(reader) : null);
      case Purged.TYPE -> new Purged(id, Dependency.decodeVersion(reader));
      default -> throw new MalformedMessageException("unknown page message type " + type);
    };
  }

  @Override
  default Protocol protocol() {
    return Protocol.PAGE;
  }

  @Override
  default TrafficKind trafficKind() {
    return TrafficKind.FILL;
  }

  @Override
  default Lane lane() {
    return Lane.FILL;
  }

  private static void encodeHeader(int type, long id, WireWriter writer) {
    writer.writeByte(type);
    writer.writeLong(id);
  }
}
