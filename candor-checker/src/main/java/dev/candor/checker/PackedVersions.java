package dev.candor.checker;

import dev.candor.client.Version;
import org.jspecify.annotations.Nullable;

/** A version without its shard as one {@code long} that keeps the order of versions. */
final class PackedVersions {
  static final long UNKNOWN = -1;

  /** Above every version, and later than every time. */
  static final long NEVER = Long.MAX_VALUE;

  private static final int INDEX_BITS = 17;
  private static final int MAX_INDEX = (1 << INDEX_BITS) - 1;
  private static final long MAX_TICK = (Long.MAX_VALUE >> INDEX_BITS) - 1;
  static final int MAX_SHARD = 1_023;

  private PackedVersions() {}

  /** Packs {@code version}, without the part of its index that all writes of its tick share. */
  static long pack(@Nullable Version version) {
    if (version == null) {
      return UNKNOWN;
    }
    if (version.tick() > MAX_TICK || version.shard() > MAX_SHARD) {
      throw new IllegalArgumentException(
          "version %s exceeds shard %d or tick %d".formatted(version, MAX_SHARD, MAX_TICK));
    }
    long position =
        version.index() >= Version.WHOLE_TICK_INDEX
            ? MAX_INDEX
            : version.index() % Version.MAX_WRITES_PER_TICK;
    return version.tick() << INDEX_BITS | position;
  }

  static Version unpack(int shard, long packed) {
    return new Version(shard, packed >> INDEX_BITS, packed & MAX_INDEX);
  }

  /** Returns the lowest version of the same tick. */
  static long getTickStart(long packed) {
    return packed >> INDEX_BITS << INDEX_BITS;
  }
}
