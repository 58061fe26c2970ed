package dev.candor.cli.cluster;

import dev.candor.cli.support.JsonFiles;
import dev.candor.core.node.Role;
import dev.candor.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * The certificates and the token of {@code cluster up --secure}. All nodes of one role share a
 * certificate.
 */
public final class ClusterCredentials {
  private static final Duration VALIDITY = Duration.ofDays(90);
  private static final int TOKEN_BYTES = 32;

  private final Path directory;

  public ClusterCredentials(Path dataDirectory) {
    directory = dataDirectory.resolve("credentials");
  }

  /** Replaces {@code file} with one that only its owner can read. */
  static void writeSecret(Path file, String content) throws IOException {
    Files.deleteIfExists(file);
    Files.writeString(
        Files.createFile(
            file,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))),
        content);
  }

  public Path getCaFile() {
    return directory.resolve(CertificateAuthority.CERTIFICATE_FILE_NAME);
  }

  public Path getTokenFile() {
    return directory.resolve("token");
  }

  public Path getConfigFile(Role role) {
    return directory.resolve(role.getLabel() + ".json");
  }

  /** Issues new certificates, and keeps the authority and the token of an earlier run. */
  public void createFiles(List<String> hosts) throws IOException {
    CertificateAuthority authority =
        CertificateAuthority.openOrCreate(Files.createDirectories(directory));
    if (!Files.exists(getTokenFile())) {
      byte[] token = new byte[TOKEN_BYTES];
      new SecureRandom().nextBytes(token);
      writeSecret(getTokenFile(), HexFormat.of().formatHex(token) + "\n");
    }
    for (Role role : Role.values()) {
      authority.issue(role.getLabel(), role, hosts, VALIDITY, directory);
      Path prefix = directory.resolve(role.getLabel());
      String token = getTokenFile().toString();
      JsonFiles.write(
          getConfigFile(role),
          Map.of(
              "security",
              Map.of(
                  "ca_file",
                  getCaFile().toString(),
                  "certificate_file",
                  prefix + ".crt",
                  "key_file",
                  prefix + ".key"),
              "access",
              Map.of("write_token_file", token, "admin_token_file", token)));
    }
  }
}
