package dev.candor.server.postgres.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.postgres.sql.RowEncoding;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.replication.PGReplicationStream;

class WalReaderTest {
  private static final int XID = 700;
  private static final int OID = 16_384;

  private final Queue<ByteBuffer> messages = new ArrayDeque<>();

  @TempDir Path directory;

  @Test
  void spooledRelationDoesNotReplaceOneThatArrivedLater() throws SQLException {
    addStreamedInsert("old");
    writeRelation(addMessage('R'), "new");
    writeInsert(addMessage('I'));
    addStreamCommit();
    writeInsert(addMessage('I'));

    assertThat(readColumnNames()).containsExactly("new", "old", "new");
  }

  @Test
  void spooledRelationReplacesAnEarlierOneAtItsCommit() throws SQLException {
    writeRelation(addMessage('R'), "old");
    addStreamedInsert("first");
    addStreamedInsert("second");
    writeInsert(addMessage('I'));
    addStreamCommit();
    writeInsert(addMessage('I'));

    assertThat(readColumnNames()).containsExactly("old", "first", "second", "second");
  }

  /** Returns the name of the only column for each row. */
  private List<String> readColumnNames() throws SQLException {
    var stream =
        (PGReplicationStream)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {PGReplicationStream.class},
                (_, _, _) -> messages.remove().flip());
    List<String> names = new ArrayList<>();
    try (var reader = new WalReader(stream, null, RowEncoding.UTF8, directory)) {
      while (!messages.isEmpty()) {
        if (reader.readMessage() instanceof WalMessage.RowChange) {
          names.add(reader.getRelation(OID).columns().getFirst().name());
        }
      }
    }
    return names;
  }

  private void addStreamedInsert(String columnName) {
    addMessage('S').putInt(XID);
    writeRelation(addMessage('R').putInt(XID), columnName);
    writeInsert(addMessage('I').putInt(XID));
    addMessage('E');
  }

  private void addStreamCommit() {
    addMessage('c').putInt(XID).put((byte) 0).putLong(1).putLong(2).putLong(3);
  }

  private ByteBuffer addMessage(char type) {
    ByteBuffer message = ByteBuffer.allocate(64).put((byte) type);
    messages.add(message);
    return message;
  }

  private static void writeRelation(ByteBuffer message, String columnName) {
    message.putInt(OID).put("public\0items\0d".getBytes(StandardCharsets.UTF_8));
    message
        .putShort((short) 1)
        .put((byte) 1)
        .put((columnName + "\0").getBytes(StandardCharsets.UTF_8));
    message.putInt(25).putInt(-1);
  }

  private static void writeInsert(ByteBuffer message) {
    message.putInt(OID).put((byte) 'N').putShort((short) 1).put((byte) 'n');
  }
}
