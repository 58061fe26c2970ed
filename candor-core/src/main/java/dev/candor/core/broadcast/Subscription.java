package dev.candor.core.broadcast;

import dev.candor.core.delta.Delta;
import dev.candor.core.repair.Cursor;
import dev.candor.core.repair.DeltaLog;
import java.util.List;

/** One shard of a {@link Subscriber}: what it was sent, and what it has requested. */
final class Subscription {
  final Feed feed;

  /**
   * The epoch that the subscriber has acknowledged. Until it is current, pushes carry the chain.
   */
  long epoch;

  /** The tick of a request that has no answer yet, or 0. */
  long missingTick;

  /** How many answers to the same request were lost. */
  int lostAnswerCount;

  boolean isStandby;

  private long sentTick;
  private long answeredTick;
  private long answerSequence;

  /** Starts at the head. The subscriber requests anything older, from one of its upstreams. */
  Subscription(Feed feed) {
    this.feed = feed;
    this.sentTick = feed.flushedTick;
  }

  /**
   * Applies a cursor from a subscriber that had processed the push {@code sequence}. Pushes arrive
   * in order, so a request from before the last answer has crossed it, and a later one shows what
   * is still missing.
   */
  void acknowledge(Cursor cursor, long sequence, boolean isOnOrigin) {
    epoch = cursor.epoch();
    sentTick =
        isStandby
            ? feed.flushedTick
            : Math.min(Math.max(sentTick, cursor.tick()), feed.flushedTick);
    isStandby = cursor.isStandby();
    if (feed.chain == null && isOnOrigin) {
      // A replica that does not serve tracks the cursor, to continue from it once it leads.
      missingTick = cursor.tick();
    } else if (cursor.missingTick() == 0 || sequence >= answerSequence) {
      missingTick = cursor.missingTick();
    }
  }

  boolean isBehind() {
    return !isStandby && sentTick < feed.flushedTick;
  }

  /** Returns the answer to the open request, or else what a full window has held back. */
  List<Delta> takeRepair(long sequence) {
    List<Delta> deltas = missingTick == 0 ? List.of() : feed.readSince(missingTick);
    if (!deltas.isEmpty()) {
      lostAnswerCount = missingTick == answeredTick ? lostAnswerCount + 1 : 0;
      answeredTick = missingTick;
      answerSequence = sequence;
      missingTick = 0;
    } else if (isBehind()) {
      deltas = feed.readSince(sentTick);
      if (deltas.isEmpty() || deltas.stream().anyMatch(DeltaLog::isBulk)) {
        sentTick = feed.flushedTick;
        return List.of();
      }
    }
    return recordSent(deltas);
  }

  /** Returns the unflushed deltas that continue what was sent. */
  List<Delta> takeLiveDeltas() {
    return !isStandby && (sentTick == feed.flushedTick || feed.flushedTick == 0)
        ? recordSent(feed.unflushedDeltas)
        : List.of();
  }

  private List<Delta> recordSent(List<Delta> deltas) {
    if (!deltas.isEmpty()) {
      sentTick = Math.min(Math.max(sentTick, deltas.getLast().toTick()), feed.log.getHeadTick());
    }
    return deltas;
  }
}
