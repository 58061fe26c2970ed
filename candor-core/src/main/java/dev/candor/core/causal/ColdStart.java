package dev.candor.core.causal;

import dev.candor.client.Version;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.random.RandomGenerator;

/**
 * An epoch that followed no running leader, so that its store may have been an old one. Until the
 * next cold start, the index of each write carries {@code tag}, which tells it from a lost write of
 * the same tick (journal/bugs/lost-version-served.md).
 *
 * @param tag random, or {@link #NO_TAG} for an epoch of store format 3
 * @param inheritedTick no version of this history has a tick above this one and up to {@code
 *     startTick}
 */
public record ColdStart(long tag, long startTick, long inheritedTick) {
  /** The tag of earlier formats' versions, and of versions that no write created. */
  public static final long NO_TAG = 0;

  /** Store formats 4 and 5 have the lower tags, and their whole ticks have the index of 9,999. */
  private static final long MIN_TAG = 10_000;

  private static final long MAX_TAG = Version.WHOLE_TICK_INDEX / Version.MAX_WRITES_PER_TICK - 1;

  /** Draws one of about 10^13 tags. */
  public static long createTag(RandomGenerator random) {
    return random.nextLong(MIN_TAG, MAX_TAG + 1);
  }

  /** Returns whether {@code version} was issued after another cold start. */
  boolean hasOtherTag(Version version) {
    long versionTag = version.index() / Version.MAX_WRITES_PER_TICK;
    return versionTag != NO_TAG && versionTag != tag;
  }

  static ColdStart decode(WireReader reader) {
    long tag = reader.readVarLong(MAX_TAG);
    long startTick = reader.readVarLong();
    return new ColdStart(tag, startTick, startTick - reader.readVarLong(startTick));
  }

  void encode(WireWriter writer) {
    writer.writeVarLong(tag);
    writer.writeVarLong(startTick);
    writer.writeVarLong(startTick - inheritedTick);
  }
}
