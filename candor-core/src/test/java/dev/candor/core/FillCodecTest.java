package dev.candor.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.client.Version;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.FillMessage;
import dev.candor.core.fill.FillQuery;
import dev.candor.core.fill.FillReason;
import dev.candor.core.fill.Grant;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Ownership;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FillCodecTest {
  @Property(seed = "1", tries = 300)
  void messageSurvivesEncoding(@ForAll long seed) {
    Message message = createMessage(new SplittableRandom(seed));
    assertThat(MessageCodec.decode(new WireReader(encodeMessage(message))))
        .usingRecursiveComparison()
        .isEqualTo(message);
  }

  @Property(seed = "2", tries = 50)
  void everyTruncationIsMalformed(@ForAll long seed) {
    byte[] encoded = encodeMessage(createMessage(new SplittableRandom(seed)));
    for (int length = 0; length < encoded.length; length++) {
      WireReader reader = new WireReader(encoded, 0, length);
      assertThatThrownBy(() -> MessageCodec.decode(reader))
          .isInstanceOf(MalformedMessageException.class);
    }
  }

  @Test
  void optionalFieldsSurviveEncoding() {
    Peer peer = new Peer("edge", Role.EDGE, "region", new Address("host", 1), 1);
    var log = new Grant.LogState(1, 2, 3);
    var grant =
        new Grant(0, 8, 1, 2, 3, log, Ownership.UNKNOWN, List.of(), 4, false, false, 5, 0x81);
    var detour = new LogMessage.Detour(peer, List.of(peer.address()), grant);

    for (Message message :
        List.of(grant, detour, new Copy.Ack(0, 1, 2, false, 3, List.of(), 100))) {
      assertThat(MessageCodec.decode(new WireReader(encodeMessage(message)))).isEqualTo(message);
    }
  }

  static byte[] encodeMessage(Message message) {
    WireWriter writer = new WireWriter();
    MessageCodec.encode(message, writer);
    return writer.toByteArray();
  }

  static Message createMessage(RandomGenerator random) {
    int shard = random.nextInt(Topology.MAX_SHARD_COUNT);
    Version version = new Version(shard, random.nextLong(1L << 50), random.nextInt(100_000));
    Position position =
        new Position(new Lineage(1, Lineage.createEpoch(random, 2), 3), version.tick());
    Address detour = random.nextBoolean() ? null : new Address("::1", random.nextInt(65_536));
    byte[] body = new byte[random.nextInt(200)];
    random.nextBytes(body);
    Value value =
        random.nextBoolean()
            ? new Value(version, "", null)
            : new Value(version, "text/plain", body);
    Fill fill =
        new Fill(
            "/key",
            new ShardReader.StoredVersion(random.nextInt(Integer.MAX_VALUE), value, version.tick()),
            random.nextBoolean());
    FillQuery query =
        new FillQuery(
            "/key",
            version.tick(),
            random.nextBoolean(),
            List.of(version),
            pickConstant(FillReason.values(), random));
    Peer peer = new Peer("edge", Role.EDGE, "région", new Address("::1", 1), random.nextLong());
    Ownership ownership = new Ownership(version.tick(), random.nextBoolean() ? peer : null);
    BitSet bits = BitSet.valueOf(body);
    var request = new LogMessage.Request(shard, 1, 2, 3, 4, random.nextBoolean(), List.of(query));
    return switch (pickConstant(FillMessage.Type.values(), random)) {
      case REPORT ->
          new Report(
              shard,
              8,
              random.nextLong(),
              detour,
              new Report.Receipt(1, random.nextLong(), 2, bits, 3, 4),
              new Report.Candidacy(
                  5, Report.Standing.PREFERRED, 2, 6, true, Report.NO_CURSOR, peer),
              List.of(random.nextInt()));
      case GRANT ->
          new Grant(
              shard,
              8,
              random.nextLong(),
              random.nextLong(),
              random.nextLong(),
              new Grant.LogState(1, 2, 3),
              ownership,
              List.of(peer),
              4,
              random.nextBoolean(),
              random.nextBoolean(),
              random.nextInt(900_000_000),
              0);
      case REQUEST -> request;
      case SEGMENT -> new LogMessage.Segment(shard, 1, 2, 3, body);
      case DETOUR -> new LogMessage.Detour(peer, List.of(peer.address()), request);
      case QUERY -> new RegionMessage.Query(shard, 1, 2, query);
      case ANSWER -> new RegionMessage.Answer(shard, position, fill);
      case REFUSAL -> new RegionMessage.Refusal(shard, "/key");
      case KEY_REQUEST -> new RegionMessage.KeyRequest(shard, "/key");
      case FOLLOWERS -> new RegionMessage.Followers(shard, ownership, List.of(peer));
      case NOTICE -> new RegionMessage.Notice(shard, ownership, random.nextBoolean());
      case PING ->
          new RegionMessage.Ping(random.nextLong(), random.nextBoolean(), random.nextBoolean());
      case COPY ->
          new Copy(
              shard,
              random.nextLong(),
              1,
              new Copy.Progress(ownership, 2, true),
              position,
              3,
              List.of(
                  fill,
                  new Fill("/k\uD83D\uDE00", fill.stored(), false),
                  new Fill("/k\uD83D\uDE01", fill.stored(), false)),
              List.of(fill.key()),
              bits);
      case COPY_ACK ->
          new Copy.Ack(
              shard, random.nextLong(), 1, random.nextBoolean(), 3, List.of(random.nextInt()), 0);
    };
  }

  private static <E> E pickConstant(E[] constants, RandomGenerator random) {
    return constants[random.nextInt(constants.length)];
  }
}
