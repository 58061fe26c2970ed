package dev.candor.core.cache;

import dev.candor.client.Version;

/**
 * What an edge knows of one version that it holds, without the body.
 *
 * @param isOpen whether no delta has or may have named it, so that {@code currentThrough} follows
 *     the stream
 */
public record HeldVersion(Version version, long currentThrough, boolean isOpen) {
  /** Returns whether it was current at {@code tick} or, unless {@code isExact}, after it. */
  public boolean covers(long tick, boolean isExact) {
    return currentThrough >= tick && (!isExact || version.tick() <= tick);
  }
}
