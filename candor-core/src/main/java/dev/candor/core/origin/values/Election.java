package dev.candor.core.origin.values;

import dev.candor.core.fill.Ownership;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the reports when a slot changes its owner.
 *
 * <p>While the owner is late, unhealthy or yielding, the slot is contested and every candidate
 * reports often. Edges are compared with each other, by the latest message of the leader that each
 * has echoed. A pause of the leader, or a cut of the whole region, therefore deposes nobody. The
 * margins grow with the candidate's own recent {@link Lateness}, so neither does an overload of the
 * region (journal/failure-detector.md).
 */
final class Election {
  /** A takeover without a cursor blocks every key, so the owner and the standby get more time. */
  private static final int NO_CURSOR_FACTOR = 3;

  private static final long NO_CURSOR_DELAY_NANOS = NO_CURSOR_FACTOR * Report.SILENCE_NANOS;

  /** An owner that still makes progress keeps its slot through an overload of this duration. */
  private static final long SLOW_OWNER_DELAY_NANOS = 2 * Stamps.LEASE_NANOS;

  /** The owner may be later than a candidate by this multiple of the candidate's own lateness. */
  private static final int LATENESS_FACTOR = 2;

  private static final long NEVER = Long.MAX_VALUE;

  private long contestStartNanos = NEVER;
  private long outrankedSinceNanos = NEVER;

  boolean isContested() {
    return contestStartNanos != NEVER;
  }

  /**
   * Returns the edge that gets the slot now, or null.
   *
   * @param owner null if the slot has no owner, or that edge has not reported to this leader
   */
  @Nullable Reporter selectSuccessor(
      Ownership ownership,
      @Nullable Reporter owner,
      Collection<Reporter> reporters,
      long nowNanos) {
    List<Reporter> candidates = new ArrayList<>();
    for (Reporter reporter : reporters) {
      if (!reporter.equals(owner)
          && reporter.report.candidacy().standing() != Report.Standing.INELIGIBLE
          && reporter.getOverdueNanos(nowNanos) < 2 * Report.IDLE_INTERVAL_NANOS
          && (owner == null || isInDoubt(owner, reporter, nowNanos))) {
        candidates.add(reporter);
      }
    }
    contestStartNanos = candidates.isEmpty() ? NEVER : Math.min(contestStartNanos, nowNanos);
    candidates.removeIf(
        candidate ->
            candidate.report.candidacy().generation() != ownership.generation()
                || candidate.sender.getCursor() < candidate.deposedEnd
                || candidate.echoNanos < contestStartNanos
                || nowNanos - candidate.reportNanos > Report.SILENCE_NANOS
                || (owner != null && !outranks(candidate, owner, nowNanos)));
    outrankedSinceNanos = candidates.isEmpty() ? NEVER : Math.min(outrankedSinceNanos, nowNanos);
    if (candidates.isEmpty()) {
      return null;
    }
    Reporter best =
        Collections.max(
            candidates,
            Comparator.comparing(
                (Reporter candidate) -> candidate.report.candidacy(),
                Comparator.comparingInt(Report.Candidacy::health)
                    .thenComparingLong(Report.Candidacy::standbyCursor)
                    .thenComparing(Report.Candidacy::standing)));
    return nowNanos - outrankedSinceNanos >= getDelayNanos(ownership, owner, best, nowNanos)
        ? best
        : null;
  }

  /** Returns whether the log of {@code owner} has every entry that {@code candidate} may lack. */
  static boolean hasValidCursor(Reporter candidate, @Nullable Reporter owner) {
    return owner != null && owner.log.containsCursor(candidate.report.candidacy().standbyCursor());
  }

  private static boolean isInDoubt(Reporter owner, Reporter candidate, long nowNanos) {
    Report.Candidacy candidacy = owner.report.candidacy();
    return owner.getOverdueNanos(nowNanos) > 3 * Report.INTERVAL_NANOS / 2
        || candidacy.health() < Report.Candidacy.FULL_HEALTH
        || candidacy.roundTripNanos()
            > candidate.report.candidacy().roundTripNanos() + Report.SILENCE_NANOS / 2
        || candidate.peer.equals(candidacy.successor());
  }

  private boolean outranks(Reporter candidate, Reporter owner, long nowNanos) {
    int ownerHealth = owner.report.candidacy().health();
    long marginNanos =
        (hasValidCursor(candidate, owner) ? Report.SILENCE_NANOS : NO_CURSOR_DELAY_NANOS)
            + getAllowanceNanos(candidate, nowNanos);
    boolean isOwnerLate =
        isSilentBeside(owner, candidate) && candidate.echoNanos > owner.echoNanos + marginNanos;
    return isOwnerLate
        || (!isSilentBeside(candidate, owner)
            && (candidate.lateness.getLowestHealth(nowNanos) > ownerHealth
                || (candidate.report.candidacy().health() >= ownerHealth
                    && isYieldingTo(owner, candidate))));
  }

  private static long getAllowanceNanos(Reporter candidate, long nowNanos) {
    return LATENESS_FACTOR * candidate.lateness.getPeakNanos(nowNanos);
  }

  /** An idle edge's echo is old until it has had the time to answer the contest's first grants. */
  private boolean isSilentBeside(Reporter reporter, Reporter other) {
    return other.echoNanos
        > Math.max(
            reporter.echoNanos + Report.SILENCE_NANOS,
            contestStartNanos + Report.SILENCE_NANOS / 2);
  }

  private static boolean isYieldingTo(Reporter owner, Reporter candidate) {
    return candidate.peer.equals(owner.report.candidacy().successor())
        && hasValidCursor(candidate, owner);
  }

  private static boolean isOnlySlow(Reporter owner, Reporter candidate, long nowNanos) {
    return nowNanos - owner.echoAdvanceNanos
            < Report.SILENCE_NANOS + getAllowanceNanos(candidate, nowNanos)
        && owner.report.candidacy().health() >= candidate.lateness.getLowestHealth(nowNanos)
        && !isYieldingTo(owner, candidate);
  }

  /** Returns how long {@code best} waits for the reports of the owner and of better candidates. */
  private long getDelayNanos(
      Ownership ownership, @Nullable Reporter owner, Reporter best, long nowNanos) {
    if (ownership.owner() == null) {
      return best.report.candidacy().standing() == Report.Standing.PREFERRED
          ? 0
          : NO_CURSOR_DELAY_NANOS;
    }
    if (owner != null && isOnlySlow(owner, best, nowNanos)) {
      return (hasValidCursor(best, owner) ? 1 : NO_CURSOR_FACTOR) * SLOW_OWNER_DELAY_NANOS;
    }
    if (owner == null || !hasValidCursor(best, owner)) {
      return NO_CURSOR_DELAY_NANOS;
    }
    return isSilentBeside(owner, best) || isYieldingTo(owner, best)
        ? Report.INTERVAL_NANOS
        : Report.SILENCE_NANOS;
  }
}
