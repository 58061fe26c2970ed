package dev.candor.server.postgres.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TransactionHeartbeatTest {
  @Test
  void heartbeatContinuesAfterTheTransactionWasInAFailedState() throws InterruptedException {
    var heartbeats = new CountDownLatch(2);
    Statement statement =
        createProxy(
            Statement.class,
            (_, method, _) -> {
              if (method.getName().equals("close")) {
                return null;
              }
              heartbeats.countDown();
              throw new SQLException("current transaction is aborted", "25P02");
            });
    var connection = new SqlConnection(createProxy(Connection.class, (_, _, _) -> statement));
    try (var _ = new TransactionHeartbeat(connection)) {
      assertThat(heartbeats.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            TransactionHeartbeatTest.class.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
