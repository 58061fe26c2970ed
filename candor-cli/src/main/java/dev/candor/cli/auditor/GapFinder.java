package dev.candor.cli.auditor;

import dev.candor.cli.auditor.AuditReport.Gap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Finds the parts of a period in which nothing was checked, from its rounds in order of time. */
final class GapFinder {
  /** Exceeds the time between two rounds, even if an edge and a shard time out in each. */
  private static final long MAX_ROUND_DISTANCE_MILLIS = 6_000;

  private final List<Gap> gaps = new ArrayList<>();
  private long gapMillis;
  private long previousMillis;

  GapFinder(long fromMillis) {
    previousMillis = fromMillis;
  }

  void addRound(RoundRecord round) {
    advanceTo(round.timeMillis());
    if (round.checkedEdgeCount() == 0) {
      addGap(
          round.timeMillis(),
          round.counts().savedWrites() == 0 ? "no canary write was saved" : "no edge answered");
    }
    previousMillis = round.timeMillis();
  }

  /** Returns the gaps of a period that ends at {@code toMillis}. */
  List<Gap> finish(long toMillis, boolean hasRounds) {
    if (!hasRounds) {
      addGap(toMillis, "the auditor did not run");
    }
    advanceTo(toMillis);
    return gaps;
  }

  long getGapMillis() {
    return gapMillis;
  }

  private void advanceTo(long timeMillis) {
    if (timeMillis - previousMillis > MAX_ROUND_DISTANCE_MILLIS) {
      addGap(timeMillis, "the auditor did not run");
    }
  }

  private void addGap(long endMillis, String cause) {
    if (endMillis == previousMillis) {
      return;
    }
    String from = Instant.ofEpochMilli(previousMillis).toString();
    if (!gaps.isEmpty()
        && gaps.getLast().to().equals(from)
        && gaps.getLast().cause().equals(cause)) {
      from = gaps.removeLast().from();
    }
    gaps.add(new Gap(from, Instant.ofEpochMilli(endMillis).toString(), cause));
    gapMillis += endMillis - previousMillis;
    previousMillis = endMillis;
  }
}
