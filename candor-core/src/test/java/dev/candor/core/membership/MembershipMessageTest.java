package dev.candor.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.WireCopies;
import dev.candor.core.membership.MembershipMessage.Body;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class MembershipMessageTest {
  @Property(seed = "1", tries = 200)
  void everyMessageSurvivesTheCodec(
      @ForAll @AlphaChars String name,
      @ForAll @IntRange(max = 65_535) int port,
      @ForAll long bootId,
      @ForAll @LongRange(max = 1L << 50) long timeMillis,
      @ForAll Member.Status status,
      @ForAll boolean isRequest) {
    Address address = new Address(name, port);
    Address target = new Address("target", 1);
    Peer peer = new Peer(name, Role.EDGE, "region", address, bootId);
    Member alive =
        Member.createAlive(
            peer,
            timeMillis,
            timeMillis % 2 == 0,
            timeMillis % 3 == 0 ? null : new MemberKey(1, -2, 3, timeMillis));
    Member member =
        status == Member.Status.ALIVE ? alive : alive.withStatus(status, timeMillis + 1, peer);
    for (Body body :
        List.of(
            new MembershipMessage.Discover(),
            new MembershipMessage.Contacts(List.of(address, target)),
            new MembershipMessage.Probe(address, target),
            new MembershipMessage.Ack(address, target, bootId),
            new MembershipMessage.Gossip(List.of(alive, member)),
            new MembershipMessage.State(List.of(member), isRequest, !isRequest))) {
      MembershipMessage message = new MembershipMessage(timeMillis, body);
      assertThat(WireCopies.copyMessage(message)).isEqualTo(message);
    }
  }
}
