package dev.candor.server.origin;

import dev.candor.core.fill.ShardReader;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.origin.KeyOwnership;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.OriginMessage;
import dev.candor.core.origin.OriginNode;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.Storage;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import dev.candor.core.origin.StoredPlacement;
import dev.candor.core.wire.Message;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.http.Problem;
import dev.candor.server.postgres.PostgresSource;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.StorageThreads;
import dev.candor.server.store.StoreIdentity;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a leadership on only after the {@link StoreMigration} and if the settings fit the store,
 * and lets placement rules change node by node. Confined to the mesh thread, except for the
 * listener's methods and {@link #findProblem}.
 *
 * <p>A leader with new rules stores them if they move none of its keys. From then on it refuses the
 * keys that it loses. It refuses those that it gains until every other shard has confirmed, after
 * that commit, that it stores the same rules. No key is therefore ever served by two shards.
 */
final class PlacementGate implements ShardStore.Listener, StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementGate.class);

  /**
   * Also precedes the first query, so that a confirming leader's stamp is later than the commit.
   */
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Inspection(
      boolean isMigrationDue, @Nullable StoredPlacement stored, @Nullable String conflict) {}

  private final NodeContext context;
  private final StoredSettings settings;
  private final StorageThreads threads;
  private final LocalShard shard;
  private final OriginNode node;
  private final String rules;
  private final long fingerprint;
  private @Nullable Term term;
  private volatile @Nullable String conflict;

  PlacementGate(NodeContext context, StorageThreads threads, LocalShard shard, OriginNode node) {
    this.context = context;
    this.threads = threads;
    this.shard = shard;
    this.node = node;
    settings = new StoredSettings(context.config(), context.topology());
    rules = context.config().toPlacement().formatRules();
    fingerprint = context.config().computePlacementFingerprint();
  }

  /** Returns why this origin refuses all requests, or null. */
  @Nullable Problem findProblem() {
    String detail = conflict;
    return detail == null ? null : Problem.createRefusal("settings_conflict", detail);
  }

  /** Returns whether this leader refuses the keys that change shard. */
  boolean isChangingRules() {
    return term != null && !term.unconfirmedShards.isEmpty();
  }

  @Override
  public void onLeadershipStarted(CommitLog log, StampAuthority authority) {
    context.transport().execute(() -> new Term(log, authority).start(false));
  }

  @Override
  public void onLeadershipEnded() {
    context
        .transport()
        .execute(
            () -> {
              // Only a leader can find out that another shard agrees again.
              conflict = term != null && term.agreement != null ? null : conflict;
              // A follower must stay ready, or the rollout of its tables would stop.
              conflict = settings.mapping().isAwaitingMajority() ? null : conflict;
              term = null;
              shard.onLeadershipEnded();
            });
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (message instanceof OriginMessage.StoredRules storedRules) {
      if (term != null && term.agreement != null) {
        term.agreement.onMessage(sender.address(), storedRules, node.getReader().getSeal() != null);
      }
    } else if (message instanceof OriginMessage.MappingReport report) {
      if (settings.mapping().recordReport(sender.address(), report, nowNanos)) {
        conflict = null;
        shard.setSettingsConflict(false);
        if (term != null) {
          term.restart(false);
        }
      }
    } else if (message instanceof OriginMessage.HostsReport report) {
      PostgresSource source = shard.getSource();
      if (source != null
          && context.topology().replicas().findShard(sender.address()) == shard.getShard()) {
        source.recordHosts(sender.address(), report, nowNanos);
      }
    } else if (!(message instanceof OriginMessage.PlacementCheck check)) {
      shard.onMessage(sender, message, nowNanos);
    } else if (term != null && check.fingerprint() == fingerprint) {
      ShardReader.Seal seal = node.getReader().getSeal();
      if (check.isConfirmation() && check.queryId() == term.queryId) {
        term.addConfirmation(sender.address());
      } else if (!check.isConfirmation()
          && seal != null
          && Stamps.isFresh(seal.stampNanos(), nowNanos)) {
        context
            .transport()
            .send(
                sender.address(),
                new OriginMessage.PlacementCheck(check.queryId(), fingerprint, true));
      }
    }
  }

  @Override
  public long poll(long nowNanos) {
    settings.mapping().sendReports(context.transport(), conflict != null, nowNanos);
    PostgresSource source = shard.getSource();
    if (source != null) {
      source.sendHosts(context.transport(), context.topology().replicas(), nowNanos);
    }
    if (term != null && nowNanos >= term.nextQueryNanos) {
      term.nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
      Message query = new OriginMessage.PlacementCheck(term.queryId, fingerprint, false);
      term.unconfirmedShards.stream()
          .mapToObj(context.topology().origins()::get)
          .flatMap(List::stream)
          .forEach(replica -> context.transport().send(replica, query));
    }
    if (term != null) {
      term.checkAgreement(nowNanos);
    }
    return shard.poll(nowNanos);
  }

  /** A leadership, up to the next change of the stored placement. */
  private final class Term {
    final long queryId = StoreIdentity.createId();
    final BitSet unconfirmedShards = new BitSet();
    final CommitLog log;
    final StampAuthority authority;
    final Storage storage;
    long nextQueryNanos = Long.MAX_VALUE;
    @Nullable PlacementAgreement agreement;
    Runnable leadershipStart = () -> {};

    Term(CommitLog log, StampAuthority authority) {
      this.log = log;
      this.authority = authority;
      storage = threads.createStorage(log, _ -> {}, () -> restart(false));
    }

    void start(boolean isConfirmed) {
      term = this;
      storage.read(
          Storage.ReadKind.SCAN,
          this::inspectStore,
          inspection -> {
            if (inspection == null) {
              CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, context.transport())
                  .execute(() -> restart(false));
            } else if (equals(term) && inspection.isMigrationDue) {
              commitAndRestart(StoreMigration::createStep);
            } else if (equals(term)) {
              onInspection(inspection, isConfirmed);
            }
          });
    }

    void restart(boolean isConfirmed) {
      if (equals(term)) {
        shard.onLeadershipEnded();
        new Term(log, authority).start(isConfirmed);
      }
    }

    void commitAndRestart(Function<StoreView, Mutations> builder) {
      storage.commit(
          builder,
          snapshot -> {
            snapshot.close();
            restart(false);
          });
    }

    void addConfirmation(Address sender) {
      int senderShard = context.topology().replicas().findShard(sender);
      if (senderShard < 0 || !unconfirmedShards.get(senderShard)) {
        return;
      }
      unconfirmedShards.clear(senderShard);
      if (unconfirmedShards.isEmpty()) {
        LOGGER.info("Every shard has stored the new placement rules");
        shard.restartBetweenWrites(() -> restart(true));
      }
    }

    void checkAgreement(long nowNanos) {
      if (agreement == null) {
        return;
      }
      String found = agreement.pollConflict(node.isColdStart(), nowNanos);
      if (found != null && conflict == null) {
        LOGGER.warn("Refusing all requests, because {}", found);
        shard.onLeadershipEnded();
      } else if (found == null && conflict != null) {
        leadershipStart.run();
      }
      conflict = found;
    }

    Inspection inspectStore() {
      try (StoreSnapshot view = log.openSnapshot()) {
        return StoreMigration.isDue(view)
            ? new Inspection(true, null, null)
            : new Inspection(false, StoredPlacement.load(view), settings.findConflict(view));
      }
    }

    void onInspection(Inspection inspection, boolean isConfirmed) {
      StoredPlacement stored = inspection.stored;
      conflict = inspection.conflict;
      shard.setSettingsConflict(conflict != null);
      if (conflict != null) {
        LOGGER.error("Refusing all requests, because {}", conflict);
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, context.transport())
            .execute(() -> restart(false));
      } else if (stored == null || isConfirmed || !stored.rules().equals(rules)) {
        List<String> previousRules =
            stored == null || isConfirmed || context.config().shards().size() == 1
                ? List.of()
                : Stream.concat(stored.previousRules().stream(), Stream.of(stored.rules()))
                    .distinct()
                    .toList();
        commitAndRestart(view -> StoredPlacement.createUpdate(view, rules, previousRules));
      } else {
        if (!stored.previousRules().isEmpty()) {
          LOGGER.warn(
              "Refusing the keys that change shard until every shard has the new placement rules");
          unconfirmedShards.set(0, context.topology().shardCount());
          unconfirmedShards.clear(shard.getShard());
          nextQueryNanos = context.clock().readNanos() + QUERY_INTERVAL_NANOS;
        }
        KeyOwnership ownership = settings.createOwnership(stored);
        shard.setMovingKeys(
            stored.previousRules().isEmpty() ? null : settings.findMovingKeys(stored));
        leadershipStart =
            () -> shard.onLeadershipStarted(new OwnedKeysLog(log, ownership), authority);
        leadershipStart.run();
        agreement = new PlacementAgreement(context, stored);
      }
    }
  }
}
