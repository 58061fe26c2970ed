package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.candor.cli.Candor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The store commands against an admin port that stops answering. */
@Timeout(60)
class SilentOriginIT {
  @TempDir private Path directory;
  private HttpServer origin;
  private String urlFlag;

  @BeforeEach
  void startOrigin() throws IOException {
    origin =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", _ -> {});
    origin.setExecutor(Thread::startVirtualThread);
    origin.start();
    urlFlag = "--url=http://127.0.0.1:" + origin.getAddress().getPort();
  }

  @AfterEach
  void stopOrigin() {
    origin.stop(0);
  }

  @Test
  void commandsFailIfTheOriginSendsNothing() {
    assertTimedOut(runBackup("500ms"));
    assertTimedOut(Candor.run("store", "accept-loss", urlFlag, "--timeout=500ms"));
  }

  @Test
  void backupFailsIfItsBodyStalls() {
    origin.createContext(
        "/store/backup",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(1);
          exchange.getResponseBody().flush();
        });
    assertTimedOut(runBackup("500ms"));
  }

  @Test
  void backupWaitsBeyondTheTimeoutWhileTheOriginAnswersHealthChecks() {
    Semaphore healthChecks = new Semaphore(0);
    origin.createContext(
        "/healthz",
        exchange -> {
          exchange.sendResponseHeaders(200, -1);
          healthChecks.release();
        });
    origin.createContext(
        "/store/backup",
        exchange -> {
          healthChecks.acquireUninterruptibly();
          exchange.getResponseHeaders().set("Content-Type", "application/problem+json");
          exchange.sendResponseHeaders(503, -1);
        });
    assertThat(runBackup("2s").stderr()).contains("answered 503");
  }

  private Candor.Result runBackup(String timeout) {
    return Candor.run(
        "store", "backup", directory.resolve("backup.zip"), urlFlag, "--timeout=" + timeout);
  }

  private void assertTimedOut(Candor.Result result) {
    assertThat(result.stderr()).contains("did not answer");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(directory).isEmptyDirectory();
  }
}
