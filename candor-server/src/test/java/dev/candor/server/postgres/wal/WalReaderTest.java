package dev.candor.server.postgres.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.postgres.sql.RowEncoding;
import dev.candor.server.postgres.sql.WalMessage;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.replication.PGReplicationStream;

class WalReaderTest {
  private static final int XID = 700;
  private static final int OID = 16_384;

  private final Queue<ByteBuffer> messages = new ArrayDeque<>();

  @TempDir Path directory;

  @Test
  void spooledRelationDoesNotReplaceOneThatArrivedLater() throws Exception {
    addStreamedInsert("old");
    writeRelation(addMessage('R'), "new");
    writeInsert(addMessage('I'));
    addStreamCommit();
    writeInsert(addMessage('I'));

    assertThat(readColumnNames()).containsExactly("new", "old", "new");
  }

  @Test
  void spooledRelationReplacesAnEarlierOneAtItsCommit() throws Exception {
    writeRelation(addMessage('R'), "old");
    addStreamedInsert("first");
    addStreamedInsert("second");
    writeInsert(addMessage('I'));
    addStreamCommit();
    writeInsert(addMessage('I'));

    assertThat(readColumnNames()).containsExactly("old", "first", "second", "second");
  }

  @Test
  void detachedRowsLeaveTheirDependenciesInTheTransaction() throws Exception {
    addStreamedInsert("first");
    addMessage('S').putInt(XID);
    writeLogical(addMessage('M').putInt(XID), "candor.after");
    addMessage('E');
    addStreamedInsert("second");
    addStreamCommit();

    try (WalReader reader = createReader()) {
      skipToRow(reader);
      assertThat(reader.findDetachableOids()).containsExactly((long) OID);
      WalReader.DetachedRows rows = reader.detachRows();
      assertThat(reader.readMessage()).isEqualTo(new WalMessage.Logical("candor.after", ""));
      assertThat(reader.readMessage()).isEqualTo(new WalMessage.Commit());
      assertThat(rows.relations())
          .extracting(relation -> relation.columns().getFirst().name())
          .containsExactly("first", "second");
      try (SpooledTransaction spooled = rows.spooled()) {
        assertThat(spooled.readMessage()).isInstanceOf(WalMessage.Logical.class);
        assertThat(spooled.readMessage()).isInstanceOf(WalMessage.Relation.class);
        assertThat(spooled.readMessage()).isInstanceOf(WalMessage.RowChange.class);
        assertThat(spooled.readMessage()).isNull();
      }
    }
  }

  /** The last case has more messages than a summary keeps. */
  @ParameterizedTest
  @CsvSource({"candor.ddl, 1", ", 1", "candor.after, 20000"})
  void rowsBeforeDdlOrATruncateAreNotDetachable(String prefix, int messageCount) throws Exception {
    addStreamedInsert("first");
    addMessage('S').putInt(XID);
    for (int count = 0; count < messageCount; count++) {
      if (prefix == null) {
        addMessage('T').putInt(XID).putInt(1).put((byte) 0).putInt(OID);
      } else {
        writeLogical(addMessage('M').putInt(XID), prefix);
      }
    }
    addMessage('E');
    addStreamedInsert("second");
    addStreamedInsert("third");
    addStreamCommit();

    try (WalReader reader = createReader()) {
      skipToRow(reader);
      assertThat(reader.findDetachableOids()).isNull();
      skipToRow(reader);
      assertThat(reader.findDetachableOids()).containsExactly((long) OID);
    }
  }

  private static void skipToRow(WalReader reader) throws Exception {
    while (!(reader.readMessage() instanceof WalMessage.RowChange)) {
      // Only its position matters.
    }
  }

  private WalReader createReader() {
    var stream =
        (PGReplicationStream)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {PGReplicationStream.class},
                (_, _, _) -> messages.remove().flip());
    return new WalReader(stream, null, RowEncoding.UTF8, directory);
  }

  private static void writeLogical(ByteBuffer message, String prefix) {
    message
        .put((byte) 1)
        .putLong(0)
        .put((prefix + "\0").getBytes(StandardCharsets.UTF_8))
        .putInt(0);
  }

  /** Returns the name of the only column for each row. */
  private List<String> readColumnNames() throws Exception {
    List<String> names = new ArrayList<>();
    try (WalReader reader = createReader()) {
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
