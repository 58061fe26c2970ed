package dev.candor.core.routes;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.lease.ClockMessage;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.repair.RepairMessage;
import dev.candor.core.routes.RouteMessage.Acknowledgement;
import dev.candor.core.routes.RouteMessage.Offer;
import dev.candor.core.routes.RouteMessage.OriginCount;
import dev.candor.core.routes.RouteMessage.State;
import dev.candor.core.wire.Message;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node the access rules of others, so that it can refuse what they have made private.
 *
 * <p>A node offers its {@link State} to each peer of the stream that it hears from, until that peer
 * has acknowledged it. An edge that subscribes to origins counts their rule sets. Every other node
 * copies that count from the peer with the fewest hops, so it crosses trees, hosts and detours. An
 * edge's own rule set goes only to its peers. Edges whose states stay the same send nothing.
 * Confined to one thread.
 */
public final class RouteGossip {
  /** The hop count of a node without a path from an origin. It keeps its last count of them. */
  static final int MAX_HOP_COUNT = 16;

  /** A peer that has been silent for this long has no vote. */
  static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long CONTACT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);
  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long FIRST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * An origin repeats an acknowledged offer, since nothing else gives an edge a contact with it.
   */
  private static final long ORIGIN_REPEAT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** One run of a peer. */
  private static final class Contact {
    final Peer peer;
    long heardNanos;
    long nextOfferNanos = Long.MIN_VALUE;
    long retryNanos = FIRST_RETRY_NANOS;
    boolean isAcknowledged;
    @Nullable Offer offer;

    /** The last offered state whose rule sets are all known. */
    @Nullable State state;

    long changedNanos;

    Contact(Peer peer) {
      this.peer = peer;
    }

    State getState() {
      return Objects.requireNonNull(state);
    }

    void scheduleOffer() {
      nextOfferNanos = Long.MIN_VALUE;
      retryNanos = FIRST_RETRY_NANOS;
      isAcknowledged = false;
    }
  }

  private final Role ownRole;
  private final Network network;
  private final Supplier<RuleSet> ownRules;
  private final Consumer<RouteVotes> listener;
  private final Map<Address, Contact> contacts = new LinkedHashMap<>();
  private final Map<Long, RuleSet> rulesByHash = new HashMap<>();
  private State state = new State(RuleSet.NONE.getHash(), MAX_HOP_COUNT, List.of());
  private long revision;
  private RouteVotes votes = RouteVotes.NONE;
  private long originPushNanos = Stamps.NONE;
  private long nextUpdateNanos = Long.MIN_VALUE;

  /**
   * Creates the gossip of one node.
   *
   * @param ownRules must be quick
   * @param listener receives each change of the votes
   */
  public RouteGossip(
      Role ownRole, Network network, Supplier<RuleSet> ownRules, Consumer<RouteVotes> listener) {
    this.ownRole = ownRole;
    this.network = network;
    this.ownRules = ownRules;
    this.listener = listener;
  }

  /** Takes any message that the node receives. Pushes cost only the tests of their type. */
  public void onMessage(Peer sender, Message message, long nowNanos) {
    Contact contact;
    if (message instanceof RouteMessage routeMessage) {
      contact = getContact(sender, nowNanos);
      onRouteMessage(contact, routeMessage, nowNanos);
    } else if (message instanceof BroadcastMessage.Subscribe
        || message instanceof RepairMessage.Probe
        || message instanceof RepairMessage.Digest
        || message instanceof ClockMessage) {
      // An edge that only probes an origin may not hear the others.
      boolean createsContact =
          message instanceof BroadcastMessage.Subscribe
              || (ownRole == Role.EDGE
                  && sender.role() == Role.EDGE
                  && message instanceof RepairMessage);
      contact = createsContact ? getContact(sender, nowNanos) : findContact(sender, nowNanos);
    } else {
      if (sender.role() == Role.ORIGIN && isPush(message)) {
        // The first push makes this edge a subscriber, whose next message must count the origins.
        nextUpdateNanos =
            nowNanos - originPushNanos > SILENCE_TIMEOUT_NANOS ? nowNanos : nextUpdateNanos;
        originPushNanos = nowNanos;
      }
      return;
    }
    if (nowNanos >= nextUpdateNanos || ownRules.get().getHash() != state.rulesHash()) {
      updateVotes(nowNanos);
    }
    if (contact != null && nowNanos >= contact.nextOfferNanos) {
      contact.nextOfferNanos = nowNanos + contact.retryNanos;
      contact.retryNanos = Math.min(2 * contact.retryNanos, MAX_RETRY_NANOS);
      network.send(sender.address(), new Offer(revision, state, contact.offer == null));
    }
  }

  private static boolean isPush(Message message) {
    return message instanceof BroadcastMessage.Push
        || message instanceof BroadcastMessage.AggregatedPush
        || message instanceof BroadcastMessage.Fragment;
  }

  private @Nullable Contact findContact(Peer peer, long nowNanos) {
    Contact contact = contacts.get(peer.address());
    if (contact == null || contact.peer.bootId() != peer.bootId()) {
      return null;
    }
    contact.heardNanos = nowNanos;
    return contact;
  }

  private Contact getContact(Peer peer, long nowNanos) {
    Contact contact = findContact(peer, nowNanos);
    if (contact == null) {
      contact = new Contact(peer);
      contact.heardNanos = nowNanos;
      contacts.put(peer.address(), contact);
    }
    return contact;
  }

  private void onRouteMessage(Contact contact, RouteMessage message, long nowNanos) {
    switch (message) {
      case Offer offer -> {
        if (contact.offer == null || offer.revision() >= contact.offer.revision()) {
          contact.offer = offer;
          if (offer.needsOffer() && contact.isAcknowledged) {
            contact.scheduleOffer();
          }
          acknowledgeOffer(contact, offer, nowNanos);
        }
      }
      case Acknowledgement acknowledgement -> {
        acknowledgement.missingHashes().stream()
            .map(rulesByHash::get)
            .filter(Objects::nonNull)
            .forEach(rules -> network.send(contact.peer.address(), new RouteMessage.Rules(rules)));
        if (acknowledgement.revision() == revision && acknowledgement.missingHashes().isEmpty()) {
          contact.isAcknowledged = true;
          contact.nextOfferNanos =
              ownRole == Role.ORIGIN ? nowNanos + ORIGIN_REPEAT_NANOS : Long.MAX_VALUE;
        }
      }
      case RouteMessage.Rules(RuleSet rules) -> {
        rulesByHash.put(rules.getHash(), rules);
        if (contact.offer != null && listMissingHashes(contact.offer.state()).isEmpty()) {
          acknowledgeOffer(contact, contact.offer, nowNanos);
        }
      }
    }
  }

  private void acknowledgeOffer(Contact contact, Offer offer, long nowNanos) {
    rulesByHash.put(RuleSet.NONE.getHash(), RuleSet.NONE);
    RuleSet own = ownRules.get();
    rulesByHash.put(own.getHash(), own);
    List<Long> missingHashes = listMissingHashes(offer.state());
    if (missingHashes.isEmpty() && !offer.state().equals(contact.state)) {
      contact.state = offer.state();
      contact.changedNanos = nowNanos;
      nextUpdateNanos = nowNanos;
    }
    network.send(contact.peer.address(), new Acknowledgement(offer.revision(), missingHashes));
  }

  private List<Long> listMissingHashes(State offered) {
    return offered.listHashes().distinct().filter(hash -> !rulesByHash.containsKey(hash)).toList();
  }

  private void updateVotes(long nowNanos) {
    nextUpdateNanos = nowNanos + UPDATE_INTERVAL_NANOS;
    RuleSet own = ownRules.get();
    rulesByHash.put(own.getHash(), own);
    contacts.values().removeIf(contact -> nowNanos - contact.heardNanos > CONTACT_TIMEOUT_NANOS);
    List<Contact> origins = new ArrayList<>();
    List<Contact> edges = new ArrayList<>();
    for (Contact contact : contacts.values()) {
      if (contact.state != null && nowNanos - contact.heardNanos <= SILENCE_TIMEOUT_NANOS) {
        (contact.peer.role() == Role.ORIGIN ? origins : edges).add(contact);
      }
    }
    State next = computeState(own, origins, edges, nowNanos);
    if (!next.equals(state)) {
      // No node copies an origin's count of the origins.
      if (ownRole == Role.EDGE || next.rulesHash() != state.rulesHash()) {
        revision++;
        contacts.values().forEach(Contact::scheduleOffer);
      }
      state = next;
    }
    // A node that is cut off can still serve, as an origin or on a route with consistency: ttl.
    Map<RuleSet, Integer> edgeCounts =
        edges.isEmpty() && origins.isEmpty() ? votes.edges().countsByRules() : countRules(edges);
    Map<RuleSet, Integer> originCounts = new HashMap<>();
    state
        .originCounts()
        .forEach(entry -> originCounts.put(getRules(entry.rulesHash()), entry.count()));
    RouteVotes nextVotes = RouteVotes.create(originCounts, edgeCounts, ownRole);
    if (!nextVotes.equals(votes)) {
      votes = nextVotes;
      listener.accept(votes);
    }
    if (rulesByHash.size() > votes.origins().countsByRules().size() + 2) {
      rulesByHash.keySet().retainAll(collectUsedHashes());
    }
  }

  private State computeState(
      RuleSet own, List<Contact> origins, List<Contact> edges, long nowNanos) {
    // A former subscriber that goes on probing may know only some of the origins.
    if (ownRole == Role.EDGE
        && !origins.isEmpty()
        && nowNanos - originPushNanos <= SILENCE_TIMEOUT_NANOS) {
      return new State(own.getHash(), 0, reduceCounts(countRules(origins)));
    }
    // The latest change wins a tie, because a peer that no longer hears this node offers none.
    return edges.stream()
        .min(
            Comparator.<Contact>comparingInt(contact -> contact.getState().hopCount())
                .thenComparingLong(contact -> -contact.changedNanos))
        .map(Contact::getState)
        .filter(nearest -> nearest.hopCount() + 1 < MAX_HOP_COUNT)
        .map(nearest -> new State(own.getHash(), nearest.hopCount() + 1, nearest.originCounts()))
        .orElse(new State(own.getHash(), MAX_HOP_COUNT, state.originCounts()));
  }

  private Map<RuleSet, Integer> countRules(List<Contact> voters) {
    Map<RuleSet, Integer> counts = new HashMap<>();
    voters.forEach(voter -> counts.merge(getRules(voter.getState().rulesHash()), 1, Integer::sum));
    counts.remove(RuleSet.NONE);
    return counts;
  }

  /** Divides by the common divisor, so that the restart of an agreeing origin changes no state. */
  private static List<OriginCount> reduceCounts(Map<RuleSet, Integer> counts) {
    int divisor =
        counts.values().stream()
            .map(BigInteger::valueOf)
            .reduce(BigInteger.ZERO, BigInteger::gcd)
            .intValueExact();
    return counts.entrySet().stream()
        .map(entry -> new OriginCount(entry.getKey().getHash(), entry.getValue() / divisor))
        .sorted(Comparator.comparingLong(OriginCount::rulesHash))
        .toList();
  }

  private RuleSet getRules(long hash) {
    return Objects.requireNonNull(rulesByHash.get(hash));
  }

  private Set<Long> collectUsedHashes() {
    Stream<State> peerStates =
        contacts.values().stream()
            .flatMap(
                contact ->
                    Stream.of(contact.state, contact.offer == null ? null : contact.offer.state()))
            .filter(Objects::nonNull);
    return Stream.concat(Stream.of(state), peerStates)
        .flatMap(State::listHashes)
        .collect(Collectors.toSet());
  }
}
