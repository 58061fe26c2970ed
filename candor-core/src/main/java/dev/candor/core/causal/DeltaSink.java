package dev.candor.core.causal;

import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.IdFilter;
import org.jspecify.annotations.Nullable;

/**
 * The boundary between dissemination, which may be wrong at any moment, and the read rule. The sink
 * takes deltas in any order, any number of times, and decides what each one proves.
 */
public interface DeltaSink {
  /** What a delta changed. */
  enum Outcome {
    /**
     * The first delta of a stream, of an incarnation, or after a long gap. It continues no other.
     */
    JOINED,
    /** The position or the stamp advanced. */
    ADVANCED,
    /** Nothing new. */
    DUPLICATE,
    /** Its keys were invalidated. Offer it again once the position reaches its {@code fromTick}. */
    GAP,
    /** Its epoch is not the current one. Offer it again after {@link #acceptChain}. */
    UNKNOWN_EPOCH,
    /** A lower incarnation, a first row without a fresh stamp, an unknown field, or no room. */
    REJECTED
  }

  /** Takes a row whose stamp is already translated into this node's clock. */
  Outcome acceptRow(DeltaRow row, long nowNanos);

  /**
   * Takes all rows of {@code frame} if each is of the current epoch, and either advances its
   * shard's received tick without a gap or only renews that tick's stamp. Otherwise it changes
   * nothing.
   */
  boolean tryAcceptFrame(DeltaFrame frame, long nowNanos);

  /** Takes a row that may continue {@link #getMissedTick}. It advances no position and no lease. */
  void acceptMissedRow(DeltaRow row, long nowNanos);

  /** Starts to list a filter for each shard that has none, and no recent miss. */
  void requestFilters(long nowNanos);

  /** Returns a number that rises after each change of a {@link #getFilter}. */
  long getFilterRevision();

  IdFilter getFilter(int shard);

  /**
   * Returns whether rows through {@code toTick} may be offered, although they lack {@code
   * omittedIdCount} IDs outside the filter {@code version}. They must not be relayed.
   */
  boolean acceptFilteredRows(int shard, long version, long toTick, long omittedIdCount);

  /** Passes the rows since the last call on to the cache, as one update. */
  void finishRows(long nowNanos);

  /**
   * Takes the chain that must precede the first delta of a stream or of an epoch.
   *
   * @return false if {@code chain} does not cover {@link #getSeenPosition}: it is a replay, or the
   *     origin's store was rolled back. The caller sends the seen position to the shard's origins.
   */
  boolean acceptChain(int shard, EpochChain chain, long nowNanos);

  @Nullable EpochChain getChain(int shard);

  /** Returns the last epoch of {@link #getChain}, or 0. */
  long getEpoch(int shard);

  /** Returns the highest tick with no gap since the last join; 0 before the first. */
  long getReceivedTick(int shard);

  /** Returns {@link CausalState#getFloor}. */
  long getFloor();

  /** Returns the tick after which the {@link MissedTicks} start, or 0 if there are none. */
  long getMissedTick(int shard);

  /** Returns the stamp of {@link #getReceivedTick}, or {@code Stamps.NONE}. */
  long getStampNanos(int shard);

  /** Returns the furthest position seen in any delta or fill: what an origin's store must cover. */
  Position getSeenPosition(int shard);
}
