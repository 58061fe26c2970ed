package dev.candor.server.status;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Topology;
import dev.candor.core.status.StatusMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One traversal of the cluster. It asks every origin and seed, then the edges that the origins have
 * heard from, then the members that those edges name. A large region is sampled, with its suspected
 * and crashed members first, so the cost does not grow with the fleet.
 */
public final class StatusRound {
  static final int MAX_EDGES_PER_REGION = 32;

  /** Allows a TCP and a TLS handshake, a hello and the request across the globe. */
  static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_800);

  private static final int MAX_ENTRY_POINTS_PER_REGION = 8;
  private static final int MAX_SUSPECTS_PER_REGION = 2 * CrashLog.MAX_LISTED_COUNT;

  /** An older answer says too little about when a node failed. */
  private static final long MAX_DATING_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** After a longer time between rounds, a silent node may have answered in between. */
  private static final long MEMORY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Separates the request IDs of consecutive rounds. */
  private static final int MAX_TARGET_COUNT = 1 << 16;

  /** The answers of a round, of which the first is the reporter's own. */
  public record Result(List<NodeSummary> answers, List<ClusterReport.Unreachable> unreachable) {}

  /** A node that was asked. */
  private static final class Target {
    final Address address;
    @Nullable String name;
    @Nullable String region;
    @Nullable Integer shard;
    long lastMessageNanos = Stamps.NONE;

    /** False for a mere way into a region, which may have left since an origin heard from it. */
    boolean isExpected;

    boolean hasAnswered;

    /** Whether an earlier round has set {@code lastMessageNanos}, which then stays as it is. */
    boolean isDated;

    Target(Address address) {
      this.address = address;
    }
  }

  /** What has been asked in one region. */
  private static final class Sample {
    int memberCount;
    int suspectCount;
    int entryPointCount;
    long latestMessageNanos = Stamps.NONE;
    boolean hasAnswered;
    boolean isReportedDeparted;

    /** An origin's contact outweighs another's report of a departure; an edge's copy does not. */
    boolean isSilent() {
      return !hasAnswered && !(isReportedDeparted && latestMessageNanos == Stamps.NONE);
    }
  }

  private final long firstRequestId;
  private final Network network;
  private final List<Target> targets = new ArrayList<>();
  private final Map<Address, Target> targetsByAddress = new HashMap<>();
  private final Map<Address, Target> previousTargets;
  private final Map<String, Sample> samplesByRegion = new HashMap<>();
  private final Map<Address, NodeSummary> answers = new LinkedHashMap<>();
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private final long unixOffsetMillis;
  private long deadlineNanos;
  private long retryNanos;
  private boolean hasChanged = true;

  /**
   * Sends the first requests.
   *
   * @param previous the last round of this node, if any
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
    retryNanos = nowNanos + RESPONSE_TIMEOUT_NANOS / 3;
    previousTargets =
        previous != null && nowNanos - previous.deadlineNanos < MEMORY_NANOS
            ? previous.targetsByAddress
            : Map.of();
    unixOffsetMillis = unixMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos);
    Target self = new Target(own.address());
    targetsByAddress.put(own.address(), self);
    for (int shard = 0; shard < topology.shardCount(); shard++) {
      for (Address replica : topology.origins().get(shard)) {
        Target target = askNode(replica, false, nowNanos);
        target.shard = shard;
        target.isExpected = true;
      }
    }
    topology.seeds().forEach(seed -> askNode(seed, true, nowNanos).isExpected = true);
    recordAnswer(self, own, nowNanos);
  }

  public CompletableFuture<Result> getResult() {
    return result;
  }

  /** Ignores an answer to another round. */
  public void addAnswer(long requestId, NodeSummary answer, long nowNanos) {
    long index = requestId - firstRequestId;
    if (!result.isDone() && index >= 0 && index < targets.size()) {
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
    if (nowNanos < deadlineNanos && (!hasChanged || targets.stream().anyMatch(this::isMissing))) {
      hasChanged = false;
      return Math.min(deadlineNanos, retryNanos);
    }
    result.complete(
        new Result(
            List.copyOf(answers.values()),
            targets.stream().filter(this::isMissing).map(this::describeSilence).toList()));
    return Long.MAX_VALUE;
  }

  /**
   * After a pause of this node, the first requests may be lost with their connections, and the time
   * to answer them has passed.
   */
  private void repeatRequests(long nowNanos) {
    retryNanos = Long.MAX_VALUE;
    deadlineNanos = Math.max(deadlineNanos, nowNanos + 2 * RESPONSE_TIMEOUT_NANOS / 3);
    for (int index = 0; index < targets.size(); index++) {
      if (isMissing(targets.get(index))) {
        network.send(
            targets.get(index).address, new StatusMessage.Request(firstRequestId + index, true));
      }
    }
  }

  private void recordAnswer(Target target, NodeSummary answer, long nowNanos) {
    hasChanged = true;
    target.hasAnswered = true;
    target.name = answer.name();
    target.lastMessageNanos = nowNanos;
    answers.put(answer.address(), answer);
    if (answer.edge() != null) {
      target.region = answer.region();
      getSample(answer.region()).hasAnswered = true;
    }
    answer.departedRegions().forEach(region -> getSample(region).isReportedDeparted = true);
    for (Contact contact : answer.contacts()) {
      Long silentMillis = contact.silentMillis();
      long lastMessageNanos =
          silentMillis == null
              ? Stamps.NONE
              : nowNanos - TimeUnit.MILLISECONDS.toNanos(silentMillis);
      if (answer.edge() == null || !contact.region().equals(answer.region())) {
        addEntryPoint(contact, lastMessageNanos, nowNanos);
      } else {
        addMember(contact, lastMessageNanos, nowNanos);
      }
    }
  }

  private void addMember(Contact member, long lastMessageNanos, long nowNanos) {
    Sample sample = getSample(member.region());
    Target known = targetsByAddress.get(member.address());
    if (known != null
        || (member.silentMillis() == null
            ? ++sample.memberCount <= MAX_EDGES_PER_REGION
            : ++sample.suspectCount <= MAX_SUSPECTS_PER_REGION)) {
      askContact(member, lastMessageNanos, nowNanos).isExpected = true;
    }
  }

  /** A former leader knows only old contacts, which must not displace those of the leader. */
  private void addEntryPoint(Contact edge, long lastMessageNanos, long nowNanos) {
    Sample sample = getSample(edge.region());
    boolean isLatest = lastMessageNanos - RESPONSE_TIMEOUT_NANOS > sample.latestMessageNanos;
    if (targetsByAddress.containsKey(edge.address())
        || (!sample.hasAnswered
            && (++sample.entryPointCount <= MAX_ENTRY_POINTS_PER_REGION || isLatest))) {
      sample.latestMessageNanos = Math.max(sample.latestMessageNanos, lastMessageNanos);
      var _ = askContact(edge, lastMessageNanos, nowNanos);
    }
  }

  private Target askContact(Contact contact, long lastMessageNanos, long nowNanos) {
    Target target = askNode(contact.address(), !getSample(contact.region()).hasAnswered, nowNanos);
    target.name = contact.name();
    target.region = contact.region();
    if (!target.isDated) {
      target.lastMessageNanos = Math.max(target.lastMessageNanos, lastMessageNanos);
    }
    return target;
  }

  private Target askNode(Address address, boolean includesMembers, long nowNanos) {
    return targetsByAddress.computeIfAbsent(
        address,
        _ -> {
          Target target = new Target(address);
          Target previous = previousTargets.get(address);
          if (previous != null) {
            target.name = previous.name;
            target.region = previous.region;
            if (!previous.hasAnswered
                || nowNanos - previous.lastMessageNanos < MAX_DATING_AGE_NANOS) {
              target.lastMessageNanos = previous.lastMessageNanos;
              target.isDated = previous.lastMessageNanos != Stamps.NONE;
            }
          }
          network.send(
              address, new StatusMessage.Request(firstRequestId + targets.size(), includesMembers));
          targets.add(target);
          deadlineNanos = nowNanos + RESPONSE_TIMEOUT_NANOS;
          return target;
        });
  }

  private Sample getSample(String region) {
    return samplesByRegion.computeIfAbsent(region, _ -> new Sample());
  }

  private boolean isMissing(Target target) {
    return !target.hasAnswered
        && (target.isExpected || getSample(Objects.requireNonNull(target.region)).isSilent());
  }

  private ClusterReport.Unreachable describeSilence(Target target) {
    String role = target.shard == null ? "seed" : "origin of shard " + target.shard;
    return new ClusterReport.Unreachable(
        target.address.toString(),
        Objects.requireNonNullElse(target.name, role),
        target.region,
        target.shard,
        target.lastMessageNanos == Stamps.NONE
            ? null
            : unixOffsetMillis + TimeUnit.NANOSECONDS.toMillis(target.lastMessageNanos));
  }
}
