package dev.candor.core.replication;

import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.ReplicaDirectory.Announcement;
import dev.candor.core.node.ReplicaDirectory.Revision;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Spreads the {@link ReplicaDirectory} along the links of the stream, in both directions. A node
 * offers its summary to each peer that it hears from, until that peer has confirmed it. So a change
 * follows the subscriptions down the trees, an edge with old settings learns from its parent or its
 * children, and a cluster that agrees sends nothing. Confined to one thread.
 */
public final class ReplicaGossip {
  private static final long FIRST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_CONTACT_COUNT = 4_096;

  /** One run of a peer. {@code nextOfferNanos} is {@link Long#MAX_VALUE} once it has confirmed. */
  private static final class Contact {
    long nextOfferNanos = Long.MIN_VALUE;
    long retryNanos = FIRST_RETRY_NANOS;
  }

  private final Role ownRole;
  private final ReplicaDirectory directory;
  private final Network network;
  private final Map<Peer, Contact> contacts = new HashMap<>();
  private long changeCount;

  public ReplicaGossip(Role ownRole, ReplicaDirectory directory, Network network) {
    this.ownRole = ownRole;
    this.directory = directory;
    this.network = network;
  }

  /** Takes any message that the node receives. */
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (message instanceof ReplicaMessage.Summary summary) {
      onSummary(sender, summary);
    } else if (message instanceof ReplicaMessage.Update(Announcement announcement)) {
      // A set names the URLs to which an origin sends writers, with their tokens.
      if (ownRole == Role.EDGE || sender.role() == Role.ORIGIN) {
        directory.addAnnouncement(announcement);
      }
    } else if (directory.getChangeCount() != 0 && needsNoHandshake(sender, message)) {
      Contact contact = getContact(sender);
      if (nowNanos >= contact.nextOfferNanos) {
        contact.nextOfferNanos = nowNanos + contact.retryNanos;
        contact.retryNanos = Math.min(2 * contact.retryNanos, MAX_RETRY_NANOS);
        sendOffer(sender.address());
      }
    }
  }

  /** Edges exchange other messages on derived sessions, which may carry no announcement. */
  private boolean needsNoHandshake(Peer sender, Message message) {
    return ownRole == Role.ORIGIN
        || sender.role() == Role.ORIGIN
        || message.protocol() == Protocol.BROADCAST;
  }

  void sendOffer(Address address) {
    network.send(address, createSummary(false));
  }

  private void onSummary(Peer sender, ReplicaMessage.Summary summary) {
    // A change after this call resets the contact, so that it confirms no later announcement.
    Contact contact = getContact(sender);
    Map<Integer, Revision> peerRevisions = new HashMap<>();
    summary.revisions().forEach(revision -> peerRevisions.put(revision.shard(), revision));
    boolean isAccepted = ownRole == Role.ORIGIN || sender.role() == Role.EDGE;
    List<Announcement> missing =
        directory.listAnnouncements().stream()
            .filter(
                own ->
                    isAccepted
                        && own.getRevision().supersedes(peerRevisions.get(own.set().shard())))
            .toList();
    missing.forEach(
        announcement -> network.send(sender.address(), new ReplicaMessage.Update(announcement)));
    if (missing.isEmpty()) {
      contact.nextOfferNanos = Long.MAX_VALUE;
    }
    if (!summary.isReply()) {
      network.send(sender.address(), createSummary(true));
    }
  }

  private Contact getContact(Peer peer) {
    long currentCount = directory.getChangeCount();
    if (currentCount != changeCount || contacts.size() > MAX_CONTACT_COUNT) {
      changeCount = currentCount;
      contacts.clear();
    }
    return contacts.computeIfAbsent(peer, _ -> new Contact());
  }

  private ReplicaMessage createSummary(boolean isReply) {
    return new ReplicaMessage.Summary(
        directory.listAnnouncements().stream().map(Announcement::getRevision).toList(), isReply);
  }
}
