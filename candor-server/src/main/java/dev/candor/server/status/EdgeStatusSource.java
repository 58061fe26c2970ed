package dev.candor.server.status;

import dev.candor.core.edge.EdgeStream;
import dev.candor.core.membership.Membership;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.status.OriginLog;
import dev.candor.core.status.StatusMessage;
import dev.candor.core.status.SummaryTree;
import dev.candor.core.wire.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** An edge answers with its {@link SummaryTree}, its crashed members and the other regions. */
public final class EdgeStatusSource implements StatusSource {
  private final String region;
  private final int shardCount;
  private final Network network;
  private final SummaryTree summaries;
  private final OriginLog originLog;
  private final CrashLog crashLog;
  private final RegionMemory regionMemory;
  private final IntSupplier edgeCounter = this::countEdgesAsGateway;

  /** The origins whose {@link RegionDirectory} may list this edge. */
  private final Set<Address> contactedOrigins = new HashSet<>();

  private boolean isDeparting;

  public EdgeStatusSource(
      String region, Topology topology, Network network, Membership membership, EdgeStream stream) {
    this.region = region;
    this.network = network;
    shardCount = topology.shardCount();
    summaries = stream.getSummaries();
    originLog = stream.getOriginLog();
    crashLog = new CrashLog(membership);
    regionMemory = new RegionMemory(network, topology, region);
  }

  @Override
  public void observeMessage(Peer sender, Message message, long nowNanos) {
    if (sender.role() == Role.ORIGIN) {
      contactedOrigins.add(sender.address());
    }
  }

  @Override
  public NodeSummary createSummary(boolean includesOrigins, long nowNanos) {
    SummaryTree.Report tree = Objects.requireNonNull(summaries.createReport(nowNanos));
    List<Contact> contacts =
        Stream.concat(
                crashLog.listContacts(tree.gateways(), nowNanos).stream(),
                regionMemory.listContacts(nowNanos).stream())
            .toList();
    return NodeSummary.createForEdge(
        region,
        shardCount,
        tree,
        crashLog.countMembers(),
        contacts,
        includesOrigins && summaries.isGateway() ? listOrigins(nowNanos) : List.of());
  }

  @Override
  public void poll(long nowNanos) {
    crashLog.poll(nowNanos);
    regionMemory.poll(edgeCounter, nowNanos);
  }

  @Override
  public void addOriginAnswer(NodeSummary origin, long nowNanos) {
    regionMemory.addAnswer(origin, nowNanos);
  }

  @Override
  public void markDraining() {
    summaries.markDraining();
  }

  @Override
  public void announceDeparture() {
    isDeparting = true;
    originLog.listEntries().forEach(entry -> contactedOrigins.add(entry.origin().address()));
    contactedOrigins.forEach(origin -> network.send(origin, new StatusMessage.Departure()));
  }

  private List<Contact> listOrigins(long nowNanos) {
    return originLog.listEntries().stream()
        .map(
            entry ->
                Contact.create(
                    entry.origin(),
                    TimeUnit.NANOSECONDS.toMillis(nowNanos - entry.lastMessageNanos())))
        .toList();
  }

  /** Gateways keep the {@link RegionMemory}, because every round asks them. */
  private int countEdgesAsGateway() {
    if (isDeparting || !summaries.isGateway()) {
      return 0;
    }
    NodeSummary.MemberCounts counts = crashLog.countMembers();
    return counts.memberCount() + counts.crashCount();
  }
}
