package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.cache.HeapPool;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Address;
import dev.candor.core.origin.KeyOwnership;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.PlacementChange;
import dev.candor.core.origin.Storage;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.config.ClusterId;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.transport.EventLoops;
import dev.candor.server.transport.MeshSettings;
import dev.candor.server.transport.MeshTransport;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FormerOwnerCheckTest {
  private final EventLoopGroup loops = EventLoops.createGroup("mesh", 1);
  private long nowNanos;
  private int commitCount;

  private final class CountingStorage implements Storage {
    @Override
    public void commit(Function<StoreView, Mutations> builder, Consumer<StoreSnapshot> onDurable) {
      commitCount++;
    }

    @Override
    public <T> void read(ReadKind kind, Supplier<T> task, Consumer<T> callback) {
      callback.accept(task.get());
    }
  }

  @AfterEach
  void stopLoops() {
    EventLoops.shutDown(loops);
  }

  @Test
  void formerRulesOutliveTheLastOriginThatFollowsThem() {
    NodeContext context = createContext();
    var change = new PlacementChange(List.of(context.config().toPlacement().formatRules()), 1);
    var log = new OwnedKeysLog(null, new KeyOwnership(_ -> true, 1, change));
    FormerOwnerCheck check = new FormerOwnerCheck(context, log, new CountingStorage());
    nowNanos = context.clock().readNanos();
    Map<Address, Integer> outdatedOrigins =
        context.transport().getAdmission().getShardsByOriginWithOtherRules();

    outdatedOrigins.put(new Address("127.0.0.1", 7500), 1);
    pollForSeconds(check, 600);
    outdatedOrigins.clear();
    pollForSeconds(check, 120);
    assertThat(check.listFormerPlacements()).hasSize(1);
    assertThat(commitCount).isZero();

    pollForSeconds(check, 20);
    assertThat(check.listFormerPlacements()).isEmpty();
    assertThat(commitCount).isOne();
  }

  private void pollForSeconds(FormerOwnerCheck check, int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      check.poll(nowNanos);
    }
  }

  /** The transport is never started. */
  private NodeContext createContext() {
    NodeConfig config =
        ConfigLoader.parse("{role: origin, shards: [['127.0.0.1:7400'], ['127.0.0.1:7500']]}");
    LeaseClock clock = new LeaseClock(() -> 0, () -> 0);
    var settings =
        new MeshSettings(
            config.toPeer(1),
            new ClusterId("test"),
            config.getMeshBindAddress(),
            config.toTopology(),
            0,
            null,
            null);
    var transport = new MeshTransport(settings, loops.next(), clock);
    return new NodeContext(
        config,
        config.toPeer(1),
        clock,
        transport,
        null,
        null,
        null,
        loops.next(),
        loops,
        null,
        () -> null,
        new HeapPool(HeapSize.DEFAULT, config.role()));
  }
}
