package dev.candor.cli.node;

import dev.candor.cli.cluster.ClusterCredentials;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.core.node.Role;
import dev.candor.server.admin.NodeHost;
import dev.candor.server.admin.ResourceStack;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.edge.EdgeServer;
import dev.candor.server.origin.OriginServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.agrona.IoUtil;

/** A temporary origin and two edges in this process, on loopback, with credentials of their own. */
public final class ScratchCluster implements AutoCloseable {
  private static final List<Role> ROLES = List.of(Role.ORIGIN, Role.EDGE, Role.EDGE);
  private static final String SOURCE = "the scratch cluster";

  private final ResourceStack resources = new ResourceStack();
  private final boolean secure;
  private final Path directory;
  private final ClusterCredentials credentials;
  private final PortReservation ports;

  public ScratchCluster(boolean secure) throws IOException {
    this.secure = secure;
    directory = Files.createTempDirectory("candor-scratch");
    credentials = new ClusterCredentials(directory);
    try {
      resources.push(() -> IoUtil.delete(directory.toFile(), false));
      credentials.createFiles(List.of("127.0.0.1"));
      ports = resources.push(PortReservation.reserve(ROLES.size()));
      for (int index = 0; index < ROLES.size(); index++) {
        startNode(index);
      }
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  public Path getDirectory() {
    return directory;
  }

  public ClusterCredentials getCredentials() {
    return credentials;
  }

  /** Returns the URL of a port of the first node that has {@code role}. */
  public URI getUrl(Role role, int portOffset) {
    return URI.create(
        (secure ? "https" : "http")
            + "://127.0.0.1:"
            + (ports.getMeshPort(ROLES.indexOf(role)) + portOffset));
  }

  @Override
  public void close() {
    resources.close();
  }

  private void startNode(int index) throws IOException {
    Role role = ROLES.get(index);
    String settings =
        """
        role: %s
        name: scratch-%d
        shards: ['127.0.0.1:%d']
        seeds: ['127.0.0.1:%d']
        listen: {mesh_port: %d}
        http: {threads: 1}
        origin: {witness_wait: 0s}
        """
            .formatted(
                role, index, ports.getMeshPort(0), ports.getMeshPort(1), ports.getMeshPort(index));
    ConfigLoader loader =
        new ConfigLoader()
            .addYaml(settings, SOURCE)
            .set("origin.data_dir", directory.resolve("store").toString(), SOURCE);
    NodeConfig config = (secure ? loader.addFile(credentials.getConfigFile(role)) : loader).load();
    resources.push(
        NodeHost.start(
            List.of(config),
            role == Role.ORIGIN ? OriginServer::start : EdgeServer::startEligible));
  }
}
