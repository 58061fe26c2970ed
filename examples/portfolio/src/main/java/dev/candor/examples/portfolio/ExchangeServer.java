package dev.candor.examples.portfolio;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.Random;

/**
 * Serves the exchange's static files and takes Alice's orders. Browsers read all data from edges.
 */
public final class ExchangeServer {
  private static final String ACCOUNT = "alice";
  private static final int MAX_BODY_BYTES = 1_024;
  private static final long ORDER_INTERVAL_MILLIS = 150;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Returns the text for the user, or throws {@link IllegalArgumentException} with it. */
  private interface Command {
    String execute(JsonNode body) throws SQLException;
  }

  private ExchangeServer() {}

  /** Takes the repository's directory, and the ports of this server and of the two databases. */
  public static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]).toAbsolutePath();
    Path directory = root.resolve("examples/portfolio/exchange");
    var exchange =
        new Exchange(directory, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    var address =
        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), Integer.parseInt(arguments[1]));
    HttpServer server = HttpServer.create(address, 0);
    serveFiles(server, "/exchange/", directory.resolve("web"));
    serveFiles(server, "/exchange/client/", root.resolve("clients/typescript/dist"));
    server.createContext(
        "/exchange/orders", http -> handleCommand(http, body -> placeOrder(exchange, body)));
    server.createContext(
        "/exchange/cancellations",
        http ->
            handleCommand(
                http,
                body ->
                    exchange.cancelOrder(ACCOUNT, body.path("id").asLong())
                        ? "Cancelled"
                        : "The order is no longer open"));
    server.start();
    System.out.println("Listening on " + address);
    for (Random random = new Random(); ; Thread.sleep(ORDER_INTERVAL_MILLIS)) {
      exchange.placeRandomOrder(random);
    }
  }

  private static void serveFiles(HttpServer server, String path, Path directory) {
    server
        .createContext(path, SimpleFileServer.createFileHandler(directory))
        .getFilters()
        .add(
            Filter.beforeHandler(
                "lifetime",
                http -> http.getResponseHeaders().set("Cache-Control", "public, max-age=600")));
  }

  private static String placeOrder(Exchange exchange, JsonNode body) throws SQLException {
    String side = body.path("side").asText();
    String price = body.path("price").asText();
    String size = body.path("size").asText();
    if (!side.matches("buy|sell")
        || !price.matches("(?=.*[1-9])[0-9]{1,4}(\\.[0-9]{1,2})?")
        || !size.matches("[1-9][0-9]{0,3}")) {
      throw new IllegalArgumentException(
          "An order needs the side buy or sell, a price from 0.01 to 9999.99, and a size from 1 to 9999");
    }
    return exchange.placeOrder(ACCOUNT, side, new BigDecimal(price), Integer.parseInt(size))
        + " of "
        + size
        + " traded";
  }

  private static void handleCommand(HttpExchange http, Command command) throws IOException {
    try {
      // Another site cannot send this type without a preflight.
      if (!http.getRequestMethod().equals("POST")
          || !"application/json".equals(http.getRequestHeaders().getFirst("Content-Type"))) {
        throw new IllegalArgumentException("A command is a POST of application/json");
      }
      sendDetail(
          http,
          200,
          command.execute(JSON.readTree(http.getRequestBody().readNBytes(MAX_BODY_BYTES))));
    } catch (IllegalArgumentException | JacksonException e) {
      sendDetail(http, 400, String.valueOf(e.getMessage()));
    } catch (SQLException e) {
      sendDetail(http, 500, "A database failed: " + e.getMessage());
    }
  }

  private static void sendDetail(HttpExchange http, int status, String detail) throws IOException {
    PortfolioServer.sendResponse(
        http, status, "application/json", JSON.writeValueAsString(Map.of("detail", detail)));
  }
}
