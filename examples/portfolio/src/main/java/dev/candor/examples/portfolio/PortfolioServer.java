package dev.candor.examples.portfolio;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.candor.client.CandorClient;
import dev.candor.client.CandorException;
import dev.candor.client.Entry;
import dev.candor.client.Snapshot;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An application behind an {@code upstream} route. {@code /pages/portfolio/ACCOUNT/SYMBOL} shows a
 * price, a balance and a portfolio value. The application has no cache and sends no purge: it
 * forwards {@code Candor-After}, reads one snapshot and returns its {@code Candor-Inputs}.
 */
public final class PortfolioServer implements AutoCloseable {
  private static final int DEFAULT_PORT = 9_000;
  private static final int ACCEPT_BACKLOG = 1_024;
  private static final Pattern PAGE_PATH =
      Pattern.compile("/pages/portfolio/([\\w-]{1,64})/([\\w-]{1,64})");
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Keeps the table current. docs/browsers.md explains {@code watchKeys}. */
  private static final String LIVE_UPDATES =
      """
      <p id="status" role="status">connecting</p>
      <script>
        const rows = [...document.querySelectorAll("tr")];
        const query = new URLSearchParams(rows.map((row) => ["key", row.cells[0].textContent]));
        const showStatus = (text) => (document.getElementById("status").textContent = text);
        const showWarning = () => showStatus("stale");
        function showEntries(entries) {
          entries.forEach((entry, index) => {
            rows[index].cells[1].textContent = entry.value ?? "none";
            rows[index].cells[2].textContent = entry.version;
          });
          showStatus("live");
        }
        function watchKeys(url) {
          const streams = []; // The shown stream, and at times its successor.
          let shown = [], pending, timer, isClosed;
          const setTimer = (action, delayMs) => {
            clearTimeout(timer);
            timer = setTimeout(action, delayMs);
          };
          const reconnect = () => {
            [isClosed, pending] = [true, null];
            streams.forEach((stream) => stream.close());
            clearInterval(renewal);
            // After 1 s, no edge serves a version that the last snapshot had replaced.
            setTimer(() => watchKeys(url), 1000 + Math.random() * 500);
            showWarning();
          };
          const isOlder = (entry, index) =>
            entry.version.localeCompare(shown[index]?.version ?? "", "en", { numeric: true }) < 0;
          async function openStream() {
            // Opens a connection, so that its handshakes do not count as age.
            await fetch(url, { method: "HEAD", signal: AbortSignal.timeout(5000) }).catch(() => {});
            if (isClosed) return;
            // Counts on the wall clock, which runs through a suspend, but omits its backward steps.
            let [wallMs, monotonicMs] = [Date.now(), performance.now()];
            const getElapsedMs = () => {
              wallMs = Math.min(wallMs, monotonicMs - performance.now() + Date.now());
              return Date.now() - wallMs;
            };
            const stream = new EventSource(`${url}&checks_age`);
            streams.splice(1, 1, stream)[0]?.close();
            let received, startMs = 0;
            stream.addEventListener("open", () => shown.length || setTimer(reconnect, 30000));
            stream.addEventListener("snapshot", (event) => (received = JSON.parse(event.data).entries));
            stream.addEventListener("heartbeat", (event) => {
              const { current_at_ms, sent_at_ms = current_at_ms } = JSON.parse(event.data);
              startMs = Math.min(startMs, getElapsedMs() - sent_at_ms);
              const expiryMs = startMs + current_at_ms - sent_at_ms * 0.001 + 1000;
              if (expiryMs <= getElapsedMs() || (stream !== streams[0] && received.some(isOlder))) return;
              if (stream !== streams[0]) streams.shift().close();
              setTimer(reconnect, expiryMs - getElapsedMs());
              if (received !== shown) pending = shown = received;
              // Of the snapshots that arrive together, only the last is shown.
              setTimeout(() => {
                if (!pending || expiryMs <= getElapsedMs()) return;
                pending = null;
                showEntries(shown);
              });
            });
            stream.addEventListener("stale", () => {
              if (stream !== streams[0]) return;
              pending = null;
              setTimer(reconnect, 5000);
              showWarning();
            });
            stream.addEventListener("error", () => (stream === streams[0] ? reconnect() : stream.close()));
          }
          // The allowance for clock drift grows with a stream's age.
          const renewal = setInterval(openStream, 60000);
          setTimer(reconnect, 5000);
          openStream();
        }
        watchKeys(`/_candor/watch?${query}`);
      </script>
      """;

