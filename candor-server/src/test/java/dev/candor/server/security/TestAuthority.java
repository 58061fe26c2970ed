package dev.candor.server.security;

import dev.candor.core.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A CA in a temporary directory, with the credentials that it has issued. */
public final class TestAuthority implements AutoCloseable {
  public static final String HOST = "127.0.0.1";

  private final Path directory;
  private final CertificateAuthority authority;
  private final List<Credentials> loadedCredentials = new ArrayList<>();

  public TestAuthority(Path directory) throws IOException {
    this.directory = directory;
    authority = CertificateAuthority.openOrCreate(directory);
  }

  public Path getFile(String fileName) {
    return directory.resolve(fileName);
  }

  public void issueFiles(String name, Role role, String host) throws IOException {
    authority.issue(name, role, List.of(host), Duration.ofDays(1), directory);
  }

  /** Overwrites the certificate and key {@code name} with {@code sourceName} of {@code source}. */
  public void replaceFiles(String name, TestAuthority source, String sourceName)
      throws IOException {
    for (String extension : List.of(".crt", ".key")) {
      Files.copy(
          source.getFile(sourceName + extension),
          getFile(name + extension),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  public Credentials loadCredentials(String name, Path caFile) throws IOException {
    Credentials credentials =
        Credentials.load(getFile(name + ".crt"), getFile(name + ".key"), caFile);
    loadedCredentials.add(credentials);
    return credentials;
  }

  public Credentials issueCredentials(String name, Role role) throws IOException {
    issueFiles(name, role, HOST);
    return loadCredentials(name, getFile("ca.crt"));
  }

  @Override
  public void close() {
    loadedCredentials.forEach(Credentials::close);
  }
}
