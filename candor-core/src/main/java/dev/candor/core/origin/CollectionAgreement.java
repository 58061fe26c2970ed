package dev.candor.core.origin;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Replica;
import dev.candor.core.node.Topology;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a leader may commit the collections of its routes. It cannot tell whether they
 * are newer than the stored ones, so a majority of the voters must have them.
 *
 * <p>Only answers to a query of this leadership count. The majority that confirmed the stored
 * definitions had them by then, so earlier ones cannot regain a majority during a rollout.
 */
final class CollectionAgreement {
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Address ownAddress;
  private final int shard;
  private final Topology topology;
  private final Network network;
  private final Set<Address> confirmingVoters = new HashSet<>();
  private List<CollectionDefinition> definitions = List.of();
  private long fingerprint = computeFingerprint(definitions);
  private long firstQueryNanos = Long.MAX_VALUE;
  private long nextQueryNanos = Stamps.NONE;

  CollectionAgreement(Address ownAddress, int shard, Topology topology, Network network) {
    this.ownAddress = ownAddress;
    this.shard = shard;
    this.topology = topology;
    this.network = network;
  }

  void setDefinitions(List<CollectionDefinition> updated) {
    definitions = updated;
    fingerprint = computeFingerprint(updated);
    forgetConfirmations();
  }

  /** Must be called when a leadership begins. */
  void forgetConfirmations() {
    confirmingVoters.clear();
    firstQueryNanos = Long.MAX_VALUE;
    nextQueryNanos = Stamps.NONE;
  }

  /** Returns this replica's definitions, or null until a majority has confirmed them. */
  @Nullable List<CollectionDefinition> findAgreedDefinitions() {
    int voterCount = 0;
    int confirmationCount = 0;
    for (Replica voter : listVoters()) {
      voterCount++;
      if (voter.address().equals(ownAddress) || confirmingVoters.contains(voter.address())) {
        confirmationCount++;
      }
    }
    return voterCount == 1 || 2 * confirmationCount > voterCount ? definitions : null;
  }

  /** Queries the other voters if that is due. A leader calls it at least once a tick. */
  void queryVoters(long nowNanos) {
    if (nowNanos < nextQueryNanos) {
      return;
    }
    nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
    if (findAgreedDefinitions() == null) {
      firstQueryNanos = Math.min(firstQueryNanos, nowNanos);
      for (Replica voter : listVoters()) {
        if (!voter.address().equals(ownAddress)) {
          network.send(
              voter.address(), new OriginMessage.CollectionCheck(nowNanos, fingerprint, false));
        }
      }
    }
  }

  void onCheck(Address sender, OriginMessage.CollectionCheck check, long nowNanos) {
    if (check.fingerprint() != fingerprint) {
      return;
    }
    if (!check.isConfirmation()) {
      network.send(
          sender, new OriginMessage.CollectionCheck(check.queryNanos(), fingerprint, true));
    } else if (check.queryNanos() >= firstQueryNanos && check.queryNanos() <= nowNanos) {
      confirmingVoters.add(sender);
    }
  }

  private List<Replica> listVoters() {
    return topology.replicas().listSets().get(shard).listVoters();
  }

  private static long computeFingerprint(List<CollectionDefinition> definitions) {
    return Hashing.komihash5_0()
        .hashCharsToLong(
            definitions.stream()
                .map(definition -> definition.keys().text())
                .sorted()
                .collect(Collectors.joining("\0")));
  }
}
