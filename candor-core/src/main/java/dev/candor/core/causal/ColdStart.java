package dev.candor.core.causal;

import dev.candor.client.Version;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * An epoch that followed no running leader, so that its store may have been an old one. Until the
 * next cold start, the index of each write carries {@code tag}, which tells it from a lost write of
 * the same tick (journal/bugs/lost-version-served.md).
 *
 * @param tag random, or {@link #NO_TAG} for an epoch of store format 3
 * @param inheritedTick no version of this history has a tick above this one and up to {@code
 *     startTick}
 */
public record ColdStart(int tag, long startTick, long inheritedTick) {
  /** The tag of earlier formats' versions, and of versions that no write created. */
  static final int NO_TAG = 0;

  private static final int MAX_TAG = Version.WHOLE_TICK_INDEX / Version.MAX_WRITES_PER_TICK - 1;

  /** Returns a tag other than {@code previousTag}, which the lost writes are likeliest to have. */
  public static int selectTag(long randomNumber, int previousTag) {
    return 1 + (previousTag + Math.floorMod(randomNumber, MAX_TAG - 1)) % MAX_TAG;
  }

  /** Returns whether {@code version} was issued after another cold start. */
  boolean hasOtherTag(Version version) {
    int versionTag = version.index() / Version.MAX_WRITES_PER_TICK;
    return versionTag != NO_TAG && versionTag != tag;
  }

  static ColdStart decode(WireReader reader) {
    int tag = reader.readVarInt(MAX_TAG);
    long startTick = reader.readVarLong();
    return new ColdStart(tag, startTick, startTick - reader.readVarLong(startTick));
  }

  void encode(WireWriter writer) {
    writer.writeVarLong(tag);
    writer.writeVarLong(startTick);
    writer.writeVarLong(startTick - inheritedTick);
  }
}
