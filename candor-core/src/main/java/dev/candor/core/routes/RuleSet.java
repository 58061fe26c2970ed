package dev.candor.core.routes;

import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/** One node's access rules, in an encoding that only the server reads. Immutable. */
public final class RuleSet {
  /** The rules of a node without routes, which has no vote. */
  public static final RuleSet NONE = new RuleSet(new byte[0]);

  private final byte[] bytes;
  private final long hash;

  public RuleSet(byte[] bytes) {
    this.bytes = bytes;
    hash = Hashing.komihash5_0().hashBytesToLong(bytes);
  }

  public byte[] getBytes() {
    return bytes;
  }

  long getHash() {
    return hash;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RuleSet rules && hash == rules.hash;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash);
  }
}
