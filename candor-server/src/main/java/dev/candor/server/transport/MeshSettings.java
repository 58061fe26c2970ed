package dev.candor.server.transport;

import dev.candor.core.node.Peer;
import dev.candor.core.node.Topology;
import dev.candor.server.config.ClusterId;
import dev.candor.server.security.Credentials;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node's {@link MeshTransport}.
 *
 * @param bindAddress the local address of both the TCP and the UDP socket
 * @param placementHash a hash of the placement rules; peers with another are refused
 * @param credentials null for a plaintext mesh
 * @param shaper null unless fault injection is enabled
 */
public record MeshSettings(
    Peer self,
    ClusterId clusterId,
    InetSocketAddress bindAddress,
    Topology topology,
    long placementHash,
    @Nullable Credentials credentials,
    @Nullable LinkShaper shaper) {}
