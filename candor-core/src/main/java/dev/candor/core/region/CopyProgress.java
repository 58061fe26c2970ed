package dev.candor.core.region;

import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Ownership;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;

/** Translates a follower's position in the slot log into a cursor of the leader's log. */
final class CopyProgress {
  private static final int MAX_MARK_COUNT = 256;

  /** The slot log ended at {@code head} when this edge had reached {@code progress}. */
  private record Mark(long head, Copy.Progress progress) {}

  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private Copy.Progress current = Copy.Progress.createPartial(Ownership.UNKNOWN);
  private Copy.Progress passed = current;
  private long head;

  /** Records this edge's own {@code progress}, at which its slot log ends at {@code newHead}. */
  void addMark(Copy.Progress progress, long newHead) {
    if (!progress.ownership().equals(current.ownership()) || progress.cursor() < current.cursor()) {
      marks.clear();
      passed = Copy.Progress.createPartial(progress.ownership());
    }
    if (!progress.equals(current) && marks.size() < MAX_MARK_COUNT) {
      marks.add(
          new Mark(newHead, new Copy.Progress(progress.ownership(), progress.cursor(), false)));
    }
    current = progress;
    head = newHead;
  }

  /**
   * Returns the progress of a follower that has every record below the heads that it has passed.
   */
  Copy.Progress computeProgress(LongPredicate hasPassed) {
    while (!marks.isEmpty() && hasPassed.test(marks.getFirst().head)) {
      passed = marks.removeFirst().progress;
    }
    return hasPassed.test(head) ? current : passed;
  }
}
