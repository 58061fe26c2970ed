package dev.candor.server.origin;

import dev.candor.core.MessageCodec;
import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.fill.FillQuery;
import dev.candor.core.fill.FillReason;
import dev.candor.core.fill.Grant;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.OriginNode;
import dev.candor.core.origin.OriginSettings;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.Storage;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.http.Problem;
import dev.candor.server.store.ShardStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the leader's code on a store in memory, without a network. A follower would otherwise load
 * and interpret that code during its first failover; see journal/failover.md.
 */
final class LeaderWarmUp implements Storage, Network {
  private static final Duration START_DELAY = Duration.ofSeconds(2);
  private static final int EPOCH_COUNT = 3;
  private static final int WRITES_PER_EPOCH = 2_000;
  private static final int KEY_COUNT = 200;
  private static final Peer ORIGIN =
      new Peer("origin", Role.ORIGIN, "region", new Address("origin", 1), 1);
  private static final Peer EDGE = new Peer("edge", Role.EDGE, "other", new Address("edge", 1), 2);

  private final MemoryStore store = new MemoryStore();
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;
  private int fillCount;
  private Grant.LogState log = new Grant.LogState(0, 0, 0);
  private long generation;

  /**
   * Runs the workload once {@code store} follows a leader, unless this replica leads first. It
   * takes half of a start's CPU time, which a shard without a leader needs for its election.
   */
  static AutoCloseable schedule(ShardStore store, IntSupplier replicaIndex) {
    Runnable task =
        () -> {
          try {
            do {
              Thread.sleep(START_DELAY);
            } while (store.getLeaderIndex() == ShardStore.NO_LEADER);
            // The shard serves after its witness wait, and so do the others of a restarted host.
            Thread.sleep(START_DELAY);
            if (store.getLeaderIndex() != replicaIndex.getAsInt()) {
              var _ = new LeaderWarmUp().runWorkload();
            }
          } catch (InterruptedException _) {
            // The origin has stopped.
          }
        };
    return Thread.ofPlatform().name("leader-warm-up").daemon().start(task)::interrupt;
  }

  /** Returns the number of fills that the node answered. */
  int runWorkload() {
    Problem.createRefusal("no_leader", "warm-up").toResponse().release();
    OriginNode node =
        new OriginNode(
            ORIGIN,
            new OriginSettings(0, 0, OriginSettings.DEFAULT_TICK_MILLIS, 0, 0),
            new Topology(List.of(List.of(ORIGIN.address())), List.of(), _ -> 0),
            this,
            (_, _, _, _, _) -> fillCount++,
            random);
    Cursor cursor = new Cursor(0, 0, 0, 0);
    for (int index = 0; index < EPOCH_COUNT * WRITES_PER_EPOCH; index++) {
      if (index % WRITES_PER_EPOCH == 0) {
        node.startLeading(this, StampAuthority.SINGLE_COPY);
      }
      if (index % 100 == 0) {
        node.onMessage(
            EDGE,
            new BroadcastMessage.Subscribe(index, Long.MAX_VALUE, false, List.of(cursor)),
            nowNanos);
      }
      Change change =
          new Change("/" + random.nextInt(KEY_COUNT), "", index % 50 == 0 ? null : new byte[100]);
      node.write(new WriteRequest(List.of(change), List.of()), _ -> {}, nowNanos);
      node.onMessage(EDGE, createFillMessage(index, cursor), nowNanos);
      nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
      node.poll(nowNanos);
      while (!callbacks.isEmpty()) {
        callbacks.remove().run();
      }
      var position = node.getStatus().position();
      cursor = new Cursor(0, position.lineage().epoch(), position.tick(), 0);
    }
    return fillCount;
  }

  @Override
  public void commit(Function<StoreView, Mutations> builder, Consumer<StoreSnapshot> onDurable) {
    store.apply(builder.apply(store.openSnapshot()));
    callbacks.add(() -> onDurable.accept(store.openSnapshot()));
  }

  @Override
  public <T> void read(ReadKind kind, Supplier<T> task, Consumer<@Nullable T> callback) {
    callbacks.add(() -> callback.accept(task.get()));
  }

  @Override
  public void send(Address destination, Message message) {
    MessageCodec.encode(message, new WireWriter());
    if (message instanceof Grant grant) {
      log = grant.log();
      generation = grant.ownership().generation();
    }
  }

  @Override
  public boolean isWritable(Address destination, Lane lane) {
    return true;
  }

  private Message createFillMessage(int index, Cursor cursor) {
    if (index % 10 == 0) {
      var receipt =
          new Report.Receipt(
              log.id(), nowNanos, log.end(), new BitSet(), Integer.MAX_VALUE, Integer.MAX_VALUE);
      var candidacy =
          new Report.Candidacy(
              generation, Report.Standing.PREFERRED, 0, 0, false, Report.NO_CURSOR, null);
      return new Report(0, cursor.epoch(), nowNanos, null, receipt, candidacy, List.of());
    }
    FillQuery query =
        new FillQuery(
            "/" + random.nextInt(KEY_COUNT),
            cursor.tick(),
            false,
            List.of(),
            FillReason.FIRST_READ);
    return new LogMessage.Request(0, log.id(), generation, index, log.end(), false, List.of(query));
  }
}
