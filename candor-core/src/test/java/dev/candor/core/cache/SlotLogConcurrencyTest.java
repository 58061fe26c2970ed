package dev.candor.core.cache;

import static dev.candor.core.cache.LogFixture.START_TICK;
import static dev.candor.core.cache.PagePool.PAGE_BYTES;

import dev.candor.core.concurrency.Race;
import dev.candor.core.concurrency.SwitchPoints;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.ShardReader.StoredVersion;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Explores the interleavings of an HTTP loop's lookup with the control thread. */
@ExtendWith(SwitchPoints.class)
class SlotLogConcurrencyTest {
  private static final String KEY = "/price";
  private static final int BODY_BYTES = 64;
  private static final byte[] BODY = LogFixture.createBody(KEY, START_TICK, BODY_BYTES);

  private static final KeySet KEY_IDS = KeySet.of(7);

  @Test
  void lookupNeverTakesAVersionForCurrentAtTheTickThatReplacedIt() {
    checkRace(SlotLogConcurrencyTest::replaceVersion);
  }

  @Test
  void lookupNeverReturnsBytesOfAReusedPage() {
    checkRace(
        edge -> {
          edge.getLog().pages.allocateBytes(PAGE_BYTES);
          edge.getLog().pages.raiseTail(edge.getLog().pages.getHead());
          edge.pushVersion("/other", 8, PAGE_BYTES);
        });
  }

  private static void replaceVersion(LogFixture edge) {
    Delta delta = edge.createDelta(KEY_IDS);
    edge.receiver.acceptDelta(delta, edge.getNowNanos());
  }

  private static void checkRace(Consumer<LogFixture> controlTask) {
    Race.checkInterleavings(
        () -> {
          LogFixture edge = new LogFixture(Long.MAX_VALUE);
          edge.pushVersion(KEY, 7, BODY_BYTES);
          AtomicReference<StoredVersion> result = new AtomicReference<>();
          return new Race(
              () -> controlTask.accept(edge),
              () -> result.set(edge.getLog().findVersion(KEY, START_TICK + 10)),
              () -> isWrong(result.get()));
        });
  }

  private static boolean isWrong(StoredVersion found) {
    return found != null
        && (found.currentThrough() != START_TICK || !Arrays.equals(found.value().body(), BODY));
  }
}
