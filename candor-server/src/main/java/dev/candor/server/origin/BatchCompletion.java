package dev.candor.server.origin;

import dev.candor.client.TickRange;
import dev.candor.core.origin.Delivery;
import dev.candor.core.origin.IdempotencyKey;
import dev.candor.core.origin.Precondition;
import dev.candor.core.origin.WriteRequest;
import dev.candor.server.config.Placement;
import dev.candor.server.http.Problem;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Completes this shard's part of a batch that is repeated after a placement change. Each shard has
 * recorded a fingerprint of its part under the earlier rules, so the whole batch shows which lines
 * have a result. Only the others are written. Runs on a leader, and blocks.
 */
final class BatchCompletion {
  /** No client's idempotency key contains this. */
  private static final String REMAINDER_SUFFIX = "\n";

  private final LocalShard localShard;
  private final ConditionalBatch batch;
  private final WriteFields fields;
  private final WriteFields remainderFields;
  private final Function<WriteRequest, ShardOutcome> writer;
  private final List<ToIntFunction<String>> placements = new ArrayList<>();
  private final ToIntFunction<String> currentPlacement;
  private ConditionalBatch missingLines;
  private final List<ShardOutcome> outcomes = new ArrayList<>();

  /**
   * Creates the completion of the lines that {@code placement} puts on this shard.
   *
   * @param writer writes a request to this shard without a {@link FormerOwnerCheck}
   */
  BatchCompletion(
      LocalShard localShard,
      ToIntFunction<String> placement,
      ConditionalBatch batch,
      WriteFields fields,
      Function<WriteRequest, ShardOutcome> writer) {
    this.localShard = localShard;
    this.batch = batch;
    this.fields = fields;
    this.writer = writer;
    remainderFields = fields.withIdempotencyKey(fields.idempotencyKey() + REMAINDER_SUFFIX);
    currentPlacement = placement;
    missingLines = selectPart(placement, localShard.getShard());
  }

  ShardOutcome completePart() {
    List<Placement> formerPlacements = localShard.listFormerPlacements();
    if (formerPlacements == null) {
      return new ShardOutcome.Failed(localShard.describeUnavailability());
    }
    if (formerPlacements.isEmpty() || missingLines.size() == 0) {
      return new ShardOutcome.Failed(ShardProblems.createKeyReused());
    }
    placements.addAll(formerPlacements);
    placements.add(currentPlacement);
    int ownShard = localShard.getShard();
    int[] formerShards =
        placements.stream()
            .flatMapToInt(placement -> missingLines.getKeys().stream().mapToInt(placement))
            .filter(shard -> shard != ownShard)
            .distinct()
            .toArray();
    for (int shard : formerShards) {
      // A remainder from before a further placement change has unknown lines.
      ShardOutcome failure =
          localShard.queryFormerShard(shard, createKey(remainderFields, new ConditionalBatch()));
      if (failure == null) {
        failure = removeRecordedLines(shard, key -> localShard.queryFormerShard(shard, key));
      }
      if (failure != null) {
        return failure;
      }
    }
    ShardOutcome failure = writeMissingLines(fields);
    if (failure != null && failure.isKeyReused()) {
      failure = removeRecordedLines(ownShard, this::queryOwnShard);
      failure = failure == null ? writeMissingLines(remainderFields) : failure;
    }
    return failure == null ? combineOutcomes() : failure;
  }

  /** Returns null unless a lookup failed, or {@code shard} has recorded no part of this batch. */
  private @Nullable ShardOutcome removeRecordedLines(
      int shard, Function<IdempotencyKey, @Nullable ShardOutcome> lookup) {
    ShardOutcome outcome = null;
    for (ToIntFunction<String> placement : placements) {
      outcome = lookup.apply(createKey(fields, selectPart(placement, shard)));
      if (outcome != null && isResult(outcome)) {
        int missingCount = missingLines.size();
        missingLines = missingLines.selectLines(key -> placement.applyAsInt(key) != shard);
        if (missingLines.size() < missingCount) {
          outcomes.add(outcome);
        }
        return null;
      }
      if (outcome == null || !outcome.isKeyReused()) {
        break;
      }
    }
    return outcome;
  }

  /** Returns null if every line has a result, and otherwise the failure. */
  private @Nullable ShardOutcome writeMissingLines(WriteFields keyedFields) {
    if (missingLines.size() == 0) {
      return null;
    }
    ShardOutcome outcome = writer.apply(keyedFields.createRequest(missingLines));
    if (!isResult(outcome)) {
      return outcome;
    }
    outcomes.add(outcome);
    return null;
  }

  /** A request with an empty tick range gets the recorded result, and cannot take effect. */
  private ShardOutcome queryOwnShard(IdempotencyKey key) {
    Delivery delivery = new Delivery(fields.arrivalNanos(), new TickRange(1, 0), key);
    return writer.apply(new WriteRequest(List.of(), List.of(), Precondition.NONE, null, delivery));
  }

  /** The last outcome is this shard's latest, if it has one. */
  private ShardOutcome combineOutcomes() {
    if (outcomes.stream().map(ShardOutcome::getClass).distinct().count() == 1) {
      return outcomes.getLast();
    }
    return new ShardOutcome.Failed(
        new Problem(
            HttpResponseStatus.GATEWAY_TIMEOUT,
            "partial_batch",
            "a placement change has joined lines that were written with lines whose condition failed"));
  }

  private ConditionalBatch selectPart(ToIntFunction<String> placement, int shard) {
    return batch.selectLines(key -> placement.applyAsInt(key) == shard);
  }

  private static IdempotencyKey createKey(WriteFields keyedFields, ConditionalBatch lines) {
    return Objects.requireNonNull(keyedFields.createIdempotencyKey(lines));
  }

  private static boolean isResult(ShardOutcome outcome) {
    return !(outcome instanceof ShardOutcome.Failed failed)
        || failed.problem().status().equals(HttpResponseStatus.PRECONDITION_FAILED);
  }
}
