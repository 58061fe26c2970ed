package dev.candor.core.membership;

import dev.candor.core.lease.Stamps;
import dev.candor.core.membership.Member.Status;
import dev.candor.core.membership.MembershipMessage.Ack;
import dev.candor.core.membership.MembershipMessage.Body;
import dev.candor.core.membership.MembershipMessage.Contacts;
import dev.candor.core.membership.MembershipMessage.Discover;
import dev.candor.core.membership.MembershipMessage.Gossip;
import dev.candor.core.membership.MembershipMessage.Probe;
import dev.candor.core.membership.MembershipMessage.State;
import dev.candor.core.node.Address;
import dev.candor.core.node.Backoff;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Message;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One region's membership: SWIM with Lifeguard, over a stable graph instead of random targets.
 *
 * <p>An edge probes and gossips with at most six neighbors, so its paths stay established and a
 * crash is reported by several edges at once. Changes are flooded, because owners and trees are
 * hashed over the view and disagree until it converges. Acks carry a digest of the view, and a
 * lasting difference triggers a state transfer.
 *
 * <p>Only eligible members have duties, so an edge can join and serve before others depend on it.
 */
public final class Membership implements StateMachine, MemberView {
  private static final long GOSSIP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long STATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long RETENTION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RegionClock.RETENTION_MILLIS);

  /** How long after it was last alone an edge accepts a state without checking its age. */
  private static final int JOINING_ROUNDS = 10;

  /** A view of mostly joining edges may be seeds that restarted together, without their region. */
  private static final int SETTLING_ROUNDS = 3;

  private final Peer self;
  private final Network network;
  private final RegionClock clock = new RegionClock();
  private final MemberTable table;
  private final FailureDetector detector;
  private final ViewUpdater updater;
  private final SeedDiscovery discovery;
  private final Newcomers newcomers = new Newcomers();
  private final Backoff gossipBackoff = new Backoff();
  private final Backoff stateBackoff = new Backoff();
  private List<Address> monitored = List.of();
  private long nextRoundNanos = Stamps.NONE;
  private int joiningRoundsLeft = JOINING_ROUNDS;
  private int settlingRoundsLeft = SETTLING_ROUNDS;
  private boolean hasReceivedState;
  private boolean hasLeft;

  /** Creates a view that holds only {@code self}. The seeds may be edges of any region. */
  public Membership(Peer self, List<Address> seeds, Network network, RandomGenerator random) {
    this.self = self;
    this.network = network;
    table = new MemberTable(self.address());
    detector =
        new FailureDetector(
            self.address(), this::sendBody, network::isBusy, table.rings::isMonitored);
    updater = new ViewUpdater(self, table, clock, detector);
    discovery = new SeedDiscovery(self, seeds, this::sendBody, network, random);
  }

  @Override
  public List<Peer> getMembers() {
    List<Peer> eligible = table.getEligibleMembers();
    // The last eligible edge hands over to the joining ones, which its departure makes eligible.
    return !hasEligiblePercent(25) || (hasLeft && eligible.equals(List.of(self)))
        ? table.getMembers()
        : eligible;
  }

  @Override
  public int findIndex(Peer peer) {
    List<Peer> members = getMembers();
    int index = Collections.binarySearch(members, peer, MemberTable.PEER_ORDER);
    return index >= 0 && members.get(index).equals(peer) ? index : -1;
  }

  /** Returns all members that are believed alive, eligible or not. */
  public List<Peer> getLiveMembers() {
    return table.getMembers();
  }

  /**
   * Returns the view for this edge's position in the trees. A joining edge counts all members, so
   * it has its final position before it gets children, and few joining edges rank as gateways.
   */
  public MemberView createTreeView() {
    return new MemberView() {
      @Override
      public List<Peer> getMembers() {
        return isEligible() && hasEligiblePercent(25)
            ? table.getEligibleMembers()
            : table.getMembers();
      }

      @Override
      public List<Address> getNeighbors() {
        return listContactedNeighbors();
      }

      @Override
      public long getRevision() {
        return table.getRevision();
      }

      @Override
      public boolean isJoined() {
        return isSettled();
      }
    };
  }

  public boolean isEligible() {
    return updater.getAnnouncement().isEligible();
  }

  /**
   * Announces whether this edge takes duties; initially it does. It also becomes eligible by itself
   * if fewer than half of the members are, as in a mass start.
   */
  public void setEligible(boolean isEligible) {
    if (!hasLeft) {
      updater.setEligible(isEligible);
    }
  }

  /** Announces the key from which other members derive their sessions with this edge. */
  public void setKey(MemberKey key) {
    if (!hasLeft) {
      updater.setKey(key);
    }
  }

  /** Returns the record of the live member at {@code address}. Thread-safe. */
  public @Nullable Member findMember(Address address) {
    Member member = table.findRecord(address);
    return member != null && member.isLive() ? member : null;
  }

  @Override
  public long getRevision() {
    return table.getRevision() + (hasLeft ? 1 : 0);
  }

  @Override
  public boolean isJoined() {
    return hasReceivedState || discovery.isExhausted();
  }

  @Override
  public boolean isSuspected(Address address) {
    Member member = table.findRecord(address);
    // An isolated edge hears no reports about the members that it does not probe itself.
    return member != null && (member.status() != Status.ALIVE || detector.isIsolated());
  }

  @Override
  public long getSuspicionNanos(Address address) {
    Member member = table.findRecord(address);
    if (member == null || member.status() == Status.ALIVE) {
      return 0;
    }
    // The region clock may have jumped forward since the suspicion was stamped.
    long ageNanos = TimeUnit.MILLISECONDS.toNanos(clock.getMillis() - member.updatedMillis());
    return Math.min(ageNanos, updater.getMaxSuspicionNanos(address))
        + (member.status() == Status.DEAD
            ? Suspicions.MIN_TIMEOUT_ROUNDS * FailureDetector.ROUND_NANOS
            : 0);
  }

  @Override
  public long getIsolationNanos() {
    return detector.getIsolationNanos();
  }

  /** Lists the live members that have yet to refute a suspicion. */
  public List<Address> listSuspected() {
    return updater.listSuspected();
  }

  /** Returns the number of members and tombstones held. */
  public int getRecordCount() {
    return table.getRecordCount();
  }

  @Override
  public List<Peer> listLeavers(long ageNanos) {
    return listRemovedWith(Set.of(Status.LEFT), ageNanos);
  }

  @Override
  public List<Peer> listRemoved(long ageNanos) {
    return listRemovedWith(Set.of(Status.LEFT, Status.DEAD), ageNanos);
  }

  private List<Peer> listRemovedWith(Set<Status> statuses, long ageNanos) {
    long sinceMillis = clock.getMillis() - TimeUnit.NANOSECONDS.toMillis(ageNanos);
    return table.listTombstones().stream()
        .filter(member -> statuses.contains(member.status()))
        .filter(member -> member.updatedMillis() >= sinceMillis)
        .map(Member::peer)
        .toList();
  }

  /** Announces this edge's departure. Its own view no longer changes. */
  public void leave(long nowNanos) {
    clock.advanceTo(nowNanos);
    hasLeft = true;
    sendGossip(updater.drainGossip());
    sendGossip(List.of(createDeparture()));
  }

  /**
   * Sets the addresses of the seeds whose names have several. A name reaches only one of its edges,
   * which may be in this edge's part of a split region.
   */
  public void setResolvedSeeds(List<Address> addresses) {
    discovery.setResolvedSeeds(
        addresses.stream().filter(address -> !address.equals(self.address())).toList());
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (!(message instanceof MembershipMessage(long regionMillis, Body body))
        || sender.role() != Role.EDGE
        || sender.address().equals(self.address())) {
      return;
    }
    advanceClock(nowNanos);
    if (hasLeft) {
      if (body instanceof Probe) {
        sendBody(sender.address(), new Gossip(List.of(createDeparture())));
      }
    } else if (sender.region().equals(self.region())) {
      clock.mergeReading(regionMillis);
      handleRegionMessage(sender, body, nowNanos);
      newcomers.remove(sender.address());
    } else if (body instanceof Discover) {
      sendBody(sender.address(), new Contacts(discovery.referCaller(sender, nowNanos)));
    } else if (body instanceof Contacts contacts) {
      if (contacts.addresses().isEmpty()
          || contacts.addresses().getFirst().equals(self.address())) {
        discovery.markFounder();
      }
      discovery.recordAnswer(contacts.addresses().stream().anyMatch(address -> !isMember(address)));
      contacts.addresses().stream()
          .limit(SeedDiscovery.MAX_CONTACT_COUNT)
          .filter(address -> !isMember(address))
          .forEach(address -> sendBody(address, new Discover()));
    }
  }

  @Override
  public long poll(long nowNanos) {
    if (hasLeft) {
      return Long.MAX_VALUE;
    }
    advanceClock(nowNanos);
    if (nowNanos >= nextRoundNanos) {
      runRound(nowNanos);
    }
    if (!isEligible() && isSettled() && !hasEligiblePercent(50)) {
      setEligible(true);
    }
    if (updater.hasPendingGossip()
        && gossipBackoff.tryRun(
            Math.max(
                GOSSIP_INTERVAL_NANOS,
                MemberView.getUpdateIntervalNanos(table.getLiveCount()) / 32),
            nowNanos)) {
      sendGossip(updater.drainGossip());
    }
    long deadlineNanos =
        Math.min(nextRoundNanos, discovery.poll(isJoined(), table.getLiveCount(), nowNanos));
    return updater.hasPendingGossip()
        ? Math.min(deadlineNanos, gossipBackoff.getDueNanos())
        : deadlineNanos;
  }

  private void handleRegionMessage(Peer sender, Body body, long nowNanos) {
    switch (body) {
      case Discover() -> {
        // Otherwise a mass start forms many small groups, each with its own gateways.
        if (isJoined() || discovery.isFounder()) {
          sendBody(sender.address(), new Contacts(referToHost(sender, nowNanos)));
        }
      }
      case Contacts contacts -> {
        discovery.recordAnswer(true);
        if (isMember(sender.address())) {
          return;
        }
        if (isJoined() || !discovery.followReferral(contacts.addresses())) {
          requestState(sender.address(), nowNanos);
        }
      }
      case Probe probe -> handleProbe(sender.address(), probe, nowNanos);
      case Ack ack -> {
        if (!ack.prober().equals(self.address())) {
          forwardBody(ack.prober(), ack);
        } else if (detector.recordAck(ack.target(), compareDigests(ack))) {
          requestState(sender.address(), nowNanos);
        }
      }
      case Gossip gossip -> gossip.members().forEach(this::mergeGossip);
      case State state -> {
        updater.mergeState(state, joiningRoundsLeft > 0);
        hasReceivedState = true;
        if (state.isRequest()) {
          sendState(sender.address(), false);
          if (state.isJoining()) {
            newcomers.setJoiner(sender.address());
          }
        }
      }
    }
  }

  /** A monitored edge gets no gossip from this one, so it is not the one to repair a difference. */
  private long compareDigests(Ack ack) {
    return monitored.contains(ack.target()) ? 0 : ack.viewDigest() ^ table.getDigest();
  }

  /** Returns a member on the host of {@code caller}, whose state need not cross the network. */
  private List<Address> referToHost(Peer caller, long nowNanos) {
    String host = caller.address().host();
    if (host.equals(self.address().host())) {
      return List.of();
    }
    List<Peer> local =
        table.getMembers().stream()
            .filter(member -> member.address().host().equals(host))
            .filter(member -> !member.address().equals(caller.address()))
            .filter(member -> !isSuspected(member.address()))
            .toList();
    return Rendezvous.selectTop(local, nowNanos, 1).stream().map(Peer::address).toList();
  }

  private List<Address> listContactedNeighbors() {
    return newcomers.replaceNewcomers(table.rings.getNeighbors(), this::isMember);
  }

  private void mergeGossip(Member member) {
    if (member.isLive() && table.findRecord(member.address()) == null) {
      newcomers.add(member.address());
    }
    updater.mergeRecord(member, false);
  }

  private void handleProbe(Address sender, Probe probe, long nowNanos) {
    if (!probe.target().equals(self.address())) {
      forwardBody(probe.target(), probe);
      return;
    }
    sendBody(sender, new Ack(probe.prober(), probe.target(), table.getDigest()));
    if (sender.equals(probe.prober())) {
      detector.recordProbe(sender);
    }
    Member member = table.findRecord(sender);
    if (member != null && member.status() != Status.ALIVE) {
      // Lifeguard's buddy system: tell the sender what it has to refute.
      sendBody(sender, new Gossip(List.of(member)));
    }
    if (!hasReceivedState) {
      requestState(sender, nowNanos);
    }
  }

  private void runRound(long nowNanos) {
    boolean isLate = nowNanos - nextRoundNanos > FailureDetector.ROUND_NANOS / 2;
    nextRoundNanos = nowNanos + FailureDetector.ROUND_NANOS;
    newcomers.runRound();
    List<Address> neighbors = listContactedNeighbors();
    monitored =
        table.rings.getMonitored().stream()
            .filter(address -> !neighbors.contains(address) && !newcomers.contains(address))
            .toList();
    for (Address address : detector.runRound(neighbors, monitored, isLate)) {
      updater.reportStatus(address, Status.SUSPECT);
    }
    updater.runRound();
    if (hasReceivedState && settlingRoundsLeft > 0) {
      settlingRoundsLeft--;
    }
    joiningRoundsLeft =
        table.getLiveCount() == 1 ? JOINING_ROUNDS : Math.max(0, joiningRoundsLeft - 1);
  }

  /** After a pause that outlasted the tombstones, discards the view and joins again. */
  private void advanceClock(long nowNanos) {
    clock.advanceTo(nowNanos);
    if (!hasLeft && nowNanos - nextRoundNanos > RETENTION_NANOS) {
      table.rings.getNeighbors().forEach(neighbor -> sendBody(neighbor, new Discover()));
      updater.clearView();
      nextRoundNanos = nowNanos;
      joiningRoundsLeft = JOINING_ROUNDS;
    }
  }

  private void requestState(Address address, long nowNanos) {
    if (stateBackoff.tryRun(
        Math.max(STATE_INTERVAL_NANOS, MemberView.getUpdateIntervalNanos(table.getLiveCount())),
        nowNanos)) {
      if (joiningRoundsLeft > 0 || !isMember(address)) {
        updater.renewAnnouncement();
      }
      sendState(address, true);
    }
  }

  /** Returns whether this edge may act on its view. In a small view, most edges are gateways. */
  private boolean isSettled() {
    return discovery.isExhausted()
        || (hasReceivedState
            && (isEligible() || hasEligiblePercent(50) || settlingRoundsLeft == 0));
  }

  private boolean hasEligiblePercent(int minPercent) {
    return 100 * table.getEligibleCount() >= minPercent * table.getLiveCount();
  }

  private boolean isMember(Address address) {
    return findMember(address) != null;
  }

  private Member createDeparture() {
    return updater.getAnnouncement().withStatus(Status.LEFT, clock.getMillis(), self);
  }

  private void sendState(Address destination, boolean isRequest) {
    sendBody(destination, new State(table.copyRecords(), isRequest, joiningRoundsLeft > 0));
  }

  private void sendGossip(List<Member> members) {
    List<Address> neighbors =
        hasLeft ? table.rings.getNeighbors() : newcomers.addJoiner(listContactedNeighbors());
    for (Gossip gossip : Gossip.splitIntoDatagrams(members)) {
      neighbors.forEach(neighbor -> sendBody(neighbor, gossip));
    }
  }

  private void forwardBody(Address destination, Body body) {
    if (isMember(destination)) {
      sendBody(destination, body);
    }
  }

  private void sendBody(Address destination, Body body) {
    network.send(destination, new MembershipMessage(clock.getMillis(), body));
  }
}
