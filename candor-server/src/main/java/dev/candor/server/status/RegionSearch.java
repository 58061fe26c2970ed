package dev.candor.server.status;

import dev.candor.core.lease.Stamps;
import java.util.concurrent.TimeUnit;

/** What a {@link StatusRound} has asked and learned of one region. It bounds the requests. */
final class RegionSearch {
  private static final int MAX_GATEWAY_COUNT = 16;
  private static final int MAX_ENTRY_POINT_COUNT = 8;
  private static final int MAX_SUSPECT_COUNT = 2 * CrashLog.MAX_LISTED_COUNT;

  /** Origins last hear from a region that stops at times up to this far apart. */
  private static final long DEPARTURE_SLACK_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Whether one of its edges has answered. */
  boolean hasAnswered;

  /** Whether one of its nodes has answered without a relay. */
  boolean hasDirectPath;

  /** The last known number of its edges. */
  int edgeCount;

  private int gatewayCount;
  private int suspectCount;
  private int entryPointCount;
  private long latestMessageNanos = Stamps.NONE;
  private long departureNanos = Stamps.NONE;

  boolean tryAddMember(Contact member) {
    return member.silentMillis() == null
        ? ++gatewayCount <= MAX_GATEWAY_COUNT
        : ++suspectCount <= MAX_SUSPECT_COUNT;
  }

  /** A former leader knows only old contacts, which must not displace those of the leader. */
  boolean tryAddEntryPoint(long lastMessageNanos) {
    return !hasAnswered
        && (++entryPointCount <= MAX_ENTRY_POINT_COUNT
            || lastMessageNanos - StatusRound.RESPONSE_TIMEOUT_NANOS > latestMessageNanos);
  }

  void recordMessage(long lastMessageNanos) {
    latestMessageNanos = Math.max(latestMessageNanos, lastMessageNanos);
  }

  void recordDeparture(long lastMessageNanos) {
    departureNanos = Math.max(departureNanos, lastMessageNanos);
  }

  /** An origin that missed the departure still lists edges, but has heard none of them since. */
  boolean hasDeparted() {
    return !hasAnswered
        && departureNanos != Stamps.NONE
        && latestMessageNanos <= departureNanos + DEPARTURE_SLACK_NANOS;
  }
}
