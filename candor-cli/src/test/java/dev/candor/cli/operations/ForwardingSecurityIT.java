package dev.candor.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterCredentials;
import dev.candor.client.TrustStores;
import dev.candor.core.node.Role;
import dev.candor.server.security.CertificateAuthority;
import dev.candor.server.security.CredentialFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Origins forward writes over TLS to a verified origin, whatever clients get at that port. */
@Timeout(180)
class ForwardingSecurityIT {
  private static final int TLS_HANDSHAKE_RECORD = 22;

  @TempDir private Path directory;

  @Test
  void forwardsBesideAPublicCertificateUntilThePeerIsRevoked() throws Exception {
    Path site = Files.createDirectory(directory.resolve("site"));
    CertificateAuthority.openOrCreate(site)
        .issue("site", Role.EDGE, List.of("127.0.0.1"), Duration.ofDays(1), site);
    Path revokedFile = Files.writeString(directory.resolve("revoked.crt"), "");
    try (LocalCluster cluster =
            startCluster(
                "--set=http={certificate_file: %s/site.crt, key_file: %s/site.key}"
                    .formatted(site, site),
                "--set=security.revoked_file=" + revokedFile);
        HttpClient client =
            HttpClient.newBuilder()
                .sslContext(TrustStores.createContext(site.resolve("ca.crt")))
                .build()) {
      waitUntilForwarded(cluster, client, "https");

      Files.write(
          revokedFile,
          Files.readAllBytes(cluster.getDataDirectory().resolve("credentials/origin.crt")));
      await().until(() -> cluster.readLog("origin-0").contains("Cannot reload"));

      HttpResponse<String> response = sendBatch(cluster, client, "https").join();
      assertThat(response.statusCode()).isGreaterThanOrEqualTo(500);
      assertThat(response.body()).contains("security.revoked_file");
    }
  }

  @Test
  void forwardsOverTlsBesideCleartextClients() throws Exception {
    try (LocalCluster cluster = startCluster("--set=http.tls=false", "--set=admin.drain_delay=0s");
        HttpClient client = HttpClient.newHttpClient()) {
      waitUntilForwarded(cluster, client, "http");

      int port = cluster.getOrigin(1).url().getPort();
      cluster.getControl().killNode("origin-1");
      try (ServerSocket listener = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        listener.setSoTimeout(60_000);
        var _ = sendBatch(cluster, client, "http");
        try (Socket socket = listener.accept()) {
          assertThat(socket.getInputStream().read()).isEqualTo(TLS_HANDSHAKE_RECORD);
        } finally {
          client.shutdownNow();
        }
      }
    }
  }

  private LocalCluster startCluster(String firstSetting, String secondSetting) throws IOException {
    return LocalCluster.start(
        directory.resolve("cluster"),
        "--secure",
        "--regions=1",
        "--edges-per-region=1",
        "--shards=2",
        firstSetting,
        secondSetting);
  }

  private static void waitUntilForwarded(LocalCluster cluster, HttpClient client, String scheme) {
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(
            () ->
                assertThat(sendBatch(cluster, client, scheme).join().body()).contains("versions"));
  }

  /** Sends a batch for shard 1 to the origin of shard 0. */
  private static CompletableFuture<HttpResponse<String>> sendBatch(
      LocalCluster cluster, HttpClient client, String scheme) throws IOException {
    String token =
        CredentialFiles.readFirstToken(
            new ClusterCredentials(cluster.getDataDirectory()).getTokenFile());
    return client.sendAsync(
        HttpRequest.newBuilder(
                URI.create(
                    scheme + "://" + cluster.getOrigin(0).url().getAuthority() + "/_candor/batch"))
            .header("Authorization", "Bearer " + token)
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"key\": \"%s\", \"value\": \"1\"}\n"
                        .formatted(cluster.findKey("/prices/", 1))))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
