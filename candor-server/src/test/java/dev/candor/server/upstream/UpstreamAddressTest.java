package dev.candor.server.upstream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.Ports;
import dev.candor.server.transport.EventLoops;
import dev.candor.server.transport.HostAddresses;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The deployment at 127.91.0.N, a subnet that no other test binds, answers with 200 + N. */
@Timeout(30)
class UpstreamAddressTest {
  @AutoClose("shutdownGracefully")
  private final EventLoopGroup loops = EventLoops.createGroup("http", 1);

  private final List<HttpServer> deployments = new ArrayList<>();
  private final Set<InetSocketAddress> clientAddresses = ConcurrentHashMap.newKeySet();
  private final AtomicLong nowNanos = new AtomicLong();
  private volatile CompletableFuture<InetAddress[]> dnsAnswer;
  private int port;
  private UpstreamServer server;

  @BeforeEach
  void startUpstream() throws IOException {
    startDeployment(1);
    startDeployment(2);
    setAddresses(1);
    server =
        new UpstreamServer(
            Ports.parseHttpUrl("http://app.test:" + port),
            ConfigLoader.parse("{}").pages(),
            64,
            new HostAddresses("app.test", this::resolveAll, nowNanos::get),
            nowNanos::get,
            SslContextBuilder.forClient());
  }

  @AfterEach
  void stopDeployments() {
    deployments.forEach(deployment -> deployment.stop(0));
  }

  @Test
  void pooledConnectionToFormerAddressIsNotUsed() {
    assertThat(sendRequests(2)).containsOnly("201");

    setAddresses(2);
    advanceClock(Duration.ofSeconds(1));

    assertThat(sendRequests(2)).containsOnly("202");
  }

  @Test
  void renderRightAfterAMoveUsesTheNewAddress() {
    assertThat(sendRequests(1)).containsOnly("201");

    setAddresses(2);

    assertThat(TestRequests.sendGet(server, loops.next(), true).join()).isEqualTo("202");
  }

  @Test
  void requestsDuringALookupShareTheNextOne() {
    var answers = new LinkedBlockingQueue<CompletableFuture<InetAddress[]>>();
    var addresses =
        new HostAddresses(
            "app.test",
            _ -> {
              var answer = new CompletableFuture<InetAddress[]>();
              answers.add(answer);
              return answer.join();
            },
            nowNanos::get);
    CompletableFuture<Boolean> first = addresses.requestLookup();
    CompletableFuture<Boolean> second = addresses.requestLookup();
    assertThat(second).isNotSameAs(first);

    await().until(answers::poll, Objects::nonNull).complete(new InetAddress[] {getAddress(1)});
    await().until(answers::poll, Objects::nonNull).completeExceptionally(new IOException());

    assertThat(second.join()).isFalse();
    assertThat(addresses.resolve().join()).containsExactly(getAddress(1));
  }

  @Test
  void waitForTheRunningLookupIsNoPartOfTheNextOnesTimeout() throws InterruptedException {
    Duration lookupTime = Duration.ofMillis(600);
    var endNanos = new LinkedBlockingQueue<Long>();
    var addresses =
        new HostAddresses(
            "app.test",
            _ ->
                new CompletableFuture<InetAddress[]>()
                    .completeOnTimeout(
                        new InetAddress[] {getAddress(1)},
                        lookupTime.toMillis(),
                        TimeUnit.MILLISECONDS)
                    .whenComplete((_, _) -> endNanos.add(System.nanoTime()))
                    .join(),
            System::nanoTime);
    long startNanos = System.nanoTime();
    var _ = addresses.requestLookup();

    boolean isCurrent = addresses.requestLookup().join();

    // On a stalled machine, a lookup can exceed its own timeout of 1 s.
    endNanos.take();
    assumeThat(Duration.ofNanos(endNanos.take() - startNanos)).isLessThan(Duration.ofMillis(1_400));
    assertThat(isCurrent).isTrue();
  }

  @Test
  void requestsAlternateBetweenAddressesOnPooledConnections() {
    setAddresses(1, 2);

    assertThat(sendRequests(4)).containsExactlyInAnyOrder("201", "201", "202", "202");
    assertThat(clientAddresses).hasSize(2);
  }

  @Test
  void failedAddressIsSkippedUntilProbeSucceeds() throws IOException {
    setAddresses(3, 1);
    assertThat(sendRequests(2)).containsOnly("201");
    startDeployment(3);
    assertThat(sendRequests(4)).containsOnly("201");

    advanceClock(Duration.ofSeconds(2));

    await().until(() -> sendRequests(2).contains("203"));
  }

  @Test
  @ExpectedToFail(
      value = "Only a failed connect takes an address out of turn",
      withExceptions = AssertionError.class)
  void addressThatClosesEachConnectionIsSkipped() {
    deployments.getLast().removeContext("/");
    deployments.getLast().createContext("/", HttpExchange::close);
    setAddresses(1, 2);
    sendRequests(10);

    assertThat(sendRequests(10)).containsOnly("201");
  }

  @Test
  void connectionIsReplacedAtItsMaximumAge() {
    assertThat(sendRequests(1)).containsOnly("201");
    advanceClock(Duration.ofSeconds(30));

    assertThat(sendRequests(2)).containsOnly("201");
    assertThat(clientAddresses).hasSize(2);
  }

  @Test
  void hangingLookupKeepsLastAddressesAndBlocksNoLoop() {
    assertThat(sendRequests(1)).containsOnly("201");
    dnsAnswer = new CompletableFuture<>();
    advanceClock(Duration.ofSeconds(1));

    assertThat(sendRequests(3)).containsOnly("201");

    dnsAnswer.complete(new InetAddress[] {getAddress(2)});
    await().until(() -> sendRequests(1).contains("202"));
  }

  @Test
  void failedLookupFailsRequestsOnlyBeforeFirstSuccess() {
    dnsAnswer = CompletableFuture.completedFuture(null);
    assertThat(sendRequests(1)).containsOnly("UPSTREAM_UNREACHABLE");

    setAddresses(1);
    advanceClock(Duration.ofSeconds(1));
    assertThat(sendRequests(1)).containsOnly("201");

    dnsAnswer = CompletableFuture.completedFuture(null);
    advanceClock(Duration.ofSeconds(1));
    assertThat(sendRequests(1)).containsOnly("201");
  }

  private InetAddress[] resolveAll(String host) throws UnknownHostException {
    InetAddress[] addresses = dnsAnswer.join();
    if (addresses == null) {
      throw new UnknownHostException(host);
    }
    return addresses;
  }

  private void setAddresses(Integer... numbers) {
    dnsAnswer =
        CompletableFuture.completedFuture(
            Stream.of(numbers).map(UpstreamAddressTest::getAddress).toArray(InetAddress[]::new));
  }

  private void advanceClock(Duration duration) {
    nowNanos.addAndGet(duration.toNanos());
  }

  private void startDeployment(int number) throws IOException {
    HttpServer deployment = HttpServer.create(new InetSocketAddress(getAddress(number), port), 16);
    deployment.createContext(
        "/",
        exchange -> {
          clientAddresses.add(exchange.getRemoteAddress());
          exchange.sendResponseHeaders(200 + number, -1);
          exchange.close();
        });
    deployment.start();
    deployments.add(deployment);
    port = deployment.getAddress().getPort();
  }

  private List<String> sendRequests(int count) {
    return Stream.generate(() -> TestRequests.sendGet(server, loops.next()).join())
        .limit(count)
        .toList();
  }

  private static InetAddress getAddress(int number) {
    return InetAddress.ofLiteral("127.91.0." + number);
  }
}
