package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of the Java client. */
@Timeout(60)
class OpenClientBugsTest {
  @AutoClose private final ScriptedNode node = new ScriptedNode();
  private final CandorClient.Builder builder =
      CandorClient.builder().edges(List.of(node.getUrl())).origins(List.of(node.getUrl()));

  @Test
  @ExpectedToFail(
      value = "Only the size of the request's body extends an attempt",
      withExceptions = AssertionError.class)
  void readOutlastsItsAttemptTimeoutWhileItsBodyArrives() {
    node.addHandler(
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().set("Candor-Version", "0:1:0");
            exchange.sendResponseHeaders(200, 1 << 20);
            for (int index = 0; index < 32; index++) {
              exchange.getResponseBody().write(new byte[32 << 10]);
              Thread.sleep(50);
            }
          } catch (InterruptedException _) {
            throw new InterruptedIOException();
          }
        });
    try (CandorClient client =
        builder.attemptTimeout(Duration.ofMillis(300)).timeout(Duration.ofSeconds(3)).build()) {
      assertThatCode(() -> client.openSession().get("/large")).doesNotThrowAnyException();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The token supplier has no deadline",
      withExceptions = AssertionError.class)
  void stalledTokenSupplierEndsTheCallAtItsTimeout() {
    var token = new CompletableFuture<String>();
    try (CandorClient client =
        builder.bearerTokenSupplier(token::join).timeout(Duration.ofMillis(200)).build()) {
      var call =
          CompletableFuture.runAsync(
              () -> client.openSession().get("/a"), Thread::startVirtualThread);

      assertThat(call.exceptionally(_ -> null)).succeedsWithin(Duration.ofSeconds(2));
    } finally {
      token.cancel(true);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Only a stale event with status 400 is final",
      withExceptions = AssertionError.class)
  void watchAfterALostVersionFails() {
    node.addAnswer(200, "event: stale\ndata: {\"status\":503,\"cause\":\"lost_version\"}\n\n");
    var failureCause = new CompletableFuture<String>();
    var listener =
        new Watch.Listener() {
          @Override
          public void onSnapshot(Snapshot snapshot) {}

          @Override
          public void onStale() {}

          @Override
          public void onFailure(CandorException failure) {
            failureCause.complete(failure.getProblemCause());
          }
        };
    try (CandorClient client = builder.build()) {
      client.openSession(VersionVector.parse("0:7:0")).watchKeys(List.of("/a"), listener);

      assertThat(failureCause).succeedsWithin(Duration.ofSeconds(3)).isEqualTo("lost_version");
    }
  }
}
