package dev.candor.server.transport;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.node.Role;
import dev.candor.server.security.NodeIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a peer's hello and certificate admit it to the cluster, and in which role. */
final class PeerVerifier {
  private final MeshSettings settings;
  private final ReplicaDirectory directory;

  PeerVerifier(MeshSettings settings) {
    this.settings = settings;
    directory = settings.topology().replicas();
  }

  /** Checks a hello. {@code identity} is null on a plaintext mesh. */
  void verifyHello(Hello hello, ClusterClaim ownClaim, @Nullable NodeIdentity identity)
      throws RefusedPeerException {
    String peerName = hello.peer().name();
    String ownName = settings.self().name();
    int shardCount = settings.topology().shardCount();
    if (hello.shardCount() != shardCount) {
      throw new RefusedPeerException(
          "shard counts differ: %s has %d, %s has %d"
              .formatted(peerName, hello.shardCount(), ownName, shardCount));
    }
    if (hello.placementHash() != settings.placementHash()) {
      throw new RefusedPeerException(
          "placement rules differ between " + peerName + " and " + ownName);
    }
    boolean sharesOrigin = hello.claim().sharesOrigin(directory);
    if (sharesOrigin && hello.claim().clusterId().equals(ownClaim.clusterId())) {
      acceptAnnouncement(hello, identity);
    }
    verifyPeer(hello.peer(), identity);
    if (!sharesOrigin) {
      throw new RefusedPeerException(
          "%s and %s are configured for different clusters: their 'shards' settings list other origins, or list them in another order"
              .formatted(peerName, ownName));
    }
    Address address = hello.peer().address();
    int expectedShard = directory.findShard(address);
    if (hello.claim().shard() != expectedShard
        && !(hello.peer().role() == Role.ORIGIN
            && findFormerShards(address).contains(hello.claim().shard()))) {
      throw new RefusedPeerException(
          "%s runs shard %d, but the 'shards' setting of %s lists it under shard %d"
              .formatted(peerName, hello.claim().shard(), ownName, expectedShard));
    }
    if (address.equals(settings.self().address())
        && hello.peer().bootId() != settings.self().bootId()) {
      throw new RefusedPeerException(describeDuplicate(hello.peer(), settings.self()));
    }
  }

  static String describeDuplicate(Peer first, Peer second) {
    return "two running nodes, %s and %s, claim the address %s"
        .formatted(first.name(), second.name(), first.address());
  }

  boolean isOrigin(Address address) {
    return directory.findShard(address) >= 0;
  }

  /**
   * Lets a new replica introduce itself, since its shard may have no other address that is known.
   */
  private void acceptAnnouncement(Hello hello, @Nullable NodeIdentity identity) {
    ReplicaDirectory.Announcement announcement = hello.announcement();
    boolean isCertified =
        identity == null
            || (identity.role() == Role.ORIGIN && identity.hasHost(hello.peer().address().host()));
    if (announcement != null
        && isCertified
        && hello.peer().role() == Role.ORIGIN
        && announcement.set().shard() == hello.claim().shard()) {
      directory.addIntroduction(announcement);
    }
  }

  /**
   * A removed replica is admitted, so that it learns of the writes that it lacks if it ever leads.
   */
  private List<Integer> findFormerShards(Address address) {
    return directory.listSets().stream()
        .filter(set -> set.wasRemoved(address))
        .map(ReplicaSet::shard)
        .toList();
  }

  /**
   * Checks that the role and address of {@code peer} agree with the topology and its certificate.
   */
  void verifyPeer(Peer peer, @Nullable NodeIdentity identity) throws RefusedPeerException {
    if (identity != null && identity.role() != peer.role()) {
      throw new RefusedPeerException(
          "%s runs as %s, but its certificate has the role %s"
              .formatted(peer.name(), peer.role(), identity.role()));
    }
    boolean hasOriginAddress =
        isOrigin(peer.address())
            || (peer.role() == Role.ORIGIN && !findFormerShards(peer.address()).isEmpty());
    if (hasOriginAddress != (peer.role() == Role.ORIGIN)) {
      throw new RefusedPeerException(
          "%s runs as %s, but its address %s is %s configured origin address"
              .formatted(
                  peer.name(), peer.role(), peer.address(), hasOriginAddress ? "a" : "not a"));
    }
    if (identity != null) {
      verifyCertificate(peer.address(), identity);
    }
  }

  /** Checks that an origin's address is held by an origin certificate for that host. */
  void verifyCertificate(Address address, NodeIdentity identity) throws RefusedPeerException {
    if (isOrigin(address)
        && !(identity.role() == Role.ORIGIN && identity.hasHost(address.host()))) {
      throw new RefusedPeerException(
          "origin address %s needs an ORIGIN certificate for host %s, but the certificate has the role %s and the hosts %s"
              .formatted(address, address.host(), identity.role(), identity.hosts()));
    }
  }

  /** Checks who answered a dial. Only an edge may be reached under an alias, as seeds are. */
  void verifyDialedPeer(Address dialedAddress, Peer peer) throws RefusedPeerException {
    if (isOrigin(dialedAddress) && !peer.address().equals(dialedAddress)) {
      throw new RefusedPeerException(
          "origin address %s is answered by %s, which advertises %s"
              .formatted(dialedAddress, peer.name(), peer.address()));
    }
  }
}
