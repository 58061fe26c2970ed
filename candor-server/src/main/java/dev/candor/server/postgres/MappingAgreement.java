package dev.candor.server.postgres;

import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.origin.OriginMessage;
import dev.candor.core.origin.StoreView;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.PathPattern;
import dev.candor.server.config.PostgresConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this replica may lead with its {@code postgres.tables}. A leader deletes the keys
 * of a template that are not rows, and the rows of a template that it lacks.
 *
 * <p>A replica cannot tell whether its settings are newer than the stored ones, so a change needs a
 * majority. During a rollout, the earlier settings never regain one.
 *
 * <p>Thread-safe.
 */
public final class MappingAgreement {
  private static final long NO_FINGERPRINT = 0;
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Report(long fingerprint, long arrivalNanos) {}

  private final @Nullable TableMapping mapping;
  private final int shard;
  private final long fingerprint;
  private final Address ownAddress;
  private final ReplicaDirectory directory;
  private final Map<Address, Report> reportsByPeer = new HashMap<>();
  private long nextReportNanos = Long.MIN_VALUE;
  private boolean isAwaitingMajority;

  public MappingAgreement(NodeConfig config, ReplicaDirectory directory) {
    this.directory = directory;
    PostgresConfig postgres = config.postgres();
    mapping = postgres == null ? null : new TableMapping(postgres, config.routes());
    shard = config.origin().shard();
    fingerprint = mapping == null ? NO_FINGERPRINT : mapping.computeFingerprint(shard);
    ownAddress = config.getOwnReplica().getMeshAddress();
  }

  /**
   * Tells the other replicas this one's settings, if that is due. Settings that {@code hasConflict}
   * with the store join no majority, so the stored ones keep their leader.
   */
  public synchronized void sendReports(Network network, boolean hasConflict, long nowNanos) {
    if (mapping != null && nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      long reported = hasConflict && !isAwaitingMajority ? NO_FINGERPRINT : fingerprint;
      directory.listAddresses().get(shard).stream()
          .filter(peer -> !peer.equals(ownAddress))
          .forEach(peer -> network.send(peer, new OriginMessage.MappingReport(reported)));
      reportsByPeer
          .values()
          .removeIf(report -> nowNanos - report.arrivalNanos > REPORT_TIMEOUT_NANOS);
    }
  }

  /** Returns whether {@code report} starts or ends a conflict. */
  public synchronized boolean recordReport(
      Address sender, OriginMessage.MappingReport report, long nowNanos) {
    boolean hadOtherMajority = hasOtherMajority();
    if (report.fingerprint() == NO_FINGERPRINT) {
      reportsByPeer.remove(sender);
    } else if (directory.findShard(sender) == shard) {
      reportsByPeer.put(sender, new Report(report.fingerprint(), nowNanos));
    }
    if (isAwaitingMajority
        && !hasOtherMajority()
        && (hadOtherMajority || hasMajority(fingerprint))) {
      isAwaitingMajority = false;
      return true;
    }
    return !hadOtherMajority && hasOtherMajority();
  }

  /** Returns whether the last conflict is one that the other replicas can end. */
  public synchronized boolean isAwaitingMajority() {
    return isAwaitingMajority;
  }

  /** Returns why this replica must not lead now, or null. May scan the store. */
  public @Nullable String findConflict(StoreView view) {
    if (mapping == null) {
      return null;
    }
    Checkpoint stored = CheckpointMigration.loadCheckpoint(view);
    if (stored != null && !checkMajority(isChanged(stored, mapping))) {
      return "no majority of the replicas of shard %d runs with this origin's 'postgres.tables', so it cannot lead; the shard stores %s"
          .formatted(shard, stored.keyPatterns());
    }
    return findKeyConflict(view);
  }

  /** Returns why no majority could let this replica lead, or null. May scan the store. */
  public @Nullable String findKeyConflict(StoreView view) {
    if (mapping == null) {
      return null;
    }
    Checkpoint stored = CheckpointMigration.loadCheckpoint(view);
    List<String> storedPatterns = stored == null ? List.of() : stored.keyPatterns();
    List<String> checkedPatterns = new ArrayList<>(storedPatterns);
    if (stored != null) {
      // An earlier release accepted these templates over HTTP keys, and its stores must open.
      List<String> markerPatterns = mapping.listMarkerPatterns(shard);
      markerPatterns.stream()
          .filter(Objects.requireNonNullElse(stored.markerPatterns(), markerPatterns)::contains)
          .forEach(checkedPatterns::add);
    }
    for (PostgresConfig.Table table : mapping.postgres().tables()) {
      String key =
          checkedPatterns.contains(table.key().toString())
              ? null
              : findHttpKey(view, table.key(), storedPatterns);
      if (key != null) {
        return "shard %d stores the key %s from an HTTP write, but this origin's 'postgres.tables' maps %s to the table %s; choose another template, or delete such keys under the earlier settings"
            .formatted(shard, key, table.key(), table.table());
      }
    }
    return null;
  }

  private synchronized boolean checkMajority(boolean isChanged) {
    isAwaitingMajority = isChanged ? !hasMajority(fingerprint) : hasOtherMajority();
    return !isAwaitingMajority;
  }

  private boolean hasOtherMajority() {
    return reportsByPeer.values().stream()
        .anyMatch(report -> report.fingerprint != fingerprint && hasMajority(report.fingerprint));
  }

  private boolean hasMajority(long candidate) {
    List<Replica> voters = directory.listSets().get(shard).listVoters();
    return 2 * voters.stream().filter(voter -> getFingerprint(voter.address()) == candidate).count()
        > voters.size();
  }

  private long getFingerprint(Address replica) {
    Report report = reportsByPeer.get(replica);
    return replica.equals(ownAddress)
        ? fingerprint
        : report == null ? NO_FINGERPRINT : report.fingerprint;
  }

  private boolean isChanged(Checkpoint stored, TableMapping current) {
    return stored.mappingFingerprint() == NO_FINGERPRINT
        ? !Set.copyOf(stored.keyPatterns()).equals(Set.copyOf(current.listKeyPatterns(shard)))
        : stored.mappingFingerprint() != fingerprint;
  }

  /** {@link MisplacedRows} stores markers also for the tables that this shard does not follow. */
  private static @Nullable String findHttpKey(
      StoreView view, PathPattern pattern, List<String> storedPatterns) {
    List<PathPattern> rowPatterns = storedPatterns.stream().map(PathPattern::new).toList();
    return ShardWriter.streamKeyIds(view, new KeyTemplate(pattern))
        .map(Map.Entry::getKey)
        .filter(key -> rowPatterns.stream().noneMatch(rowPattern -> rowPattern.matches(key)))
        .filter(key -> !MisplacedRows.isMarker(view, key))
        .findFirst()
        .orElse(null);
  }
}
