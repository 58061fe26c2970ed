package dev.candor.core.broadcast;

import dev.candor.core.delta.DeltaRow;
import dev.candor.core.repair.Cursor;
import dev.candor.core.repair.FrameLog;
import java.util.List;

/** One shard of a {@link Subscriber}: what it was sent, and what it has requested. */
final class Subscription {
  final int shard;

  /** The tick of a request that has no answer yet, or 0. */
  long missingTick;

  /** How many answers to the same request were lost. */
  int lostAnswerCount;

  boolean isStandbyRequested;

  private final Feed feed;

  /** The subscriber's array, of which this subscription uses the element {@code shard}. */
  private final long[] sentTicks;

  private boolean isStandby;

  /** The subscriber's received tick. */
  private long cursorTick;

  private long answeredTick;
  private long answerSequence;

  /** Starts at the head. The subscriber requests anything older, from one of its upstreams. */
  Subscription(Feed feed, int shard, long[] sentTicks) {
    this.sentTicks = sentTicks;
    this.feed = feed;
    this.shard = shard;
    sentTicks[shard] = feed.flushedTicks[shard];
  }

  /**
   * Applies a cursor from a subscriber that had processed the push {@code sequence}. Pushes arrive
   * in order, so a request from before the last answer has crossed it, and a later one shows what
   * is still missing.
   */
  void acknowledge(Cursor cursor, long sequence, boolean isOnOrigin) {

    cursorTick = cursor.tick();
    long flushedTick = feed.flushedTicks[shard];
    sentTicks[shard] = Math.min(Math.max(sentTicks[shard], cursor.tick()), flushedTick);
    isStandbyRequested = cursor.isStandby();
    if (isOnOrigin && feed.getChain(shard) == null) {
      // A replica that does not serve tracks the cursor, to continue from it once it leads.
      missingTick = cursor.tick();
    } else if (cursor.missingTick() == 0 || sequence >= answerSequence) {
      missingTick = cursor.missingTick();
    }
  }

  /** Stops the live rows, or resumes them at the head. */
  void setStandby(boolean isNowStandby) {
    sentTicks[shard] = isStandby ? feed.flushedTicks[shard] : sentTicks[shard];
    isStandby = isNowStandby;
  }

  /** Returns whether the subscriber takes live rows, and requests nothing else. */
  boolean isOnlyLive() {
    return !isStandby && missingTick == 0;
  }

  boolean needsRepair() {
    return missingTick > 0 || isBehind();
  }

  /** Returns the tick after which the log's frames repair this subscription, or else 0. */
  long findResendTick(boolean takesLongGap) {
    long tick = requestsGap() ? missingTick : sentTicks[shard];
    return (requestsGap() || isBehind())
            && (takesLongGap
                ? feed.log.hasFramesSince(shard, tick)
                : feed.log.isShortGap(shard, tick))
        ? tick
        : 0;
  }

  /**
   * Records that the push {@code sequence} resends frames through {@code tick}. The rest follows
   * unrequested.
   */
  void recordResent(long tick, long sequence) {
    if (requestsGap()) {
      recordAnswer(sequence);
    }
    answerSequence = sequence;
    sentTicks[shard] = tick;
  }

  /**
   * Returns what the subscriber needs to advance: the answer to its request, or else what a full
   * window has held back.
   *
   * @param mayBeOutdated whether a long gap must wait until the subscriber has repeated its request
   */
  List<DeltaRow> takeRepair(long sequence, boolean mayBeOutdated) {
    List<DeltaRow> rows = requestsGap() ? takeAnswer(sequence, mayBeOutdated) : List.of();
    if (rows.isEmpty() && isBehind()) {
      rows = feed.readSince(shard, sentTicks[shard]);
      if (rows.isEmpty() || rows.stream().anyMatch(FrameLog::isBulk)) {
        sentTicks[shard] = feed.flushedTicks[shard];
        return List.of();
      }
    }
    if (!rows.isEmpty()) {
      recordSent(rows.getLast().toTick());
    }
    return rows;
  }

  /** As {@link #takeRepair}, for a request from before the subscriber's received tick. */
  List<DeltaRow> takeBackfill(long sequence, boolean mayBeOutdated) {
    return missingTick == 0 || requestsGap() ? List.of() : takeAnswer(sequence, mayBeOutdated);
  }

  /** Returns whether the unflushed rows continue what was sent. */
  boolean takesLiveRows() {
    return !isStandby
        && (sentTicks[shard] == feed.flushedTicks[shard] || feed.flushedTicks[shard] == 0);
  }

  void recordSent(long tick) {
    sentTicks[shard] = Math.min(Math.max(sentTicks[shard], tick), feed.log.getHeadTick(shard));
  }

  /** Returns whether the subscriber cannot advance without the answer to its request. */
  private boolean requestsGap() {
    return missingTick > 0 && missingTick >= cursorTick;
  }

  private List<DeltaRow> takeAnswer(long sequence, boolean mayBeOutdated) {
    List<DeltaRow> rows = feed.readSince(shard, missingTick);
    if (mayBeOutdated && rows.stream().anyMatch(FrameLog::isBulk)) {
      missingTick = 0;
      return List.of();
    }
    if (!rows.isEmpty()) {
      recordAnswer(sequence);
    }
    return rows;
  }

  private boolean isBehind() {
    return !isStandby && sentTicks[shard] < feed.flushedTicks[shard];
  }

  private void recordAnswer(long sequence) {
    lostAnswerCount = missingTick == answeredTick ? lostAnswerCount + 1 : 0;
    answeredTick = missingTick;
    answerSequence = sequence;
    missingTick = 0;
  }
}
