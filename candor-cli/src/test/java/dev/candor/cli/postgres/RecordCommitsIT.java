package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import dev.candor.client.CandorClient;
import dev.candor.client.Session;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

class RecordCommitsIT {
  @Test
  void leavesTheTransactionStateOfTheConnectionUnchanged() throws Exception {
    HttpServer origin =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            HttpHandlers.of(200, Headers.of("Candor-Version", "0:5:0"), ""));
    origin.start();
    URI url = URI.create("http://127.0.0.1:" + origin.getAddress().getPort());
    try (PostgresServer server = new PostgresServer();
        Connection connection = server.createDatabase("shard0").openConnection();
        CandorClient client = CandorClient.builder().origins(List.of(url)).build()) {
      BaseConnection driver = connection.unwrap(BaseConnection.class);
      Session session = client.openSession();
      connection.setAutoCommit(false);
      assertThatThrownBy(() -> session.recordCommits(connection))
          .hasMessageContaining("no Candor origin");
      assertThat(driver.getTransactionState()).isEqualTo(TransactionState.IDLE);

      TestDatabase.execute(connection, "CREATE PUBLICATION candor_test_0");
      connection.commit();
      assertThat(session.recordCommits(connection)).hasToString("0:5:0");
      assertThat(driver.getTransactionState()).isEqualTo(TransactionState.IDLE);
      assertThat(connection.getAutoCommit()).isFalse();
      assertThat(connection.isReadOnly()).isFalse();

      TestDatabase.execute(connection, "SELECT 1");
      session.recordCommits(connection);
      assertThat(driver.getTransactionState()).isEqualTo(TransactionState.OPEN);
    } finally {
      origin.stop(0);
    }
  }
}
