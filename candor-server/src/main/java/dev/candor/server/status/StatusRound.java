package dev.candor.server.status;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Topology;
import dev.candor.core.status.StatusMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One traversal of the cluster. It asks every origin and seed, then the edges that the origins have
 * heard from, and then the gateways and the suspected members that those edges name. A gateway
 * answers with the summary of its whole region, so the cost does not grow with the regions' sizes.
 *
 * <p>A region that is silent by the deadline is asked again through others, which tells a broken
 * link from a region that is down.
 */
public final class StatusRound {
  /** Allows a TCP and a TLS handshake, a hello and the request across the globe. */
  static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_800);

  /** The relays to try, and the gateways to ask about silent origins. */
  private static final int HELPER_COUNT = 2;

  /** Separates the request IDs of consecutive rounds. */
  private static final int MAX_TARGET_COUNT = 1 << 16;

  /**
   * The answers of a round, of which the first is the reporter's own.
   *
   * @param edgeCountsByRegion the last known sizes, also of silent regions
   * @param relayRegionsByRegion for each region that answered only through another, that one
   */
  public record Result(
      List<NodeSummary> answers,
      List<ClusterReport.Unreachable> unreachable,
      Map<String, Integer> edgeCountsByRegion,
      Map<String, String> relayRegionsByRegion) {}

  private final long firstRequestId;
  private final Network network;
  private final NodeSummary own;
  private final List<StatusTarget> targets = new ArrayList<>();
  private final Map<Address, StatusTarget> targetsByAddress = new HashMap<>();
  private final Map<Address, StatusTarget> previousTargets;
  private final Map<String, Integer> previousEdgeCounts;
  private final long previousAgeNanos;
  private final Map<String, RegionSearch> searches = new HashMap<>();
  private final Map<Address, NodeSummary> answers = new LinkedHashMap<>();
  private final Map<String, String> relayRegionsByRegion = new TreeMap<>();
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private final long unixOffsetMillis;
  private List<Address> relays = List.of();
  private long deadlineNanos;
  private long retryNanos;
  private long endNanos;
  private boolean hasChanged = true;

  /**
   * Sends the first requests.
   *
   * @param previous the last round of this node, if any; it is complete
   */
  public StatusRound(
      @Nullable StatusRound previous,
      Network network,
      Topology topology,
      NodeSummary own,
      long nowNanos,
      long unixMillis) {
    firstRequestId = previous == null ? 0 : previous.firstRequestId + MAX_TARGET_COUNT;
    this.network = network;
    this.own = own;
    retryNanos = nowNanos + RESPONSE_TIMEOUT_NANOS / 3;
    previousTargets = previous == null ? Map.of() : previous.targetsByAddress;
    previousEdgeCounts = previous == null ? Map.of() : previous.listEdgeCounts();
    previousAgeNanos = previous == null ? 0 : nowNanos - previous.endNanos;
    unixOffsetMillis = unixMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos);
    StatusTarget self = new StatusTarget(own.address(), null);
    targetsByAddress.put(own.address(), self);
    for (int shard = 0; shard < topology.shardCount(); shard++) {
      for (Address replica : topology.origins().get(shard)) {
        askNode(replica, shard, nowNanos).isExpected = true;
      }
    }
    topology.seeds().forEach(seed -> askNode(seed, null, nowNanos).isExpected = true);
    getSearch(own.region()).hasDirectPath = true;
    recordAnswer(self, own, nowNanos);
  }

  public CompletableFuture<Result> getResult() {
    return result;
  }

  /**
   * Ignores an answer to another round.
   *
   * @param relay the node that passed the answer on, if it was not sent directly
   */
  public void addAnswer(long requestId, NodeSummary answer, @Nullable Peer relay, long nowNanos) {
    long index = requestId - firstRequestId;
    if (!result.isDone() && index >= 0 && index < targets.size()) {
      if (relay == null) {
        getSearch(answer.region()).hasDirectPath = true;
      } else {
        relayRegionsByRegion.putIfAbsent(answer.region(), relay.region());
      }
      recordAnswer(targets.get((int) index), answer, nowNanos);
    }
  }

  /**
   * Completes the result if it is due. Returns the deadline, or {@link Long#MAX_VALUE} after it.
   */
  public long poll(long nowNanos) {
    if (result.isDone()) {
      return Long.MAX_VALUE;
    }
    if (nowNanos >= retryNanos || nowNanos - deadlineNanos > RESPONSE_TIMEOUT_NANOS / 3) {
      repeatRequests(nowNanos);
    }
    if (nowNanos >= deadlineNanos && relays.isEmpty()) {
      startRelaying(nowNanos);
    }
    if (nowNanos < deadlineNanos && (!hasChanged || targets.stream().anyMatch(this::isMissing))) {
      hasChanged = false;
      return Math.min(deadlineNanos, retryNanos);
    }
    endNanos = nowNanos;
    relayRegionsByRegion.keySet().removeIf(region -> getSearch(region).hasDirectPath);
    result.complete(
        new Result(
            List.copyOf(answers.values()),
            targets.stream().filter(this::isMissing).map(this::reportSilence).toList(),
            listEdgeCounts(),
            relayRegionsByRegion));
    return Long.MAX_VALUE;
  }

  /**
   * After a pause of this node, the first requests may be lost with their connections, and the time
   * to answer them has passed. Gateways know the names of the origins that are silent so far.
   */
  private void repeatRequests(long nowNanos) {
    retryNanos = Long.MAX_VALUE;
    deadlineNanos = Math.max(deadlineNanos, nowNanos + 2 * RESPONSE_TIMEOUT_NANOS / 3);
    int helperCount =
        targets.stream().anyMatch(target -> target.shard != null && isMissing(target))
            ? HELPER_COUNT
            : 0;
    for (int index = 0; index < targets.size(); index++) {
      StatusTarget target = targets.get(index);
      NodeSummary answer = answers.get(target.address);
      if (isMissing(target) || (answer != null && answer.isGateway() && helperCount-- > 0)) {
        network.send(
            target.address, new StatusMessage.Request(firstRequestId + index, answer != null));
      }
    }
  }

  /** Selects one node each in other regions that have answered. An origin has more CPU to spare. */
  private void startRelaying(long nowNanos) {
    relays =
        answers.values().stream()
            .filter(answer -> !answer.region().equals(own.region()))
            .collect(
                Collectors.toMap(
                    NodeSummary::region,
                    answer -> answer,
                    (first, other) ->
                        first.origin() == null && other.origin() != null ? other : first,
                    LinkedHashMap::new))
            .values()
            .stream()
            .limit(HELPER_COUNT)
            .map(NodeSummary::address)
            .toList();
    for (int index = 0; index < targets.size(); index++) {
      if (isMissing(targets.get(index))) {
        relayRequest(index, nowNanos);
      }
    }
  }

  private void relayRequest(int index, long nowNanos) {
    StatusTarget target = targets.get(index);
    if (target.region == null || !getSearch(target.region).hasDirectPath) {
      var request = new StatusMessage.Request(firstRequestId + index, false);
      for (Address relay : relays) {
        network.send(relay, new StatusMessage.Relayed(own.address(), target.address, request));
        deadlineNanos = nowNanos + RESPONSE_TIMEOUT_NANOS;
      }
    }
  }

  private void recordAnswer(StatusTarget target, NodeSummary answer, long nowNanos) {
    hasChanged = true;
    target.hasAnswered = true;
    target.name = answer.name();
    target.region = answer.region();
    target.lastMessageNanos = nowNanos;
    answers.put(answer.address(), answer);
    if (answer.edge() != null) {
      RegionSearch search = getSearch(answer.region());
      search.edgeCount =
          Math.max(
              search.hasAnswered ? search.edgeCount : 0,
              answer.memberCount() + answer.crashCount());
      search.hasAnswered = true;
    }
    for (Contact edge : answer.departures()) {
      getSearch(edge.region()).recordDeparture(getLastMessageNanos(edge, nowNanos));
    }
    for (Contact origin : answer.origins()) {
      StatusTarget known = targetsByAddress.get(origin.address());
      if (known != null && !known.hasAnswered) {
        known.recordContact(origin, getLastMessageNanos(origin, nowNanos));
      }
    }
    for (Contact edge : answer.contacts()) {
      addContact(edge, answer.edge() != null && edge.region().equals(answer.region()), nowNanos);
    }
  }

  private void addContact(Contact edge, boolean isMember, long nowNanos) {
    RegionSearch search = getSearch(edge.region());
    long lastMessageNanos = getLastMessageNanos(edge, nowNanos);
    boolean isNew = !targetsByAddress.containsKey(edge.address());
    if (!isNew
        || (isMember ? search.tryAddMember(edge) : search.tryAddEntryPoint(lastMessageNanos))) {
      StatusTarget target = askNode(edge.address(), null, nowNanos);
      target.recordContact(edge, lastMessageNanos);
      target.isExpected |= isMember;
      search.recordMessage(lastMessageNanos);
      if (isNew) {
        relayRequest(targets.size() - 1, nowNanos);
      }
    }
    if (!search.hasAnswered) {
      search.edgeCount = Math.max(search.edgeCount, edge.regionEdgeCount());
    }
  }

  private StatusTarget askNode(Address address, @Nullable Integer shard, long nowNanos) {
    return targetsByAddress.computeIfAbsent(
        address,
        _ -> {
          StatusTarget target = new StatusTarget(address, shard);
          StatusTarget previous = previousTargets.get(address);
          if (previous != null) {
            target.inherit(previous, previousAgeNanos);
          }
          network.send(address, new StatusMessage.Request(firstRequestId + targets.size(), false));
          targets.add(target);
          deadlineNanos = nowNanos + RESPONSE_TIMEOUT_NANOS;
          return target;
        });
  }

  private RegionSearch getSearch(String region) {
    return searches.computeIfAbsent(region, _ -> new RegionSearch());
  }

  private Map<String, Integer> listEdgeCounts() {
    Map<String, Integer> counts = new HashMap<>();
    searches.forEach(
        (region, search) ->
            counts.put(
                region,
                search.edgeCount > 0
                    ? search.edgeCount
                    : previousEdgeCounts.getOrDefault(region, 0)));
    return counts;
  }

  private boolean isMissing(StatusTarget target) {
    if (target.hasAnswered || target.isExpected) {
      return !target.hasAnswered;
    }
    RegionSearch search = getSearch(Objects.requireNonNull(target.region));
    return !search.hasAnswered && !search.hasDeparted();
  }

  /** The seed of a region that was stopped on purpose is only an outdated setting. */
  private ClusterReport.Unreachable reportSilence(StatusTarget target) {
    target.isReported = true;
    if (target.shard == null && target.region != null && getSearch(target.region).hasDeparted()) {
      target.name = null;
      target.region = null;
    }
    return target.describeSilence(unixOffsetMillis);
  }

  private static long getLastMessageNanos(Contact contact, long nowNanos) {
    Long silentMillis = contact.silentMillis();
    return silentMillis == null
        ? Stamps.NONE
        : nowNanos - TimeUnit.MILLISECONDS.toNanos(silentMillis);
  }
}
