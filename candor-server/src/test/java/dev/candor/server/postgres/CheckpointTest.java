package dev.candor.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.postgres.failover.Members;
import dev.candor.server.postgres.failover.PhysicalSlots;
import dev.candor.server.postgres.sql.WalMessage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
  @Test
  void format3KeepsItsPositionAndStandbys() {
    WireWriter writer = new WireWriter();
    writer.writeByte(3);
    writer.writeString("system");
    writer.writeVarLong(3);
    writer.writeVarLong(16_400);
    writer.writeList(List.of("/items/{id}"), (pattern, output) -> output.writeString(pattern));
    writer.writeLong(77);
    writer.writeList(List.<String>of(), (pattern, output) -> output.writeString(pattern));
    writer.writeList(List.of("standby"), (name, output) -> output.writeString(name));
    writer.writeList(List.of("first:5432"), (host, output) -> output.writeString(host));
    writer.writeList(
        List.of("second:5432"),
        (host, output) -> {
          output.writeString(host);
          output.writeString("standby");
        });
    writer.writeBoolean(true);
    writer.writeLong(1);
    writer.writeLong(2);
    writer.writeInt(3);

    assertThat(loadCheckpoint(writer.toByteArray()))
        .isEqualTo(
            new Checkpoint(
                new Checkpoint.Source("system", 3, 16_400),
                List.of("/items/{id}"),
                null,
                77,
                Map.of(),
                new Members(
                    "", List.of("standby"), Map.of(), List.of(), List.of("first:5432"), Map.of()),
                new WalMessage.Begin(1, 2, 3)));
  }

  @Test
  void format4KeepsItsStandbysAndProvenHostsAndIsBoundToNoSystem() {
    WireWriter writer = new WireWriter();
    writer.writeByte(4);
    writer.writeString("system");
    writer.writeVarLong(3);
    writer.writeVarLong(16_400);
    writer.writeList(List.of("/items/{id}"), (pattern, output) -> output.writeString(pattern));
    writer.writeBoolean(false);
    writer.writeLong(77);
    writer.writeList(List.<String>of(), (pattern, output) -> output.writeString(pattern));
    writer.writeList(
        List.of("a", "b"),
        (name, output) -> List.of(name, "10.0.0.2", "slot").forEach(output::writeString));
    writer.writeList(List.of("first"), (host, output) -> output.writeString(host));
    writer.writeList(
        List.of("a", "b"),
        (name, output) -> {
          List.of("host-" + name, "10.0.0.2:5432", "first:5432", name, "10.0.0.2", "slot")
              .forEach(output::writeString);
          output.writeBoolean(name.equals("a"));
        });
    writer.writeBoolean(true);
    writer.writeLong(1);
    writer.writeLong(2);
    writer.writeInt(3);

    Checkpoint checkpoint = loadCheckpoint(writer.toByteArray());

    assertThat(checkpoint.transaction()).isEqualTo(new WalMessage.Begin(1, 2, 3));
    assertThat(checkpoint.members())
        .isEqualTo(
            new Members(
                "",
                List.of("a", "b"),
                Map.of(),
                List.of(),
                List.of("first"),
                Map.of("host-a", new Members.ListedStandby("a", "10.0.0.2:5432"))));
  }

  /** Store format 6 has that version in the state's record, and the position in its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void version5KeepsItsMembersAndHasNoClients(boolean hasStateRecord) {
    WireWriter writer = new WireWriter();
    writer.writeByte(5);
    writer.writeString("system");
    writer.writeVarLong(3);
    writer.writeVarLong(16_400);
    writer.writeList(List.of("/items/{id}"), (pattern, output) -> output.writeString(pattern));
    writer.writeBoolean(false);
    writer.writeLong(77);
    writer.writeList(List.<String>of(), (pattern, output) -> output.writeString(pattern));
    writer.writeString("system");
    for (List<String> list :
        List.<List<String>>of(List.of("standby"), List.of(), List.of("first"), List.of())) {
      writer.writeList(list, (element, output) -> output.writeString(element));
    }
    writer.writeBoolean(false);

    WireWriter position = new WireWriter();
    position.writeBoolean(true);
    position.writeLong(1);
    position.writeLong(2);
    position.writeInt(3);

    Checkpoint checkpoint =
        hasStateRecord
            ? migrateCheckpoint(position.toByteArray(), writer.toByteArray())
            : loadCheckpoint(writer.toByteArray());

    assertThat(checkpoint.transaction())
        .isEqualTo(hasStateRecord ? new WalMessage.Begin(1, 2, 3) : null);
    assertThat(checkpoint.members())
        .isEqualTo(
            new Members(
                "system", List.of("standby"), Map.of(), List.of(), List.of("first"), Map.of()));
  }

  @Test
  void currentFormatKeepsEveryField() {
    var checkpoint =
        new Checkpoint(
            new Checkpoint.Source("system", 3, 16_400),
            List.of("/items/{id}"),
            List.of("/others/{id}"),
            77,
            Map.of(),
            new Members(
                "system",
                List.of("standby", "standby"),
                Map.of("7@1", new Members.ProvisionalCount("standby", 3)),
                List.of(new Members.Client("standby", "10.0.0.2", "slot", "10.0.0.2:5432")),
                List.of("first"),
                Map.of("second", new Members.ListedStandby("standby", "10.0.0.2:5432")),
                new PhysicalSlots.State(
                    Map.of("slot", true, "unseen", false), Set.of("slot", "idle"))),
            new WalMessage.Begin(1, 2, 3));

    assertThat(loadCheckpoint(checkpoint.encode())).isEqualTo(checkpoint);
    assertThat(migrateCheckpoint(checkpoint.encodePosition(), checkpoint.encode()))
        .isEqualTo(checkpoint);
  }

  @Test
  void positionKeepsTheServedPositionOrEstimatesIt() {
    var transaction = new WalMessage.Begin(900, 2, 3);
    var checkpoint =
        new Checkpoint(
            new Checkpoint.Source("system", 3, 16_400),
            List.of(),
            List.of(),
            77,
            Map.of(),
            Members.NONE,
            transaction,
            new ServedPosition(500, "1.5", true, List.of(new ServedPosition.Abort(7, 600))));
    WireWriter formerPosition = new WireWriter();
    formerPosition.writeBoolean(true);
    formerPosition.writeLong(transaction.commitLsn());
    formerPosition.writeLong(transaction.commitMicros());
    formerPosition.writeInt(transaction.xid());

    assertThat(migrateCheckpoint(checkpoint.encodePosition(), checkpoint.encode()))
        .isEqualTo(checkpoint);
    assertThat(migrateCheckpoint(formerPosition.toByteArray(), checkpoint.encode()).served())
        .isEqualTo(new ServedPosition(900, ""));
    formerPosition.writeLong(500);
    formerPosition.writeString("1.5");
    formerPosition.writeBoolean(false);
    assertThat(migrateCheckpoint(formerPosition.toByteArray(), checkpoint.encode()).served())
        .isEqualTo(new ServedPosition(500, "1.5"));
  }

  @Test
  void servedPositionKeepsTheAbortsAroundItsChangeAndTheLatest() {
    ServedPosition position = ServedPosition.NONE;
    for (long xid = 1; xid <= 30; xid++) {
      position = position.withAbort(new ServedPosition.Abort(xid, 100 * xid));
      position = xid == 10 ? position.withChangeLsn(1_050) : position;
    }

    assertThat(position.listAbortedXids(Long.MAX_VALUE))
        .containsExactly(8L, 9L, 10L, 11L, 12L, 13L, 28L, 29L, 30L);
    assertThat(position.listAbortedXids(1_200)).containsExactly(8L, 9L, 10L, 11L);
  }

  @Test
  void format2KeepsItsTemplatesAndStandbysAndNeedsASnapshot() {
    WireWriter writer = new WireWriter();
    writer.writeByte(2);
    writer.writeString("system");
    writer.writeVarLong(3);
    writer.writeVarLong(16_400);
    writer.writeList(List.of("/items/{id}"), (pattern, output) -> output.writeString(pattern));
    writer.writeList(
        List.of("/items/{id}"),
        (pattern, output) -> {
          output.writeString(pattern);
          for (long field = 0; field < 9; field++) {
            output.writeLong(field);
          }
        });
    writer.writeList(List.of("standby"), (name, output) -> output.writeString(name));
    writer.writeBoolean(true);
    writer.writeLong(1);
    writer.writeLong(2);
    writer.writeInt(3);

    assertThat(loadCheckpoint(writer.toByteArray()))
        .isEqualTo(
            new Checkpoint(
                new Checkpoint.Source("system", 3, 16_400),
                List.of("/items/{id}"),
                null,
                0,
                Map.of(),
                new Members("", List.of("standby"), Map.of(), List.of(), List.of(), Map.of()),
                null));
  }

  private static Checkpoint loadCheckpoint(byte[] encoded) {
    return migrateCheckpoint(encoded, null);
  }

  /** Returns what a leader reads after the migration, which a follower must read before it. */
  private static Checkpoint migrateCheckpoint(byte[] position, byte @Nullable [] state) {
    Mutations mutations = new Mutations();
    mutations.put(StoreKeys.forSourcePosition(), position);
    if (state != null) {
      mutations.put(StoreKeys.forSourceState(), state);
    }
    MemoryStore store = new MemoryStore();
    store.apply(mutations);
    Checkpoint unmigrated = CheckpointMigration.loadCheckpoint(store.openSnapshot());
    Mutations migration = new Mutations();
    CheckpointMigration.addStep(store.openSnapshot(), migration);
    store.apply(migration);

    assertThat(CheckpointMigration.isDue(store.openSnapshot())).isFalse();
    Checkpoint migrated = Checkpoint.load(store.openSnapshot());
    assertThat(migrated).isEqualTo(unmigrated);
    return migrated;
  }
}
