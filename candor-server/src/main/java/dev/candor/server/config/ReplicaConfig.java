package dev.candor.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.candor.core.node.Address;
import dev.candor.core.node.Replica;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The advertised endpoints of one origin. {@code HOST[:MESH_PORT]} is its short form.
 *
 * @param url the base URL to which clients are redirected, if it is not {@code host} and {@code
 *     httpPort}
 */
public record ReplicaConfig(
    String host,
    @Default("7400") int meshPort,
    @Nullable Integer httpPort,
    @Nullable Integer replicationPort,
    @Nullable URI url) {
  public ReplicaConfig {
    Ports.requireValid(meshPort, "mesh_port");
    Ports.requireValid(httpPort, meshPort, Ports.HTTP_OFFSET, "http_port");
    Ports.requireValid(replicationPort, meshPort, Ports.REPLICATION_OFFSET, "replication_port");
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static ReplicaConfig parse(String text) {
    Address address = Ports.parseAddress(text, Ports.DEFAULT_ORIGIN_MESH_PORT);
    return new ReplicaConfig(address.host(), address.port(), null, null, null);
  }

  /** Returns these endpoints as a learner that has no ID yet. */
  public Replica toReplica() {
    return new Replica(
        0,
        getMeshAddress(),
        getReplicationAddress().port(),
        getHttpAddress().port(),
        url == null ? null : url.toString(),
        false);
  }

  public Address getMeshAddress() {
    return new Address(host, meshPort);
  }

  public Address getHttpAddress() {
    return new Address(host, httpPort != null ? httpPort : meshPort + Ports.HTTP_OFFSET);
  }

  public Address getReplicationAddress() {
    return new Address(
        host, replicationPort != null ? replicationPort : meshPort + Ports.REPLICATION_OFFSET);
  }
}
