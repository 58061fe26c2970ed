package dev.candor.core.fill;

import dev.candor.client.Version;
import dev.candor.core.delta.Delta;
import java.util.List;

/** Turns an origin's stored versions into answers, and reports each fill to the observer. */
final class OriginResponder {
  /** A query with its sender. */
  record ClientQuery(
      AnswerOutbox.Client client, String region, FillQuery query, long arrivalNanos) {}

  private final FillObserver observer;
  private final SentVersions sentVersions = new SentVersions();

  OriginResponder(FillObserver observer) {
    this.observer = observer;
  }

  void onSealed(Delta delta) {
    sentVersions.onSealed(delta);
  }

  /** Returns the fills that answer {@code clientQuery}. */
  List<Fill> createReply(ClientQuery clientQuery, List<ShardReader.StoredVersion> versions) {
    List<Fill> fills = Fill.createFills(versions, clientQuery.query.heldVersions());
    if (!reportBodies(clientQuery, fills, FillObserver.Result.VALUE)) {
      Fill last = fills.getLast();
      report(
          clientQuery,
          last,
          last.isBodyOmitted() ? FillObserver.Result.NOT_MODIFIED : FillObserver.Result.ABSENT,
          clientQuery.query.reason());
    }
    return fills;
  }

  /** Returns the fills for a subscriber that holds {@code heldVersion}. */
  List<Fill> createPush(
      ClientQuery clientQuery, List<ShardReader.StoredVersion> versions, Version heldVersion) {
    List<Fill> fills = Fill.createFills(versions, List.of(heldVersion));
    reportBodies(clientQuery, fills, FillObserver.Result.PUSHED);
    return fills;
  }

  private boolean reportBodies(
      ClientQuery clientQuery, List<Fill> fills, FillObserver.Result result) {
    boolean hasBody = false;
    for (Fill fill : fills) {
      if (fill.stored().value().body() != null) {
        report(
            clientQuery,
            fill,
            result,
            sentVersions.recordFill(clientQuery.region, fill.stored(), clientQuery.query.reason()));
        hasBody = true;
      }
    }
    return hasBody;
  }

  private void report(
      ClientQuery clientQuery, Fill fill, FillObserver.Result result, FillReason reason) {
    observer.onFill(
        clientQuery.region,
        clientQuery.query.key(),
        fill.stored().value().version(),
        result,
        reason);
  }
}
