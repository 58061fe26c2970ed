package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.MessageCodec;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.delta.IdFilter;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Topology;
import dev.candor.core.repair.Cursor;
import dev.candor.core.repair.RepairMessage;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

class BroadcastMessageTest {
  @Property(seed = "1", tries = 100)
  void everyMessageSurvivesTheCodec(
      @ForAll @IntRange(max = Topology.MAX_SHARD_COUNT - 1) int shard,
      @ForAll @LongRange(min = 1, max = 1L << 50) long tick,
      @ForAll Lane lane,
      @ForAll TrafficKind kind,
      @ForAll @Size(min = 1, max = 3_000) byte[] payload) {
    Lineage lineage = new Lineage(1, tick + 1, tick + 2);
    Cursor cursor = new Cursor(shard, lineage.epoch(), tick, tick / 2);
    EpochChain chain = new EpochChain(1, List.of(new EpochChain.Link(lineage.epoch(), tick, 3)));
    Delta delta = new Delta(shard, lineage, tick / 2, tick, KeySet.of(shard), Dependencies.NONE, 0);
    List<Address> addresses = List.of(new Address("host", shard));
    for (Message message :
        List.of(
            new BroadcastMessage.Push(
                lane,
                kind,
                tick,
                List.of(shard),
                List.of(new BroadcastMessage.ShardChain(shard, chain)),
                List.of(FrameBuilder.createFrame(delta))),
            new BroadcastMessage.Subscribe(tick, tick + 1, true, true, 40, List.of(cursor)),
            new BroadcastMessage.SeenPosition(shard, new Position(lineage, tick), tick + 3),
            new BroadcastMessage.PositionQuery(shard, shard + 1),
            new BroadcastMessage.PositionAnswer(shard, shard + 1, new Position(lineage, tick)),
            new BroadcastMessage.Referral(shard, addresses),
            new BroadcastMessage.FilterUpdate(
                List.of(
                    new BroadcastMessage.FilterUpdate.Change(shard, IdFilter.NONE),
                    new BroadcastMessage.FilterUpdate.Change(
                        shard, new IdFilter(tick, KeySet.of(shard, 5_000))))),
            new BroadcastMessage.FilteredPush(
                new BroadcastMessage.Push(
                    lane,
                    kind,
                    tick,
                    List.of(),
                    List.of(),
                    List.of(FrameBuilder.createFrame(delta))),
                -tick,
                List.of(new BroadcastMessage.FilteredPush.Omission(shard, tick, tick + 1))),
            new BroadcastMessage.Fragment(kind, tick, ErasureCode.encode(payload).getLast()),
            new BroadcastMessage.AggregatedSubscribe(
                new BroadcastMessage.Subscribe(tick, 0, false, List.of(cursor)), true),
            new BroadcastMessage.AggregatedPush(
                new BroadcastMessage.Fragment(kind, tick, ErasureCode.encode(payload).getFirst())),
            new RepairMessage.Probe(lane, shard, shard + 1, -tick),
            new RepairMessage.Digest(
                lane,
                shard,
                List.of(tick, 0L),
                List.of(shard, 900),
                -tick,
                shard,
                addresses,
                List.of(shard)))) {
      WireWriter writer = new WireWriter();
      MessageCodec.encode(message, writer);
      assertThat(MessageCodec.decode(new WireReader(writer.toByteArray()))).isEqualTo(message);
      assertThat(writer.size()).isLessThanOrEqualTo(Lane.MAX_DATAGRAM_BYTES);
    }
  }
}
