package dev.candor.core.membership;

import dev.candor.core.node.Address;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** The messages of the membership protocol. Each carries its sender's {@link RegionClock}. */
public record MembershipMessage(long regionMillis, Body body) implements Message {
  /** The part that differs between message types. */
  public sealed interface Body {}

  /** Asks a seed of any region for edges of the sender's region. */
  public record Discover() implements Body {}

  /**
   * Answers {@link Discover}. A seed of the same region is itself a contact, and lists only one on
   * the caller's host.
   */
  public record Contacts(List<Address> addresses) implements Body {}

  /** Probes {@code target} for {@code prober}. Any other receiver forwards it to the target. */
  public record Probe(Address prober, Address target) implements Body {}

  /** Answers a {@link Probe} along its path, with the digest of the target's view. */
  public record Ack(Address prober, Address target, long viewDigest) implements Body {}

  /** Floods records that were new to the sender. */
  public record Gossip(List<Member> members) implements Body {
    /** Allows for the protocol, the region clock, the type and the count. */
    private static final int MAX_RECORD_BYTES = Lane.MAX_DATAGRAM_BYTES - 16;

    /** A larger message would need a connection. */
    static List<Gossip> splitIntoDatagrams(List<Member> members) {
      List<Gossip> parts = new ArrayList<>();
      WireWriter writer = new WireWriter();
      int startIndex = 0;
      for (int index = 0; index < members.size(); index++) {
        members.get(index).encode(writer);
        if (writer.size() > MAX_RECORD_BYTES && index > startIndex) {
          parts.add(new Gossip(members.subList(startIndex, index)));
          startIndex = index;
          writer.clear();
          members.get(index).encode(writer);
        }
      }
      if (startIndex < members.size()) {
        parts.add(new Gossip(members.subList(startIndex, members.size())));
      }
      return parts;
    }
  }

  /**
   * Transfers the sender's whole table: to join, to merge split halves, or to repair lost gossip.
   *
   * @param isRequest whether the receiver answers with its own table
   * @param isJoining whether the sender accepts members whatever the age of their announcements
   */
  public record State(List<Member> members, boolean isRequest, boolean isJoining) implements Body {}

  public static MembershipMessage decode(WireReader reader) {
    long regionMillis = reader.readVarLong();
    int type = reader.readByte();
    Body body =
        switch (type) {
          case 0 -> new Discover();
          case 1 -> new Contacts(reader.readList(Address::decode));
          case 2 -> new Probe(Address.decode(reader), Address.decode(reader));
          case 3 -> new Ack(Address.decode(reader), Address.decode(reader), reader.readLong());
          case 4 -> new Gossip(reader.readList(Member::decode));
          case 5 ->
              new State(
                  reader.readList(Member::decode), reader.readBoolean(), reader.readBoolean());
          default -> throw new MalformedMessageException("unknown membership message type " + type);
        };
    return new MembershipMessage(regionMillis, body);
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarLong(regionMillis);
    switch (body) {
      case Discover() -> writer.writeByte(0);
      case Contacts contacts -> {
        writer.writeByte(1);
        writer.writeList(contacts.addresses, Address::encode);
      }
      case Probe probe -> {
        writer.writeByte(2);
        probe.prober.encode(writer);
        probe.target.encode(writer);
      }
      case Ack ack -> {
        writer.writeByte(3);
        ack.prober.encode(writer);
        ack.target.encode(writer);
        writer.writeLong(ack.viewDigest);
      }
      case Gossip gossip -> {
        writer.writeByte(4);
        writer.writeList(gossip.members, Member::encode);
      }
      case State state -> {
        writer.writeByte(5);
        writer.writeList(state.members, Member::encode);
        writer.writeBoolean(state.isRequest);
        writer.writeBoolean(state.isJoining);
      }
    }
  }

  @Override
  public Protocol protocol() {
    return Protocol.MEMBERSHIP;
  }

  @Override
  public Lane lane() {
    return body instanceof State ? Lane.LIVE : Lane.DATAGRAM;
  }

  @Override
  public TrafficKind trafficKind() {
    return TrafficKind.CONTROL;
  }
}
