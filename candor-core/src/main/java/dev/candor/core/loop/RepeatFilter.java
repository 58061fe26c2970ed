package dev.candor.core.loop;

/**
 * Fingerprints of the keys that missed the heap cache lately. A key that a slot log can serve
 * enters that cache only at its second such read: most are read once, and an entry costs the
 * control thread and the collector more than several reads from the log (journal/read-capacity.md).
 *
 * <p>Any thread may call it. A race or a collision only changes when a key is cached.
 */
final class RepeatFilter {
  private static final int INDEX_BITS = 13;

  private final short[] fingerprints = new short[1 << INDEX_BITS];

  /** Records a read of {@code key}, and returns whether an earlier one is still recorded. */
  boolean recordRead(String key) {
    int hash = key.hashCode() * 0x9E3779B9;
    int index = hash >>> (Integer.SIZE - INDEX_BITS);
    short fingerprint = (short) (hash >>> 3 | 1);
    if (fingerprints[index] == fingerprint) {
      return true;
    }
    fingerprints[index] = fingerprint;
    return false;
  }
}
