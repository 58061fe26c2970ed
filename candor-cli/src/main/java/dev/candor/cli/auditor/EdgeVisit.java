package dev.candor.cli.auditor;

import dev.candor.checker.Item;
import dev.candor.checker.Promise;
import dev.candor.checker.Read;
import dev.candor.checker.Write;
import dev.candor.cli.auditor.EdgeList.Edge;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** The reads of one round at one edge. After a read without an answer, it sends no more. */
final class EdgeVisit {
  private static final long FIRST_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Any stale answer to a read that is sent this long after the write is a violation. */
  private static final long DECISIVE_DELAY_NANOS =
      Promise.FRESHNESS_NANOS + FIRST_POLL_INTERVAL_NANOS;

  final Edge edge;
  final List<Read> reads = new ArrayList<>();

  /** Whether the edge has served or refused a read that was sent over 1 s after the write. */
  boolean isChecked;

  private final CanaryClient client;
  private boolean hasFailed;

  EdgeVisit(CanaryClient client, Edge edge) {
    this.client = client;
    this.edge = edge;
  }

  /** Reads each key by itself, which also puts it into the edge's cache. */
  void readEach(List<String> keys) throws InterruptedException {
    for (String key : keys) {
      readKeys(List.of(key));
    }
  }

  /**
   * Polls until the edge shows {@code write}, and reads the other keys at once, when only causal
   * order makes them fresh. It reads all keys again once freshness applies.
   */
  void followWrite(Write write, List<String> keys) throws InterruptedException {
    Item written = write.items().getFirst();
    long delayNanos = 0;
    while (delayNanos < Promise.FRESHNESS_NANOS && !hasFailed) {
      sleepUntil(write.completedNanos() + delayNanos);
      readKeys(List.of(written.key()));
      if (showsWrite(reads.getLast(), written)) {
        readEach(keys.stream().filter(key -> !key.equals(written.key())).toList());
        readKeys(keys);
        break;
      }
      long elapsedNanos = reads.getLast().invokedNanos() - write.completedNanos();
      delayNanos = elapsedNanos + Math.max(FIRST_POLL_INTERVAL_NANOS, elapsedNanos / 3);
    }
    if (!hasFailed) {
      sleepUntil(write.completedNanos() + DECISIVE_DELAY_NANOS);
      readEach(keys);
      isChecked = !hasFailed;
    }
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /**
   * Returns the time from the acknowledgement of {@code write} until the read that ended its stale
   * window was sent. A read after 1 s may just be late, so the last stale read then counts. Empty
   * if the edge began by refusing, or its first read was that late.
   */
  OptionalLong findWindowNanos(Write write) {
    Item written = write.items().getFirst();
    OptionalLong staleNanos = OptionalLong.empty();
    for (Read read : reads) {
      long delayNanos = read.invokedNanos() - write.completedNanos();
      if (delayNanos < 0 || !read.items().getFirst().key().equals(written.key())) {
        continue;
      }
      boolean isFresh = showsWrite(read, written);
      if (!isFresh && read.outcome() == Read.Outcome.SERVED) {
        staleNanos = OptionalLong.of(delayNanos);
      } else {
        return delayNanos <= Promise.FRESHNESS_NANOS && (isFresh || staleNanos.isPresent())
            ? OptionalLong.of(delayNanos)
            : staleNanos;
      }
    }
    return staleNanos;
  }

  private static boolean showsWrite(Read read, Item written) {
    return read.outcome() == Read.Outcome.SERVED
        && Objects.requireNonNull(read.items().getFirst().version())
                .compareTo(Objects.requireNonNull(written.version()))
            >= 0;
  }

  private void readKeys(List<String> keys) throws InterruptedException {
    if (!hasFailed) {
      reads.add(client.readKeys(edge, keys));
      hasFailed = reads.getLast().outcome() == Read.Outcome.FAILED;
    }
  }

  private void sleepUntil(long deadlineNanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(deadlineNanos - client.readNanos());
  }
}
