package dev.candor.server.admin;

import dev.candor.core.cache.HeapPool;
import dev.candor.core.cache.HeapShare;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.node.Role;
import dev.candor.server.ProcessHeap;
import dev.candor.server.access.AccessControl;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.SecurityConfig;
import dev.candor.server.http.ConnectionLimiter;
import dev.candor.server.http.HttpOptions;
import dev.candor.server.http.PortBudgets;
import dev.candor.server.security.Credentials;
import dev.candor.server.security.HttpsCertificate;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The certificates and tokens of a process, loaded and checked before any port opens. */
public final class NodeSecurity implements AutoCloseable {
  private final ResourceStack resources = new ResourceStack();
  private final AccessControl access;
  private final @Nullable Credentials credentials;
  private final @Nullable HttpsCertificate clientCertificate;
  private final Map<String, Supplier<Instant>> expiries = new LinkedHashMap<>();
  private final HttpOptions clientOptions;
  private final HttpOptions adminOptions;
  private final ConnectionLimiter adminConnections;

  /** Null if {@code http.max_connections} gives each node a limit of its own. */
  private final @Nullable ConnectionLimiter clientConnections;

  /**
   * Loads the files that {@code config} names.
   *
   * @throws ConfigException if the node would be unprotected or unreachable
   */
  public NodeSecurity(NodeConfig config) throws IOException {
    this(config, ProcessHeap.getSize(1));
  }

  NodeSecurity(NodeConfig config, HeapSize heap) throws IOException {
    validateExposure(config);
    SecurityConfig security = config.security();
    try {

      credentials = security.loadCredentials(config.isLoopbackOnly());
      if (credentials != null) {
        resources.push(credentials);
        expiries.put("security.certificate_file", credentials::getExpiry);
        expiries.put("security.ca_file", credentials::getIssuerExpiry);
      }
      access = resources.push(AccessControl.create(config));
      clientCertificate = loadCertificate(config.http().certificateFile(), config.http().keyFile());
      if (clientCertificate != null) {
        expiries.put("http.certificate_file", clientCertificate::getExpiry);
      }
      adminOptions = addTls(HttpOptions.createDefault(), credentials);
      HttpOptions plainOptions = HttpOptions.create(config.http(), heap);
      adminConnections = new ConnectionLimiter(HttpOptions.computeAdminConnectionLimit(heap));
      clientConnections =
          config.http().maxConnections() > 0
              ? null
              : new ConnectionLimiter(plainOptions.maxConnections());
      if (config.role() == Role.ORIGIN
          && credentials != null
          && (clientCertificate != null || !config.http().tls())) {
        plainOptions = plainOptions.withForwardingTls(credentials::newHttpsHandler);
      }
      clientOptions =
          clientCertificate != null
              ? plainOptions.withTls(clientCertificate::newHandler)
              : addTls(plainOptions, config.http().tls() ? credentials : null);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  AccessControl getAccess() {
    return access;
  }

  @Nullable Credentials getCredentials() {
    return credentials;
  }

  /** Returns when each certificate file stops working, by its setting. */
  Map<String, Supplier<Instant>> getExpiries() {
    return expiries;
  }

  /** Returns why changed files are not in force. */
  Stream<String> listProblems() {
    return Stream.of(
            access.listProblems(),
            Stream.ofNullable(credentials == null ? null : credentials.getProblem()),
            Stream.ofNullable(clientCertificate == null ? null : clientCertificate.getProblem()))
        .flatMap(problems -> problems);
  }

  PortBudgets createClientBudgets(HeapPool memory) {
    return new PortBudgets(
        clientConnections != null
            ? clientConnections
            : new ConnectionLimiter(clientOptions.maxConnections()),
        memory.createBudget(HeapShare.HTTP_BODIES),
        memory.createBudget(HeapShare.HTTP_CONCURRENCY));
  }

  PortBudgets createAdminBudgets(HeapPool memory) {
    return new PortBudgets(
        adminConnections,
        memory.createBudget(HeapShare.ADMIN_BODIES),
        memory.createBudget(HeapShare.ADMIN_CONCURRENCY));
  }

  HttpOptions getClientOptions() {
    return clientOptions;
  }

  HttpOptions getAdminOptions() {
    return adminOptions;
  }

  @Override
  public void close() {
    resources.close();
  }

  private @Nullable HttpsCertificate loadCertificate(
      @Nullable Path certificateFile, @Nullable Path keyFile) throws IOException {
    return certificateFile == null || keyFile == null
        ? null
        : resources.push(HttpsCertificate.load(certificateFile, keyFile));
  }

  private static HttpOptions addTls(HttpOptions options, @Nullable Credentials credentials) {
    return credentials == null ? options : options.withTls(credentials::newHttpsHandler);
  }

  private static void validateExposure(NodeConfig config) {
    InetSocketAddress mesh = config.getMeshBindAddress();
    ConfigException.require(
        !mesh.isUnresolved(), "listen.host", "cannot resolve " + mesh.getHostString());
    ConfigException.require(
        !config.getAdminBindAddress().isUnresolved(),
        "listen.admin_host",
        "cannot resolve " + config.listen().adminHost());
    ConfigException.require(
        config.role() == Role.ORIGIN
            || config.listen().advertisedHost() != null
            || !mesh.getAddress().isAnyLocalAddress(),
        "listen.advertised_host",
        "is required when an edge listens on every interface");
  }
}
