package dev.candor.core.node;

/**
 * The kinds of history ID. {@code store init} creates a positive one. A negative one continues the
 * data of another history, and an even one of those may lack its last writes. The kind is a part of
 * the ID, so every replica that copies the history has it too.
 */
public final class HistoryIds {
  private HistoryIds() {}

  /** Returns the ID of a history whose directories have moved to other addresses or clusters. */
  public static long markAdopted(long historyId) {
    return historyId | Long.MIN_VALUE | 1;
  }

  /** Returns the ID of a history from a backup, or from a minority of the replicas. */
  public static long markRestored(long historyId) {
    return (historyId | Long.MIN_VALUE) & ~1L;
  }

  public static boolean isAdoptedOrRestored(long historyId) {
    return historyId < 0;
  }

  public static boolean isRestored(long historyId) {
    return historyId == markRestored(historyId);
  }
}
