package dev.candor.server.edge;

import dev.candor.core.causal.TickListener;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Problem;
import dev.candor.server.http.Responses;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Records when an edge applied each tick, from a query until a minute after the last one. A
 * benchmark thus learns the stale window at more edges than it could poll.
 *
 * <p>One thread at a time appends to a ring, and a query reads it without a lock. The clock is read
 * after each frame, because the time of the current step precedes a storm's long invalidations.
 */
public final class TickRecorder implements TickListener, HttpHandler {
  public static final String PATH = "/ticks";
  public static final int MAX_QUERY_TICKS = 128;

  /** 20 s of default ticks, in 32 KiB. */
  static final int RECORDS_PER_SHARD = 2048;

  static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The unpublished records must fit a reader's margin, even with one shard. */
  private static final int MAX_PENDING_WORD_COUNT = RECORDS_PER_SHARD / 16;

  private static final int SHARD_BITS = 16;
  private static final Pattern SHARD_TICK = Pattern.compile("(\\d{1,4}):(\\d{1,18})");

  /**
   * The answer to a query. Times are those of {@link System#nanoTime} in the edge's process.
   *
   * @param sinceNanos when the recording began
   * @param appliedNanos for each tick, a time by which it was applied, or null if it is not yet
   */
  public record Answer(long nowNanos, long sinceNanos, List<@Nullable Long> appliedNanos) {}

  record ShardTick(int shard, long tick) {}

  private final int shardCount;
  private final LongSupplier clock;
  private volatile @Nullable Ring ring;
  private volatile long lastQueryNanos;

  TickRecorder(int shardCount, LongSupplier clock) {
    this.shardCount = shardCount;
    this.clock = clock;
  }

  @Override
  public void onTick(int shard, long tick) {
    Ring current = ring;
    if (current != null) {
      current.addRecord(shard, tick);
      if (current.pendingWordCount == MAX_PENDING_WORD_COUNT) {
        finishTicks();
      }
    }
  }

  @Override
  public void finishTicks() {
    Ring current = ring;
    if (current != null) {
      long nowNanos = clock.getAsLong();
      current.publishRecords(nowNanos);
      if (nowNanos - lastQueryNanos > IDLE_TIMEOUT_NANOS) {
        ring = null;
      }
    }
  }

  @Override
  public void handle(HttpExchange exchange) {
    if (!exchange.getMethod().equals(HttpMethod.GET)) {
      exchange.respond(Responses.createMethodNotAllowed(exchange, "GET"));
      return;
    }
    List<ShardTick> ticks = parseTicks(exchange.getParameters().getOrDefault("tick", List.of()));
    exchange.respond(
        CompletableFuture.supplyAsync(
            () -> Responses.createJson(HttpResponseStatus.OK, answerQuery(ticks)),
            Thread::startVirtualThread));
  }

  List<ShardTick> parseTicks(List<String> values) {
    List<ShardTick> ticks = new ArrayList<>();
    for (String value : values) {
      Matcher matcher = SHARD_TICK.matcher(value);
      if (ticks.size() == MAX_QUERY_TICKS
          || !matcher.matches()
          || Integer.parseInt(matcher.group(1)) >= shardCount) {
        throw Problem.createBadRequest(
                "malformed_query",
                "expected at most %d of tick=SHARD:TICK with a shard below %d, but number %d is '%s'"
                    .formatted(MAX_QUERY_TICKS, shardCount, ticks.size() + 1, value))
            .toException();
      }
      ticks.add(
          new ShardTick(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2))));
    }
    return ticks;
  }

  synchronized Answer answerQuery(List<ShardTick> ticks) {
    lastQueryNanos = clock.getAsLong();
    Ring current = ring;
    if (current == null) {
      current = new Ring(shardCount * RECORDS_PER_SHARD, lastQueryNanos);
      ring = current;
    }
    List<@Nullable Long> appliedNanos = current.findTimes(ticks);
    return new Answer(clock.getAsLong(), current.startNanos, appliedNanos);
  }

  /** A record is two words: the tick, and the microseconds since the start above the shard. */
  private static final class Ring {
    private final long[] words;
    private final long startNanos;
    private final AtomicLong writtenWordCount = new AtomicLong();
    private int nextOffset;
    private int pendingWordCount;

    Ring(int recordCount, long startNanos) {
      words = new long[2 * recordCount];
      this.startNanos = startNanos;
    }

    void addRecord(int shard, long tick) {
      words[nextOffset] = tick;
      words[nextOffset + 1] = shard;
      nextOffset = nextOffset + 2 == words.length ? 0 : nextOffset + 2;
      pendingWordCount += 2;
    }

    /** Gives the records since the last call the time {@code nowNanos}. */
    void publishRecords(long nowNanos) {
      long timeBits = Math.ceilDiv(nowNanos - startNanos, 1000) << SHARD_BITS;
      for (int offset = nextOffset - pendingWordCount + 1; offset < nextOffset; offset += 2) {
        words[offset < 0 ? offset + words.length : offset] |= timeBits;
      }
      writtenWordCount.setRelease(writtenWordCount.getPlain() + pendingWordCount);
      pendingWordCount = 0;
    }

    /** Reads the newest 7/8 of the ring, and again if the writer has filled the rest meanwhile. */
    List<@Nullable Long> findTimes(List<ShardTick> ticks) {
      int marginWords = words.length / 8;
      while (true) {
        long end = writtenWordCount.get();
        List<@Nullable Long> times =
            scanBackward(ticks, Math.max(0, end - words.length + marginWords), end);
        VarHandle.acquireFence();
        if (writtenWordCount.get() - end + MAX_PENDING_WORD_COUNT < marginWords) {
          return times;
        }
      }
    }

    /** Finds, for each tick, the earliest of its shard's final run of records at or above it. */
    private List<@Nullable Long> scanBackward(List<ShardTick> ticks, long start, long end) {
      List<@Nullable Long> times = new ArrayList<>();
      Int2ObjectHashMap<List<Integer>> openIndexesByShard = new Int2ObjectHashMap<>();
      for (int index = 0; index < ticks.size(); index++) {
        times.add(null);
        openIndexesByShard
            .computeIfAbsent(ticks.get(index).shard(), _ -> new ArrayList<>())
            .add(index);
      }
      for (long position = end - 2;
          position >= start && !openIndexesByShard.isEmpty();
          position -= 2) {
        int offset = (int) (position % words.length);
        int shard = (int) words[offset + 1] & ((1 << SHARD_BITS) - 1);
        List<Integer> openIndexes = openIndexesByShard.get(shard);
        if (openIndexes != null) {
          openIndexes.removeIf(index -> words[offset] < ticks.get(index).tick());
          Long timeNanos = startNanos + (words[offset + 1] >> SHARD_BITS) * 1000;
          openIndexes.forEach(index -> times.set(index, timeNanos));
          if (openIndexes.isEmpty()) {
            openIndexesByShard.remove(shard);
          }
        }
      }
      return times;
    }
  }
}
