package dev.candor.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * A node's certificate and key, and the certificate authorities that it trusts. Every handshake
 * uses the files' latest valid content. Thread-safe, so the nodes of one process share an instance.
 */
public final class Credentials implements AutoCloseable {
  /** In the ALPN list of a client, asks a client port for the node's own certificate. */
  public static final String FORWARDING_PROTOCOL = "candor-forwarding";

  private static final String PROTOCOL = "TLSv1.3";
  private static final int SESSION_TIMEOUT_SECONDS = 60;

  private record Contexts(
      long generation,
      KeyMaterial material,
      Instant issuerExpiry,
      NodeIdentity identity,
      PeerTrustManager trustManager,
      SslContext dialer,
      SslContext acceptor,
      SslContext https) {}

  private final FileReloader<Contexts> contexts;

  private final Set<String> requiredHosts;

  private Credentials(FileReloader<Contexts> contexts, Set<String> requiredHosts) {
    this.requiredHosts = requiredHosts;
    this.contexts = contexts;
  }

  /** The PEM files. {@code revokedFile} lists the certificates whose keys are refused. */
  private record Sources(
      Path certificateFile, Path keyFile, Path caFile, @Nullable Path revokedFile) {
    /** Such a file may revoke any key. */
    boolean isRevokedFileUnreadable() {
      return revokedFile != null
          && Files.exists(revokedFile)
          && !(Files.isRegularFile(revokedFile) && Files.isReadable(revokedFile));
    }

    List<X509Certificate> readRevoked() throws IOException, CertificateException {
      return revokedFile == null || CredentialFiles.readText(revokedFile).isBlank()
          ? List.of()
          : Pem.readCertificates(revokedFile);
    }
  }

  /** As {@link #load(Path, Path, Path, Path)}, without revoked keys. */
  public static Credentials load(Path certificateFile, Path keyFile, Path caFile)
      throws IOException {
    return load(certificateFile, keyFile, caFile, null);
  }

  /**
   * Reads the PEM files and starts watching them.
   *
   * @throws IOException with a message that names the file at fault
   */
  public static Credentials load(
      Path certificateFile, Path keyFile, Path caFile, @Nullable Path revokedFile)
      throws IOException {
    Sources sources = new Sources(certificateFile, keyFile, caFile, revokedFile);
    AtomicReference<@Nullable Contexts> latest = new AtomicReference<>();
    Set<String> requiredHosts = ConcurrentHashMap.newKeySet();
    return new Credentials(
        new FileReloader<>(
            Stream.concat(
                    Stream.of(certificateFile, keyFile, caFile), Stream.ofNullable(revokedFile))
                .toList(),
            () -> {
              Contexts loaded = loadContexts(latest.get(), requiredHosts, sources);
              latest.set(loaded);
              return loaded;
            },
            previous -> {
              Contexts reduced = reduceTrust(previous, sources);
              latest.set(reduced);
              return reduced;
            }),
        requiredHosts);
  }

  /** Returns why the files are not in force, or null if they are. */
  public @Nullable String getProblem() {
    return contexts.getProblem();
  }

  /** Makes each later reload reject a certificate that does not name {@code host}. */
  public void requireHost(String host) {
    requiredHosts.add(host);
  }

  /** Returns a number that changes with each reload. */
  public long getGeneration() {
    return contexts.getValue().generation;
  }

  public NodeIdentity getIdentity() {
    return contexts.getValue().identity;
  }

  /** Returns when the node's certificate or one of its intermediate CAs expires. */
  public Instant getExpiry() {
    return contexts.getValue().material.getChainExpiry();
  }

  /** Returns when the trusted CA that issued the node's certificate expires. */
  public Instant getIssuerExpiry() {
    return contexts.getValue().issuerExpiry;
  }

  /**
   * Creates one end of a mutually authenticated connection. The caller checks the peer's role. The
   * certificates are selected and verified on {@code taskExecutor}.
   */
  public SslHandler newMeshHandler(
      ByteBufAllocator allocator, boolean isDialer, Executor taskExecutor) {
    Contexts current = contexts.getValue();
    return (isDialer ? current.dialer : current.acceptor).newHandler(allocator, taskExecutor);
  }

  /** Creates the server's end of a connection to a client or admin port. */
  public SslHandler newHttpsHandler(ByteBufAllocator allocator) {
    return contexts.getValue().https.newHandler(allocator);
  }

