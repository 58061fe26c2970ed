package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.ExchangeExampleIT.clickWhenLive;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Browser;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.server.admin.ResourceStack;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of the example exchange. No order at a price of 1 or 2 trades. */
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OpenExchangeBugsIT {
  @AutoClose private static final ResourceStack RESOURCES = new ResourceStack();
  private static ExchangeExample example;
  private static Browser browser;

  @BeforeAll
  static void startExample(@TempDir Path directory) throws IOException {
    example = RESOURCES.push(new ExchangeExample(directory));
    URI edge = ClusterManifest.read(directory.resolve("cluster")).edges().getFirst().url();
    browser = RESOURCES.push(new Browser(edge.resolve("/exchange/")));
  }

  @Test
  @ExpectedToFail(
      value = "Place stays enabled while its order is being sent",
      withExceptions = AssertionError.class)
  void doubleClickPlacesOneOrder() throws Exception {
    replaceOrders(0);
    browser.evaluateExpression("document.forms[0].price.value = '1'");
    waitUntilTrue(
        "(button => button.matches(':enabled') && (button.click(), button.click(), true))(document.querySelector('#submit'))");

    assertThat(waitForOrderCount(2)).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "The next order's button moves under the pointer",
      withExceptions = AssertionError.class)
  void doubleClickCancelsOneOrder() throws Exception {
    replaceOrders(2);
    clickWhenLive(browser, "#orders button");
    browser.awaitElementCount("#orders tr", 1);
    waitUntilTrue(
        "(button => button.matches(':enabled') && (button.dispatchEvent(new MouseEvent('click', {detail: 2})), true))(document.querySelector('#orders button'))");

    assertThat(waitForOrderCount(0)).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "The list of open orders has a limit of 50",
      withExceptions = AssertionError.class)
  void everyOpenOrderCanBeCancelled() throws Exception {
    replaceOrders(51);

    assertThat(browser.evaluateExpression("document.querySelectorAll('#orders button').length"))
        .isEqualTo(51L);
  }

  @Test
  @ExpectedToFail(value = "Numbers must have one spelling", withExceptions = AssertionError.class)
  void orderMayHaveAnyNumberThatTheFormAccepts() {
    assertThat(placeOrder(".5")).isEqualTo(200L);
  }

  @Test
  @ExpectedToFail(
      value = "The application serves only /exchange/",
      withExceptions = AssertionError.class)
  void pageOpensWithoutItsFinalSlash() {
    assertThat(browser.evaluateExpression("fetch('/exchange').then(({status}) => status)"))
        .isEqualTo(200L);
  }

  @Order(Integer.MAX_VALUE)
  @Test
  @ExpectedToFail(
      value = "The application opens its connections once",
      withExceptions = AssertionError.class)
  void applicationReconnectsToItsDatabase() throws Exception {
    queryMarket(
        "SELECT count(pg_terminate_backend(pid, 10000)) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()");

    assertThat(List.of(placeOrder("1"), placeOrder("1"))).endsWith(200L);
  }

  /** Returns the status. */
  private static Object placeOrder(String price) {
    return browser.evaluateExpression(
        """
        fetch("orders", {
          method: "POST",
          headers: {"Content-Type": "application/json"},
          body: JSON.stringify({side: "buy", price: "%s", size: "1"}),
        }).then(({status}) => status)
        """
            .formatted(price));
  }

  /** Returns once the page shows the new orders. */
  private static void replaceOrders(int count) throws SQLException {
    queryMarket("WITH deleted AS (DELETE FROM orders WHERE account = 'alice') SELECT 0");
    browser.awaitElementCount("#orders tr", 0);
    queryMarket(
        "WITH added AS (INSERT INTO orders (account, side, price, size, priority) SELECT 'alice', 'buy', 2, 1, -2 FROM generate_series(1, %d)) SELECT 0"
            .formatted(count));
    waitUntilTrue("document.querySelectorAll('#orders tr').length >= " + Math.min(count, 50));
  }

  /** Returns the number of open orders once it is {@code wrongCount}, or after 15 s. */
  private static int waitForOrderCount(int wrongCount) {
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(15);
    return await()
        .forever()
        .until(
            () -> queryMarket("SELECT count(*) FROM orders WHERE account = 'alice'"),
            count -> count == wrongCount || System.nanoTime() > endNanos);
  }

  private static void waitUntilTrue(String expression) {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .until(() -> browser.evaluateExpression(expression).equals(true));
  }

  private static int queryMarket(String sql) throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/postgres?user=candor"
            .formatted(example.getPort("MARKET_PORT"));
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getInt(1);
    }
  }
}
