package dev.candor.core.cache;

import static dev.candor.core.cache.LogFixture.START_TICK;
import static dev.candor.core.cache.PagePool.PAGE_BYTES;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.ShardReader.StoredVersion;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.Test;

/**
 * Explores the interleavings of an HTTP loop's lookup with the control thread, by model checking.
 */
class SlotLogConcurrencyTest {
  private static final int INTERLEAVING_COUNT = 100;
  private static final String KEY = "/price";
  private static final int BODY_BYTES = 64;
  private static final byte[] BODY = LogFixture.createBody(KEY, START_TICK, BODY_BYTES);

  // Encoded outside the model, because Lincheck 3.7 fails on a store through a byte array view.
  private static final KeySet KEY_IDS = KeySet.of(7);

  /** Lincheck switches threads only at objects that it sees escape. */
  static volatile LogFixture sharedEdge;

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
    Lincheck.runConcurrentTest(
        INTERLEAVING_COUNT,
        () -> {
          LogFixture edge = new LogFixture(Long.MAX_VALUE);
          edge.pushVersion(KEY, 7, BODY_BYTES);
          sharedEdge = edge;
          AtomicReference<StoredVersion> result = new AtomicReference<>();
          Thread controlThread = new Thread(() -> controlTask.accept(edge));
          Thread loopThread =
              new Thread(() -> result.set(edge.getLog().findVersion(KEY, START_TICK + 10)));
          controlThread.start();
          loopThread.start();
          try {
            controlThread.join();
            loopThread.join();
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
          StoredVersion found = result.get();
          if (found != null
              && (found.currentThrough() != START_TICK
                  || !Arrays.equals(found.value().body(), BODY))) {
            throw new AssertionError("the lookup returned a wrong version: " + found);
          }
        });
  }
}
