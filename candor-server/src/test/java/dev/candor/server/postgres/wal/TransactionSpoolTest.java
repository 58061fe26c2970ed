package dev.candor.server.postgres.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.postgres.sql.SqlConnection;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransactionSpoolTest {
  private static final int COMMITTED_XID = 3;
  private static final int MAX_XID = 320_000;

  /** One query for millions of subtransactions outlasts the socket's timeout. */
  @Test
  void everySubtransactionIsInOneQueryOfLimitedSize(@TempDir Path directory) throws Exception {
    List<long[]> parameters = new ArrayList<>();
    ResultSet noRows = createProxy(ResultSet.class, (_, _, _) -> false);
    PreparedStatement statement =
        createProxy(
            PreparedStatement.class,
            (_, method, arguments) ->
                method.getName().equals("setObject")
                    ? parameters.add((long[]) arguments[1])
                    : noRows);
    try (var spool = new TransactionSpool(directory)) {
      for (int xid = COMMITTED_XID; xid <= MAX_XID; xid++) {
        spool.appendMessage(xid, ByteBuffer.allocate(1));
      }
      spool.removeAborted(
          new SqlConnection(createProxy(Connection.class, (_, _, _) -> statement)), COMMITTED_XID);
    }
    assertThat(parameters.stream().mapToInt(xids -> xids.length))
        .allMatch(count -> count <= 100_000);
    assertThat(parameters.stream().flatMapToLong(Arrays::stream).sorted().toArray())
        .isEqualTo(LongStream.rangeClosed(COMMITTED_XID + 1, MAX_XID).toArray());
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            TransactionSpoolTest.class.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
