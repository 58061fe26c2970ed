package dev.candor.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.node.Role;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.security.TestAuthority;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.time.Duration;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeSecurityTest {
  @Test
  void adminPortIgnoresARenewalFromAnUntrustedAuthority(@TempDir Path directory)
      throws IOException {
    TestAuthority trusted = new TestAuthority(directory.resolve("trusted"));
    TestAuthority untrusted = new TestAuthority(directory.resolve("untrusted"));
    trusted.issueFiles("edge", Role.EDGE, TestAuthority.HOST);
    untrusted.issueFiles("edge", Role.EDGE, TestAuthority.HOST);
    String settings =
        "{role: edge, security: {ca_file: '%s', certificate_file: '%s', key_file: '%s'}}"
            .formatted(
                trusted.getFile("ca.crt"),
                trusted.getFile("edge.crt"),
                trusted.getFile("edge.key"));
    try (NodeSecurity security = new NodeSecurity(ConfigLoader.parse(settings))) {
      Certificate original = fetchCertificate(security);

      trusted.replaceFiles("edge", untrusted, "edge");

      await()
          .during(Duration.ofMillis(2_500))
          .untilAsserted(() -> assertThat(fetchCertificate(security)).isEqualTo(original));
    }
  }

  private static Certificate fetchCertificate(NodeSecurity security) throws SSLException {
    SslHandler handler =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    var client = new EmbeddedChannel(handler);
    var server =
        new EmbeddedChannel(security.getAdminOptions().tls().apply(ByteBufAllocator.DEFAULT));
    while (!client.outboundMessages().isEmpty()) {
      server.writeInbound(client.outboundMessages().remove());
      while (!server.outboundMessages().isEmpty()) {
        client.writeInbound(server.outboundMessages().remove());
      }
    }
    Certificate certificate = handler.engine().getSession().getPeerCertificates()[0];
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
    return certificate;
  }
}
