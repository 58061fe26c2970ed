package dev.candor.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The certificate of a client port, from any CA, reloaded when its files change. Thread-safe. */
public final class HttpsCertificate implements AutoCloseable {
  private record Content(SslContext sslContext, Instant expiry) {}

  private final FileReloader<Content> context;

  private HttpsCertificate(FileReloader<Content> context) {
    this.context = context;
  }

  /**
   * Reads the two PEM files and starts watching them.
   *
   * @throws IOException with a message that names the file at fault
   */
  public static HttpsCertificate load(Path certificateFile, Path keyFile) throws IOException {
    return new HttpsCertificate(
        new FileReloader<>(
            List.of(certificateFile, keyFile),
            () -> {
              KeyMaterial material = KeyMaterial.read(certificateFile, keyFile);
              return new Content(createContext(material), material.getChainExpiry());
            },
            previous -> previous));
  }

  /** Creates the server's end of a connection, which offers HTTP/2 and HTTP/1.1 by ALPN. */
  public SslHandler newHandler(ByteBufAllocator allocator) {
    return context.getValue().sslContext.newHandler(allocator);
  }

  /** Returns when the certificate or one of its intermediate CAs expires. */
  public Instant getExpiry() {
    return context.getValue().expiry;
  }

  /** Returns why the files are not in force, or null if they are. */
  public @Nullable String getProblem() {
    return context.getProblem();
  }

  @Override
  public void close() {
    context.close();
  }

  static SslContext createContext(KeyMaterial material) throws SSLException {
    return SslContextBuilder.forServer(material.key(), material.chain())
        .protocols("TLSv1.3", "TLSv1.2")
        .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                ApplicationProtocolNames.HTTP_2,
                ApplicationProtocolNames.HTTP_1_1))
        .build();
  }
}