  /** Returns a context that presents this node's certificate and trusts only origins. */
  public SSLContext getClientContext() {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(
          new KeyManager[] {new ReloadingKeyManager(() -> contexts.getValue().material)},
          new TrustManager[] {new OriginTrustManager(() -> contexts.getValue().trustManager)},
          null);
      // A resumed session skips the certificate check, so it must not outlive a reload for long.
      context.getClientSessionContext().setSessionTimeout(SESSION_TIMEOUT_SECONDS);
      context.getServerSessionContext().setSessionTimeout(SESSION_TIMEOUT_SECONDS);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK does not support " + PROTOCOL, e);
    }
  }

  /** As {@link #getClientContext}, for the client port of another origin. */
  public SSLContext createForwardingContext() {
    return new ForwardingContext(getClientContext());
  }

  /** Throws unless the current authorities accept the peer of {@code session} as an origin. */
  public void verifyOrigin(SSLSession session) throws IOException {
    Certificate[] presented = session.getPeerCertificates();
    X509Certificate[] chain = Arrays.copyOf(presented, presented.length, X509Certificate[].class);
    try {
      new OriginTrustManager(() -> contexts.getValue().trustManager)
          .checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
    } catch (CertificateException e) {
      throw new IOException("the peer's certificate is no longer trusted: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    contexts.close();
  }

  /**
   * Keeps the node's own certificate, and the trust that both {@code previous} and the files give.
   */
  private static Contexts reduceTrust(Contexts previous, Sources sources) {
    PeerTrustManager trust = previous.trustManager;
    List<X509Certificate> listed =
        sources.isRevokedFileUnreadable() ? List.of() : Pem.readIntactCertificates(sources.caFile);
    List<X509Certificate> authorities =
        trust.authorities.stream().filter(listed::contains).toList();
    List<X509Certificate> revoked =
        Stream.concat(
                trust.revoked.stream(),
                Stream.ofNullable(sources.revokedFile)
                    .flatMap(file -> Pem.readIntactCertificates(file).stream()))
            .distinct()
            .toList();
    try {
      return authorities.equals(trust.authorities) && trust.revoked.containsAll(revoked)
          ? previous
          : createContexts(previous, previous.material, new PeerTrustManager(authorities, revoked));
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot use the certificates that were in force", e);
    }
  }

  private static Contexts loadContexts(
      @Nullable Contexts previous, Set<String> requiredHosts, Sources sources)
      throws IOException, GeneralSecurityException {
    Path certificateFile = sources.certificateFile;
    Path caFile = sources.caFile;
    KeyMaterial material = KeyMaterial.read(certificateFile, sources.keyFile);
    PeerTrustManager trustManager =
        new PeerTrustManager(Pem.readCertificates(caFile), sources.readRevoked());
    try {
      trustManager.checkClientTrusted(
          material.chain().toArray(new X509Certificate[0]), material.key().getAlgorithm());
    } catch (CertificateException e) {
      throw new IOException(
          certificateFile + " is not trusted by the CA in " + caFile + ": " + e.getMessage(), e);
    }
    NodeIdentity identity = NodeIdentity.fromCertificate(material.getLeaf());
    if (previous != null && previous.identity.role() != identity.role()) {
      throw new IOException(
          certificateFile
              + " has the role "
              + identity.role()
              + ", but this node runs as "
              + previous.identity.role());
    }
    for (String host : requiredHosts) {
      if (!identity.hasHost(host)) {
        throw new IOException(
            "%s has the hosts %s, but this origin's host is %s"
                .formatted(certificateFile, identity.hosts(), host));
      }
    }
    return createContexts(previous, material, trustManager);
  }

  private static Contexts createContexts(
      @Nullable Contexts previous, KeyMaterial material, PeerTrustManager trustManager)
      throws IOException, GeneralSecurityException {
    return new Contexts(
        previous == null ? 1 : previous.generation + 1,
        material,
        material.findIssuerExpiry(trustManager.authorities),
        NodeIdentity.fromCertificate(material.getLeaf()),
        trustManager,
        // Edges may share a certificate, so the transport checks host names, and only of origins.
        SslContextBuilder.forClient()
            .keyManager(material.key(), material.chain())
            .trustManager(trustManager)
            .endpointIdentificationAlgorithm(null)
            .protocols(PROTOCOL)
            .build(),
        SslContextBuilder.forServer(material.key(), material.chain())
            .trustManager(trustManager)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(PROTOCOL)
            .build(),
        HttpsCertificate.createContext(material));
  }
}
