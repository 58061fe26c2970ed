package dev.candor.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.candor.core.node.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsTest {
  @TempDir Path directory;
  private TestAuthority authority;

  @BeforeEach
  void createAuthority() throws IOException {
    authority = new TestAuthority(directory);
    authority.issueFiles("edge", Role.EDGE, "Edge.Example.com");
  }

  @AfterEach
  void closeAuthority() {
    authority.close();
  }

  @Test
  void certificateCarriesRoleAndHosts() throws IOException {
    authority.issueFiles("origin", Role.ORIGIN, "0:0:0:0:0:0:0:1");

    assertThat(loadCredentials("edge").getIdentity())
        .isEqualTo(new NodeIdentity(Role.EDGE, List.of("edge.example.com")));
    assertThat(loadCredentials("origin").getIdentity())
        .isEqualTo(new NodeIdentity(Role.ORIGIN, List.of("::1")));
  }

  @Test
  void onlyTheOwnerCanReadKeys() throws IOException {
    for (String name : List.of("ca.key", "edge.key")) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void neverOverwritesTheAuthority() throws IOException {
    String key = Files.readString(directory.resolve("ca.key"));

    assertThatThrownBy(() -> authority.issueFiles("ca", Role.EDGE, "host"))
        .hasMessageContaining("not 'ca'");
    assertThatThrownBy(() -> authority.issueFiles("x/../ca", Role.EDGE, "host"))
        .hasMessageContaining("letters");
    Files.delete(directory.resolve("ca.crt"));
    assertThatThrownBy(() -> CertificateAuthority.openOrCreate(directory))
        .hasMessageContaining("ca.crt does not exist");
    assertThat(directory.resolve("ca.key")).hasContent(key);
  }

  @Test
  void readsFilesWithByteOrderMarkAndCrlf() throws IOException {
    for (String name : List.of("ca.crt", "edge.crt", "edge.key")) {
      Path file = directory.resolve(name);
      Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n") + "\r\n");
    }

    assertThat(loadCredentials("edge").getIdentity().role()).isEqualTo(Role.EDGE);
  }

  @Test
  void errorsNameTheFileAtFault() throws IOException {
    try (TestAuthority other = new TestAuthority(directory.resolve("other"))) {
      assertThatThrownBy(() -> authority.loadCredentials("edge", other.getFile("ca.crt")))
          .hasMessageContaining("edge.crt is not trusted by the CA");
      Files.copy(
          other.getFile("ca.key"),
          directory.resolve("edge.key"),
          StandardCopyOption.REPLACE_EXISTING);
    }
    assertThatThrownBy(() -> loadCredentials("edge"))
        .hasMessageContaining("edge.key is not the private key of");
    Files.writeString(directory.resolve("edge.key"), "");
    assertThatThrownBy(() -> loadCredentials("edge"))
        .hasMessageContaining("edge.key contains no unencrypted PEM private key");
    CertificateAuthority.openOrCreate(directory)
        .issue("expired", Role.EDGE, List.of("host"), Duration.ofMinutes(-1), directory);
    assertThatThrownBy(() -> loadCredentials("expired"))
        .hasMessageContaining("expired.crt is valid only from");
  }

  @Test
  void originManagersAdmitOriginsAndRefuseEdges() throws IOException {
    SSLContext origin = authority.issueCredentials("origin", Role.ORIGIN).getClientContext();
    SSLContext edge = loadCredentials("edge").getClientContext();

    assertThat(tryHandshake(origin, origin)).isTrue();
    assertThat(tryHandshake(edge, origin)).isFalse();
    assertThat(tryHandshake(origin, edge)).isFalse();
  }

  @Test
  void invalidCertificateSetDropsTheRemovedAuthority() throws IOException {
    try (TestAuthority other = new TestAuthority(directory.resolve("other"))) {
      String ownText = Files.readString(authority.getFile("ca.crt"));
      Path bundle =
          Files.writeString(
              directory.resolve("bundle.crt"), ownText + Files.readString(other.getFile("ca.crt")));
      authority.issueFiles("origin", Role.ORIGIN, "host");
      other.issueFiles("origin", Role.ORIGIN, "host");
      Credentials own = authority.loadCredentials("origin", bundle);
      Credentials excluded =
          other.loadCredentials("origin", Files.copy(bundle, directory.resolve("both.crt")));
      assertThat(tryHandshake(own.getClientContext(), excluded.getClientContext())).isTrue();

      Files.writeString(bundle, ownText + "-----BEGIN CERTIFICATE-----\ncut\n");
      await().until(() -> own.getGeneration() > 1);

      assertThat(tryHandshake(own.getClientContext(), excluded.getClientContext())).isFalse();
      assertThat(tryHandshake(own.getClientContext(), own.getClientContext())).isTrue();
    }
  }

  @Test
  void revokedKeyIsRefusedAlsoIfTheListIsDamaged() throws IOException {
    SSLContext stolen = authority.issueCredentials("stolen", Role.ORIGIN).getClientContext();
    authority.issueFiles("origin", Role.ORIGIN, "host");
    Path revokedFile = Files.writeString(directory.resolve("revoked.crt"), "");
    String certificate = Files.readString(authority.getFile("stolen.crt"));
    try (Credentials own =
        Credentials.load(
            authority.getFile("origin.crt"),
            authority.getFile("origin.key"),
            authority.getFile("ca.crt"),
            revokedFile)) {
      assertThat(tryHandshake(own.getClientContext(), stolen)).isTrue();
      for (String text : List.of(certificate + "-----BEGIN CERTIFICATE-----\ncut\n", certificate)) {
        long generation = own.getGeneration();
        Files.move(
            Files.writeString(directory.resolve("next"), text),
            revokedFile,
            StandardCopyOption.ATOMIC_MOVE);
        await().until(() -> own.getGeneration() > generation);

        assertThat(tryHandshake(own.getClientContext(), stolen)).isFalse();
        assertThat(tryHandshake(stolen, own.getClientContext())).isFalse();
        assertThat(tryHandshake(own.getClientContext(), own.getClientContext())).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableFileDoesNotHideARevocation(boolean isListUnreadable) throws IOException {
    SSLContext stolen = authority.issueCredentials("stolen", Role.ORIGIN).getClientContext();
    authority.issueFiles("origin", Role.ORIGIN, "host");
    Path keyFile = authority.getFile("origin.key");
    Path revokedFile = Files.writeString(directory.resolve("revoked.crt"), "");
    try (Credentials own =
        Credentials.load(
            authority.getFile("origin.crt"), keyFile, authority.getFile("ca.crt"), revokedFile)) {
      Path unreadable = isListUnreadable ? revokedFile : keyFile;
      Files.delete(unreadable);
      // Unlike a file mode, this also stops root.
      Files.createDirectory(unreadable);
      if (!isListUnreadable) {
        await()
            .pollDelay(Duration.ofSeconds(7))
            .atMost(Duration.ofSeconds(60))
            .until(() -> own.getProblem() != null);
        Files.write(revokedFile, Files.readAllBytes(authority.getFile("stolen.crt")));
      }
      await().atMost(Duration.ofSeconds(30)).until(() -> own.getGeneration() > 1);

      assertThat(tryHandshake(own.getClientContext(), stolen)).isFalse();
    }
  }

  private Credentials loadCredentials(String name) throws IOException {
    return authority.loadCredentials(name, directory.resolve("ca.crt"));
  }

  private static boolean tryHandshake(SSLContext client, SSLContext server) throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    try (var listener =
        (SSLServerSocket) server.getServerSocketFactory().createServerSocket(0, 1, host)) {
      listener.setNeedClientAuth(true);
      try (var dialed =
              (SSLSocket) client.getSocketFactory().createSocket(host, listener.getLocalPort());
          var accepted = (SSLSocket) listener.accept()) {
        var serverResult =
            CompletableFuture.supplyAsync(() -> tryHandshake(accepted), Thread::startVirtualThread);
        return tryHandshake(dialed) && serverResult.join();
      }
    }
  }

  private static boolean tryHandshake(SSLSocket socket) {
    try {
      socket.startHandshake();
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
