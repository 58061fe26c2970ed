package dev.candor.server.postgres;

import dev.candor.client.Version;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.origin.OriginMessage;
import dev.candor.core.origin.StampAuthority;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import dev.candor.server.postgres.failover.FenceAuthority;
import dev.candor.server.postgres.failover.PrimaryWatcher;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.Finding;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a PostgreSQL database into the local shard while this replica leads. docs/postgres.md
 * describes the behavior, and journal/postgres.md the reasons.
 *
 * <p>The mesh thread reports the leadership; the other methods are thread-safe.
 */
public final class PostgresSource implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresSource.class);

  /** The time without an answer of the primary after which a replica counts as cut from it. */
  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final NodeConfig node;
  private final PostgresConfig config;
  private final Database database;
  private final PrimaryWatcher primaries;
  private final PrivateTables privateTables;
  private final HostAgreement hosts;
  private final LongSupplier clock;

  private final SourceStatus status;
  private volatile @Nullable SessionLoop lastLoop;

  public PostgresSource(NodeConfig node, LeaseClock leaseClock, PrometheusRegistry metrics) {

    this.node = node;
    config = Objects.requireNonNull(node.postgres());
    database = new Database(config, node.origin().shard());

    clock = leaseClock::readNanos;

    primaries = new PrimaryWatcher(database, config, node.origin().shard(), clock);
    privateTables = new PrivateTables(node);
    hosts = new HostAgreement(config, node.origin().shard(), primaries::replaceConfig);
    status = new SourceStatus(database, clock, metrics);
    GaugeWithCallback.builder()
        .name("candor_postgres_fence_age_seconds")
        .help("At the leader, the age of the last proof that the store holds every commit")
        .callback(
            callback -> {
              SessionLoop loop = findActiveLoop();
              if (loop != null) {
                long nowNanos = clock.getAsLong();
                long stampNanos = loop.getAuthority().getStampNanos(nowNanos);
                callback.call(
                    stampNanos == Stamps.NONE
                        ? Double.POSITIVE_INFINITY
                        : (nowNanos - stampNanos) / 1e9);
              }
            })
        .register(metrics);
    GaugeWithCallback.builder()
        .name("candor_postgres_clock_offset_seconds")
        .help("At the leader, how far the database's clock is provably ahead of this host's")
        .callback(
            callback ->
                Optional.ofNullable(findActiveLoop())
                    .ifPresent(
                        loop ->
                            callback.call(
                                loop.getAuthority().getDatabaseClock().getOffsetMicros() / 1e6)))
        .register(metrics);
    Thread.ofPlatform().name("postgres-check").daemon().start(this::logFindings);
  }

  /** Starts to follow the database, and returns the authority that the shard must stamp with. */
  public StampAuthority startLeading(ShardLeader leader) {
    stopLeading();
    FenceAuthority authority = new FenceAuthority(leader.authority(), clock);
    SessionLoop loop =
        new SessionLoop(
            new SourceContext(
                node,
                config,
                database,
                primaries,
                clock,
                leader,
                authority,
                status,
                new ChangeWeigher(config, leader.log()::openSnapshot),
                privateTables),
            lastLoop);
    lastLoop = loop;
    loop.startThread();
    return authority;
  }

  /**
   * Makes {@link #reachesPrimary} work while this replica follows, which a single copy never does.
   */
  public void enableFollowerPolls() {
    primaries.enableOnlyHostPolls();
  }

  public void stopLeading() {
    SessionLoop loop = findActiveLoop();
    if (loop != null) {
      loop.cancelSessions();
    }
  }

  /**
   * Returns an action that applies the hosts and routes of {@code reloaded}, and does not block.
   */
  public Runnable prepareReload(NodeConfig reloaded) {
    PostgresConfig updated = config.withHostsOf(reloaded.postgres());
    return () -> {
      hosts.replaceOwnConfig(updated);
      privateTables.applySettings(reloaded);
    };
  }

  /** Tells the shard's other replicas this one's hosts, if that is due. */
  public void sendHosts(Network network, ReplicaDirectory directory, long nowNanos) {
    hosts.sendReports(
        report ->
            directory.listAddresses().get(node.origin().shard()).stream()
                .filter(peer -> !peer.equals(node.getOwnReplica().getMeshAddress()))
                .forEach(peer -> network.send(peer, report)),
        nowNanos);
  }

  /** {@code sender} is a replica of this shard. */
  public void recordHosts(Address sender, OriginMessage.HostsReport report, long nowNanos) {
    hosts.recordReport(sender, report, nowNanos);
  }

  /** Throws a {@code ProblemException} if {@code key} belongs to a table. */
  public void checkUnmapped(String key) {
    for (PostgresConfig.Table table : config.tables()) {
      if (table.key().matches(key)) {
        throw new Problem(
                HttpResponseStatus.CONFLICT,
                "postgres_key",
                "key "
                    + key
                    + " is a row of the PostgreSQL table "
                    + table.table()
                    + "; change it with SQL")
            .toException();
      }
    }
  }

  /** Returns whether this new leader has yet to find out {@link #mayDeleteUnmappedKeys}. */
  public boolean isStarting() {
    SessionLoop loop = findActiveLoop();
    return loop != null && loop.isStarting();
  }

  /** Returns whether a snapshot could delete a key that an HTTP client writes now. */
  public boolean mayDeleteUnmappedKeys() {
    SessionLoop loop = findActiveLoop();
    return loop != null && loop.mayDeleteUnmappedKeys();
  }

  /**
   * Returns a version that covers every commit so far, or fails with a {@code ProblemException}.
   */
  public CompletableFuture<Version> requestVersion() {
    SessionLoop loop = findActiveLoop();
    if (loop == null) {
      throw describeUnavailability().toException();
    }
    return loop.getAuthority()
        .requestVersion()
        .exceptionally(
            failure -> {
              throw failure instanceof ProblemException refusal
                  ? refusal
                  : describeUnavailability().toException();
            });
  }

  /** Runs {@code action} once a new fence is sealed, or once that has failed. */
  public void runAfterFence(Runnable action, Executor executor) {
    SessionLoop loop = findActiveLoop();
    if (loop == null) {
      action.run();
    } else {
      var _ =
          loop.getAuthority().requestVersion().whenCompleteAsync((_, _) -> action.run(), executor);
    }
  }

  /** Returns whether this replica can prove that it leads, but has no fresh fence. */
  public boolean isLagging() {
    SessionLoop loop = findActiveLoop();
    long nowNanos = clock.getAsLong();
    return loop != null
        && Stamps.isFresh(loop.getAuthority().getLeadershipStampNanos(nowNanos), nowNanos)
        && !Stamps.isFresh(loop.getAuthority().getStampNanos(nowNanos), nowNanos);
  }

  /** Returns whether a primary answers this replica, in any role. */
  public boolean reachesPrimary() {
    SessionLoop loop = findActiveLoop();
    long nowNanos = clock.getAsLong();
    return primaries.getPrimaryAnswerNanos() > nowNanos - ANSWER_TIMEOUT_NANOS
        || (loop != null && Stamps.isFresh(loop.getAuthority().getStampNanos(nowNanos), nowNanos));
  }

  /** Returns whether this leader refuses its shard because the database lacks served commits. */
  public boolean hasLoss() {
    return status.findLoss() != null;
  }

  /**
   * Lets a snapshot revert the served rows. The result is true once that permission is durable, and
   * false if no session waits for it any longer.
   */
  public CompletableFuture<Boolean> acceptLoss() {
    DatabaseLoss loss = status.findLoss();
    return loss == null ? CompletableFuture.completedFuture(false) : loss.acceptLoss();
  }

  public Problem describeUnavailability() {
    DatabaseLoss loss = status.findLoss();
    if (loss != null) {
      return Problem.createRefusal("rolled_back", loss.getDescription());
    }
    return Problem.createRefusal(
        "postgres_unavailable",
        "shard " + node.origin().shard() + " is behind " + status.describeActivity());
  }

  /** Returns what an operator should know, or null. */
  public @Nullable String findProblem() {
    String problem = isLagging() ? describeUnavailability().detail() : status.findRecentError();
    String difference = hosts.findProblem();
    return problem == null
        ? difference
        : difference == null ? problem : problem + "; " + difference;
  }

  public Map<String, Object> getDetails() {
    return status.getDetails();
  }

  @Override
  public void close() {
    primaries.close();
    stopLeading();
  }

  /** Shows warnings, and shows before a failover whether a follower can reach the database. */
  private void logFindings() {
    for (Finding finding :
        DatabaseCheck.checkShard(new TableMapping(config, node.routes()), node.origin().shard())) {
      LOGGER.warn("PostgreSQL {}: {}. Fix: {}", database, finding.detail(), finding.fix());
    }
  }

  private @Nullable SessionLoop findActiveLoop() {
    SessionLoop loop = lastLoop;
    return loop == null || loop.isCancelled() ? null : loop;
  }
}
