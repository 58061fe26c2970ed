package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.WireCopies;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Message;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class OriginMessageTest {
  @Property(seed = "1")
  void decodesWhatItEncoded(
      @ForAll long queryNanos,
      @ForAll @IntRange(max = Topology.MAX_SHARD_COUNT - 1) int shard,
      @ForAll @LongRange(max = Long.MAX_VALUE / 2) long tick,
      @ForAll long offsetNanos) {
    for (Message message :
        List.of(
            new OriginMessage.TickQuery(queryNanos),
            new OriginMessage.RepeatQuery(
                queryNanos, tick, new IdempotencyKey(1, offsetNanos, shard)),
            new OriginMessage.RepeatAnswer(
                queryNanos, shard, OriginMessage.RepeatAnswer.Kind.WRITTEN, tick, tick),
            new OriginMessage.CollectionCheck(queryNanos, offsetNanos, true),
            new OriginMessage.HostsReport(List.of("first", "[::1]:5433"), List.of("*")),
            new OriginMessage.SurveyQuery(shard, queryNanos),
            new OriginMessage.SurveyAnswer(queryNanos, new Position(new Lineage(1, 2, 3), 4), tick),
            new OriginMessage.StoredRules(queryNanos, List.of(tick, offsetNanos), true, false),
            new OriginMessage.PositionReport(shard, new Position(new Lineage(1, 2, 3), tick)),
            new OriginMessage.TickReport(queryNanos, shard, tick, offsetNanos))) {
      assertThat(WireCopies.copyMessage(message)).isEqualTo(message);
    }
  }
}
