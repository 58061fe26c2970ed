package dev.candor.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.client.Version;
import dev.candor.core.causal.Lineage;
import dev.candor.core.causal.Position;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.FillAnswer;
import dev.candor.core.fill.FillMessage;
import dev.candor.core.fill.FillQuery;
import dev.candor.core.fill.FillReason;
import dev.candor.core.fill.FillStatus;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Address;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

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
    Address relayedFor = random.nextBoolean() ? null : new Address("::1", random.nextInt(65_536));
    byte[] body = new byte[random.nextInt(200)];
    random.nextBytes(body);
    Value value =
        random.nextBoolean()
            ? new Value(version, "", null)
            : new Value(version, "text/plain", body);
    Fill fill =
        new Fill(
            new ShardReader.StoredVersion(random.nextInt(Integer.MAX_VALUE), value, version.tick()),
            random.nextBoolean());
    FillQuery query =
        new FillQuery(
            random.nextLong(),
            pickConstant(FillQuery.Mode.values(), random),
            "/key",
            version.tick(),
            List.of(version),
            pickConstant(FillReason.values(), random));
    FillAnswer answer =
        new FillAnswer(random.nextLong(), pickConstant(FillStatus.values(), random), List.of(fill));
    return switch (random.nextInt(4)) {
      case 0 ->
          new FillMessage.Request(
              shard,
              pickConstant(FillMessage.Target.values(), random),
              "région",
              8,
              relayedFor,
              List.of(query));
      case 1 -> new FillMessage.Response(shard, position, relayedFor, List.of(answer, answer));
      case 2 -> new FillMessage.Exemption(shard, random.nextLong());
      default -> new FillMessage.Handover(shard, position, "/key", fill);
    };
  }

  private static <E> E pickConstant(E[] constants, RandomGenerator random) {
    return constants[random.nextInt(constants.length)];
  }
}
