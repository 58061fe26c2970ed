package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.delta.CommitTimes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes to one shard that are stored atomically and share one version.
 *
 * @param changes if a key is repeated, its last change wins
 * @param after the declared dependencies; every shard is below the shard count
 * @param sourcePosition if not null, stored with the changes: their position in an external log. An
 *     empty one keeps the stored position, and only orders the request
 * @param instant when the source committed the changes, as in {@code CommitTimes}; or 0
 * @param margin where in {@code instant} that was
 * @param ownRecords if not null, records of the shard itself that are stored with the changes
 */
public record WriteRequest(
    ChangeBatch changes,
    List<Version> after,
    Precondition precondition,
    byte @Nullable [] sourcePosition,
    Delivery delivery,
    long instant,
    CommitTimes.Margin margin,
    @Nullable Mutations ownRecords) {
  public WriteRequest(
      List<Change> changes,
      List<Version> after,
      Precondition precondition,
      byte @Nullable [] sourcePosition,
      Delivery delivery) {
    this(
        ChangeBatch.of(changes),
        after,
        precondition,
        sourcePosition,
        delivery,
        0,
        CommitTimes.Margin.NONE,
        null);
  }

  public WriteRequest(
      List<Change> changes,
      List<Version> after,
      Precondition precondition,
      byte @Nullable [] sourcePosition) {
    this(changes, after, precondition, sourcePosition, Delivery.LOCAL);
  }

  public WriteRequest(List<Change> changes, List<Version> after) {
    this(changes, after, Precondition.NONE, null);
  }

  public static WriteRequest createSourced(
      List<Change> changes, List<Version> after, byte[] position, long instant) {
    return new WriteRequest(
        ChangeBatch.of(changes),
        after,
        Precondition.NONE,
        position,
        Delivery.LOCAL,
        instant,
        CommitTimes.Margin.NONE,
        null);
  }

  public WriteRequest withOwnRecords(Mutations records) {
    return new WriteRequest(
        changes, after, precondition, sourcePosition, delivery, instant, margin, records);
  }

  public WriteRequest withMargin(CommitTimes.Margin newMargin) {
    return new WriteRequest(
        changes, after, precondition, sourcePosition, delivery, instant, newMargin, ownRecords);
  }

  static WriteRequest createInternal(List<Change> changes, Mutations ownRecords) {
    return new WriteRequest(
        ChangeBatch.of(changes),
        List.of(),
        Precondition.NONE,
        null,
        Delivery.LOCAL,
        0,
        CommitTimes.Margin.NONE,
        ownRecords);
  }
}
