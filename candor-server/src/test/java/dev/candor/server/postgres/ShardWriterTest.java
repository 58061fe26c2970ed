package dev.candor.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.KeyIndex;
import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.OriginNode;
import dev.candor.core.origin.OriginSettings;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.Storage;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.server.postgres.failover.Members;
import dev.candor.server.postgres.sql.WalMessage;
import dev.candor.server.store.CommitLog;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writers of a real shard, whose mesh tasks the test runs one by one. */
class ShardWriterTest implements Storage, Network, CommitLog {
  private static final String KEY = "/items/1";
  private static final Peer ORIGIN =
      new Peer("origin", Role.ORIGIN, "r", new Address("origin", 1), 1);

  private final MemoryStore store = new MemoryStore();
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private final Queue<LongConsumer> meshTasks = new ArrayDeque<>();
  private final OriginNode node =
      new OriginNode(
          ORIGIN,
          new OriginSettings(0, 0, OriginSettings.DEFAULT_TICK_MILLIS, 0, 0),
          new Topology(List.of(List.of(ORIGIN.address())), List.of(), _ -> 0),
          this,
          (_, _, _, _, _) -> {},
          new SplittableRandom(1));
  private long nowNanos;
  private long committedBytes;

  @BeforeEach
  void startShard() {
    node.startLeading(this, StampAuthority.SINGLE_COPY);
    runMeshTasks(0);
  }

  @Test
  void sealedWriteDoesNotHideTheRowOfALaterCopy() throws InterruptedException {
    ShardWriter stream = createWriter();
    stream.writeChanges(List.of(new Change(KEY, "", new byte[] {1})), List.of(), null);
    runMeshTasks(1);
    createWriter().writeChanges(List.of(new Change(KEY, "", new byte[] {2})), List.of(), null);
    runMeshTasks(1);

    assertThat(stream.findContent(KEY).body()).containsExactly(2);
  }

  @Test
  void sealedDeleteDoesNotHideAPendingDeleteOfItsKey() throws InterruptedException {
    ShardWriter stream = createWriter();
    for (byte[] body : new byte[][] {null, {1}, null}) {
      stream.writeChanges(List.of(new Change(KEY, "", body)), List.of(), null);
    }
    runMeshTasks(2);
    var _ = stream.getDurableLsn();

    assertThat(stream.findContent(KEY).body()).isNull();
  }

  @Test
  void commitRewritesTheTablesOfTheCheckpointOnlyIfTheyChanged() throws InterruptedException {
    List<String> patterns = IntStream.range(0, 1_000).mapToObj("/table%d/{id}"::formatted).toList();
    var checkpoint =
        new Checkpoint(
            new Checkpoint.Source("system", 1, 1),
            patterns,
            List.of(),
            1,
            Map.of(),
            Members.NONE,
            null);
    ShardWriter stream = createWriter();
    assertThat(storeCheckpoint(stream, checkpoint)).isGreaterThan(patterns.size());

    checkpoint = checkpoint.withState(Map.of(), new WalMessage.Begin(1, 2, 3));
    assertThat(storeCheckpoint(stream, checkpoint)).isLessThan(patterns.size());

    checkpoint = checkpoint.withMapping(patterns.subList(1, patterns.size()), List.of(), 2);
    assertThat(storeCheckpoint(stream, checkpoint)).isGreaterThan(patterns.size());
  }

  @Override
  public void commit(Function<StoreView, Mutations> builder, Consumer<StoreSnapshot> onDurable) {
    Mutations mutations = builder.apply(openSnapshot());
    committedBytes += mutations.getEncoded().remaining();
    store.apply(mutations);
    callbacks.add(() -> onDurable.accept(openSnapshot()));
  }

  @Override
  public <T> void read(ReadKind kind, Supplier<T> task, Consumer<T> callback) {
    callbacks.add(() -> callback.accept(task.get()));
  }

  @Override
  public KeyIndex takeKeyIndex() {
    return null;
  }

  @Override
  public StoreSnapshot openSnapshot() {
    return store.openSnapshot();
  }

  @Override
  public boolean append(Mutations mutations) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void send(Address destination, Message message) {}

  @Override
  public boolean isWritable(Address destination, Lane lane) {
    return true;
  }

  /** Asserts that the store has {@code checkpoint}, and returns the bytes of its commit. */
  private long storeCheckpoint(ShardWriter writer, Checkpoint checkpoint)
      throws InterruptedException {
    committedBytes = 0;
    writer.writeChanges(List.of(), List.of(), checkpoint);
    runMeshTasks(1);
    try (StoreSnapshot view = openSnapshot()) {
      assertThat(Checkpoint.load(view)).isEqualTo(checkpoint);
    }
    return committedBytes;
  }

  private ShardWriter createWriter() {
    var writer =
        new ShardWriter(
            new ShardLeader(node, meshTasks::add, () -> 0, this, StampAuthority.SINGLE_COPY),
            () -> false);
    runMeshTasks(1);
    return writer;
  }

  /** Returns once the writes of the next {@code taskCount} tasks are sealed. */
  private void runMeshTasks(int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      meshTasks.remove().accept(nowNanos);
    }
    for (int millis = 0; millis < 200; millis++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
      node.poll(nowNanos);
      while (!callbacks.isEmpty()) {
        callbacks.remove().run();
      }
    }
  }
}
