package dev.candor.server.transport;

import dev.candor.core.membership.Member;
import dev.candor.core.membership.MemberKey;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Creates datagram sessions between the members of a region from the keys in its membership, so
 * that a first miss needs no connection and no round trip (journal/collapse.md).
 *
 * <p>An edge's certificate proves only its role, so any edge that passes a handshake can already
 * claim any edge's address. A key that such edges vouch for proves as much. The membership itself
 * uses only sessions from handshakes, so an edge that fails them is removed, with its key. Whatever
 * goes wrong with a derived session, a handshake replaces it.
 */
final class DerivedSessions {
  /**
   * After a reload, every peer needs a handshake until the membership has dropped those that fail.
   */
  private static final int RELOAD_PAUSE_SWEEPS = Sweeps.fromSeconds(300);

  /** With more keys of peers, the key pair is replaced, which frees their counters. */
  private static final int MAX_PEER_KEY_COUNT = 32_768;

  /** Further messages are dropped while a host name is being resolved. */
  private static final int MAX_WAITING_COUNT = 256;

  private final MeshContext mesh;
  private final Function<Address, Link> links;
  private final Function<Address, @Nullable Member> members;
  private final Consumer<MemberKey> announcer;
  private final Map<Address, List<Runnable>> waitingByAddress = new HashMap<>();
  private SessionKeys keys;
  private KeyLifetime lifetime = new KeyLifetime();
  private int pauseSweepsLeft;

  DerivedSessions(
      MeshContext mesh,
      Function<Address, Link> links,
      Function<Address, @Nullable Member> members,
      Consumer<MemberKey> announcer) {
    this.mesh = mesh;
    this.links = links;
    this.members = members;
    this.announcer = announcer;
    keys = new SessionKeys(mesh.settings().self());
  }

  MemberKey getPublicKey() {
    return keys.publicKey;
  }

  /**
   * Returns false if {@code link} needs a handshake. Otherwise it runs {@code sender} once the link
   * has a session or has turned out to need one: at once, unless its host is a name.
   */
  boolean tryInitiate(Link link, Runnable sender) {
    Member member = findMember(link.address);
    // A reset of an earlier session may mean that the peer lacks this edge's key.
    if (member == null || link.hasTriedSession(member.peer())) {
      return false;
    }
    resolveHost(
        link,
        () -> {
          if (!link.hasTriedSession(member.peer())) {
            link.recordDerivation(member.peer());
            initiateSession(link, member);
          }
          sender.run();
        });
    return true;
  }

  /** Creates the session of a valid {@code introduction}, and then runs {@code receiver}. */
  void acceptIntroduction(Introduction introduction, InetAddress source, Runnable receiver) {
    Member member = findMember(introduction.initiator());
    SessionKeys.Derivation derivation =
        member == null
            ? null
            : keys.acceptSession(
                member.peer(),
                Objects.requireNonNull(member.key()),
                introduction.counter(),
                introduction.tag());
    if (member == null || derivation == null) {
      // The session may be waiting for the lookup that an earlier packet has started.
      if (!tryWait(introduction.initiator(), receiver)) {
        receiver.run();
      }
      return;
    }
    Link link = links.apply(introduction.initiator());
    resolveHost(
        link,
        () -> {
          DatagramSession session = createSession(link, member.peer(), derivation);
          if (link.resolver.isResolved() && link.tryAddSession(session)) {
            link.offerSession(session, link.resolver.getDestination(source));
          }
          receiver.run();
        });
  }

  /** Returns whether {@code peer} still has a key in the membership. */
  boolean isMember(Peer peer) {
    Member member = members.apply(peer.address());
    return member != null && member.peer().equals(peer);
  }

  void onSweep(boolean hasNewCredentials) {
    pauseSweepsLeft = hasNewCredentials ? RELOAD_PAUSE_SWEEPS : Math.max(0, pauseSweepsLeft - 1);
    lifetime.onSweep();
    if (lifetime.isRenewalDue() || keys.getPeerKeyCount() > MAX_PEER_KEY_COUNT) {
      lifetime = new KeyLifetime();
      keys = new SessionKeys(mesh.settings().self());
      announcer.accept(keys.publicKey);
    }
  }

  private void initiateSession(Link link, Member member) {
    // Only a dial finds out at which of a name's addresses the peer listens.
    if (!link.resolver.isResolved() || link.resolver.hasAlternatives()) {
      return;
    }
    SessionKeys.Derivation derivation =
        keys.initiateSession(member.peer(), Objects.requireNonNull(member.key()));
    if (derivation != null) {
      DatagramSession session = createSession(link, member.peer(), derivation);
      session.introduction =
          new Introduction(mesh.settings().self().address(), derivation.counter(), derivation.tag())
              .encode();
      if (link.tryAddSession(session)) {
        link.offerSession(session, link.resolver.getDestination(null));
      }
    }
  }

  private DatagramSession createSession(Link link, Peer peer, SessionKeys.Derivation derivation) {
    DatagramSession session =
        new DatagramSession(derivation.local(), derivation.remote(), peer, link, mesh.isSecured());
    session.isDerived = true;
    if (pauseSweepsLeft > 0) {
      // The certificates were reloaded during the lookup.
      session.lifetime.shorten();
    }
    return session;
  }

  private @Nullable Member findMember(Address address) {
    Peer self = mesh.settings().self();
    Member member = pauseSweepsLeft > 0 ? null : members.apply(address);
    return member != null
            && member.key() != null
            && member.peer().role() == self.role()
            && member.peer().region().equals(self.region())
            && !address.equals(self.address())
            && !mesh.verifier().isOrigin(address)
        ? member
        : null;
  }

  /** Runs {@code task} after one lookup of the link's host, even if that fails. */
  private void resolveHost(Link link, Runnable task) {
    if (tryWait(link.address, task)) {
      return;
    }
    List<Runnable> tasks = new ArrayList<>(List.of(task));
    waitingByAddress.put(link.address, tasks);
    link.isResolving = true;
    Runnable finish =
        () -> {
          link.isResolving = false;
          waitingByAddress.remove(link.address);
          tasks.forEach(Runnable::run);
          mesh.driver().requestFlush();
        };
    link.resolver.resolveHost(finish, _ -> finish.run());
  }

  private boolean tryWait(Address address, Runnable task) {
    List<Runnable> tasks = waitingByAddress.get(address);
    if (tasks != null && tasks.size() < MAX_WAITING_COUNT) {
      tasks.add(task);
    }
    return tasks != null;
  }
}
