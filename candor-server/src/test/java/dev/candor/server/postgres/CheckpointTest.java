package dev.candor.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CheckpointTest {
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
    Mutations mutations = new Mutations();
    mutations.put(StoreKeys.forSourcePosition(), writer);
    MemoryStore store = new MemoryStore();
    store.apply(mutations);

    assertThat(Checkpoint.load(store.openSnapshot()))
        .isEqualTo(
            new Checkpoint(
                new Checkpoint.Source("system", 3, 16_400),
                List.of("/items/{id}"),
                0,
                Map.of(),
                new StandbyMonitor.Members(List.of("standby"), List.of(), Map.of()),
                null));
  }
}
