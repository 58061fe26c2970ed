package dev.candor.server.status;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node that a {@link StatusRound} has asked. */
final class StatusTarget {
  /** After a longer time, a node may have failed, or recovered and failed again, unobserved. */
  private static final long MAX_DATING_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** After a longer time, the region of a silent seed may have been removed. */
  private static final long MAX_REGION_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  final Address address;
  final @Nullable Integer shard;
  @Nullable String name;
  @Nullable String region;
  long lastMessageNanos = Stamps.NONE;

  /** False for a mere way into a region, which may have left since an origin heard from it. */
  boolean isExpected;

  boolean hasAnswered;

  /** Whether the round has listed this node as unreachable. */
  boolean isReported;

  /** Whether an earlier round has set {@code lastMessageNanos}, which then stays as it is. */
  private boolean isDated;

  StatusTarget(Address address, @Nullable Integer shard) {
    this.address = address;
    this.shard = shard;
  }

  /** Copies what the previous round, which ended {@code ageNanos} ago, knew of this node. */
  void inherit(StatusTarget previous, long ageNanos) {
    if (shard != null || ageNanos < MAX_REGION_AGE_NANOS) {
      name = previous.name;
      region = previous.region;
    }
    if (ageNanos < MAX_DATING_AGE_NANOS && (previous.hasAnswered || previous.isReported)) {
      lastMessageNanos = previous.lastMessageNanos;
      isDated = lastMessageNanos != Stamps.NONE;
    }
  }

  void recordContact(Contact contact, long contactNanos) {
    name = contact.name();
    region = contact.region();
    if (!isDated) {
      lastMessageNanos = Math.max(lastMessageNanos, contactNanos);
    }
  }

  /** {@code unixOffsetMillis} converts this node's clock to Unix time. */
  ClusterReport.Unreachable describeSilence(long unixOffsetMillis) {
    return new ClusterReport.Unreachable(
        address.toString(),
        Objects.requireNonNullElse(name, shard == null ? "seed" : "origin of shard " + shard),
        region,
        shard,
        lastMessageNanos == Stamps.NONE
            ? null
            : unixOffsetMillis + TimeUnit.NANOSECONDS.toMillis(lastMessageNanos));
  }
}
