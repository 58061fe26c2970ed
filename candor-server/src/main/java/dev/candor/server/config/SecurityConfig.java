package dev.candor.server.config;

import dev.candor.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The PEM files with which nodes authenticate each other.
 *
 * @param caFile the cluster's certificate authority
 * @param certificateFile this node's certificate
 * @param keyFile this node's private key
 * @param revokedFile the certificates whose keys this node refuses
 * @param allowPlaintext whether the node may listen beyond loopback without certificates. Anyone
 *     who reaches it can then forge freshness and read every value, so this is only for isolated
 *     test networks
 */
public record SecurityConfig(
    @Nullable Path caFile,
    @Nullable Path certificateFile,
    @Nullable Path keyFile,
    @Nullable Path revokedFile,
    boolean allowPlaintext) {
  public SecurityConfig {
    ConfigException.require(
        (caFile == null) == (certificateFile == null) && (caFile == null) == (keyFile == null),
        "",
        "ca_file, certificate_file and key_file must be set together");
  }

  public boolean isEnabled() {
    return caFile != null;
  }

  /**
   * Loads the node's credentials, or returns null for a plaintext node.
   *
   * @throws ConfigException if the node may not run without them
   */
  public @Nullable Credentials loadCredentials(boolean isLoopbackOnly) throws IOException {
    if (caFile != null && certificateFile != null && keyFile != null) {
      return Credentials.load(certificateFile, keyFile, caFile, revokedFile);
    }
    ConfigException.require(revokedFile == null, "security.revoked_file", "needs ca_file");
    ConfigException.require(
        isLoopbackOnly || allowPlaintext,
        "security",
        "a node that listens beyond loopback needs ca_file, certificate_file and key_file. Create them as 'candor certs --help' shows, or set security.allow_plaintext on an isolated test network");
    return null;
  }
}
