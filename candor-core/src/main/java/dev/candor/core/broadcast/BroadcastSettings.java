package dev.candor.core.broadcast;

import java.util.List;
import java.util.Map;

/**
 * The tunables of dissemination. No value affects safety. The edges of a region should agree on the
 * first four.
 *
 * @param stripeCount trees per region; shard {@code s} belongs to stripe {@code s % stripeCount}. A
 *     second stripe halves the upload of a relay in a storm, and doubles the wake-ups of every edge
 *     (journal/frames.md). Use it on slow links.
 * @param fanout the mean number of children of a relay
 * @param gatewayCount edges per region and stripe that subscribe to the origins
 * @param groupsByHost whether one edge of each host receives a stripe for the host's other edges.
 *     With 10 edges a host, the network carries a tenth of the packets (journal/mesh-tuning.md). It
 *     costs up to two hops.
 * @param bundleNanos the longest time for which a row waits for those of other shards
 * @param silenceNanos the silence after which an edge follows a peer that is ahead
 * @param renewNanos the time between an edge's acknowledgements, clock samples and digests on each
 *     link
 * @param repeatCount how often a live delta is repeated on a datagram path
 * @param wanBitsPerSecond the pacing rate of one shard on a datagram path
 * @param minAggregatedShardCount the shards from which on gateways use aggregators. With fewer,
 *     they save too few packets to be worth a hop (journal/aggregators.md).
 */
public record BroadcastSettings(
    int stripeCount,
    int fanout,
    int gatewayCount,
    boolean groupsByHost,
    long bundleNanos,
    long silenceNanos,
    long renewNanos,
    WanPath wanPath,
    int repeatCount,
    long wanBitsPerSecond,
    int minAggregatedShardCount) {

  /** How deltas travel from an origin or between regions. See journal/wan-path.md. */
  public enum WanPath {
    /** Paced datagrams. Small deltas are repeated, and large ones carry parity. */
    DATAGRAM,
    /**
     * One TCP stream per gateway. It sends fewer bytes and obeys congestion control, but a loss
     * costs a round trip, so it is off by default. Use it on a narrow link without loss.
     */
    TCP
  }

  private static final long MILLISECOND = 1_000_000;
  private static final long MEGABIT = 1_000_000;

  public static final BroadcastSettings DEFAULT =
      new BroadcastSettings(
          1,
          5,
          2,
          true,
          7 * MILLISECOND,
          50 * MILLISECOND,
          200 * MILLISECOND,
          WanPath.DATAGRAM,
          1,
          12 * MEGABIT,
          16);

  private static final List<String> NAMES =
      List.of(
          "stripes",
          "fanout",
          "gateways",
          "group-by-host",
          "bundle-ms",
          "silence-ms",
          "renew-ms",
          "wan-path",
          "wan-repeats",
          "wan-mbit",
          "aggregate-from");

  /** Returns the defaults, with each of {@code overrides} applied by {@link #with}. */
  public static BroadcastSettings parse(Map<String, String> overrides) {
    BroadcastSettings settings = DEFAULT;
    for (var override : overrides.entrySet()) {
      settings = settings.with(override.getKey(), override.getValue());
    }
    return settings;
  }

  /**
   * Returns a copy with the setting {@code name} parsed from {@code value}.
   *
   * @throws IllegalArgumentException if the name is unknown or the value is out of range
   */
  public BroadcastSettings with(String name, String value) {
    String key = name.replace('_', '-');
    if (!NAMES.contains(key)) {
      throw new IllegalArgumentException(
          "unknown broadcast setting \"" + name + "\"; expected one of " + NAMES);
    }
    return new BroadcastSettings(
        key.equals("stripes") ? parseInteger(name, value, 1, 64) : stripeCount,
        key.equals("fanout") ? parseInteger(name, value, 2, 128) : fanout,
        key.equals("gateways") ? parseInteger(name, value, 1, 4) : gatewayCount,
        key.equals("group-by-host") ? parseBoolean(name, value) : groupsByHost,
        key.equals("bundle-ms") ? parseInteger(name, value, 0, 100) * MILLISECOND : bundleNanos,
        key.equals("silence-ms") ? parseInteger(name, value, 10, 500) * MILLISECOND : silenceNanos,
        key.equals("renew-ms") ? parseInteger(name, value, 100, 500) * MILLISECOND : renewNanos,
        key.equals("wan-path") ? parseWanPath(name, value) : wanPath,
        key.equals("wan-repeats") ? parseInteger(name, value, 0, 8) : repeatCount,
        key.equals("wan-mbit") ? parseInteger(name, value, 1, 10_000) * MEGABIT : wanBitsPerSecond,
        key.equals("aggregate-from")
            ? parseInteger(name, value, 2, 10_000)
            : minAggregatedShardCount);
  }

  public boolean usesAggregators(int shardCount) {
    return shardCount >= minAggregatedShardCount;
  }

  /** Returns the longest time for which a relay sends nothing to a child. */
  long getHeartbeatNanos() {
    return silenceNanos * 2 / 5;
  }

  private static WanPath parseWanPath(String name, String value) {
    return switch (value) {
      case "datagram" -> WanPath.DATAGRAM;
      case "tcp" -> WanPath.TCP;
      default -> throw createValueError(name, value, "datagram or tcp");
    };
  }

  private static boolean parseBoolean(String name, String value) {
    if (!value.matches("true|false")) {
      throw createValueError(name, value, "true or false");
    }
    return Boolean.parseBoolean(value);
  }

  private static int parseInteger(String name, String value, int minimum, int maximum) {
    int number = value.matches("\\d{1,9}") ? Integer.parseInt(value) : -1;
    if (number < minimum || number > maximum) {
      throw createValueError(name, value, "an integer from " + minimum + " to " + maximum);
    }
    return number;
  }

  private static IllegalArgumentException createValueError(
      String name, String value, String expected) {
    return new IllegalArgumentException(
        "broadcast setting " + name + " is \"" + value + "\"; expected " + expected);
  }
}
