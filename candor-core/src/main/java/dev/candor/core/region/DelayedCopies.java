package dev.candor.core.region;

import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryBudget;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Ownership;
import dev.candor.core.fill.Report;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays the copies of frequently written keys, and omits the versions that are replaced meanwhile.
 *
 * <p>Those are most pushes, and of little use to a standby: after a takeover, the key's next push
 * answers its reads. The copied cursor stays before every delayed entry, so the suffix lists them.
 */
final class DelayedCopies {
  /**
   * A key is delayed after this many versions in a row, each within the delay of the last. Of keys
   * that are written once in 4 s, whose reads would time out in a pause, 3% reach it.
   */
  private static final int UNDELAYED_VERSION_COUNT = 3;

  private static final class RecentKey {
    int versionCount;
    long expiryNanos;

    /** A cursor of the log before {@link #delayed}. */
    long cursor;

    @Nullable Entry delayed;
  }

  private final EntryBudget budget;
  private final Consumer<Entry> output;

  /** In the order of their last entries, which is also that of their expiry times and cursors. */
  private final LinkedHashMap<String, RecentKey> recentKeys = new LinkedHashMap<>(16, 0.75f, true);

  private Copy.Progress lastProgress = Copy.Progress.createPartial(Ownership.UNKNOWN);
  private long minRequestTick;

  /** An entry that does not fit {@code budget} is not delayed. */
  DelayedCopies(EntryBudget budget, Consumer<Entry> output) {
    this.budget = budget;
    this.output = output;
  }

  /** Returns the latest tick at which an omitted version was replaced. */
  long getMinRequestTick() {
    return minRequestTick;
  }

  boolean hasEntries() {
    return recentKeys.values().stream().anyMatch(recent -> recent.delayed != null);
  }

  void addEntry(Entry entry, boolean delaysEveryKey, long nowNanos) {
    RecentKey recent = recentKeys.computeIfAbsent(entry.getKey(), _ -> new RecentKey());
    recent.expiryNanos = nowNanos + Copy.MAX_DELAY_NANOS;
    recent.cursor = lastProgress.cursor();
    Entry delayed = takeDelayedEntry(recent);
    recent.versionCount = delaysEveryKey ? UNDELAYED_VERSION_COUNT : recent.versionCount;
    if (recent.versionCount < UNDELAYED_VERSION_COUNT) {
      recent.versionCount++;
      output.accept(entry);
    } else if (delayed != null && delayed.getVersion().compareTo(entry.getVersion()) >= 0) {
      // The key has lost its position in the order, so its newest version cannot stay delayed.
      output.accept(entry);
      output.accept(delayed);
    } else {
      minRequestTick = Math.max(minRequestTick, delayed == null ? 0 : entry.getVersion().tick());
      if (budget.tryRetainEntry(entry)) {
        recent.delayed = entry;
      } else {
        output.accept(entry);
      }
    }
  }

  /** Leaves the map as it is, because {@link #output} may call this during an iteration. */
  void discardEntries() {
    recentKeys.values().forEach(this::takeDelayedEntry);
  }

  /**
   * Outputs the entries whose delay has ended, or all if {@code isHandover}, and returns the
   * progress that the output has reached, given the log's {@code current} one.
   */
  Copy.Progress releaseEntries(Copy.Progress current, boolean isHandover, long nowNanos) {
    // A standby without a cursor of this generation must not wait for one.
    boolean releasesAll =
        isHandover
            || !current.ownership().equals(lastProgress.ownership())
            || current.cursor() < lastProgress.cursor()
            || (lastProgress.cursor() == Report.NO_CURSOR && current.cursor() != Report.NO_CURSOR);
    lastProgress = current;
    for (Iterator<RecentKey> keys = recentKeys.values().iterator(); keys.hasNext(); keys.remove()) {
      RecentKey recent = keys.next();
      if (!releasesAll && recent.expiryNanos > nowNanos) {
        return new Copy.Progress(current.ownership(), recent.cursor, false);
      }
      Entry delayed = takeDelayedEntry(recent);
      if (delayed != null) {
        output.accept(delayed);
      }
    }
    return current;
  }

  private @Nullable Entry takeDelayedEntry(RecentKey recent) {
    Entry delayed = recent.delayed;
    if (delayed != null) {
      budget.releaseEntry(delayed);
      recent.delayed = null;
    }
    return delayed;
  }
}
