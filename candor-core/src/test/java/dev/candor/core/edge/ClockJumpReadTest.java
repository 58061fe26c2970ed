package dev.candor.core.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.cache.MapEntryCache;
import dev.candor.core.delta.Delta;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.page.PageCache;
import dev.candor.core.page.PageResult;
import dev.candor.core.read.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A jump of the lease clock ends every timeout, and so proves nothing about a waiting version. */
class ClockJumpReadTest {
  private static final Peer EDGE = new Peer("edge", Role.EDGE, "a", new Address("host", 2), 2);
  private static final List<Version> AFTER = List.of(new Version(0, 200, 0));

  private final EdgeFixture fixture = new EdgeFixture(3);

  @Test
  void pageReadDoesNotCallItsVersionUnknown() {
    var edge =
        new EdgeNode(
            EDGE,
            new Topology(List.of(List.of(new Address("host", 1))), List.of(), _ -> 0),
            new QueuedNetwork().connect(EDGE),
            new MapEntryCache(),
            new SplittableRandom(1),
            EdgeSettings.DEFAULT,
            0);
    List<PageResult> results = new ArrayList<>();
    edge.enablePages(PageCache.NONE).read(null, AFTER, (_, _, _) -> {}, results::add, 0);
    edge.poll(0);
    assertThat(results).isEmpty();

    edge.poll(LeaseClock.JUMP_NANOS);
    assertThat(results)
        .containsExactly(
            new PageResult.Refused(new ReadResult.Refused(ReadResult.Cause.TIMEOUT, 0)));
  }

  @Test
  void keyReadDoesNotCallItsVersionUnknown() {
    List<Object> outcome = fixture.startRead(AFTER, EdgeFixture.PRICE);
    fixture.advanceMillis(10);
    jumpClock();
    fixture.receiveDelta(0, 100, 110);
    assertThat(outcome).containsExactly(ReadResult.Cause.TIMEOUT);
  }

  @Test
  void stampFromBeforeTheJumpDoesNotCoverThePastOfAnUnreachableVersion() {
    long arrivalNanos = fixture.nowNanos;
    jumpClock();
    long resumedNanos = fixture.nowNanos;
    fixture.advanceMillis(500);
    Delta delta = fixture.createDelta(1, 100, 110, new long[0]);
    fixture.receiveDelta(delta.withStamp(resumedNanos - 100 * EdgeFixture.MILLISECOND));
    assertThat(fixture.state.coversPast(1, AFTER.getFirst(), arrivalNanos, fixture.nowNanos))
        .isFalse();

    fixture.receiveDelta(1, 110, 120);
    assertThat(fixture.state.coversPast(1, AFTER.getFirst(), arrivalNanos, fixture.nowNanos))
        .isTrue();
  }

  private void jumpClock() {
    fixture.nowNanos += LeaseClock.JUMP_NANOS;
    for (int shard = 0; shard < fixture.state.getShardCount(); shard++) {
      fixture.state.getStream(shard).recordResumption(fixture.nowNanos);
    }
  }
}