  private record JsonRow(String key, Version version, byte @Nullable [] body) {}

  static {
    // Otherwise the JDK's server delays each body by 40 ms behind its head.
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final HttpServer server;

  /** Binds a loopback port; 0 selects a free one. */
  public PortfolioServer(int port) throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), ACCEPT_BACKLOG);
    server.setExecutor(Thread::startVirtualThread);
  }

  public static void main(String[] edgeUrls) throws IOException {
    if (edgeUrls.length == 0) {
      System.err.println("usage: PortfolioServer EDGE_URL...");
      System.exit(2);
    }
    String port = System.getenv().getOrDefault("PORT", Integer.toString(DEFAULT_PORT));
    PortfolioServer application = new PortfolioServer(Integer.parseInt(port));
    application.start(
        CandorClient.builder().edges(Stream.of(edgeUrls).map(URI::create).toList()).build());
    System.out.println(
        "Rendering " + getPagePath("ACCOUNT", "SYMBOL") + " at " + application.getUrl());
  }

  public static String getPagePath(String account, String symbol) {
    return "/pages/portfolio/" + account + "/" + symbol;
  }

  /** Lists a page's inputs, in the order in which a trade writes them. */
  public static List<String> listKeys(String account, String symbol) {
    return List.of("/prices/" + symbol, "/balances/" + account, "/portfolios/" + account);
  }

  /** Parses the page that {@code Accept: application/json} selects. */
  public static List<Entry> parseJson(byte[] page) throws IOException {
    return Stream.of(JSON.readValue(page, JsonRow[].class))
        .map(row -> new Entry(row.key, row.version, row.body, ""))
        .toList();
  }

  public URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Starts to answer requests with data from {@code client}. */
  public void start(CandorClient client) {
    server.createContext("/", exchange -> handleRequest(exchange, client));
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static void handleRequest(HttpExchange exchange, CandorClient client) throws IOException {
    Matcher path = PAGE_PATH.matcher(exchange.getRequestURI().getRawPath());
    if (!path.matches()) {
      sendResponse(exchange, 404, "text/plain", "expected " + getPagePath("ACCOUNT", "SYMBOL"));
      return;
    }
    try {
      renderPage(exchange, client, listKeys(path.group(1), path.group(2)));
    } catch (CandorException e) {
      sendResponse(exchange, 503, "text/plain", "the snapshot read failed: " + e.getMessage());
    }
  }

  private static void renderPage(HttpExchange exchange, CandorClient client, List<String> keys)
      throws IOException {
    List<String> after = exchange.getRequestHeaders().getOrDefault("Candor-After", List.of());
    Snapshot snapshot =
        client.openSession(VersionVector.parse(String.join(",", after))).getSnapshot(keys);
    exchange.getResponseHeaders().set("Candor-Inputs", snapshot.inputs());
    // Without this, a response to a request with a cookie counts as personal.
    exchange.getResponseHeaders().set("Cache-Control", "public");
    exchange.getResponseHeaders().set("Vary", "Accept");
    if ("application/json".equals(exchange.getRequestHeaders().getFirst("Accept"))) {
      List<JsonRow> rows =
          snapshot.entries().stream()
              .map(entry -> new JsonRow(entry.key(), entry.version(), entry.body()))
              .toList();
      sendResponse(exchange, 200, "application/json", JSON.writeValueAsString(rows));
    } else {
      sendResponse(exchange, 200, "text/html; charset=utf-8", formatHtml(snapshot.entries()));
    }
  }

  private static String formatHtml(List<Entry> entries) {
    StringBuilder html = new StringBuilder("<!doctype html>\n<title>Portfolio</title>\n<table>\n");
    for (Entry entry : entries) {
      String text =
          entry.isPresent() ? entry.getText().replace("&", "&amp;").replace("<", "&lt;") : "none";
      html.append("<tr><th>%s<td>%s<td>%s\n".formatted(entry.key(), text, entry.version()));
    }
    return html.append("</table>\n").append(LIVE_UPDATES).toString();
  }

  static void sendResponse(HttpExchange exchange, int status, String contentType, String body)
      throws IOException {
    try (exchange) {
      byte[] bytes = (body + "\n").getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", contentType);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
