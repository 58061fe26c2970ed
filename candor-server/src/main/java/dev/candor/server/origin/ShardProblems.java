package dev.candor.server.origin;

import dev.candor.core.origin.KeyOwnership;
import dev.candor.core.origin.OriginStatus;
import dev.candor.core.origin.WriteResult;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.http.Problem;
import dev.candor.server.metrics.Meters;
import dev.candor.server.postgres.PostgresSource;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** Creates the errors with which one replica of a shard answers clients and operators. */
final class ShardProblems {
  private final NodeConfig config;
  private final int shard;
  private final @Nullable PostgresSource source;

  ShardProblems(NodeConfig config, @Nullable PostgresSource source) {
    this.config = config;
    this.shard = config.origin().shard();
    this.source = source;
  }

  /** Explains why this replica does not serve. */
  Problem describeUnavailability(OriginStatus status) {
    if (status.rollback() != null) {
      return Problem.createRefusal("rolled_back", describeRollback(status.rollback()));
    }
    if (source != null && source.isLagging()) {
      return source.describeUnavailability();
    }
    return status.state() == OriginStatus.State.STARTING
        ? Problem.createRefusal("starting", "shard " + shard + " is starting")
        : describeNoLeader();
  }

  Problem describeNoLeader() {
    return Problem.createRefusal(
        "no_leader",
        "shard " + shard + " has no leader that can prove its quorum and finish its commits");
  }

  /** Explains a result other than {@link WriteResult.Written}. */
  Problem describeFailure(WriteResult result, OriginStatus status) {
    if (!(result instanceof WriteResult.Refused refused)) {
      return createIndeterminate("its commit timed out, or the shard's leader changed");
    }
    WriteResult.Cause cause = refused.cause();
    String label = Meters.formatLabel(cause);
    return switch (cause) {
      case NOT_SERVING -> describeUnavailability(status);
      case PRECONDITION_FAILED ->
          new Problem(HttpResponseStatus.PRECONDITION_FAILED, label, cause.getDescription());
      case COLLECTION_KEY ->
          new Problem(HttpResponseStatus.CONFLICT, label, cause.getDescription());
      case UNKNOWN_DEPENDENCY -> Problem.createBadRequest(label, cause.getDescription());
      case IDEMPOTENCY_KEY_REUSED -> createKeyReused();
      case UNCONFIRMED_DEPENDENCY,
          LOST_VERSION,
          SHARD_FULL,
          PLACEMENT_CHANGING,
          STORE_FAILED,
          OVERLOADED,
          WRITE_EXPIRED,
          TOO_MANY_IDEMPOTENCY_KEYS ->
          Problem.createRefusal(label, cause.getDescription());
    };
  }

  static Problem createKeyReused() {
    WriteResult.Cause cause = WriteResult.Cause.IDEMPOTENCY_KEY_REUSED;
    return new Problem(
        HttpResponseStatus.UNPROCESSABLE_ENTITY, Meters.formatLabel(cause), cause.getDescription());
  }

  static Problem createPlacementChanging() {
    return Problem.createRefusal("placement_changing", KeyOwnership.REFUSAL_REASON);
  }

  static Problem createIndeterminate(String reason) {
    return new Problem(
        HttpResponseStatus.GATEWAY_TIMEOUT,
        "outcome_unknown",
        "the write may or may not take effect: " + reason);
  }

  String describeMissingWitnesses(String obstacle) {
    return ("the data directory of shard %d was restored, adopted or copied, and %s. To serve"
            + " without a seed or a stopped shard, run: candor store accept-loss %s")
        .formatted(shard, obstacle, config.formatAdminFlags());
  }

  String describeRollback(OriginStatus.Rollback rollback) {
    long seenCount = rollback.seenPosition().lineage().writeCount();
    long missingCount = seenCount - rollback.storedWriteCount();

    return ("the store of shard %d is older than the mesh: %s has seen %d writes, up to tick %d,"
            + " and the store lacks %s. Restart the origin on the current data directory, or accept"
            + " the loss with: candor store accept-loss %s")
        .formatted(
            shard,
            rollback.peerName(),
            seenCount,
            rollback.seenPosition().tick(),
            missingCount > 0 ? "at least " + missingCount + " of them" : "the epoch of that tick",
            config.formatAdminFlags());
  }
}
